// Chooses each packet of a node at the moment at which the pacer can send it.
#include "transport/fair_shares.h"
#include "transport/link.h"

namespace blockrelay {
namespace {

constexpr Duration kMaxKeepaliveInterval = 1s;
/// Bulk messages and demoted links get what priority packets leave of one fifth of a contended
/// uplink. More would speed up a peer's catch-up during a block, and let a flood slow that block.
constexpr std::int64_t kDataBytesPerOtherByte = 4;
/// Bounds how long a burst of priority packets postpones bulk messages behind data.
constexpr std::int64_t kMaxDataCreditBytes = 64 * kMaxWireBytes;
/// Consecutive packets of one link cost the kernel little more than one. Other links wait
/// meanwhile.
constexpr unsigned kMaxBulkRunLength = 8;
/// Lets control messages pass a congestion window that other traffic has filled.
constexpr std::size_t kControlWindowBytes = 32 * kMaxWireBytes;
/// A repeated probe waits until a burst has ended or is this old, so that it delays no ordinary
/// block. It waits as long after a stall of the process, which would distort it.
constexpr Duration kProbeDelay = 1s;
/// A timer this late means that the host is overloaded. Trains that fill the queue would add to its
/// load and measure little, so they are spaced by kProbeDelay.
constexpr Duration kOverloadLateness = 30ms;

/// A restarted node that does not dial waits for the first keepalive of any peer, so fewer links
/// need more keepalives each.
Duration get_keepalive_interval(std::size_t link_count) {
  return std::clamp<Duration>(link_count * 125ms, 500ms, kMaxKeepaliveInterval);
}

class PacedTransport final : public Transport {
 public:
  explicit PacedTransport(const TransportConfig& config) : uplink_(config.max_upload_rate) {}

  void set_listener(TransportListener& listener) override { listener_ = &listener; }

  void add_link(TimePoint now, LinkId link_id, std::uint64_t subnet_id) override {
    BLOCKRELAY_CHECK(listener_ != nullptr);
    now_ = now;
    links_.emplace(link_id,
                   std::make_unique<TransportLink>(now, link_id, uplink_, downlink_, *listener_));
    shares_.add_link(now, link_id, subnet_id);
    if (open_links_.none()) keepalive_deadline_ = now + kMaxKeepaliveInterval;
    timer_deadline_ = std::min(timer_deadline_, keepalive_deadline_);
    open_links_.set(link_id);
    update_link_state(link_id);
  }

  void remove_link(LinkId link_id) override {
    for (LinkSet* links : {&open_links_, &responsive_links_, &writable_links_, &due_links_,
                           &control_links_, &bulk_links_}) {
      links->reset(link_id);
    }
    if (datagram_.link_id == link_id) has_datagram_ = false;
    uplink_.monitor.set_responsive_link_count(responsive_links_.count());
    uplink_.prober.remove_link(link_id);
    shares_.remove_link(link_id);
    downlink_.remove_link(link_id);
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

  double get_uplink_rate() const override { return uplink_.controller.get_available_rate(); }

  void handle_packet(TimePoint now, TimePoint arrival_time, LinkId link_id,
                     ByteSpan packet) override {
    now_ = now;
    TransportLink& link = *links_.at(link_id);
    if (!shares_.admit_input(now, link_id)) return link.discard_packet(now, packet);
    shares_.charge_input(link_id, link.handle_packet(now, arrival_time, packet));
    update_link_state(link_id);
  }

  bool poll_packet(TimePoint now, OutgoingPacket& packet) override {
    now_ = now;
    is_waiting_for_pacer_ = now < uplink_.get_release_time();
    if (is_waiting_for_pacer_) return false;
    if (uplink_.pacer.has_stalled(now) && !uplink_.prober.is_sending_train()) {
      uplink_.monitor.record_stall(now);
    }
    if (timer_deadline_ <= now) run_timers();
    shares_.refill_budgets(now);
    const std::optional<PacketClass> packet_class = assemble_packet(packet);
    if (!packet_class) {
      uplink_.pacer.mark_idle();
      return false;
    }
    const std::size_t wire_bytes = links_.at(packet.link_id)->finish_packet(now, packet);
    packet.is_probe = packet_class == PacketClass::kTrain;
    if (!packet.is_probe) {
      shares_.charge_output(now, packet.link_id, uplink_.get_transmission_time(wire_bytes),
                            packet_class == PacketClass::kPriority);
      update_data_credit(*packet_class, wire_bytes);
    }
    update_link_state(packet.link_id);
    if (uplink_.monitor.needs_another_link()) ping_unused_link();
    return true;
  }

  TimePoint get_next_deadline() const override {
    return is_waiting_for_pacer_ ? uplink_.get_release_time() : timer_deadline_;
  }

  // The uplink stays busy meanwhile, so the wait is no stall and there is no time to make up for.
  void handle_backpressure(TimePoint) override { uplink_.pacer.mark_idle(); }

 private:
  enum class PacketClass { kTrain, kPriority, kData, kBackground };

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
    control_links_[link_id] = link.get_sender(Channel::kControl).has_sendable_fragment() &&
                              link.has_window_space(kControlWindowBytes);
    bulk_links_[link_id] =
        link.get_sender(Channel::kBulk).has_sendable_fragment() && writable_links_[link_id];
    timer_deadline_ = std::min(timer_deadline_, link.get_next_deadline(now_));
  }

