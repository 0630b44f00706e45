// Decides how much a node may send, in total and on each link.
#pragma once

#include "transport/downlink_allocator.h"
#include "transport/downlink_monitor.h"
#include "transport/pacer.h"
#include "transport/path_limiter.h"
#include "transport/rate_controller.h"

namespace blockrelay {

/// Takes the sent and received packets, the AckReports and the HostLoad. Calls nothing back.
class CongestionControl {
 public:
  /// host_load must outlive this object.
  CongestionControl(std::optional<double> max_rate, const HostLoad& host_load);
  CongestionControl(const CongestionControl&) = delete;

  /// The result is valid until remove_link.
  const PathLimiter& add_link(LinkId link_id);
  void remove_link(LinkId link_id);
  void set_responsive(LinkId link_id, bool is_responsive);
  /// A TCP link takes part in no measurement of the node's uplink or downlink.
  void set_tcp(LinkId link_id, bool is_tcp);
  void set_provisional(LinkId link_id, bool is_provisional);

  /// Sets the measurement_number of packet.
  void add_sent_packet(LinkId link_id, SentPacket& packet, Duration min_rtt);
  void add_received_packet(TimePoint now, LinkId link_id, const ReceivedPacket& packet);
  void handle_report(TimePoint now, LinkId link_id, const AckReport& report);
  void start_block(TimePoint now);
  /// Call about once per second.
  void handle_keepalive_timer(TimePoint now) { update_rates(now); }

  /// Call before the first packet of each batch.
  void start_batch(TimePoint now);
  /// Returns the earliest time of the next packet.
  TimePoint get_release_time() const {
    return is_sending_train() ? probe_.get_train()->get_release_time() : pacer_.get_release_time();
  }
  /// Returns how many full-size packets may leave in succession for any one of links, at least 1.
  std::size_t get_run_length(const LinkSet& links) const {
    // A run would overflow the queue of a path that is slower than the uplink.
    return (links & limited_links_).any() ? 1 : pacer_.get_run_length();
  }
  /// Returns true if a late timer would release more packets than the uplink's queue has room for.
  bool needs_exact_timer(TimePoint now) const {
    return controller_.get_queue_room(now) == 1 && !host_load_.is_overloaded(now);
  }
  /// Call when a packet could have been sent, but none was available.
  void mark_idle() { pacer_.mark_idle(); }
  void charge_upload(TimePoint now, std::size_t wire_bytes) {
    pacer_.charge_upload(now, wire_bytes);
  }

  /// Returns true if the next packet must come from poll_train_packet, unless that has none.
  bool is_sending_train() const { return probe_.get_train() && probe_.get_train()->is_sending(); }
  /// The caller sends a full-size PacketKind::kTrain packet for each result.
  std::optional<PacketTrain::Packet> poll_train_packet(TimePoint now);
  /// The caller sends a ping on the nearest of these links, if any, to complete a measurement.
  LinkSet get_ping_candidates() const {
    return monitor_.needs_another_link()
               ? responsive_links_ & ~tcp_links_ & ~monitor_.get_used_links()
               : LinkSet();
  }

  double get_delivery_rate() const { return controller_.get_delivery_rate(); }
  double get_pacing_rate() const { return controller_.get_pacing_rate(); }
  /// See DownlinkMonitor::get_reported_rate.
  std::optional<double> get_downlink_rate(TimePoint now, LinkId link_id) const {
    return downlink_.get_reported_rate(now, link_id);
  }
  bool is_downlink_saturated(TimePoint now) const { return get_grant(now).has_value(); }
  /// See DownlinkAllocator.
  std::optional<double> get_grant(TimePoint now) const { return allocator_.get_grant(now); }
  std::optional<double> find_downlink_capacity(TimePoint now) const {
    return allocator_.find_capacity(now);
  }
  /// Returns the least pause after which a link's last packet counts as the end of a burst, or
  /// std::nullopt if the network has lost too little for a ping to be worth its bytes.
  std::optional<Duration> get_min_tail_ping_delay() const;

 private:
  /// Twice the mean distance between bursts of 10 packets at 1% loss.
  static constexpr int kLossHistoryPackets = 2'000;

  struct LinkState {
    PathLimiter limiter;
    JitterEstimator jitter;
  };

  void update_measured_links();
  void update_rates(TimePoint now);

  const HostLoad& host_load_;
  LinkMap<std::unique_ptr<LinkState>> links_;
  LinkSet responsive_links_;
  LinkSet tcp_links_, provisional_links_;
  /// The links whose PathLimiter spaces single packets.
  LinkSet limited_links_;
  /// The links whose latest acknowledgement had a grant.
  LinkSet granted_links_;
  int loss_countdown_ = kLossHistoryPackets / 10;
  TimePoint block_start_time_ = kDistantPast;
  Pacer pacer_;
  RateController controller_;
  UplinkMonitor monitor_;
  CapacityProbe probe_;
  DownlinkMonitor downlink_;
  DownlinkAllocator allocator_;
};

}  // namespace blockrelay
