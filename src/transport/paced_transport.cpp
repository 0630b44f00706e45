// Chooses each packet of a node at the moment at which the pacer can send it.
#include "transport/link.h"

namespace blockrelay {
namespace {

constexpr Duration kMaxKeepaliveInterval = 1s;
/// Bulk messages get one fifth of the packets of a contended uplink.
constexpr unsigned kDataPacketsPerBulkPacket = 4;
/// Lets control messages pass a congestion window that other traffic has filled.
constexpr std::size_t kControlWindowBytes = 32 * kMaxWireBytes;
/// Keeps repeated probes out of the pauses within one block's transfer.
constexpr Duration kIdleTimeBeforeProbe = 1s;

/// A restarted node that does not dial waits for the first keepalive of any peer, so fewer links
/// need more keepalives each.
Duration get_keepalive_interval(std::size_t link_count) {
  return std::clamp<Duration>(link_count * 125ms, 500ms, kMaxKeepaliveInterval);
}

class PacedTransport final : public Transport {
 public:
  explicit PacedTransport(const TransportConfig& config) : uplink_(config.max_upload_rate) {}

  void set_listener(TransportListener& listener) override { listener_ = &listener; }

  void add_link(TimePoint now, LinkId link_id) override {
    now_ = now;
    links_.emplace(link_id, std::make_unique<TransportLink>(now, link_id, uplink_, *listener_));
    if (open_links_.none()) keepalive_deadline_ = now + kMaxKeepaliveInterval;
    timer_deadline_ = std::min(timer_deadline_, keepalive_deadline_);
    open_links_.set(link_id);
    update_link_state(link_id);
  }

  void remove_link(LinkId link_id) override {
    for (LinkSet* links : {&open_links_, &responsive_links_, &writable_links_, &due_links_,
                           &control_queue_.links, &bulk_queue_.links}) {
      links->reset(link_id);
    }
    if (datagram_.link_id == link_id) has_datagram_ = false;
    uplink_.monitor.set_responsive_link_count(responsive_links_.count());
    uplink_.prober.remove_link(link_id);
    links_.erase(link_id);
  }

  void send_message(LinkId link_id, Channel channel, SharedBytes message) override {
    links_.at(link_id)->add_message(channel, std::move(message));
    update_link_state(link_id);
  }

  std::size_t get_queued_bytes(LinkId link_id, Channel channel) const override {
    return links_.at(link_id)->get_sender(channel).get_queued_bytes();
  }

  std::size_t get_unsent_bytes(LinkId link_id, Channel channel) const override {
    return links_.at(link_id)->get_sender(channel).get_unsent_bytes();
  }

  const LinkStatistics& get_link_statistics(LinkId link_id) const override {
    return links_.at(link_id)->get_statistics();
  }

  double get_uplink_rate() const override { return uplink_.controller.get_capacity(); }

  void handle_packet(TimePoint now, TimePoint arrival_time, LinkId link_id,
                     ByteSpan packet) override {
    now_ = now;
    links_.at(link_id)->handle_packet(now, arrival_time, packet);
    update_link_state(link_id);
  }

  bool poll_packet(TimePoint now, OutgoingPacket& packet) override {
    now_ = now;
    is_waiting_for_pacer_ =
        now < uplink_.pacer.get_release_time() && !uplink_.prober.is_sending_train();
    if (is_waiting_for_pacer_) return false;
    if (uplink_.pacer.has_stalled(now)) uplink_.monitor.record_stall();
    if (timer_deadline_ <= now) run_timers();
    if (!assemble_packet(packet)) {
      uplink_.pacer.mark_idle();
      return false;
    }
    links_.at(packet.link_id)->finish_packet(now, packet);
    update_link_state(packet.link_id);
    if (uplink_.monitor.needs_another_link()) ping_unused_link();
    return true;
  }

  TimePoint get_next_deadline() const override {
    return is_waiting_for_pacer_ ? uplink_.pacer.get_release_time() : timer_deadline_;
  }

