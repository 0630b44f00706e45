#include "stream/stream_state.h"

#include <algorithm>
#include <cmath>

#include "propagation/propagation.h"
#include "stream/segment_parameters.h"

namespace blockrelay {

StreamState::StreamState(TimePoint now, StreamHandle stream_handle,
                         const Announcement& stream_announcement, bool is_stream_producer)
    : handle(stream_handle),
      geometry(compute_geometry(stream_announcement)),
      start_time(now),
      is_producer(is_stream_producer),
      is_background(is_background_stream(stream_announcement.signed_header.header)),
      symbols(geometry),
      announcement(stream_announcement),
      stream_id(compute_stream_id(stream_announcement)) {
  last_symbol_times.fill(kDistantPast);
  if (const Header& header = announcement.signed_header.header; is_segment(header))
    segment = {read_segment_extent(header), nullptr, now, now};
}

double StreamState::get_relative_uplink(const StreamLink& link) const {
  if (link.sequence_kilobytes_per_second > 0)
    return 1e3 * link.sequence_kilobytes_per_second / median_uplink_rate;
  return link.peer_status.sequence_number == 0
             ? link.relative_uplink
             : 1e3 * link.peer_status.uplink_kilobytes_per_second / median_uplink_rate;
}

Duration StreamState::get_uplink_penalty(const StreamLink& link) const {
  return from_seconds(to_seconds(kSlowUplinkPenalty) *
                      std::max(0.0, kMaxRelativeUplinkBonus - get_relative_uplink(link)));
}

StripeMask StreamState::find_finished_stripes() const {
  // Until the match, the limits may be below the expected counts.
  constexpr double kFinishedShare = 0.9;
  return find_stripes([&](std::uint32_t stripe) {
    return symbols.get_stripe_held_count(stripe) >=
           kFinishedShare * expected_position_counts.get_sum();
  });
}

bool StreamState::is_final_segment() const {
  return segment && segment->following_bytes < kFinalListBytes && !precedence.has_successor;
}

bool StreamState::is_segment_of_same_list(const StreamState& other) const {
  const auto get_list_key = [](const StreamState& state) {
    const Header& header = state.announcement.signed_header.header;
    const std::optional<std::uint64_t> series_height = state.segment->series_height;
    return std::tuple(header.producer_key, series_height.value_or(header.height),
                      series_height ? BlockId{} : header.parent_id, state.is_producer);
  };
  return segment && other.segment && get_list_key(*this) == get_list_key(other);
}

bool StreamState::is_seal_of(const StreamState& other) const {
  const Header& header = announcement.signed_header.header;
  const Header& other_header = other.announcement.signed_header.header;
  return header.chain_id == kDraftDeltaChainId && other.segment &&
         header.parent_id == other_header.parent_id &&
         header.producer_key == other_header.producer_key;
}

StripeMask StreamState::find_stripes_active_since(TimePoint time) const {
  return find_stripes([&](std::uint32_t stripe) { return last_symbol_times[stripe] > time; });
}

bool StreamState::is_excessive_subscriber(const StreamLink& link) const {
  // A node with two links is the only parent of its subscriber.
  return links.size() > 2 && std::popcount(link.peer_status.subscribed) > kFairStripeCount;
}

bool StreamState::are_most_peers_complete() const {
  const auto is_complete = [](const StreamLink& link) { return link.peer_status.is_complete; };
  return !links.empty() && 2 * std::ranges::count_if(links, is_complete) >= std::ssize(links);
}

bool StreamState::has_lost_all_symbols() const {
  if (!is_producer || segment) return false;
  bool has_answer = false;
  for (const StreamLink& link : links) {
    const StreamStatus& status = link.peer_status;
    if (status.sequence_number == 0) continue;
    if (link.sent_symbol_count == 0 || status.retry_count == 0 || status.is_complete ||
        status.get_object_counts().get_sum() > 0) {
      return false;
    }
    has_answer = true;
  }
  return has_answer;
}

Subscription StreamState::get_requested_positions(const StreamLink& link,
                                                  std::uint32_t substream) const {
  const StreamStatus& status = link.peer_status;
  if (status.sequence_number > 0 && has_stripe(status.subscribed, get_stripe(substream))) {
    return status.subscriptions[substream];
  }
  return {.end = expected_position_counts[get_object(substream)]};
}

double StreamState::estimate_peer_need(const StreamLink& link) const {
  const StreamStatus& status = link.peer_status;
  // Until its match, a peer reports an estimate, which includes kNeedEstimateFactor.
  const bool is_estimate = status.required_body_symbol_count == link.peer_need_estimate;
  return status.required_body_symbol_count / (is_estimate ? kNeedEstimateFactor : 1);
}

double StreamState::predict_peer_deficit(const StreamLink& link, double round_trip_count) const {
  if (link.peer_status.is_complete) return 0;
  const double need = estimate_peer_need(link);
  // An outlier fetches, and further symbols would only overflow its downlink.
  if (need > max_position_counts.body * geometry.stripe_count) return 0;
  const double expected_count =
      round_trip_count * link.peer_symbol_rate * to_seconds(link.rtt + kLatencyMargin);
  return std::max(0.0, need - link.peer_status.get_object_counts().body - expected_count);
}

std::uint32_t StreamState::count_typical_positions(StreamObject object) const {
  const double count = 1.0 * expected_position_counts[object] * geometry.stripe_count /
                       (geometry.stripe_count - std::popcount(segment->failed_stripes));
  if (object == StreamObject::kManifest) return std::ceil(count);
  return count + kTypicalNeedDeviationCount * std::sqrt(count / geometry.stripe_count) + 0.5;
}

Duration StreamState::get_nominal_time(SymbolAddress address) const {
  const std::uint32_t manifest_count = expected_position_counts.manifest;
  std::int64_t preceding_count = address.position;
  if ((segment && is_producer) || is_final_segment()) {
    const std::int64_t surplus_count =
        has_stripe(segment->failed_stripes, get_stripe(address.substream))
            ? preceding_count
            : preceding_count - count_typical_positions(get_object(address.substream));
    if (surplus_count >= 0) return kSurplusRank + surplus_count * kSurplusPositionInterval;
  }
  if (get_object(address.substream) == StreamObject::kBody) {
    preceding_count += manifest_count;
  } else if (segment) {
    return preceding_count * position_interval;
  } else if (address.position >= manifest_count) {
    preceding_count *= kManifestExtensionFactor;
  } else if (!is_producer) {
    return preceding_count * position_interval - kManifestRankLead;
  }
  return preceding_count * position_interval;
}

TimePoint StreamState::get_last_demand_time() const {
  TimePoint time = precedence.turn_time;
  if (!segment) return time;
  // A peer with a slow downlink takes its parents late.
  for (const StreamLink& link : links) {
    if (!link.peer_status.is_complete) time = std::max(time, segment->activity_time);
  }
  return time;
}

TimePoint StreamState::get_next_tick_time(TimePoint last_tick_time) const {
  const Duration interval = get_tick_interval(last_tick_time);
  if (!segment) return last_tick_time + interval;
  return last_tick_time + interval - (last_tick_time - segment->tick_origin) % interval;
}

Duration StreamState::get_tick_interval(TimePoint now) const {
  if (segment) return (is_overloaded(now) ? 2 : 1) * kSegmentTickInterval;
  return is_overloaded(now) ? kLatencyMargin
                            : std::clamp(position_interval, kMinTickInterval, kLatencyMargin);
}

double StreamState::find_status_median(std::uint32_t StreamStatus::*field, double own_value) {
  median_buffer_.assign(1, own_value);
  for (const StreamLink& link : links) {
    if (link.peer_status.sequence_number > 0) median_buffer_.push_back(link.peer_status.*field);
  }
  return find_median(median_buffer_);
}

void StreamState::update_rates(double own_uplink_rate) {
  uplink_rate = own_uplink_rate;
  median_buffer_.assign(1, uplink_rate / 1e3);
  for (const StreamLink& link : links) {
    if (link.sequence_kilobytes_per_second > 0) {
      median_buffer_.push_back(link.sequence_kilobytes_per_second);
    } else if (link.peer_status.sequence_number > 0) {
      median_buffer_.push_back(link.peer_status.uplink_kilobytes_per_second);
    }
  }
  const double median_kilobytes_per_second = find_median(median_buffer_);
  median_uplink_rate = 1e3 * std::max(1.0, median_kilobytes_per_second);
  // The relays cannot sustain more than their typical uplink, however fast the producer is.
  const double kilobytes_per_second =
      std::min<double>(median_kilobytes_per_second, announcement.uplink_kilobytes_per_second);
  position_interval = 1us + from_seconds(geometry.stripe_count * kSymbolWireBytes /
                                         (1e3 * std::max(1.0, kilobytes_per_second)));
}

double StreamState::get_capacity() const {
  const Duration interval = std::max<Duration>(
      position_interval, kMinStreamDuration / expected_position_counts.get_sum());
  return std::max(1.0, uplink_rate * to_seconds(interval) / kSymbolWireBytes);
}

Duration StreamState::get_median_rtt() const {
  return links.empty() ? 0ms : std::next(links.begin(), std::ssize(links) / 2)->rtt;
}

void StreamState::update_surplus_factor(double symbol_count) {
  const bool has_idle_links = !is_background && !segment && !precedence.has_successor &&
                              !precedence.has_preceding_competitor &&
                              overload_end_time <= start_time;
  // symbol_count is 0 for an announcement without a manifest.
  const double duration_s =
      std::max(1.0, symbol_count) * to_seconds(position_interval) / geometry.stripe_count;
  surplus_factor =
      has_idle_links ? std::clamp(to_seconds(get_median_rtt()) / duration_s, 1.0, kMaxSurplusFactor)
                     : 1;
}

Duration StreamState::get_push_latency() const {
  const double round_trip_count = kSurplusPushRoundTripCount * (surplus_factor - 1);
  return std::max(kPushLatency, from_seconds(round_trip_count * to_seconds(get_median_rtt())));
}

double estimate_acceptance_probability(Duration path_latency) {
  return std::clamp(1 - to_seconds(path_latency - kRootLatency) / to_seconds(kOfferDecayLatency),
                    kMinOfferProbability, 1.0);
}

double find_median(std::span<double> values) {
  const auto median = values.begin() + std::ssize(values) / 2;
  std::nth_element(values.begin(), median, values.end());
  return *median;
}

}  // namespace blockrelay
