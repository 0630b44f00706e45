#include "transport/uplink_prober.h"

#include <cmath>
#include <utility>

#include "transport/order_statistics.h"

namespace blockrelay {
namespace {

/// More links per train tolerate slower downlinks, but leave fewer points for each link's fit.
constexpr std::size_t kMaxTrainLinkCount = 8;
constexpr std::size_t kMinPacketsPerLink = 8;
/// A probe over fewer links is repeated when their number has grown by half.
constexpr std::size_t kSufficientLinkCount = 5;
/// 1.3 MB. Longer trains would exhaust larger token buckets, and overflow a peer's socket buffer.
constexpr std::size_t kMaxTrainLength = 1'024;
/// More losses at the end of a train mean that it has overflowed a queue.
constexpr std::size_t kMaxRandomTailLossCount = 32;
/// The fitted part of a train outlasts the batches of network cards. It grows with the noise up to
/// the maximum, which delays the node's other packets by as much.
constexpr double kMinFitSeconds = 0.003;
constexpr double kMaxFitSeconds = 0.06;
/// Late wake-ups can distort all fits alike, so agreement alone does not prove a short train right.
constexpr double kMinFitResidualRatio = 6;
/// A train that costs little lasts longer, so that it uses more links and exhausts a token bucket.
constexpr std::size_t kMaxCheapTrainLength = 256;
constexpr double kCheapFitSeconds = 0.02;
/// Interrupt coalescing can give this many seconds of packets one timestamp.
constexpr double kTimestampResolutionSeconds = 200e-6;

/// n fits agree if their median relative deviation is below n times this. A larger value ends the
/// probe sooner, but more often because a few noisy fits coincide.
constexpr double kMaxDeviationPerFit = 0.004;
/// A refill train counts whole packets, so its results are coarser.
constexpr double kMaxRefillDeviation = 0.12;
/// A refill rate above this share of agreeing fits is attributed to other traffic, not to a
/// policer.
constexpr double kMaxPolicedShare = 0.25;
constexpr Duration kMinRefillPause = 1ms;
constexpr Duration kMaxRefillPause = 80ms;
/// The proven rate includes jitter and stalls, which rarely last twice as long as the train.
constexpr double kMaxProvenRateFactor = 3;
/// If times are useless, a queue is assumed to empty this soon. A shorter time overestimates the
/// rate behind deep buffers more, and a longer one underestimates it behind the others.
constexpr double kAssumedQueueSeconds = 0.15;
/// These bound the cost of a probe whose fits never agree.
constexpr std::size_t kMaxTrainsPerLength = 8;
constexpr std::size_t kMaxPacketsPerProbe = 5 * kMaxTrainLength;
/// A less precise probe is repeated, and a larger change of the result restarts the back-off.
constexpr double kMaxProbeError = 0.15;
constexpr Duration kMinProbeInterval = 1s;
/// A probe whose fits never agree costs several times as many bytes.
constexpr Duration kMinNoisyProbeInterval = 32s;
constexpr Duration kMaxProbeInterval = 256s;

double compute_queue_rate(std::size_t packet_count) {
  return static_cast<double>(packet_count * kMaxWireBytes) / kAssumedQueueSeconds;
}

struct Estimate {
  double median = 0;
  /// The median of the absolute deviations.
  double deviation = 0;
};

Estimate summarize_values(std::vector<double> values) {
  const double median = select_lower_median(values);
  for (double& value : values) value = std::abs(value - median);
  return {median, select_value(values, values.size() / 2)};
}

}  // namespace

std::optional<UplinkProber::TrainPacket> UplinkProber::poll_train_packet(
    TimePoint now, const LinkSet& responsive_links) {
  if (!is_probing_ && samples_.available_link_count < kSufficientLinkCount &&
      2 * responsive_links.count() >= 3 * samples_.available_link_count) {
    // One or two links can agree by chance.
    if (samples_.available_link_count < kQuorumLinkCount && !may_have_policer_) {
      result_error_.reset();
    }
    start_probe();
  }
  if (is_probing_ && !train_ && responsive_links.any()) start_train(now, responsive_links);
  if (!is_sending_train()) return std::nullopt;
  const std::size_t index = train_->sent_count++;
  if (index == train_length_) train_->pause = now - train_->start_time;
  const std::size_t link_count = train_->link_indexes.size();
  return TrainPacket{train_->link_indexes[index % link_count],
                     index + link_count >= train_->packets.size()};
}

void UplinkProber::start_probe() {
  is_probing_ = true;
  needs_refill_train_ = false;
  sent_packet_count_ = 0;
  proven_rate_ = 0;
  samples_ = {};
}

void UplinkProber::start_train(TimePoint now, const LinkSet& responsive_links) {
  if (samples_.train_count == 0) samples_.available_link_count = responsive_links.count();
  train_ =
      Train{.start_time = now, .pause = refill_pause_, .first_packet_number = next_packet_number_};
  if (needs_refill_train_) {
    train_length_ =
        std::min(train_length_, 2 * std::max(queue_packet_count_.value_or(0), kMinPacketsPerLink));
  }
  train_->packets.resize(train_length_ * (needs_refill_train_ ? 2 : 1));
  sent_packet_count_ += train_length_;
  const std::size_t link_count =
      std::clamp<std::size_t>(queue_packet_count_.value_or(train_length_) / kMinPacketsPerLink, 1,
                              std::min(responsive_links.count(), kMaxTrainLinkCount));
  while (train_->link_indexes.size() < link_count) {
    previous_link_index_ = responsive_links.find_next_index(previous_link_index_);
    train_->link_indexes.push_back(previous_link_index_);
  }
}

void UplinkProber::handle_outcome(const SentPacket& packet, const PacketOutcome& outcome) {
  if (!train_) return;
  const std::uint32_t index = packet.measurement_number - train_->first_packet_number;
  if (index >= train_->packets.size()) return;  // It belongs to an earlier train.
  PacketResult& result = train_->packets[index];
  result.is_delivered = !outcome.is_lost;
  if (outcome.delay) {
    result.arrival_time = packet.send_time.time_since_epoch() + outcome.delay->one_way_delay;
    result.departure_delay = packet.send_time - train_->start_time + outcome.delay->queue_delay;
  }
  if (++train_->outcome_count == train_->packets.size()) finish_train();
}

// A full queue still accepts an occasional packet, whose offset would include the dropped ones.
// This finds the prefix in which deliveries most outweigh losses. Random loss hardly shortens it.
std::size_t UplinkProber::count_accepted_packets(std::size_t first_index) const {
  const std::vector<PacketResult>& packets = train_->packets;
  const std::size_t link_count = train_->link_indexes.size();
  std::bitset<kMaxTrainLinkCount> answering_links;
  for (std::size_t index = 0; index < packets.size(); ++index) {
    if (packets[index].is_delivered) answering_links.set(index % link_count);
  }
  std::size_t best_count = 0;
  int score = 0;
  int best_score = 0;
  for (std::size_t index = first_index; index < first_index + train_length_; ++index) {
    if (answering_links[index % link_count]) score += packets[index].is_delivered ? 2 : -3;
    if (score < best_score) continue;
    best_score = score;
    best_count = index + 1 - first_index;
  }
  return best_count;
}

void UplinkProber::add_refill_sample(std::size_t queue_packet_count) {
  // The process has stalled, perhaps before the first half had left, so the pause is unknown.
  if (2 * train_->pause > 3 * refill_pause_) {
    ++samples_.stalled_train_count;
    return;
  }
  const auto packet_count = static_cast<double>(count_accepted_packets(train_length_));
  const double refilled_share = packet_count / static_cast<double>(queue_packet_count);
  // A queue that has emptied gives only a lower bound, so the next pause aims at half of it.
  if (packet_count >= 4 && refilled_share > 0.15 && refilled_share < 0.8) {
    samples_.refill_rates.push_back(packet_count * kMaxWireBytes / to_seconds(train_->pause));
  }
  const double factor = refilled_share < 0.8 ? 0.5 / std::max(refilled_share, 0.15) : 0.25;
  refill_pause_ = std::clamp(from_seconds(factor * to_seconds(train_->pause)), kMinRefillPause,
                             kMaxRefillPause);
}

void UplinkProber::add_samples() {
  const std::size_t packet_count = count_accepted_packets(0);
  const auto previous_count =
      static_cast<double>(std::exchange(queue_packet_count_, {}).value_or(0));
  may_have_policer_ =
      packet_count > kMinPacketsPerLink &&
      std::abs(previous_count / static_cast<double>(packet_count) - 1) < kMaxRefillDeviation;
  // Among the first few packets of a link, reordering resembles an overflow.
  if (packet_count > 0 && train_length_ > kMinPacketsPerLink &&
      train_length_ - packet_count > std::min(train_length_ / 4, kMaxRandomTailLossCount)) {
    queue_packet_count_ = packet_count;
    if (train_->sent_count > train_length_) add_refill_sample(packet_count);
  }
  ++samples_.train_count;
  const std::size_t link_count = train_->link_indexes.size();
  std::vector<double> proven_rates(link_count);
  for (std::size_t first_index = 0; first_index < link_count; ++first_index) {
    std::vector<TrainPoint> points;
    for (std::size_t index = first_index; index < packet_count; index += link_count) {
      if (const auto& time = train_->packets[index].arrival_time) {
        points.push_back({static_cast<double>(index * kMaxWireBytes), to_seconds(*time)});
        const double delay_s =
            std::max(to_seconds(train_->packets[index].departure_delay), kCheapFitSeconds);
        proven_rates[first_index] = points.back().offset_bytes / delay_s;
      }
    }
    if (const std::optional<TrainFit> fit = fit_train(points)) {
      samples_.seconds_per_byte.push_back(fit->seconds_per_byte);
      samples_.span_bytes.push_back(fit->span_bytes);
      samples_.residuals_s.push_back(fit->residual_s);
      samples_.links.set(static_cast<LinkId>(train_->link_indexes[first_index]));
    }
  }
  if (link_count >= std::min(samples_.available_link_count, kQuorumLinkCount)) {
    proven_rate_ = std::max(
        {proven_rate_, select_lower_median(proven_rates), compute_queue_rate(packet_count)});
  }
}

UplinkProber::Summary UplinkProber::summarize_fits() {
  const Estimate slope = summarize_values(samples_.seconds_per_byte);
  Summary fits{.span_bytes = select_lower_median(samples_.span_bytes),
               .residual_s = select_lower_median(samples_.residuals_s)};
  fits.duration_s = std::max(slope.median * fits.span_bytes, kTimestampResolutionSeconds);
  fits.rate = fits.span_bytes / fits.duration_s;
  fits.provisional_rate = fits.span_bytes / std::max(fits.duration_s, kMinFitSeconds);
  fits.has_stall = kMinFitResidualRatio * fits.residual_s > fits.duration_s;
  fits.deviation = slope.deviation * fits.rate;
  fits.exceeds_limit = fits.provisional_rate > 2 * controller_.clamp_rate(fits.rate);
  const auto fit_count = static_cast<double>(samples_.seconds_per_byte.size());
  fits.do_agree = fits.exceeds_limit || fits.deviation < kMaxDeviationPerFit * fit_count;
  return fits;
}

bool UplinkProber::apply_refill_rates(const Summary& fits) {
  const std::vector<double>& rates = samples_.refill_rates;
  // Behind a policer the fits agree, on the rate of the local network or of the peers' downlinks.
  const bool may_be_policed = may_have_policer_ && fits.duration_s < kCheapFitSeconds &&
                              (rates.empty() || rates.back() < kMaxPolicedShare * fits.rate);
  needs_refill_train_ =
      queue_packet_count_ && !fits.exceeds_limit && (!fits.do_agree || may_be_policed);
  if (!needs_refill_train_ || rates.empty()) return false;
  const Estimate refill = summarize_values(rates);
  if (!result_error_ && queue_packet_count_ > 2 * kMinPacketsPerLink) {
    controller_.set_capacity(refill.median);
  }
  const double error = refill.deviation / refill.median;
  if (rates.size() < kQuorumLinkCount || error >= kMaxRefillDeviation) return false;
  finish_probe(refill.median, error);
  return true;
}

bool UplinkProber::lengthen_trains(const Summary& fits) {
  // Fits that are mostly noise overstate the train's duration.
  const bool can_grow = !queue_packet_count_ && !fits.exceeds_limit &&
                        train_length_ < kMaxTrainLength &&
                        (fits.duration_s < kMaxFitSeconds || fits.deviation > kMaxProbeError);
  const double min_fit_s =
      std::max(train_length_ < kMaxCheapTrainLength ? kCheapFitSeconds : kMinFitSeconds,
               kMinFitResidualRatio * fits.residual_s);
  if (!can_grow || (fits.do_agree && fits.duration_s >= min_fit_s)) return false;
  const bool is_far_too_short =
      fits.duration_s < kMinFitSeconds || fits.deviation > 2 * kMaxProbeError;
  train_length_ = std::min(train_length_ * (is_far_too_short ? 4 : 2), kMaxTrainLength);
  samples_ = {};
  return true;
}

double UplinkProber::compute_final_rate(const Summary& fits) const {
  // Other traffic hides a policer, so a short fit may lower an earlier result but not raise it.
  if (queue_packet_count_ && fits.duration_s < kMinFitSeconds && result_error_) {
    return std::min(fits.rate, controller_.get_capacity());
  }
  // Stalls of either host make a fit arbitrary, whereas they only lower the proven rate.
  const bool is_noise =
      fits.deviation > 2 * kMaxProbeError || 2 * fits.residual_s > fits.duration_s;
  if (!is_noise || proven_rate_ == 0) {
    return std::max(fits.rate,
                    fits.has_stall ? compute_queue_rate(queue_packet_count_.value_or(0)) : 0);
  }
  if (2 * samples_.stalled_train_count >= samples_.train_count) return proven_rate_;
  return std::clamp(fits.rate, proven_rate_, kMaxProvenRateFactor * proven_rate_);
}

void UplinkProber::finish_train() {
  add_samples();
  train_.reset();
  const bool is_out_of_packets = sent_packet_count_ >= kMaxPacketsPerProbe;
  const bool is_last_train = is_out_of_packets || samples_.train_count >= kMaxTrainsPerLength;
  if (samples_.seconds_per_byte.empty()) {
    is_probing_ = !is_last_train;
    return;
  }
  const Summary fits = summarize_fits();
  const bool is_confirmed = fits.do_agree && samples_.seconds_per_byte.size() > 1;
  if (!result_error_ && samples_.refill_rates.empty()) {
    // Noise can make a short train appear arbitrarily slow, which would delay acknowledgements.
    const double min_rate = is_confirmed && !fits.has_stall
                                ? 0
                                : std::max(controller_.get_capacity() / 2, proven_rate_);
    controller_.set_capacity(std::max(fits.provisional_rate, min_rate));
  }
  if (apply_refill_rates(fits) || (!is_out_of_packets && lengthen_trains(fits))) return;
  const bool has_quorum =
      samples_.links.count() >= std::min(samples_.available_link_count, kQuorumLinkCount);
  if (is_last_train ||
      (is_confirmed && has_quorum && samples_.train_count > 1 && !needs_refill_train_)) {
    // A stall affects all links of a train alike, so only trains count as independent samples.
    finish_probe(compute_final_rate(fits),
                 fits.deviation / std::sqrt(static_cast<double>(samples_.train_count)));
  }
}

void UplinkProber::finish_probe(double rate, double relative_error) {
  is_probing_ = false;
  const double change =
      std::abs(std::log(controller_.get_capacity() / controller_.clamp_rate(rate)));
  // A noisy result replaces a better one only if it contradicts it.
  if (result_error_ && relative_error > *result_error_ &&
      change < std::log(1 + 4 * relative_error)) {
    return controller_.confirm_capacity();
  }
  if (change > kMaxProbeError && relative_error < kMaxProbeError / 4) repeat_interval_ = {};
  result_error_ = relative_error;
  controller_.set_capacity(rate);
}

void UplinkProber::remove_link(LinkId link_id) {
  // A train that has been sent keeps the other links' results, and ends in expire_train.
  if (is_sending_train() && std::ranges::count(train_->link_indexes, get_link_index(link_id)) > 0) {
    train_.reset();
  }
}

void UplinkProber::expire_train(TimePoint now) {
  if (train_ && !is_sending_train() && now - train_->start_time > 2 * kFeedbackTimeout)
    finish_train();
}

void UplinkProber::repeat_probe_if_needed(TimePoint now) {
  const Duration elapsed_time = now - last_repeat_time_;
  if (is_probing_ || elapsed_time < repeat_interval_) return;
  if (result_error_.value_or(1) < kMaxProbeError && !controller_.needs_probe()) return;
  if (elapsed_time > 2 * kMaxProbeInterval) repeat_interval_ = {};
  const bool was_noisy = samples_.train_count >= kMaxTrainsPerLength;
  repeat_interval_ =
      std::clamp(4 * repeat_interval_, was_noisy ? kMinNoisyProbeInterval : kMinProbeInterval,
                 kMaxProbeInterval);
  last_repeat_time_ = now;
  train_length_ = std::min(train_length_, kMaxCheapTrainLength);
  start_probe();
}

}  // namespace blockrelay
