#include "transport/uplink_prober.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// Several times the period at which routers and network cards release batches of packets.
constexpr Duration kTrainDuration = 6ms;
/// Fits in a router's queue.
constexpr Duration kMaxTrainDuration = 50ms;
/// The first train's length, and the largest ratio of consecutive lengths.
constexpr std::size_t kTrainGrowthFactor = 8;
constexpr std::size_t kMinTrainPacketCount = 16;
/// Fits in a receive buffer of the default size. Only scattered arrivals lead to twice as many.
constexpr std::size_t kMaxTrainPacketCount = 128;
constexpr double kMaxTrainError = 0.03;
constexpr std::size_t kMinPrecisePointCount = 5;

constexpr std::size_t kMaxTrainsPerProbe = 10;
/// A probe ends with the minimum number of precise results if the two highest agree.
constexpr std::size_t kMinPreciseRateCount = 3;
constexpr std::size_t kMaxPreciseRateCount = 6;
constexpr double kAgreementRatio = 1.07;

constexpr Duration kMinProbeInterval = 2s;
constexpr Duration kMaxProbeInterval = 256s;
/// The back-off restarts if no probe was needed for this long after it had expired.
constexpr Duration kProbeBackoffResetTime = 120s;

std::size_t get_train_length(double rate, std::size_t length_factor) {
  const auto count_packets = [&](Duration duration) {
    return static_cast<std::size_t>(rate * to_seconds(duration) / kMaxWireBytes);
  };
  const std::size_t usual_count =
      std::clamp(count_packets(kTrainDuration), kMinTrainPacketCount, kMaxTrainPacketCount);
  return std::min({usual_count * length_factor, 2 * kMaxTrainPacketCount,
                   std::max(count_packets(kMaxTrainDuration), kTrainGrowthFactor)});
}

bool are_rates_similar(double first, double second) {
  return std::max(first, second) <= kAgreementRatio * std::min(first, second);
}

void insert_sorted_rate(std::vector<double>& rates, double rate) {
  rates.insert(std::upper_bound(rates.begin(), rates.end(), rate), rate);
}

}  // namespace

std::optional<UplinkProber::TrainPacket> UplinkProber::poll_train_packet(
    const LinkSet& responsive_links) {
  if (!train_ && !probe_.is_complete) {
    const LinkSet candidates = responsive_links & ~probe_.measured_links;
    if (candidates.any()) {
      previous_link_index_ = candidates.find_next_index(previous_link_index_);
      previous_packet_count_ = choose_train_length();
      train_ = Train{.link_index = previous_link_index_, .packet_count = previous_packet_count_};
    } else if (probe_.has_unapplied_result) {
      apply_result();
    }
  }
  if (!is_sending_train()) return std::nullopt;
  return TrainPacket{train_->link_index, ++train_->sent_count == train_->packet_count};
}

double UplinkProber::get_provisional_rate() const {
  if (!probe_.all_rates.empty()) return probe_.all_rates[probe_.all_rates.size() / 2];
  return probe_.max_delayed_rate > 0 ? probe_.max_delayed_rate : controller_.get_capacity();
}

std::size_t UplinkProber::choose_train_length() const {
  const double rate = controller_.clamp_rate(get_provisional_rate());
  return std::min(get_train_length(rate, probe_.length_factor),
                  previous_packet_count_ * kTrainGrowthFactor);
}

void UplinkProber::handle_outcome(const SentPacket& packet, const PacketOutcome& outcome) {
  train_->outcomes.emplace_back(packet, outcome);
  if (train_->outcomes.size() == train_->packet_count) finish_train();
}

std::vector<TrainPoint> UplinkProber::get_train_points() const {
  TimePoint start_time = kNoDeadline;
  std::uint64_t start_offset = UINT64_MAX;
  Duration min_delay = Duration::max();
  for (const auto& [packet, outcome] : train_->outcomes) {
    start_time = std::min(start_time, packet.send_time);
    start_offset = std::min(start_offset, packet.uplink_offset - packet.wire_bytes);
    if (!outcome.delay) continue;
    min_delay = std::min(min_delay, outcome.delay->one_way_delay - outcome.delay->queue_delay);
  }
  std::vector<TrainPoint> points;
  for (const auto& [packet, outcome] : train_->outcomes) {
    if (!outcome.delay) continue;
    const Duration queue_delay = outcome.delay->one_way_delay - min_delay;
    points.push_back({static_cast<double>(packet.uplink_offset - start_offset),
                      to_seconds(packet.send_time - start_time + queue_delay)});
  }
  return points;
}

void UplinkProber::record_train_result() {
  const std::vector<TrainPoint> points = get_train_points();
  const std::optional<TrainEstimate> estimate = estimate_train_rate(points);
  if (!estimate) return;
  probe_.has_unapplied_result = true;
  if (estimate->was_delayed) {
    probe_.max_delayed_rate = std::max(probe_.max_delayed_rate, estimate->rate);
    return;
  }
  insert_sorted_rate(probe_.all_rates, estimate->rate);
  if (points.size() < kMinPrecisePointCount) return;

  const auto is_long_enough = [&] {
    return 3 * train_->packet_count >=
           2 * get_train_length(controller_.clamp_rate(estimate->rate), probe_.length_factor);
  };
  if (is_long_enough() && estimate->relative_error > kMaxTrainError) probe_.length_factor *= 2;
  if (!is_long_enough()) return;
  insert_sorted_rate(probe_.precise_rates, estimate->rate);
  probe_.measured_links[train_->link_index] = true;
}

void UplinkProber::finish_train() {
  record_train_result();
  train_.reset();

  const std::vector<double>& rates = probe_.precise_rates;
  probe_.is_complete =
      ++probe_.train_count == kMaxTrainsPerProbe || rates.size() == kMaxPreciseRateCount ||
      (rates.size() >= kMinPreciseRateCount && are_rates_similar(rates.back(), rates.end()[-2]));
  const bool is_first_probe = last_repeat_time_ == kDistantPast;
  if (probe_.has_unapplied_result && (probe_.is_complete || is_first_probe)) apply_result();
}

void UplinkProber::apply_result() {
  probe_.has_unapplied_result = false;
  const std::vector<double>& rates = probe_.precise_rates;
  if (!rates.empty()) {
    controller_.reset_capacity(rates.size() >= kMinPreciseRateCount ? rates.end()[-2]
                                                                    : rates.back());
    probed_capacity_ = controller_.get_capacity();
  } else if (!probed_capacity_) {
    controller_.reset_capacity(get_provisional_rate());
  }
}

void UplinkProber::remove_link(LinkId link_id) {
  probe_.measured_links[link_id] = false;
  if (train_ && train_->link_index == get_link_index(link_id)) train_.reset();
}

void UplinkProber::repeat_probe_if_needed(TimePoint now, TimePoint last_overload_time) {
  const Duration time_since_backoff = now - last_repeat_time_ - repeat_interval_;
  if (train_ || probe_.train_count == 0 || time_since_backoff < 0s) return;
  const bool was_precise =
      probed_capacity_ && (!probe_.is_complete || probe_.precise_rates.size() > 1);
  if (was_precise && last_overload_time <= last_repeat_time_ &&
      are_rates_similar(*probed_capacity_, controller_.get_capacity())) {
    return;
  }
  probe_ = {};
  last_repeat_time_ = now;
  repeat_interval_ = time_since_backoff > kProbeBackoffResetTime
                         ? kMinProbeInterval
                         : std::min(2 * repeat_interval_, kMaxProbeInterval);
}

}  // namespace blockrelay
