#include "transport/uplink_monitor.h"

#include <utility>

#include "transport/order_statistics.h"

namespace blockrelay {
namespace {

/// Longer intervals filter more jitter, and delay the reaction to a queue.
constexpr std::size_t kMinIntervalBytes = 20 * kMaxWireBytes;
constexpr Duration kMinIntervalDuration = 20ms;
/// Either ends an interval that has too few bytes. Both allow for the lowest pacing rate.
constexpr Duration kMaxIntervalDuration = 900ms;
constexpr Duration kMaxPacketGap = 100ms;
/// A sample lasts kSampleNoiseRatio times the noise, within these numbers of intervals. Longer
/// samples give more exact rates, and need longer bursts.
constexpr std::size_t kMinSampleIntervalCount = 3;
constexpr std::size_t kMaxSampleIntervalCount = 24;
constexpr int kSampleNoiseRatio = 3;
/// About 5 standard deviations of independent noise: the range of its values within a few seconds.
constexpr double kNoisePerCurvature = 2.5;
/// Jitter that keeps packets in order delays a dense flow by almost its maximum, up to this many
/// times the remaining noise. A higher ratio would hide another flow's standing queue.
constexpr int kMaxJitterNoiseRatio = 16;
/// Loss counts as overflow above this share plus twice the idle loss rate. A lower share would
/// follow a policer more closely, and mistake more random loss for one.
constexpr double kMinOverflowShare = 0.05;

}  // namespace

void UplinkMonitor::set_responsive_link_count(std::size_t link_count) {
  min_quorum_ = std::min(link_count, kQuorumLinkCount);
}

void UplinkMonitor::add_packet(LinkId link_id, SentPacket& packet) {
  const TimePoint now = packet.send_time;
  const auto is_complete = [&](const Interval& interval) {
    return interval.regular_bytes >= kMinIntervalBytes &&
           now - interval.start_time >= kMinIntervalDuration;
  };
  Interval& last = intervals_.back();
  const bool has_gap = now - last.end_time > kMaxPacketGap;
  if (!has_gap) last.end_time = now;
  const bool is_first_regular_packet =
      last.links.empty() && packet.kind == PacketKind::kRegular && !burst_start_time_;
  if (has_gap || is_first_regular_packet ||
      (is_complete(last) && last.links.size() >= min_quorum_) ||
      now - last.start_time >= kMaxIntervalDuration) {
    intervals_.push_back(
        {.start_time = now, .end_time = now, .pacing_rate = controller_.get_pacing_rate()});
  }
  packet.measurement_number =
      first_interval_number_ + static_cast<std::uint32_t>(intervals_.size() - 1);

  Interval& interval = intervals_.back();
  interval.sent_bytes += packet.wire_bytes;
  interval.is_disturbed |= packet.kind == PacketKind::kTrain;
  if (packet.kind == PacketKind::kRegular) {
    interval.regular_bytes += packet.wire_bytes;
    interval.used_links.set(link_id);
    auto link = std::ranges::find(interval.links, link_id, &LinkFeedback::link_id);
    if (link == interval.links.end()) link = interval.links.insert(link, {.link_id = link_id});
    ++link->sent_count;
    if (packet.has_load) add_loaded_link(now, link_id);
    if (interval.regular_bytes >= kMinIntervalBytes) {
      last_busy_time_ = now;
      if (!burst_start_time_) burst_start_time_ = now;
    }
  }
  needs_another_link_ = is_complete(interval) && interval.links.size() < min_quorum_;
}

void UplinkMonitor::add_loaded_link(TimePoint now, LinkId link_id) {
  intervals_.back().loaded_links.set(link_id);
  if (sampled_links_[link_id]) return;
  if (unsampled_links_.set(link_id).count() < std::max(kQuorumLinkCount, sampled_links_.count()) ||
      controller_.get_available_rate() >= controller_.get_capacity()) {
    return;
  }
  finish_burst();
  burst_start_time_ = last_busy_time_ = now;
  for (Interval& interval : intervals_) interval.is_disturbed = true;
}

void UplinkMonitor::finish_burst() {
  burst_start_time_.reset();
  min_burst_delay_ = {};
  measured_count_ = 0;
  sampled_links_ = unsampled_links_ = {};
  controller_.finish_burst();
}

void UplinkMonitor::handle_outcome(LinkId link_id, const SentPacket& packet,
                                   const PacketOutcome& outcome) {
  if (packet.kind == PacketKind::kKeepalive) {
    if (!burst_start_time_) idle_loss_rate_.add_sample(outcome.is_lost ? 1 : 0);
    return;
  }
  const std::size_t index = get_interval_index(packet);
  if (index >= intervals_.size()) return;
  LinkFeedback& link = *std::ranges::find(intervals_[index].links, link_id, &LinkFeedback::link_id);
  ++link.outcome_count;
  link.lost_count += outcome.is_lost;
  if (outcome.delay) link.min_delay = std::min(link.min_delay, outcome.delay->queue_delay);
}

void UplinkMonitor::report_intervals(TimePoint now) {
  if (!intervals_.back().links.empty() && now - intervals_.back().end_time > kMaxPacketGap) {
    intervals_.emplace_back();
  }
  while (reported_count_ + 1 < intervals_.size() && evaluate_interval(now)) ++reported_count_;
  if (burst_start_time_ && now - last_busy_time_ > kFeedbackTimeout) finish_burst();
  for (; reported_count_ > (burst_start_time_ ? kMaxSampleIntervalCount : 0); --reported_count_) {
    intervals_.pop_front();
    ++first_interval_number_;
  }
  measured_count_ = std::min(measured_count_, reported_count_);
}

bool UplinkMonitor::evaluate_interval(TimePoint now) {
  Interval& interval = intervals_[reported_count_];
  const auto has_answered = [](const LinkFeedback& link) {
    return link.outcome_count == link.sent_count;
  };
  const std::size_t quorum = std::max(min_quorum_, interval.links.size() / 2 + 1);
  const bool is_measurable =
      interval.regular_bytes >= kMinIntervalBytes && interval.links.size() >= quorum;
  const bool has_quorum =
      std::cmp_greater_equal(std::ranges::count_if(interval.links, has_answered), quorum);
  if (is_measurable && !has_quorum && now - interval.end_time < kFeedbackTimeout) return false;

  std::vector<Duration> delays;
  if (is_measurable && has_quorum) {
    for (const LinkFeedback& link : interval.links) {
      if (link.min_delay != Duration::max()) delays.push_back(link.min_delay);
    }
    // This covers a burst that is too short for a sample.
    if (measured_count_ < kMinSampleIntervalCount && !interval.is_disturbed &&
        measure_loss(reported_count_).is_overflow)
      controller_.request_probe();
  }
  const bool has_delay = !delays.empty() && delays.size() >= min_quorum_;
  if (has_delay) latest_delay_ = select_lower_tercile(delays);
  interval.delay = latest_delay_;
  if (!has_delay || interval.is_disturbed) {
    measured_count_ = 0;
    return true;
  }
  if (measured_count_ >= 2) {
    const Duration first = intervals_[reported_count_ - 2].delay;
    const Duration second = intervals_[reported_count_ - 1].delay;
    delay_curvature_s_.add_sample(std::abs(to_seconds(first - 2 * second + interval.delay)));
    min_burst_delay_.add_sample(now, std::max({first, second, interval.delay}));
  }
  if (measured_count_ >= kMinSampleIntervalCount) report_sample(now);
  ++measured_count_;
  return true;
}

void UplinkMonitor::report_sample(TimePoint now) {
  // The least delay of an interval with a growing queue is that of its start, so the sample ends at
  // the start of the last interval.
  const Interval& last = intervals_[reported_count_];
  UplinkSample sample{.end_time = last.start_time,
                      .interval_duration = last.end_time - last.start_time,
                      .queue_delay = last.delay,
                      .noise = get_noise()};
  double sent_bytes = 0;
  double paced_bytes = 0;
  std::size_t count = 0;
  while (count < kMinSampleIntervalCount ||
         (count < std::min(measured_count_, kMaxSampleIntervalCount) &&
          sample.duration < kSampleNoiseRatio * sample.noise)) {
    const Interval& interval = intervals_[reported_count_ - ++count];
    const Duration duration = last.start_time - interval.start_time;
    sent_bytes += static_cast<double>(interval.sent_bytes);
    paced_bytes += interval.pacing_rate * to_seconds(duration - sample.duration);
    sample.duration = duration;
    sample.queue_growth = last.delay - interval.delay;
    if (count < kMinSampleIntervalCount)
      sample.queue_delay = std::min(sample.queue_delay, interval.delay);
  }
  sample.burst_age = now - burst_start_time_.value_or(now);
  sample.queue_delay -= std::min(min_burst_delay_.get_value(), kMaxJitterNoiseRatio * sample.noise);
  sample.send_rate = sent_bytes / to_seconds(sample.duration);
  sample.pacer_utilization = sent_bytes / paced_bytes;
  sample.loss = measure_loss(reported_count_ - count);
  sampled_links_ = {};
  for (std::size_t index = 0; index <= reported_count_; ++index) {
    sampled_links_ |= intervals_[index].loaded_links;
  }
  unsampled_links_ &= ~sampled_links_;
  if (sample.loss.is_overflow || now - last_stall_time_ > kFeedbackTimeout) {
    controller_.handle_sample(now, sample);
  }
}

UplinkLoss UplinkMonitor::measure_loss(std::size_t first_index) const {
  std::array<std::uint32_t, kMaxLinkCount> outcome_counts{};
  std::array<std::uint32_t, kMaxLinkCount> lost_counts{};
  LinkSet links;
  for (std::size_t index = first_index; index <= reported_count_; ++index) {
    for (const LinkFeedback& link : intervals_[index].links) {
      if (link.outcome_count < link.sent_count) continue;
      links.set(link.link_id);
      outcome_counts[get_link_index(link.link_id)] += link.outcome_count;
      lost_counts[get_link_index(link.link_id)] += link.lost_count;
    }
  }
  std::vector<double> shares;
  double outcome_count = 0;
  double lost_count = 0;
  links.visit_indexes([&](std::size_t index) {
    shares.push_back(static_cast<double>(lost_counts[index]) / outcome_counts[index]);
    outcome_count += outcome_counts[index];
    lost_count += lost_counts[index];
  });
  // The link with the most losses counts only if it carries most of the traffic.
  const std::size_t worst_index = std::ranges::max_element(lost_counts) - lost_counts.begin();
  if (2 * outcome_counts[worst_index] <= outcome_count) {
    outcome_count -= outcome_counts[worst_index];
    lost_count -= lost_counts[worst_index];
  }
  const double random_share = 2 * idle_loss_rate_.get_value();
  const double uncertainty = 1.0 / std::max(idle_loss_rate_.get_count(), 16U);
  return {
      .share = std::max(lost_count / outcome_count - random_share, 0.0),
      .uncertainty = uncertainty,
      .is_overflow = select_lower_tercile(shares) > kMinOverflowShare + random_share + uncertainty};
}

Duration UplinkMonitor::get_noise() const {
  // The limit keeps multiples of the result within a Duration, whatever the peers report.
  return from_seconds(
      std::min(kNoisePerCurvature * delay_curvature_s_.get_value(), to_seconds(kFeedbackTimeout)));
}

Duration UplinkMonitor::get_common_delay(const SentPacket& packet) const {
  const std::size_t index = get_interval_index(packet);
  return (index < reported_count_ ? intervals_[index].delay : latest_delay_) + get_noise();
}

}  // namespace blockrelay
