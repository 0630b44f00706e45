// The wire format of the baseline protocols.
#pragma once

#include "base/arithmetic.h"
#include "block/header.h"
#include "propagation/message_type.h"
#include "transport/transport.h"

namespace blockrelay::testnet {

/// The first byte of a message. Each comment lists the fields that follow it.
enum class BaselineMessage : std::uint8_t {
  /// u8 is_enabled. Asks the peer to send short IDs without a request.
  kHighBandwidth = static_cast<std::uint8_t>(MessageGroup::kPropagation) << 4,
  /// u8 is_pushing, signed header. The sender has the block.
  kAnnouncement,
  /// Block ID, PayloadKind, and for kTransactions one bit per transaction of the block.
  kRequest,
  /// Block ID, PayloadKind, varint payload_bytes. The link's next kPart messages are the payload.
  kTransfer,
  /// Up to kPartBytes of a payload.
  kPart,
};

enum class PayloadKind : std::uint8_t { kFullBlock, kShortIds, kTransactions };

/// A kPart message fills 16 packets.
constexpr std::size_t kPartMessageBytes = 16 * kMaxDatagramBytes;
constexpr std::size_t kPartBytes = kPartMessageBytes - 1;

/// Returns a kRequest or kTransfer message up to its PayloadKind.
Bytes start_payload_message(BaselineMessage type, const BlockId& block_id, PayloadKind kind);

/// Returns the concatenated kPart messages of payload, which all its transfers can share.
SharedBytes frame_payload(ByteSpan payload);

constexpr std::size_t get_framed_bytes(std::size_t payload_bytes) {
  return payload_bytes + divide_rounding_up(payload_bytes, kPartBytes);
}

constexpr std::size_t get_unframed_bytes(std::size_t framed_bytes) {
  return framed_bytes - divide_rounding_up(framed_bytes, kPartMessageBytes);
}

Bytes encode_index_bitmap(std::span<const std::uint32_t> indexes, std::size_t transaction_count);
/// Throws InputError if the bitmap's size contradicts transaction_count.
std::vector<std::uint32_t> decode_index_bitmap(ByteSpan bitmap, std::size_t transaction_count);

}  // namespace blockrelay::testnet
