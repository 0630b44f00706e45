#include "transport/uplink_monitor.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// The minimum of 20 delays retains about 5% of their jitter.
constexpr std::size_t kMinIntervalBytes = 20 * kMaxWireBytes;
constexpr Duration kMinIntervalDuration = 20ms;
/// Ends an interval that has too few bytes to be measured.
constexpr Duration kMaxIntervalDuration = 900ms;
constexpr Duration kFeedbackTimeout = 1s;
constexpr std::size_t kMinQuorumLinkCount = 3;
constexpr Duration kOverloadQueueDelay = 50ms;

}  // namespace

void UplinkMonitor::set_responsive_link_count(std::size_t link_count) {
  min_quorum_ = std::min(link_count, kMinQuorumLinkCount);
}

void UplinkMonitor::add_packet(LinkId link_id, SentPacket& packet) {
  const TimePoint now = packet.send_time;
  const auto is_complete = [&](const Interval& interval) {
    return interval.sent_bytes >= kMinIntervalBytes &&
           now - interval.start_time >= kMinIntervalDuration;
  };
  if (const Interval& last = intervals_.back();
      (is_complete(last) && last.used_links.count() >= min_quorum_) ||
      now - last.start_time >= kMaxIntervalDuration) {
    intervals_.push_back(
        {.start_time = now, .report = {.pacing_rate = controller_.get_pacing_rate()}});
    ++open_interval_number_;
  }
  uplink_offset_ += packet.wire_bytes;
  packet.uplink_offset = uplink_offset_;
  packet.interval_number = open_interval_number_;

  Interval& interval = intervals_.back();
  if (packet.kind == PacketKind::kRegular) {
    interval.sent_bytes += packet.wire_bytes;
    interval.used_links[link_id] = true;
    if (interval.sent_bytes >= kMinIntervalBytes) last_busy_time_ = now;
  }
  needs_another_link_ = is_complete(interval) && interval.used_links.count() < min_quorum_;
}

void UplinkMonitor::handle_outcome(LinkId link_id, const SentPacket& packet,
                                   const PacketOutcome& outcome) {
  recent_loss_rate_ = update_loss_rate(recent_loss_rate_, outcome.is_lost);
  const std::size_t index = get_interval_index(packet);
  if (index >= intervals_.size()) return;
  Interval& interval = intervals_[index];
  IntervalReport& report = interval.report;
  ++interval.outcome_count;
  interval.lost_count += outcome.is_lost;
  if (!outcome.delay) return;

  const Duration queue_delay = outcome.delay->queue_delay;
  latest_sample_send_time_ = std::max(latest_sample_send_time_, packet.send_time);
  if (queue_delay < report.queue_delay) {
    report.queue_delay = queue_delay;
    report.send_time = packet.send_time;
    report.departure_time = packet.send_time + queue_delay;
    report.uplink_offset = packet.uplink_offset;
  } else if (queue_delay - report.queue_delay > kOverloadQueueDelay &&
             interval.sent_bytes >= kMinIntervalBytes) {
    last_overload_time_ = std::max(last_overload_time_, packet.send_time);
  }
  if (!interval.reporting_links[link_id]) add_reporting_link(link_id, index, queue_delay);
}

void UplinkMonitor::add_reporting_link(LinkId link_id, std::size_t interval_index,
                                       Duration queue_delay) {
  intervals_[interval_index].reporting_links[link_id] = true;
  // The sample also replaces the link's lost samples of earlier intervals.
  for (std::size_t index = reported_count_; index < interval_index; ++index) {
    Interval& interval = intervals_[index];
    if (!interval.used_links[link_id] || interval.reporting_links[link_id]) continue;
    interval.reporting_links[link_id] = true;
    if (interval.report.has_delay_sample()) {
      interval.report.queue_delay = std::min(interval.report.queue_delay, queue_delay);
    }
  }
}

void UplinkMonitor::report_intervals(TimePoint now) {
  while (reported_count_ + 1 < intervals_.size() && report_interval(now, reported_count_)) {
    ++reported_count_;
  }
  for (; reported_count_ > 0 && now - intervals_[1].start_time > kFeedbackTimeout;
       --reported_count_) {
    intervals_.pop_front();
    ++first_interval_number_;
  }
}

double UplinkMonitor::compute_preceding_lost_share(std::size_t interval_index) const {
  double lost_count = 0;
  double outcome_count = 0;
  for (std::size_t age = 1; age <= std::min(interval_index, kIntervalsPerRateSample); ++age) {
    lost_count += intervals_[interval_index - age].lost_count;
    outcome_count += intervals_[interval_index - age].outcome_count;
  }
  return lost_count / std::max(outcome_count, 1.0);
}

bool UplinkMonitor::report_interval(TimePoint now, std::size_t interval_index) {
  Interval& interval = intervals_[interval_index];
  const TimePoint end_time = intervals_[interval_index + 1].start_time;
  const bool can_wait =
      interval.sent_bytes >= kMinIntervalBytes && now - end_time < kFeedbackTimeout;
  if (can_wait && latest_sample_send_time_ < end_time) return false;

  const std::size_t used_link_count = interval.used_links.count();
  const std::size_t quorum = std::max(min_quorum_, used_link_count / 2 + 1);
  const bool is_conclusive =
      !controller_.has_queue(interval.report) || interval.reporting_links.count() >= quorum;
  if (can_wait && !is_conclusive && used_link_count >= quorum) return false;

  const bool is_measured = can_wait && is_conclusive && interval.report.has_delay_sample();
  if (!is_measured) interval.report.queue_delay = Duration::zero();
  if (is_measured && !interval.has_stall) {
    interval.report.lost_share = compute_preceding_lost_share(interval_index);
    interval.report.recent_loss_rate = recent_loss_rate_;
    controller_.handle_report(now, interval.report);
  } else {
    controller_.handle_report_gap();
  }
  latest_queue_delay_ = interval.report.queue_delay;
  return true;
}

Duration UplinkMonitor::get_queue_delay(const SentPacket& packet) const {
  const std::size_t index = get_interval_index(packet);
  return index < reported_count_ ? intervals_[index].report.queue_delay : latest_queue_delay_;
}

}  // namespace blockrelay