 private:
  /// The links that can send a fragment of one channel, served in round-robin order.
  struct ChannelQueue {
    Channel channel;
    LinkSet links;
    LinkId previous_link_id = 0;
  };

  LinkId find_next_link(const LinkSet& links, LinkId previous_id) const {
    return links_.get_link_id(links.find_next_index(get_link_index(previous_id)));
  }

  void visit_links(const LinkSet& links, auto visitor) const {
    links.visit_indexes([&](std::size_t index) { visitor(links_.get_link_id(index)); });
  }

  /// Updates the link sets and the timer after any change to a link.
  void update_link_state(LinkId link_id) {
    const TransportLink& link = *links_.at(link_id);
    if (responsive_links_[link_id] != link.is_responsive()) {
      uplink_.monitor.set_responsive_link_count(
          responsive_links_.set(link_id, link.is_responsive()).count());
    }
    writable_links_[link_id] = link.can_send_data(now_);
    due_links_[link_id] = link.is_packet_due(now_);
    control_queue_.links[link_id] = link.get_sender(Channel::kControl).has_sendable_fragment() &&
                                    link.has_window_space(kControlWindowBytes);
    bulk_queue_.links[link_id] =
        link.get_sender(Channel::kBulk).has_sendable_fragment() && writable_links_[link_id];
    timer_deadline_ = std::min(timer_deadline_, link.get_next_deadline(now_));
  }

  void run_timers() {
    // One timer serves all links, so an idle node wakes once per interval to send.
    const bool is_keepalive_due = keepalive_deadline_ <= now_;
    if (is_keepalive_due) {
      keepalive_deadline_ =
          open_links_.any() ? now_ + get_keepalive_interval(open_links_.count()) : kNoDeadline;
      uplink_.monitor.report_intervals(now_);
      if (now_ - uplink_.monitor.get_last_busy_time() >= kIdleTimeBeforeProbe) {
        uplink_.prober.repeat_probe_if_needed(now_, uplink_.monitor.get_last_overload_time());
      }
    }
    visit_links(open_links_, [&](LinkId link_id) {
      if (is_keepalive_due) links_.at(link_id)->handle_keepalive_timer(now_);
      links_.at(link_id)->handle_timeout(now_);
    });
    // A separate pass, because a loss callback may update a link whose timers have not run yet.
    timer_deadline_ = keepalive_deadline_;
    visit_links(open_links_, [&](LinkId link_id) { update_link_state(link_id); });
  }

  void ping_unused_link() {
    std::optional<LinkId> nearest_id;
    visit_links(responsive_links_ & ~uplink_.monitor.get_used_links(), [&](LinkId link_id) {
      if (!nearest_id ||
          get_link_statistics(link_id).min_rtt < get_link_statistics(*nearest_id).min_rtt) {
        nearest_id = link_id;
      }
    });
    if (!nearest_id) return;
    links_.at(*nearest_id)->request_ping();
    update_link_state(*nearest_id);
  }

  /// Tries the sources of packets in the order of their priority.
  bool assemble_packet(OutgoingPacket& packet) {
    if (uplink_.prober.is_sending_train()) return assemble_train_packet(packet);
    if (assemble_fragment_packet(control_queue_, packet) ||
        assemble_datagram_packet(DatagramClass::kUrgent, open_links_, packet)) {
      append_urgent_datagrams(packet);
      return true;
    }
    if (assemble_empty_packet(packet) || assemble_train_packet(packet)) return true;
    const bool is_bulk_due =
        data_packet_count_ >= kDataPacketsPerBulkPacket && bulk_queue_.links.any();
    if (!is_bulk_due && assemble_datagram_packet(DatagramClass::kData, writable_links_, packet)) {
      ++data_packet_count_;
      return true;
    }
    data_packet_count_ = 0;
    return assemble_fragment_packet(bulk_queue_, packet);
  }

