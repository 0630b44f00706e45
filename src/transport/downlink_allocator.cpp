#include "transport/downlink_allocator.h"

#include <cmath>
#include <utility>

#include "transport/order_statistics.h"

namespace blockrelay {
namespace {

constexpr Duration kAllocationPeriod = 25ms;
/// A link's rate covers this time. A shorter one is noisier, and a longer one follows a change
/// late.
constexpr Duration kRateAveragingTime = 150ms;
/// Busy links acknowledge at least every 50 ms.
constexpr Duration kMaxDelaySampleAge = 100ms;
/// The queue keeps the line busy while the senders react to a change, and every packet waits in it.
/// Jitter that keeps packets in order can resemble a shorter one.
constexpr Duration kTargetQueueDelay = 25ms;
/// The times in which the grants would remove a deviation from that target. A reduction within less
/// than two long round trips would oscillate. The refill is fast, because an idle line costs more.
constexpr Duration kQueueReductionTime = 500ms;
constexpr Duration kQueueRefillTime = 60ms;
/// The queue is emptied at the end of each interval, or it would become part of the links' minimum
/// delays.
constexpr Duration kQueueDrainInterval = 4s;
constexpr Duration kQueueDrainTime = 700ms;

}  // namespace

void DownlinkAllocator::add_packet(LinkId link_id, const ReceivedPacket& packet,
                                   std::optional<Duration> queue_delay) {
  LinkState& link = links_.at(link_id);
  link.period_bytes += packet.wire_bytes;
  if (queue_delay && (link.sample_time <= period_start_time_ || *queue_delay < link.queue_delay)) {
    link.queue_delay = *queue_delay;
    link.sample_time = packet.arrival_time;
  }
  if (packet.arrival_time >= period_start_time_ + kAllocationPeriod)
    finish_period(packet.arrival_time);
}

void DownlinkAllocator::finish_period(TimePoint now) {
  const double duration_s = to_seconds(now - period_start_time_);
  const double sample_weight = 1 - std::exp(-duration_s / to_seconds(kRateAveragingTime));
  double period_rate = 0, receive_rate = 0;
  links_.visit_entries([&](LinkId, LinkState& link) {
    const double rate = static_cast<double>(std::exchange(link.period_bytes, 0)) / duration_s;
    link.rate = std::lerp(link.rate, rate, sample_weight);
    period_rate += rate;
    receive_rate += link.rate;
  });
  period_start_time_ = now;

  const std::optional<Duration> common_delay = find_common_delay(now);
  // One peer's burst can displace the samples of all others.
  queue_delay_ = common_delay.value_or(queue_delay_);
  // A queue beside little traffic is another flow's, and says nothing about the capacity.
  const double min_rate = kFairShare * (is_granting(now) ? max_capacity_ / 2 : uplink_rate_);
  if (common_delay > kTargetQueueDelay && period_rate >= min_rate) {
    if (!is_granting(now)) {
      grant_start_time_ = now;
      capacity_ = period_rate;
      max_capacity_ = uplink_rate_;
    }
    grant_end_time_ = now + kFeedbackTimeout;
    capacity_ = std::lerp(capacity_, period_rate, sample_weight);
  }
  if (!is_granting(now)) return;
  capacity_ = std::max(capacity_, receive_rate);
  max_capacity_ = std::max(max_capacity_, receive_rate);
  grant_ = divide_rate(compute_total_grant(now), receive_rate);
}

std::optional<Duration> DownlinkAllocator::find_common_delay(TimePoint now) const {
  std::vector<Duration> delays;
  links_.visit_entries([&](LinkId, const LinkState& link) {
    if (now - link.sample_time <= kMaxDelaySampleAge) delays.push_back(link.queue_delay);
  });
  if (delays.size() < kQuorumLinkCount) return std::nullopt;
  // A higher rank would take the queues of the peers' uplinks for the node's own.
  return select_value(delays, delays.size() / 6);
}

double DownlinkAllocator::compute_total_grant(TimePoint now) const {
  const bool is_draining =
      (now - grant_start_time_) % kQueueDrainInterval > kQueueDrainInterval - kQueueDrainTime;
  const Duration excess_delay = queue_delay_ + (is_draining ? 1 : -1) * kTargetQueueDelay;
  const Duration control_time = excess_delay > 0s ? kQueueReductionTime : kQueueRefillTime;
  const double gain =
      1 - std::min(to_seconds(excess_delay) / to_seconds(control_time), kMaxRateStep);
  // Another flow, or a peer that ignores its grant, keeps the queue full whatever the node leaves.
  return std::max(gain * capacity_, kFairShare * max_capacity_);
}

double DownlinkAllocator::divide_rate(double total_grant, double receive_rate) const {
  std::vector<double> rates;
  links_.visit_entries([&](LinkId, const LinkState& link) { rates.push_back(link.rate); });
  std::ranges::sort(rates);
  // A link below the grant is expected to keep its share of the receive rate.
  const double growth = std::max(1.0, total_grant / receive_rate);
  double remaining_rate = total_grant, grant = 0;
  for (std::size_t index = 0; index < rates.size(); ++index) {
    grant = remaining_rate / static_cast<double>(rates.size() - index);
    if (growth * rates[index] >= grant) break;
    remaining_rate -= growth * rates[index];
  }
  return grant;
}

}  // namespace blockrelay
