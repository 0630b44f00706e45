#include "stream/stream_state.h"

#include <algorithm>

#include "stream/parameters.h"

namespace blockrelay {

StreamState::StreamState(TimePoint now, StreamHandle stream_handle,
                         const Announcement& stream_announcement)
    : handle(stream_handle),
      geometry(compute_geometry(stream_announcement)),
      start_time(now),
      symbols(geometry),
      announcement(stream_announcement),
      stream_id(compute_stream_id(stream_announcement)) {
  last_symbol_times.fill(kDistantPast);
}

StripeMask StreamState::find_stripes_active_since(TimePoint time) const {
  StripeMask active = 0;
  for (std::uint32_t stripe = 0; stripe < kMaxStripeCount; ++stripe) {
    if (last_symbol_times[stripe] > time) active |= 1U << stripe;
  }
  return active;
}

StripeMask StreamState::find_failed_stripes() const {
  StripeMask failed = 0;
  for (const StreamLink& link : links) failed |= link.failed_stripes;
  return failed;
}

bool StreamState::is_excessive_subscriber(const StreamLink& link) const {
  // A node with two links is the only parent of its subscriber.
  return links.size() > 2 && std::popcount(link.peer_status.subscribed) > kFairStripeCount;
}

bool StreamState::are_most_peers_complete() const {
  const auto is_complete = [](const StreamLink& link) { return link.peer_status.is_complete; };
  return !links.empty() && 2 * std::ranges::count_if(links, is_complete) >= std::ssize(links);
}

Subscription StreamState::get_requested_positions(const StreamLink& link,
                                                  std::uint32_t substream) const {
  const StreamStatus& status = link.peer_status;
  if (status.sequence_number > 0 && has_stripe(status.subscribed, get_stripe(substream))) {
    return status.subscriptions[substream];
  }
  return {.end = expected_position_counts[get_object(substream)]};
}

Duration StreamState::get_nominal_time(SymbolAddress address) const {
  const auto [manifest_count, body_count] = expected_position_counts;
  std::int64_t preceding_count = address.position;
  if (get_object(address.substream) == StreamObject::kBody) {
    preceding_count += manifest_count;
  } else if (address.position >= manifest_count) {
    const double extension = 1.0 * (address.position - manifest_count) / manifest_count;
    preceding_count += body_count * (kExtensionStartShare + kExtensionLengthShare * extension);
  }
  return preceding_count * position_interval;
}

void StreamState::schedule_status(TimePoint now, StreamLink& link) {
  // One deadline for all links saves wake-ups.
  status_deadline = std::min(status_deadline, now + timer_scale_factor * kStatusCoalescingDelay);
  link.status_deadline = std::min(link.status_deadline, status_deadline);
}

void StreamState::update_rates(double own_uplink_rate) {
  constexpr double kMinStreamRate = 10'000;
  uplink_rate = own_uplink_rate;
  std::vector<double> rates{uplink_rate};
  for (const StreamLink& link : links) {
    if (link.peer_status.sequence_number == 0) continue;
    rates.push_back(1e3 * link.peer_status.uplink_kilobytes_per_second);
  }
  // The relays cannot sustain more than their typical uplink, however fast the producer is.
  const double stream_rate =
      std::min(find_median(rates), 1e3 * announcement.uplink_kilobytes_per_second);
  position_interval = 1us + from_seconds(geometry.stripe_count * kSymbolWireBytes /
                                         std::max(stream_rate, kMinStreamRate));
  timer_scale_factor =
      std::clamp<std::int64_t>(position_interval / kUnscaledInterval, 1, kMaxTimerScaleFactor);
}

double StreamState::get_capacity(double rate) const {
  const Duration interval = std::max<Duration>(
      position_interval, kMinStreamDuration / expected_position_counts.get_sum());
  return std::max(1.0, rate * to_seconds(interval) / kSymbolWireBytes);
}

double find_median(std::vector<double>& values) {
  const auto median = values.begin() + std::ssize(values) / 2;
  std::nth_element(values.begin(), median, values.end());
  return *median;
}

}  // namespace blockrelay