  bool assemble_train_packet(OutgoingPacket& packet) {
    const auto train_packet = uplink_.prober.poll_train_packet(responsive_links_);
    if (!train_packet) return false;
    TransportLink& link = *links_.at(links_.get_link_id(train_packet->link_index));
    if (train_packet->is_last) link.request_ping();
    link.start_packet(now_, kMaxPacketBytes, packet);
    link.append_padding(packet);
    return true;
  }

  bool assemble_fragment_packet(ChannelQueue& queue, OutgoingPacket& packet) {
    if (queue.links.none()) return false;
    queue.previous_link_id = find_next_link(queue.links, queue.previous_link_id);
    TransportLink& link = *links_.at(queue.previous_link_id);
    link.start_packet(now_, get_frame_bytes(link.get_sender(queue.channel).peek_fragment()),
                      packet);
    link.append_fragments(queue.channel, packet);
    return true;
  }

  bool assemble_datagram_packet(DatagramClass datagram_class, const LinkSet& links,
                                OutgoingPacket& packet) {
    if (!fetch_datagram(datagram_class, links)) return false;
    TransportLink& link = *links_.at(datagram_.link_id);
    link.start_packet(now_, get_frame_bytes(make_datagram_header(datagram_)), packet);
    has_datagram_ = !link.append_datagram(datagram_, packet);
    return true;
  }

  /// Assembles an acknowledgement, a ping or a keepalive.
  bool assemble_empty_packet(OutgoingPacket& packet) {
    if (due_links_.none()) return false;
    previous_due_link_id_ = find_next_link(due_links_, previous_due_link_id_);
    links_.at(previous_due_link_id_)->start_packet(now_, 0, packet);
    return true;
  }

  void append_urgent_datagrams(OutgoingPacket& packet) {
    const LinkSet links = LinkSet().set(packet.link_id);
    while (!has_datagram_ && fetch_datagram(DatagramClass::kUrgent, links)) {
      has_datagram_ = !links_.at(packet.link_id)->append_datagram(datagram_, packet);
    }
  }

  /// Returns true if datagram_ holds an unsent datagram.
  bool fetch_datagram(DatagramClass datagram_class, const LinkSet& links) {
    if (has_datagram_ || links.none()) return has_datagram_;
    datagram_.tag = 0;
    datagram_.head.clear();
    datagram_.tail = {};
    if (!listener_->poll_datagram(now_, datagram_class, links, datagram_)) return false;
    const std::size_t datagram_bytes = make_datagram_header(datagram_).payload_bytes;
    if (datagram_bytes > kMaxDatagramBytes || !links[datagram_.link_id]) {
      throw std::logic_error(
          "poll_datagram returned datagram_bytes=" + std::to_string(datagram_bytes) +
          " for link_id=" + std::to_string(datagram_.link_id) +
          ": expected at most kMaxDatagramBytes for one of writable_links");
    }
    has_datagram_ = true;
    return true;
  }

  TransportListener* listener_ = nullptr;
  TimePoint now_;
  /// At most the earliest deadline of any link.
  TimePoint timer_deadline_ = kNoDeadline;
  TimePoint keepalive_deadline_ = kNoDeadline;
  bool is_waiting_for_pacer_ = false;
  LinkMap<std::unique_ptr<TransportLink>> links_;
  LinkSet open_links_;
  LinkSet responsive_links_;
  LinkSet writable_links_;
  LinkSet due_links_;
  LinkId previous_due_link_id_ = 0;
  ChannelQueue control_queue_{Channel::kControl};
  ChannelQueue bulk_queue_{Channel::kBulk};
  /// The data datagrams since the last bulk packet.
  std::size_t data_packet_count_ = 0;
  /// Between packets, has_datagram_ means that an urgent datagram did not fit in the last one.
  OutgoingDatagram datagram_;
  bool has_datagram_ = false;
  Uplink uplink_;
};

}  // namespace

std::unique_ptr<Transport> create_paced_transport(const TransportConfig& config) {
  return std::make_unique<PacedTransport>(config);
}

}  // namespace blockrelay
