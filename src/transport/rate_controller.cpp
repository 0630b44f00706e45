#include "transport/rate_controller.h"

namespace blockrelay {
namespace {

/// 10 Mbit/s, until the first train's result.
constexpr double kInitialRate = 1.25e6;
/// The least excess over the available rate. A larger one finds free capacity sooner, and causes a
/// longer queue.
constexpr double kMinExcessShare = 0.015;
/// kHolding ends when a burst has sent what the capacity carries in this time.
constexpr double kHoldingSeconds = 1;
/// Faster draining shortens the queue sooner, and risks an idle uplink afterwards.
constexpr Duration kMinDrainTime = 150ms;
/// Congestion that outlasts this belongs to another flow. A shorter time loses more rate to noise.
constexpr Duration kYieldTime = 700ms;
/// Outlasts CUBIC's cycle. After the other flow has ended, it leaves half of the uplink unused.
constexpr Duration kSharingTime = 20s;
/// The keepalives between bursts would have revealed more random loss than this.
constexpr double kMaxHiddenLossShare = 0.03;

/// Returns the weight of sample in a moving average over time_constant.
double get_weight(const UplinkSample& sample, Duration time_constant) {
  return std::min(to_seconds(sample.interval_duration) / to_seconds(time_constant), 1.0);
}

}  // namespace

RateController::RateController(double max_rate, const HostLoad& host_load)
    : max_rate_(max_rate), host_load_(host_load), capacity_{std::min(kInitialRate, max_rate)} {
  BLOCKRELAY_CHECK(max_rate > 0);
  finish_burst(kDistantPast);
}

void RateController::set_capacity(const Capacity& capacity) {
  if (std::abs(capacity.rate / capacity_.rate - 1) > kRateTolerance) {
    // The lower capacity explains what resembled another flow.
    if (burst_.state == State::kSharing) shared_queue_end_time_ = kDistantPast;
    burst_ = {.state = std::min(burst_.state, State::kFollowing)};
    delivery_ = {};
  }
  capacity_ = capacity;
  burst_.share_at_probe = burst_.available_share;
  burst_.uncongested_time.reset();
  needs_probe_ = false;
}

void RateController::finish_burst(TimePoint now) {
  delivery_.start_burst(now);
  const double share = std::max(delivery_.get_share(), kFairShare);
  // The node is idle between the start of a block and its first symbol.
  burst_ = {.available_share = share,
            .initial_share = share,
            .is_block = burst_.is_block && burst_.sent_bytes == 0,
            .share_at_probe = share,
            .gain = 1 + kMinExcessShare};
  if (is_beside_constant_flow(now)) follow_delivery_estimate();
}

bool RateController::is_beside_constant_flow(TimePoint now) const {
  return delivery_.has_constant_flow() && burst_.state <= State::kFollowing &&
         !is_queue_shared(now);
}

void RateController::follow_delivery_estimate() {
  burst_.available_share = burst_.initial_share = burst_.share_at_probe = delivery_.get_share();
  burst_.gain = std::min(delivery_.get_gain(), (1 + kMinExcessShare) / burst_.available_share);
  // A loss that this rate ends is no sign of a TCP flow.
  burst_.max_lost_share = 0;
}

void RateController::start_block(TimePoint now) {
  finish_burst(now);
  burst_.is_block = true;
}

bool RateController::add_packet(LinkId link_id, const SentPacket& packet) {
  burst_.sent_bytes += packet.wire_bytes;
  if (!packet.has_load || burst_.available_share >= burst_.initial_share ||
      burst_.sampled_links[link_id])
    return false;
  const std::size_t link_count = burst_.unsampled_links.set(link_id).count();
  if (link_count < std::max(kQuorumLinkCount, burst_.sampled_links.count())) return false;
  shared_queue_end_time_ = kDistantPast;
  finish_burst(packet.send_time);
  return true;
}

void RateController::mark_queue_shared(TimePoint now) {
  shared_queue_end_time_ = now + kSharingTime;
}

void RateController::handle_sample(TimePoint now, const UplinkSample& sample) {
  // The minimum delay comes from small packets, so a full packet's transmission time on the uplink
  // and on the downlink appears as queueing delay.
  const Duration tolerance =
      sample.noise + kMinQueueDelay + from_seconds(2 * kMaxWireBytes / capacity_.rate);
  // A queue must empty completely, or its remainder would become part of the minimum delay.
  const bool is_draining = burst_.gain < 1 && sample.queue_growth < 0s;
  const bool has_queue = sample.queue_delay > (is_draining ? tolerance / 2 : tolerance);
  // An overloaded host delays all links' packets, as a queue would.
  const bool has_stalled = now - host_load_.get_last_stall_time() < kFeedbackTimeout;
  // A transfer that is limited by its peers' request windows can also crowd out other flows.
  const bool is_large = sample.is_pacer_limited || sample.send_rate > kFairShare * capacity_.rate;
  const bool is_overloaded =
      sample.loss.is_overflow ||
      (has_queue && sample.queue_growth > tolerance + kRateTolerance * sample.duration);
  // TCP yields to a block, so what it leaves now says nothing about the next one.
  if (burst_.is_block && sample.duration > 0s && sample.covers_most_links &&
      !is_queue_shared(now) && burst_.state <= State::kFollowing)
    delivery_.add_sample(now, sample, capacity_.rate);
  const bool follows_estimate = burst_.is_block && is_beside_constant_flow(now);
  if (follows_estimate) follow_delivery_estimate();
  if (!sample.loss.is_overflow && (has_stalled || (!is_large && sample.duration > 0s))) {
    return burst_.uncongested_time.reset();
  }
  needs_probe_ |= is_overloaded && burst_.state == State::kHolding && !is_queue_shared(now);
  burst_.has_overflowed |= sample.loss.is_overflow;
  if (sample.duration == 0s) return;
  burst_.sampled_links = sample.loaded_links;
  burst_.unsampled_links &= ~sample.loaded_links;
  burst_.lost_share.add_sample(sample.loss.share);
  if (burst_.state < State::kSharing && !follows_estimate) {
    has_queue || is_overloaded ? reduce_rate(now, sample, is_overloaded)
                               : raise_rate(now, sample, tolerance);
  }
  burst_.state = select_state(now, sample, has_queue);
  if (burst_.state >= State::kSharing) {
    burst_.available_share = kFairShare;
    burst_.gain = 1;
  }
  needs_probe_ |= burst_.state == State::kFollowing &&
                  burst_.available_share < (1 - kRateTolerance) * burst_.share_at_probe;
}

void RateController::reduce_rate(TimePoint now, const UplinkSample& sample, bool is_overloaded) {
  burst_.uncongested_time.reset();
  burst_.was_congested = true;
  burst_.gain = is_overloaded || is_queue_shared(now) ? 1 : 1 - 2 * kMinExcessShare;
  if (burst_.state == State::kHolding) return;
  const double delivered_share =
      compute_delivered_share(sample, sample.loss.get_overflow_share(), capacity_.rate);
  double& share = burst_.available_share;
  const Duration time_constant =
      std::max(kMinDrainTime, from_seconds(to_seconds(sample.noise) / kMinExcessShare));
  const double weight =
      is_overloaded && delivered_share < share ? 1 : get_weight(sample, time_constant);
  share = std::clamp(std::lerp(share, delivered_share, weight), kFairShare, 1.0);
  // Draining faster than the feedback arrives would leave the uplink idle afterwards.
  const Duration drain_time = std::max(kMinDrainTime, 2 * (now - sample.end_time));
  const double drain_share = to_seconds(sample.queue_delay) / to_seconds(drain_time);
  burst_.gain =
      std::max(1 - std::clamp(drain_share, 2 * kMinExcessShare, kMaxRateStep), kFairShare / share);
}

void RateController::raise_rate(TimePoint now, const UplinkSample& sample, Duration tolerance) {
  double excess_share = std::max(burst_.gain - 1, kMinExcessShare);
  std::optional<TimePoint>& start_time = burst_.uncongested_time;
  if (!start_time) start_time = burst_.gain > 1 ? sample.end_time - sample.duration : now;
  // A short queue drops the excess instead of delaying it.
  if (!sample.is_pacer_limited ||
      (burst_.available_share == 1 && 2 * sample.loss.share > excess_share)) {
    start_time = std::max(*start_time, sample.end_time);
  }
  // An excess that the uplink did not deliver would have emptied its token bucket, and formed a
  // visible queue by now.
  const Duration bucket_time = burst_.available_share == 1 ? capacity_.bucket_time : 0s;
  if ((sample.end_time - *start_time - sample.duration) * excess_share >
      2 * tolerance - sample.noise + bucket_time) {
    if (burst_.available_share == 1) request_upward_probe(now);
    burst_.available_share = std::min(burst_.available_share * (1 + excess_share), 1.0);
    excess_share = std::min(2 * excess_share, kMaxRateStep);
    start_time = now;
  }
  burst_.gain = std::min(1 + excess_share, (1 + kMinExcessShare) / burst_.available_share);
}

void RateController::request_upward_probe(TimePoint now) {
  // Noise or a short queue can hide the excess for a whole transfer.
  if (now - burst_.probe_request_time < kSharingTime) return;
  burst_.probe_request_time = now;
  needs_probe_ |= capacity_.rate < max_rate_ && !is_queue_shared(now);
}

RateController::State RateController::select_state(TimePoint now, const UplinkSample& sample,
                                                   bool has_queue) {
  const double lost_share = burst_.lost_share.get_value();
  const double sent_share = sample.send_rate / capacity_.rate;
  const bool is_share_sent = sent_share < (1 + kRateTolerance) * kFairShare;
  // Without another flow, a queue would drain by the unused share of the available rate.
  const bool is_refilled =
      has_queue && sent_share < burst_.available_share &&
      2 * sample.queue_growth > (sent_share / burst_.available_share - 1) * sample.duration;
  const bool is_contended =
      is_refilled || sample.loss.share > std::max(sent_share - 1, 0.0) + burst_.random_lost_share;
  switch (burst_.state) {
    case State::kHolding:
      // If heavy loss has ended although the node has kept its rate, another flow has backed off.
      burst_.max_lost_share = std::max(burst_.max_lost_share, lost_share);
      if (sample.is_pacer_limited && burst_.max_lost_share > 2 * (lost_share + kMaxHiddenLossShare))
        mark_queue_shared(now);
      // No other flow takes this much, so the capacity has fallen.
      if (sample.loss.is_overflow && 2 * (1 - lost_share) < kFairShare) break;
      if (burst_.sent_bytes < kHoldingSeconds * capacity_.rate) return State::kHolding;
      if (!burst_.was_congested && sample.is_pacer_limited) request_upward_probe(now);
      break;
    case State::kFollowing:
      burst_.contended_time = std::max<Duration>(
          burst_.contended_time + (is_contended ? 1 : -1) * sample.interval_duration, 0s);
      if (burst_.contended_time < kYieldTime + (now - sample.end_time)) break;
      burst_.contended_time = {};
      burst_.share_before_test = std::min(sent_share, burst_.available_share);
      burst_.test_end_time = now + 2 * kFeedbackTimeout;
      return State::kTesting;
    case State::kTesting:
      if (is_share_sent) {
        burst_.random_lost_share =
            std::clamp(2 * lost_share, burst_.random_lost_share, kMaxHiddenLossShare);
      }
      return now < burst_.test_end_time ? State::kTesting : State::kReclaiming;
    case State::kSharing:
      needs_probe_ |= is_share_sent && sample.loss.is_overflow && lost_share > kRateTolerance;
      burst_.share_before_test = 1;
      return is_queue_shared(now) ? State::kSharing : State::kReclaiming;
    case State::kReclaiming:
      if (!is_share_sent && sent_share > (1 - kRateTolerance) * burst_.share_before_test) break;
      if (!has_queue && lost_share <= burst_.random_lost_share + 1.0 / kLossSampleCount)
        return State::kReclaiming;
      mark_queue_shared(now);
  }
  return is_queue_shared(now) ? State::kSharing : State::kFollowing;
}

}  // namespace blockrelay
