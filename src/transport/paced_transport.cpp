// Owns a node's links, runs their timers, and passes their input to the listener.
#include "transport/send_scheduler.h"

namespace blockrelay {
namespace {

constexpr Duration kMaxKeepaliveInterval = 1s;

/// A restarted node that does not dial waits for the first keepalive of any peer, so fewer links
/// need more keepalives each.
Duration get_keepalive_interval(std::size_t link_count) {
  return std::clamp<Duration>(link_count * 125ms, 500ms, kMaxKeepaliveInterval);
}

class PacedTransport final : public Transport {
 public:
  explicit PacedTransport(const TransportConfig& config)
      : congestion_(config.max_upload_rate, host_load_) {}

  void set_listener(TransportListener& listener) override {
    listener_ = &listener;
    scheduler_.set_listener(listener);
  }

  void add_link(TimePoint now, LinkId link_id, std::uint64_t subnet_id,
                WireVersion wire_version) override {
    BLOCKRELAY_CHECK(listener_ != nullptr);
    now_ = now;
    links_.emplace(
        link_id, std::make_unique<TransportLink>(now, congestion_.add_link(link_id), wire_version));
    shares_.add_link(now, link_id, subnet_id);
    keepalive_deadline_ = std::min(keepalive_deadline_, now + kMaxKeepaliveInterval);
    scheduler_.update_link(now, link_id);
  }

  void set_link_protocol(LinkId link_id, LinkProtocol protocol) override {
    links_.at(link_id)->set_protocol(protocol);
    congestion_.set_tcp(link_id, protocol != LinkProtocol::kUdp);
  }

  void set_link_provisional(LinkId link_id, bool is_provisional) override {
    congestion_.set_provisional(link_id, is_provisional);
  }

  void remove_link(LinkId link_id) override {
    scheduler_.remove_link(link_id);
    shares_.remove_link(link_id);
    links_.erase(link_id);
    congestion_.remove_link(link_id);
  }

  void send_message(LinkId link_id, Channel channel, SharedBytes message) override {
    links_.at(link_id)->add_message(channel, std::move(message));
    scheduler_.update_link(now_, link_id);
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

  double get_uplink_rate() const override { return congestion_.get_delivery_rate(); }
  bool is_downlink_saturated(TimePoint now) const override {
    return congestion_.is_downlink_saturated(now);
  }
  std::optional<double> find_downlink_capacity(TimePoint now) const override {
    return congestion_.find_downlink_capacity(now);
  }
  Duration get_bulk_duration() const override { return scheduler_.get_bulk_duration(); }
  void start_block() override { congestion_.start_block(now_); }
  const HostLoad& get_host_load() const override { return host_load_; }

  void add_scheduling_delay(TimePoint now, Duration delay) override {
    host_load_.add_scheduling_delay(now, delay);
  }

  void handle_packets(TimePoint now, TimePoint arrival_time, LinkId link_id,
                      std::span<const ByteSpan> packets) override {
    now_ = now;
    TransportLink& link = *links_.at(link_id);
    datagrams_.clear();
    for (const ByteSpan packet : packets) {
      if (!shares_.admit_input(now, link_id)) {
        link.discard_packet(now, packet);
        continue;
      }
      const auto received = link.handle_packet(now, arrival_time, packet, datagrams_, report_);
      shares_.charge_input(link_id, received ? received->input_cost : 1);
      if (!received) continue;
      congestion_.add_received_packet(now, link_id, *received);
      apply_report(link_id);
      while (const auto message = link.pop_message()) {
        listener_->handle_message(now, link_id, *message);
      }
    }
    scheduler_.update_link(now, link_id);
    if (!datagrams_.empty()) listener_->handle_datagrams(now, link_id, datagrams_);
  }

  bool fill_batch(TimePoint now, PacketBatch& batch) override {
    now_ = now;
    // Timers wait for the pacer too, because their packets would have to.
    if (now >= congestion_.get_release_time() && now >= get_timer_deadline()) run_timers();
    const bool is_full = scheduler_.fill_batch(now, batch);
    const TimePoint release_time = congestion_.get_release_time();
    pacer_deadline_ = now < release_time ? std::optional(release_time) : std::nullopt;
    return is_full;
  }

  TimePoint get_next_deadline() const override {
    return pacer_deadline_.value_or(get_timer_deadline());
  }

  bool is_deadline_exact() const override {
    return pacer_deadline_ && congestion_.needs_exact_timer(now_);
  }

  // The uplink stays busy meanwhile, so there is no time to make up for.
  void handle_backpressure() override { congestion_.mark_idle(); }
  void charge_upload(TimePoint now, std::size_t wire_bytes) override {
    congestion_.charge_upload(now, wire_bytes);
  }

 private:
  TimePoint get_timer_deadline() const {
    return std::min(keepalive_deadline_, scheduler_.get_link_deadline());
  }

  void apply_report(LinkId link_id) {
    if (report_.packets.empty()) return;
    congestion_.handle_report(now_, link_id, report_);
    for (const std::uint64_t tag : report_.lost_datagram_tags) {
      listener_->handle_datagram_loss(now_, link_id, tag);
    }
  }

  void run_timers() {
    // One timer serves all links, so an idle node wakes once per interval to send.
    const bool is_keepalive_due = keepalive_deadline_ <= now_;
    if (is_keepalive_due) congestion_.handle_keepalive_timer(now_);
    std::size_t link_count = 0;
    links_.visit_entries([&](LinkId link_id, const std::unique_ptr<TransportLink>& link) {
      ++link_count;
      if (is_keepalive_due) {
        link->handle_keepalive_timer(now_, congestion_.get_downlink_rate(now_, link_id), report_);
        apply_report(link_id);
      }
      link->handle_timeout(now_, report_);
      apply_report(link_id);
    });
    if (is_keepalive_due) {
      keepalive_deadline_ =
          link_count > 0 ? now_ + get_keepalive_interval(link_count) : kNoDeadline;
    }
    scheduler_.update_all_links(now_);
  }

  TransportListener* listener_ = nullptr;
  TimePoint now_;
  TimePoint keepalive_deadline_ = kNoDeadline;
  std::optional<TimePoint> pacer_deadline_;
  /// These two are members only to reuse their memory.
  std::vector<ByteSpan> datagrams_;
  AckReport report_;
  HostLoad host_load_;
  CongestionControl congestion_;
  LinkMap<std::unique_ptr<TransportLink>> links_;
  FairShares shares_;
  SendScheduler scheduler_{links_, congestion_, shares_};
};

}  // namespace

std::unique_ptr<Transport> create_paced_transport(const TransportConfig& config) {
  return std::make_unique<PacedTransport>(config);
}

}  // namespace blockrelay
