#include "transport/uplink_monitor.h"

#include <utility>

#include "transport/order_statistics.h"

namespace blockrelay {
namespace {

/// A sample lasts this many intervals, and this many times the noise. Longer samples give more
/// exact rates, and need longer bursts.
constexpr int kSampleLength = 3;
/// About 5 standard deviations of independent noise: the range of its values within a few seconds.
constexpr double kNoisePerCurvature = 2.5;
/// Jitter that keeps packets in order delays a dense flow by almost its maximum, up to this many
/// times the remaining noise. A higher ratio would hide another flow's standing queue.
constexpr int kMaxJitterNoiseRatio = 16;
/// Loss counts as overflow above this share plus the random loss. A lower share would follow a
/// policer more closely, and mistake more random loss for one.
constexpr double kMinOverflowShare = 0.05;
/// Jitter rarely changes this many consecutive delays in the same direction.
constexpr int kMinTrendLength = 16;

}  // namespace

void UplinkMonitor::add_packet(LinkId link_id, SentPacket& packet, double pacing_rate,
                               bool is_measured) {
  const TimePoint now = packet.send_time;
  const auto is_complete = [&](const Interval& interval) {
    return interval.regular_bytes >= kMinIntervalBytes &&
           now - interval.start_time >= kMinIntervalDuration;
  };
  Interval& last = intervals_.back();
  const bool has_gap = now - last.end_time > kMaxPacketGap;
  if (!has_gap) last.end_time = now;
  if (has_gap || (is_complete(last) && last.links.size() >= min_quorum_) ||
      now - last.start_time >= kFeedbackTimeout - kMaxPacketGap) {
    intervals_.push_back({.start_time = now, .end_time = now, .pacing_rate = pacing_rate});
  }
  packet.measurement_number = first_interval_number_ + intervals_.size() - 1;

  Interval& interval = intervals_.back();
  interval.sent_bytes += packet.wire_bytes;
  interval.is_disturbed |= packet.kind == PacketKind::kTrain;
  if (!is_measured) packet.measurement_number = first_interval_number_ - 1;
  if (is_measured && packet.kind == PacketKind::kRegular) {
    interval.regular_bytes += packet.wire_bytes;
    interval.used_links.set(link_id);
    if (packet.has_load) interval.loaded_links.set(link_id);
    auto link = std::ranges::find(interval.links, link_id, &LinkFeedback::link_id);
    if (link == interval.links.end()) link = interval.links.insert(link, {.link_id = link_id});
    ++link->sent_count;
    if (interval.regular_bytes >= kMinIntervalBytes) last_busy_time_ = now;
  }
  needs_another_link_ = interval.links.size() < min_quorum_ && is_complete(interval);
}

void UplinkMonitor::handle_outcome(TimePoint now, LinkId link_id, const SentPacket& packet,
                                   const PacketOutcome& outcome) {
  if (packet.kind == PacketKind::kKeepalive) {
    if (!is_in_burst(now)) idle_loss_rate_.add_sample(outcome.is_lost ? 1 : 0);
    return;
  }
  const std::size_t index = get_interval_index(packet);
  if (index >= intervals_.size()) return;
  LinkFeedback& link = *std::ranges::find(intervals_[index].links, link_id, &LinkFeedback::link_id);
  ++link.outcome_count;
  link.lost_count += outcome.is_lost;
  if (outcome.delay) link.min_delay = std::min(link.min_delay, outcome.delay->queue_delay);
}

bool UplinkMonitor::add_idle_delay_change(Duration change) {
  idle_delay_change_s_.add_sample(std::min(std::abs(to_seconds(change)), 0.1));
  const int direction = std::chrono::abs(change) < kMinQueueDelay ? 0 : change > 0s ? 1 : -1;
  idle_trend_length_ = direction + (direction * idle_trend_length_ > 0 ? idle_trend_length_ : 0);
  return std::abs(idle_trend_length_) >= kMinTrendLength;
}

void UplinkMonitor::discard_intervals() {
  for (Interval& interval : intervals_) interval.is_disturbed = true;
  intervals_.emplace_back();
}

std::optional<UplinkSample> UplinkMonitor::poll_sample(TimePoint now) {
  if (!intervals_.back().links.empty() && now - intervals_.back().end_time > kMaxPacketGap) {
    intervals_.emplace_back();
  }
  if (!is_in_burst(now)) min_burst_delay_ = {};
  while (evaluated_count_ > (is_in_burst(now) ? kSampleLength : 0) &&
         now - intervals_.front().end_time > kFeedbackTimeout) {
    intervals_.pop_front();
    ++first_interval_number_;
    measured_count_ = std::min(measured_count_, --evaluated_count_);
  }
  const auto has_answered = [](const LinkFeedback& link) {
    return link.outcome_count == link.sent_count;
  };
  while (evaluated_count_ + 1 < intervals_.size()) {
    Interval& interval = intervals_[evaluated_count_];
    const std::size_t quorum = std::max(min_quorum_, interval.links.size() / 2 + 1);
    const bool is_measurable =
        interval.regular_bytes >= kMinIntervalBytes && interval.links.size() >= quorum;
    const bool has_quorum =
        std::cmp_greater_equal(std::ranges::count_if(interval.links, has_answered), quorum);
    if (is_measurable && !has_quorum && now - interval.end_time < kFeedbackTimeout) break;
    ++evaluated_count_;
    interval.delay = latest_delay_;
    const bool has_delay = is_measurable && has_quorum && measure_delay(interval);
    measured_count_ = has_delay && !interval.is_disturbed ? measured_count_ + 1 : 0;
    if (measured_count_ > 2) update_noise(now);
    if (is_measurable && has_quorum && !interval.is_disturbed) return build_sample();
  }
  return std::nullopt;
}

bool UplinkMonitor::measure_delay(Interval& interval) {
  std::vector<Duration> delays;
  delays.reserve(interval.links.size());
  for (const LinkFeedback& link : interval.links) {
    if (link.min_delay != Duration::max()) delays.push_back(link.min_delay);
  }
  if (delays.empty() || delays.size() < min_quorum_) return false;
  interval.delay = latest_delay_ = select_lower_tercile(delays);
  return true;
}

void UplinkMonitor::update_noise(TimePoint now) {
  const Duration first = intervals_[evaluated_count_ - 3].delay;
  const Duration second = intervals_[evaluated_count_ - 2].delay;
  delay_curvature_s_.add_sample(std::abs(to_seconds(first - 2 * second + latest_delay_)));
  // The limit keeps multiples of the noise within a Duration, whatever the peers report.
  noise_ = from_seconds(
      std::min(kNoisePerCurvature * delay_curvature_s_.get_value(), to_seconds(kFeedbackTimeout)));
  min_burst_delay_.add_sample(now, std::max({first, second, latest_delay_}));
}

UplinkSample UplinkMonitor::build_sample() const {
  if (measured_count_ <= kSampleLength) return {.loss = measure_loss(1)};
  // The least delay of an interval with a growing queue is that of its start, so the sample ends at
  // the start of the last interval.
  const Interval& last = intervals_[evaluated_count_ - 1];
  UplinkSample sample{.end_time = last.start_time,
                      .interval_duration = last.end_time - last.start_time,
                      .queue_delay = last.delay,
                      .end_delay = last.delay,
                      .idle_jitter = from_seconds(3 * idle_delay_change_s_.get_value()),
                      .noise = noise_};
  double sent_bytes = 0;
  double paced_bytes = 0;
  std::size_t count = 1;
  while (count <= kSampleLength ||
         (count < measured_count_ && sample.duration < kSampleLength * noise_)) {
    const Interval& interval = intervals_[evaluated_count_ - ++count];
    const Duration duration = last.start_time - interval.start_time;
    sent_bytes += static_cast<double>(interval.sent_bytes);
    paced_bytes += interval.pacing_rate * to_seconds(duration - sample.duration);
    sample.duration = duration;
    sample.queue_growth = last.delay - interval.delay;
    if (count <= kSampleLength) sample.queue_delay = std::min(sample.queue_delay, interval.delay);
  }
  sample.jitter_delay = std::min(min_burst_delay_.get_value(), kMaxJitterNoiseRatio * noise_);
  sample.queue_delay -= sample.jitter_delay;
  sample.send_rate = sent_bytes / to_seconds(sample.duration);
  sample.is_pacer_limited = sent_bytes >= (1 - kRateTolerance) * paced_bytes;
  sample.loss = measure_loss(count);
  sample.covers_most_links =
      last.links.size() >= kQuorumLinkCount && 2 * last.links.size() > responsive_link_count_;
  for (std::size_t index = 0; index < evaluated_count_; ++index) {
    sample.loaded_links |= intervals_[index].loaded_links;
  }
  return sample;
}

UplinkLoss UplinkMonitor::measure_loss(std::size_t interval_count) const {
  std::array<std::uint32_t, kMaxLinkCount> outcome_counts{};
  std::array<std::uint32_t, kMaxLinkCount> lost_counts{};
  LinkSet links;
  for (std::size_t index = evaluated_count_ - interval_count; index < evaluated_count_; ++index) {
    for (const LinkFeedback& link : intervals_[index].links) {
      if (link.outcome_count < link.sent_count) continue;
      links.set(link.link_id);
      outcome_counts[get_link_index(link.link_id)] += link.outcome_count;
      lost_counts[get_link_index(link.link_id)] += link.lost_count;
    }
  }
  std::vector<double> shares;
  shares.reserve(links.count());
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
  // The second term is the loss rate that so few keepalives could have missed.
  const double random_share =
      2 * idle_loss_rate_.get_value() + 1.0 / std::max(idle_loss_rate_.get_count(), 16U);
  const bool is_overflow = select_lower_tercile(shares) > kMinOverflowShare + random_share;
  const double share =
      lost_count / outcome_count - (is_overflow ? idle_loss_rate_.get_value() : random_share);
  return {std::max(share, 0.0), is_overflow};
}

Duration UplinkMonitor::get_common_delay(const SentPacket& packet) const {
  const std::size_t index = get_interval_index(packet);
  return (index < evaluated_count_ ? intervals_[index].delay : latest_delay_) + noise_;
}

}  // namespace blockrelay
