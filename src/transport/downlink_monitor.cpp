#include "transport/downlink_monitor.h"

#include <algorithm>

#include "transport/uplink_sample.h"

namespace blockrelay {
namespace {

/// Longer periods are more exact, and need longer bursts.
constexpr Duration kMinReceivePeriod = 40ms;
constexpr std::size_t kMinReceivePeriodBytes = 8 * kMaxWireBytes;
/// A link has overflowed if it has skipped one packet for this many that have arrived.
constexpr std::uint64_t kPacketsPerOverflowLoss = 4;
/// Spans several blocks. A longer time would follow a changed downlink later.
constexpr Duration kDownlinkRateLifetime = 300s;

}  // namespace

void DownlinkMonitor::add_packet(TimePoint arrival_time, LinkId link_id, std::size_t wire_bytes,
                                 std::uint64_t skipped_count) {
  LinkState& link = links_.contains(link_id) ? links_.at(link_id) : links_.emplace(link_id);
  ++link.packet_count;
  link.skipped_count += skipped_count;
  period_bytes_ += wire_bytes;
  if (period_bytes_ >= kMinReceivePeriodBytes &&
      arrival_time - period_start_time_ >= kMinReceivePeriod) {
    finish_period(arrival_time);
  }
}

void DownlinkMonitor::finish_period(TimePoint end_time) {
  const double rate =
      static_cast<double>(period_bytes_) / to_seconds(end_time - period_start_time_);
  if (end_time - max_rate_time_ > kDownlinkRateLifetime) max_rate_ = 0;
  max_rate_ = std::max(max_rate_, rate);
  const bool is_full = rate >= (1 - kRateTolerance) * max_rate_;
  if (is_full) max_rate_time_ = end_time;
  links_.visit_entries([&](LinkId, LinkState& link) {
    if (is_full && link.skipped_count > std::max(link.packet_count / kPacketsPerOverflowLoss,
                                                 kPacketsPerOverflowLoss)) {
      link.overflow_rate = max_rate_;
      link.overflow_time = end_time;
    }
    link.packet_count = link.skipped_count = 0;
  });
  period_start_time_ = end_time;
  period_bytes_ = 0;
}

void DownlinkMonitor::remove_link(LinkId link_id) { links_.erase(link_id); }

std::optional<double> DownlinkMonitor::get_reported_rate(TimePoint now, LinkId link_id) const {
  if (!links_.contains(link_id)) return std::nullopt;
  const LinkState& link = links_.at(link_id);
  if (now - link.overflow_time > kDownlinkRateLifetime) return std::nullopt;
  return max_rate_ > (1 + kRateTolerance) * link.overflow_rate ? 0 : link.overflow_rate;
}

}  // namespace blockrelay
