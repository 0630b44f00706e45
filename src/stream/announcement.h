// The signed parameters of a block's stream, and the numbering of its symbols.
#pragma once

#include "compact/stream_layout.h"

namespace blockrelay {

constexpr std::uint32_t kMaxStripeCount = 16;
constexpr std::uint32_t kBatchSymbolCount = 16;

/// A symbol's stripe, and its position within that stripe.
struct SymbolAddress {
  std::uint32_t stripe, position;
};

/// Symbol number n has stripe n % stripe_count and position n / stripe_count. The first
/// manifest_symbol_count numbers encode the manifest and the others the body. A batch is
/// kBatchSymbolCount consecutive positions of one stripe, and a round is one batch of each stripe.
struct StreamGeometry {
  std::uint32_t stripe_count = 0;
  std::uint32_t manifest_row_count = 0;
  std::uint32_t manifest_symbol_count = 0;
  std::uint32_t body_row_count = 0;
  std::uint32_t round_count = 0;

  std::uint32_t get_batch_count() const { return round_count * stripe_count; }
  std::uint32_t get_position_count() const { return round_count * kBatchSymbolCount; }
  std::uint32_t get_round_symbol_count() const { return stripe_count * kBatchSymbolCount; }
  std::uint32_t get_symbol_number(SymbolAddress address) const {
    return address.position * stripe_count + address.stripe;
  }
  SymbolAddress get_address(std::uint32_t symbol_number) const {
    return {symbol_number % stripe_count, symbol_number / stripe_count};
  }
  std::uint32_t get_batch_index(SymbolAddress address) const {
    return address.position / kBatchSymbolCount * stripe_count + address.stripe;
  }
};

/// A block without transactions has manifest_bytes = 0 and no symbols.
struct Announcement {
  SignedHeader signed_header;
  StreamLayout layout;
  /// The producer's uplink in kB/s, which bounds the rate of the stream.
  std::uint32_t uplink_kilobytes_per_second = 0;
  /// By the header's stream_key, over the stream ID and the uplink rate.
  Signature signature{};
};

inline std::uint32_t to_kilobytes_per_second(double bytes_per_second) {
  return static_cast<std::uint32_t>(std::min<double>(bytes_per_second / 1e3, UINT32_MAX));
}

/// Returns the hash of the block ID and the layout, to which batch descriptors are bound. It omits
/// the uplink rate, so a restarted producer continues the same stream.
Hash compute_stream_id(const Announcement& announcement);
StreamGeometry compute_geometry(const Announcement& announcement);

void sign_announcement(Announcement& announcement, const SigningKey& stream_key);
[[nodiscard]] bool verify_announcement(const Announcement& announcement);

void write_announcement(WireWriter& writer, const Announcement& announcement);
/// Checks every parameter against the header, but no signature. Throws InputError.
Announcement read_announcement(WireReader& reader);

}  // namespace blockrelay
