// The scheduler's only control message.
#pragma once

#include <optional>

#include "stream/announcement.h"

namespace blockrelay {

/// The positions [begin, end) of one substream, without begin + i for each bit i of skip_mask.
struct Subscription {
  static constexpr std::uint32_t kSkipWindow = 64;

  std::uint32_t begin = 0;
  std::uint32_t end = 0;
  std::uint64_t skip_mask = 0;

  bool contains(std::uint32_t position) const {
    if (position < begin || position >= end) return false;
    return position - begin >= kSkipWindow || (skip_mask >> (position - begin) & 1) == 0;
  }
  bool operator==(const Subscription&) const = default;
};

/// The sender's whole state for one stream and link. It replaces any status with a lower sequence
/// number, so loss, duplication and reordering need no special handling. No field is trusted.
struct StreamStatus {
  /// Bounds how often a peer can have a stream's symbols repeated.
  static constexpr std::uint32_t kMaxRetryCount = 24;

  std::uint32_t sequence_number = 0;
  /// The sender requires no more symbols for itself.
  bool is_complete = false;
  /// The producer is complete, yet needs its peers' progress.
  bool is_producer = false;
  /// The sender has a parent for these stripes, or needs none.
  StripeMask routed = 0;
  StripeMask offered = 0;
  StripeMask subscribed = 0;
  /// The body symbols that the sender needs, or expects to need.
  std::uint32_t required_body_symbol_count = 0;
  std::uint32_t uplink_kilobytes_per_second = 0;
  /// The subscriptions that the sender serves on its other links.
  std::uint32_t subscription_count = 0;
  /// The time that the sender's uplink needs for the symbols that are ready to leave.
  std::uint32_t queue_ms = 0;
  /// An increase asks for the subscribed symbols again, although they have been sent.
  std::uint32_t retry_count = 0;
  std::array<std::uint32_t, kSubstreamCount> held_counts{};
  /// Only for a segment, whose offers may wait: the sender's encode_path_latency of each offered
  /// stripe.
  std::optional<std::array<std::uint8_t, kMaxStripeCount>> offered_paths;
  /// Empty for the stripes that are not subscribed.
  std::array<Subscription, kSubstreamCount> subscriptions{};

  std::uint32_t get_stripe_held_count(std::uint32_t stripe) const {
    return held_counts[stripe] + held_counts[get_substream(StreamObject::kBody, stripe)];
  }
  ObjectCounts get_object_counts() const {
    ObjectCounts counts;
    for (std::uint32_t substream = 0; substream < kSubstreamCount; ++substream)
      counts[get_object(substream)] += held_counts[substream];
    return counts;
  }
  bool operator==(const StreamStatus&) const = default;
};

void write_status(WireWriter& writer, const StreamStatus& status);
/// Checks every mask, count and position against geometry. Throws InputError.
StreamStatus read_status(WireReader& reader, const StreamGeometry& geometry);

}  // namespace blockrelay
