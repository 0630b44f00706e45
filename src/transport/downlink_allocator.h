// Divides a full downlink among the peers that send to the node.
#pragma once

#include "transport/measurement.h"

namespace blockrelay {

/// While the downlink has a queue, each link gets a grant: the rate at which its peer may send.
/// Rationale: a sender sees only its own packets, so senders that back off by delay neither fill
/// the line nor divide it by need.
/// - The receive rate beside a queue is the capacity. The grants add up to the rate that moves the
///   queue to its target length.
/// - All links get the same grant, so no peer can enlarge its own. It is max-min fair: what a link
///   does not use goes to the others.
/// Complexity: O(1) per packet, and O(n log n) per period for n links.
class DownlinkAllocator {
 public:
  void add_link(LinkId link_id) { links_.emplace(link_id); }
  void remove_link(LinkId link_id) { links_.erase(link_id); }
  /// A downlink is assumed to be at least about as fast as its uplink.
  void set_uplink_rate(double rate) { uplink_rate_ = rate; }
  /// queue_delay is the packet's inbound delay beyond the link's minimum and its jitter, if known.
  void add_packet(LinkId link_id, const ReceivedPacket& packet,
                  std::optional<Duration> queue_delay);

  bool is_granting(TimePoint now) const { return now < grant_end_time_; }
  /// Returns bytes per second, or std::nullopt while the downlink is not full.
  std::optional<double> get_grant(TimePoint now) const {
    return is_granting(now) ? std::optional(grant_) : std::nullopt;
  }
  /// Returns the bytes per second of the latest time with grants, for kPathMemoryTime.
  std::optional<double> find_capacity(TimePoint now) const {
    return now < grant_end_time_ + kPathMemoryTime ? std::optional(capacity_) : std::nullopt;
  }

 private:
  struct LinkState {
    std::size_t period_bytes = 0;
    /// A moving average of the bytes per second that arrive.
    double rate = 0;
    /// The least delay of the latest period that had a sample, and that sample's time.
    Duration queue_delay{};
    TimePoint sample_time = kDistantPast;
  };

  void finish_period(TimePoint now);
  /// Returns the delay that nearly all links with a recent sample have, if they are a quorum.
  std::optional<Duration> find_common_delay(TimePoint now) const;
  double compute_total_grant(TimePoint now) const;
  /// Returns the grant with which the links would receive total_grant together.
  double divide_rate(double total_grant, double receive_rate) const;

  LinkMap<LinkState> links_;
  TimePoint period_start_time_ = kDistantPast;
  Duration queue_delay_{};
  double uplink_rate_ = 0;
  /// These five describe the current time with grants.
  TimePoint grant_start_time_ = kDistantPast, grant_end_time_ = kDistantPast;
  double capacity_ = 0, max_capacity_ = 0, grant_ = 0;
};

}  // namespace blockrelay
