// The signed parameters of a block's stream.
#pragma once

#include "stream/geometry.h"

namespace blockrelay {

/// Only a producer of version 0.3.0 announces kRandomLinear. A node refuses that stream and fetches
/// the block. A stream with kPreannouncement has no symbols; see Preannouncements.
enum class AnnouncedCode : std::uint8_t { kReedSolomon, kRandomLinear, kPreannouncement };

/// A block without transactions has manifest_bytes = 0 and no symbols.
struct Announcement {
  SignedHeader signed_header;
  StreamLayout layout;
  /// The producer's uplink in kB/s, which bounds the rate of the stream.
  std::uint32_t uplink_kilobytes_per_second = 0;
  /// The SHA-256 of the sample datagram's payload, or zero if the stream has none.
  Hash sample_hash{};
  /// The stream starts with the subscriptions of the producer's precomputed trees.
  bool uses_precomputed_trees = false;
  AnnouncedCode code = AnnouncedCode::kReedSolomon;
  /// By the header's stream_key, over the stream ID and the fields above that the ID omits.
  Signature signature{};
};

inline std::uint32_t to_kilobytes_per_second(double bytes_per_second) {
  return static_cast<std::uint32_t>(std::min<double>(bytes_per_second / 1e3, UINT32_MAX));
}

/// Returns the hash of the block ID, code and layout, to which batch descriptors are bound. It
/// omits the uplink rate, so a restarted producer continues the same stream.
Hash compute_stream_id(const Announcement& announcement);
StreamGeometry compute_geometry(const Announcement& announcement);

void sign_announcement(Announcement& announcement, const SigningKey& stream_key);
[[nodiscard]] bool verify_announcement(const Announcement& announcement);

void write_announcement(WireWriter& writer, const Announcement& announcement);
/// Checks every parameter against the header, but no signature. Throws InputError.
Announcement read_announcement(WireReader& reader);

}  // namespace blockrelay
