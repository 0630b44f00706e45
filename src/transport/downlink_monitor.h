// Learns the rate and the queue of the node's own downlink from the packets that it receives.
#pragma once

#include "transport/delay_estimator.h"
#include "transport/sent_packet.h"

namespace blockrelay {

/// The highest total receive rate is a lower bound of the downlink's rate. If a link loses many
/// packets while that rate is reached, the downlink is probably full, and that link's peer is told
/// the rate. No other peer is, so false gaps in a peer's packet numbers limit only that peer.
class DownlinkMonitor {
 public:
  /// jitter is the range of the link's delay without a queue. Returns the packet's delay beyond
  /// that range, if it has a timestamp.
  std::optional<Duration> add_packet(LinkId link_id, const ReceivedPacket& packet, Duration jitter);
  void remove_link(LinkId link_id) { links_.erase(link_id); }
  /// Returns the bytes per second to report to the link's peer, 0 to withdraw an earlier report, or
  /// std::nullopt if there is nothing to report.
  std::optional<double> get_reported_rate(TimePoint now, LinkId link_id) const;

 private:
  struct LinkState {
    /// These two cover the current period.
    std::uint64_t packet_count = 0;
    std::uint64_t skipped_count = 0;
    /// max_rate_ at the link's last overflow.
    double overflow_rate = 0;
    TimePoint overflow_time = kDistantPast;
    TimePoint reordering_time = kDistantPast;
    RecentMinimum min_one_way_delay;
  };

  void finish_period(TimePoint end_time);

  LinkMap<LinkState> links_;
  TimePoint period_start_time_ = kDistantPast;
  std::size_t period_bytes_ = 0;
  double max_rate_ = 0;
  TimePoint max_rate_time_ = kDistantPast;
};

}  // namespace blockrelay
