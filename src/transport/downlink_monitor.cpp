#include "transport/downlink_monitor.h"

#include <algorithm>

#include "transport/path_limiter.h"

namespace blockrelay {

std::optional<Duration> DownlinkMonitor::add_packet(LinkId link_id, const ReceivedPacket& packet,
                                                    Duration jitter) {
  LinkState& link = links_.contains(link_id) ? links_.at(link_id) : links_.emplace(link_id);
  ++link.packet_count;
  // Gaps say nothing about the downlink if they come from reordering, or from a train, which may
  // overflow its sender's queue. The packet after a train's last loss is a small one.
  if (packet.skipped_count < 0) link.reordering_time = packet.arrival_time;
  if (packet.has_load && packet.arrival_time - link.reordering_time > kPathMemoryTime) {
    link.skipped_count += packet.skipped_count;
  }
  std::optional<Duration> queue_delay;
  if (const std::optional<Duration> delay = packet.one_way_delay) {
    queue_delay = *delay - link.min_one_way_delay.add_sample(packet.arrival_time, *delay) - jitter;
  }
  period_bytes_ += packet.wire_bytes;
  if (period_bytes_ >= kMinIntervalBytes &&
      packet.arrival_time - period_start_time_ >= 2 * kMinIntervalDuration) {
    finish_period(packet.arrival_time);
  }
  return queue_delay;
}

void DownlinkMonitor::finish_period(TimePoint end_time) {
  const double rate =
      static_cast<double>(period_bytes_) / to_seconds(end_time - period_start_time_);
  if (end_time - max_rate_time_ > kPathMemoryTime) max_rate_ = 0;
  max_rate_ = std::max(max_rate_, rate);
  const bool is_full = rate >= (1 - kRateTolerance) * max_rate_;
  if (is_full) max_rate_time_ = end_time;
  links_.visit_entries([&](LinkId, LinkState& link) {
    if (is_full &&
        link.skipped_count > kMaxRandomLossRate * std::max(link.packet_count + link.skipped_count,
                                                           2 * kMinIntervalBytes / kMaxWireBytes)) {
      link.overflow_rate = max_rate_;
      link.overflow_time = end_time;
    }
    link.packet_count = link.skipped_count = 0;
  });
  period_start_time_ = end_time;
  period_bytes_ = 0;
}

std::optional<double> DownlinkMonitor::get_reported_rate(TimePoint now, LinkId link_id) const {
  if (!links_.contains(link_id)) return std::nullopt;
  const LinkState& link = links_.at(link_id);
  if (now - link.overflow_time > kPathMemoryTime) return std::nullopt;
  // A smaller increase can come from the token bucket of a policer.
  return max_rate_ > 2 * link.overflow_rate ? 0 : link.overflow_rate;
}

}  // namespace blockrelay
