// The numbering of a stream's symbols.
#pragma once

#include "compact/stream_layout.h"

namespace blockrelay {

constexpr std::uint32_t kMaxStripeCount = 16;
constexpr std::uint32_t kBatchSymbolCount = 16;

/// One bit per stripe.
using StripeMask = std::uint16_t;

constexpr bool has_stripe(StripeMask mask, std::uint32_t stripe) { return mask >> stripe & 1; }

template <typename Visitor>
void visit_stripes(StripeMask mask, Visitor visit_stripe) {
  for (; mask != 0; mask &= mask - 1) visit_stripe(std::uint32_t(std::countr_zero(mask)));
}

/// Returns the stripes below kMaxStripeCount for which predicate is true.
StripeMask find_stripes(auto predicate) {
  StripeMask mask = 0;
  for (std::uint32_t stripe = 0; stripe < kMaxStripeCount; ++stripe) {
    if (predicate(stripe)) mask |= 1U << stripe;
  }
  return mask;
}

/// A substream is the symbols of one object within one stripe. Both substreams of a stripe have the
/// same parent but their own limits, so either object can be extended.
constexpr std::uint32_t kSubstreamCount = 2 * kMaxStripeCount;
constexpr std::array kStreamObjects{StreamObject::kManifest, StreamObject::kBody};

constexpr std::uint32_t get_substream(StreamObject object, std::uint32_t stripe) {
  return object == StreamObject::kManifest ? stripe : kMaxStripeCount + stripe;
}
constexpr std::uint32_t get_stripe(std::uint32_t substream) { return substream % kMaxStripeCount; }
constexpr StreamObject get_object(std::uint32_t substream) {
  return substream < kMaxStripeCount ? StreamObject::kManifest : StreamObject::kBody;
}

template <typename Visitor>
void visit_substreams(StripeMask mask, Visitor visit_substream) {
  for (const StreamObject object : kStreamObjects) {
    visit_stripes(mask,
                  [&](std::uint32_t stripe) { visit_substream(get_substream(object, stripe)); });
  }
}

/// One count for each StreamObject.
struct ObjectCounts {
  std::uint32_t manifest = 0, body = 0;

  std::uint32_t& operator[](StreamObject object) {
    return object == StreamObject::kManifest ? manifest : body;
  }
  std::uint32_t operator[](StreamObject object) const {
    return object == StreamObject::kManifest ? manifest : body;
  }
  std::uint32_t get_sum() const { return manifest + body; }
};

struct SymbolAddress {
  std::uint32_t substream, position;

  std::uint32_t get_batch_slot() const { return position % kBatchSymbolCount; }
};

/// An object's symbol i has stripe i % stripe_count and position i / stripe_count. A batch is
/// kBatchSymbolCount consecutive positions of one substream, and a round is one batch of each
/// stripe. Rounds, batches and symbols are numbered through both objects, the manifest's first.
struct StreamGeometry {
  std::uint32_t stripe_count = 0;
  ObjectCounts row_counts;
  ObjectCounts round_counts;

  StripeMask get_all_stripes() const { return (1U << stripe_count) - 1; }
  std::uint32_t get_batch_count() const { return round_counts.get_sum() * stripe_count; }
  std::uint32_t get_symbol_count() const { return get_batch_count() * kBatchSymbolCount; }
  std::uint32_t get_round_symbol_count() const { return stripe_count * kBatchSymbolCount; }
  std::uint32_t get_position_count(StreamObject object) const {
    return round_counts[object] * kBatchSymbolCount;
  }
  std::uint32_t get_first_round(StreamObject object) const {
    return object == StreamObject::kManifest ? 0 : round_counts.manifest;
  }

  /// Returns the symbol's index within its object's code.
  std::uint32_t get_symbol_index(SymbolAddress address) const {
    return address.position * stripe_count + get_stripe(address.substream);
  }
  std::uint32_t get_symbol_number(SymbolAddress address) const {
    return get_first_round(get_object(address.substream)) * get_round_symbol_count() +
           get_symbol_index(address);
  }
  SymbolAddress get_address(std::uint32_t symbol_number) const {
    const std::uint32_t stripe = symbol_number % stripe_count,
                        position = symbol_number / stripe_count;
    const std::uint32_t body_offset = get_position_count(StreamObject::kManifest);
    if (position < body_offset) return {stripe, position};
    return {get_substream(StreamObject::kBody, stripe), position - body_offset};
  }
  std::uint32_t get_batch_index(SymbolAddress address) const {
    const std::uint32_t round =
        get_first_round(get_object(address.substream)) + address.position / kBatchSymbolCount;
    return round * stripe_count + get_stripe(address.substream);
  }
  /// Returns the address of the batch's first symbol.
  SymbolAddress get_batch_address(std::uint32_t batch_index) const {
    return get_address(batch_index / stripe_count * get_round_symbol_count() +
                       batch_index % stripe_count);
  }
};

}  // namespace blockrelay