  bool can_repeat_probe() const {
    const TimePoint burst_start_time =
        uplink_.monitor.get_burst_start_time().value_or(kDistantPast);
    return now_ - std::max({burst_start_time, uplink_.monitor.get_last_stall_time(),
                            last_overload_time_}) >=
           kProbeDelay;
  }

  bool can_start_train() const {
    if (uplink_.prober.is_repeating()) return can_repeat_probe();
    return !uplink_.prober.has_filled_queue() ||
           now_ - std::min(last_overload_time_, last_train_time_) >= kProbeDelay;
  }

  void run_timers() {
    if (now_ - std::max(timer_deadline_, uplink_.pacer.get_release_time()) > kOverloadLateness &&
        !uplink_.prober.is_sending_train()) {
      last_overload_time_ = now_;
    }
    // One timer serves all links, so an idle node wakes once per interval to send.
    const bool is_keepalive_due = keepalive_deadline_ <= now_;
    if (is_keepalive_due) {
      keepalive_deadline_ =
          open_links_.any() ? now_ + get_keepalive_interval(open_links_.count()) : kNoDeadline;
      uplink_.monitor.report_intervals(now_);
      uplink_.prober.expire_train(now_);
      if (can_repeat_probe()) uplink_.prober.repeat_probe_if_needed(now_);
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

  std::optional<PacketClass> assemble_packet(OutgoingPacket& packet) {
    if (uplink_.prober.is_sending_train() && assemble_train_packet(packet)) {
      return PacketClass::kTrain;
    }
    const LinkSet& exhausted_links = shares_.get_exhausted_links();
    const auto packet_class = assemble_packet_for_links(open_links_ & ~exhausted_links, packet);
    if (packet_class || exhausted_links.none()) return packet_class;
    return assemble_packet_for_links(exhausted_links, packet);
  }

  /// Tries the sources of packets in the order of their priority.
  std::optional<PacketClass> assemble_packet_for_links(const LinkSet& links,
                                                       OutgoingPacket& packet) {
    if (assemble_priority_packet(links & ~shares_.get_demoted_links(), packet)) {
      return PacketClass::kPriority;
    }
    if (assemble_train_packet(packet)) return PacketClass::kTrain;
    const bool is_background_due = data_credit_bytes_ <= 0;
    if (is_background_due && assemble_background_packet(links, packet)) {
      return PacketClass::kBackground;
    }
    if (assemble_datagram_packet(DatagramClass::kData, links & writable_links_, packet)) {
      return PacketClass::kData;
    }
    if (is_background_due || !assemble_background_packet(links, packet)) return std::nullopt;
    return PacketClass::kBackground;
  }

  void update_data_credit(PacketClass packet_class, std::int64_t wire_bytes) {
    data_credit_bytes_ = std::clamp(
        data_credit_bytes_ +
            (packet_class == PacketClass::kData ? -1 : kDataBytesPerOtherByte) * wire_bytes,
        -std::int64_t{kMaxWireBytes}, kMaxDataCreditBytes);
  }

  bool assemble_priority_packet(const LinkSet& links, OutgoingPacket& packet) {
    if (const LinkSet candidates = links & control_links_; candidates.any()) {
      previous_control_link_id_ = find_next_link(candidates, previous_control_link_id_);
      assemble_fragment_packet(previous_control_link_id_, Channel::kControl, packet);
    } else if (!assemble_datagram_packet(DatagramClass::kUrgent, links, packet)) {
      return assemble_due_packet(links & due_links_, packet);
    }
    if (!shares_.get_demoted_links()[packet.link_id]) append_urgent_datagrams(packet);
    return true;
  }

  /// Serves the links that have bulk messages or are demoted, in round-robin order.
  bool assemble_background_packet(const LinkSet& links, OutgoingPacket& packet) {
    const LinkSet& demoted_links = shares_.get_demoted_links();
    LinkId& link_id = previous_background_link_id_;
    if (++bulk_run_length_ < kMaxBulkRunLength && links_.contains(link_id) &&
        (links & bulk_links_ & ~demoted_links)[link_id]) {
      assemble_fragment_packet(link_id, Channel::kBulk, packet);
      return true;
    }
    bulk_run_length_ = 0;
    for (LinkSet candidates = links & (bulk_links_ | demoted_links); candidates.any();
         candidates.reset(link_id)) {
      link_id = find_next_link(candidates, link_id);
      if (!demoted_links[link_id] || !assemble_priority_packet(LinkSet().set(link_id), packet)) {
        if (!bulk_links_[link_id]) continue;
        assemble_fragment_packet(link_id, Channel::kBulk, packet);
      }
      return true;
    }
    return false;
  }

  bool assemble_train_packet(OutgoingPacket& packet) {
    if (!uplink_.prober.is_sending_train() && !can_start_train()) return false;
    const auto train_packet = uplink_.prober.poll_train_packet(now_, responsive_links_);
    if (!train_packet) return false;
    last_train_time_ = now_;
    TransportLink& link = *links_.at(links_.get_link_id(train_packet->link_index));
    if (train_packet->is_last) link.request_ping();
    link.start_packet(now_, kMaxPacketBytes, packet);
    link.append_train_padding(packet);
    return true;
  }

  void assemble_fragment_packet(LinkId link_id, Channel channel, OutgoingPacket& packet) {
    TransportLink& link = *links_.at(link_id);
    link.start_packet(now_, get_frame_bytes(link.get_sender(channel).peek_fragment()), packet);
    link.append_fragments(channel, packet);
  }

  bool assemble_datagram_packet(DatagramClass datagram_class, const LinkSet& links,
                                OutgoingPacket& packet) {
    if (!fetch_datagram(datagram_class, links)) return false;
    TransportLink& link = *links_.at(datagram_.link_id);
    link.start_packet(now_, get_frame_bytes(make_datagram_header(datagram_)), packet);
    has_datagram_ = !link.append_datagram(datagram_, packet);
    return true;
  }

  bool assemble_due_packet(const LinkSet& links, OutgoingPacket& packet) {
    if (links.none()) return false;
    previous_due_link_id_ = find_next_link(links, previous_due_link_id_);
    links_.at(previous_due_link_id_)->start_due_packet(now_, packet);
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
    BLOCKRELAY_CHECK(make_datagram_header(datagram_).payload_bytes <= kMaxDatagramBytes);
    BLOCKRELAY_CHECK(links[datagram_.link_id]);
    has_datagram_ = true;
    return true;
  }

  TransportListener* listener_ = nullptr;
  TimePoint now_;
  /// At most the earliest deadline of any link.
  TimePoint timer_deadline_ = kNoDeadline;
  TimePoint keepalive_deadline_ = kNoDeadline;
  TimePoint last_overload_time_ = kDistantPast;
  TimePoint last_train_time_ = kDistantPast;
  bool is_waiting_for_pacer_ = false;
  LinkMap<std::unique_ptr<TransportLink>> links_;
  LinkSet open_links_;
  LinkSet responsive_links_;
  LinkSet writable_links_;
  LinkSet due_links_;
  /// The links that can send a fragment of each channel.
  LinkSet control_links_;
  LinkSet bulk_links_;
  LinkId previous_due_link_id_ = 0;
  LinkId previous_control_link_id_ = 0;
  LinkId previous_background_link_id_ = 0;
  unsigned bulk_run_length_ = 0;
  /// The data that may precede the next background packet.
  std::int64_t data_credit_bytes_ = 0;
  /// Between packets, has_datagram_ means that an urgent datagram did not fit in the last one.
  OutgoingDatagram datagram_;
  bool has_datagram_ = false;
  FairShares shares_;
  DownlinkMonitor downlink_;
  Uplink uplink_;
};

}  // namespace

std::unique_ptr<Transport> create_paced_transport(const TransportConfig& config) {
  return std::make_unique<PacedTransport>(config);
}

}  // namespace blockrelay
