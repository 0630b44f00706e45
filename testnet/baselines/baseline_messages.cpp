#include "testnet/baselines/baseline_messages.h"

namespace blockrelay::testnet {

Bytes start_payload_message(BaselineMessage type, const BlockId& block_id, PayloadKind kind) {
  Bytes message{static_cast<std::uint8_t>(type)};
  WireWriter(message).write_bytes(block_id);
  message.push_back(static_cast<std::uint8_t>(kind));
  return message;
}

SharedBytes frame_payload(ByteSpan payload) {
  Bytes framed;
  framed.reserve(get_framed_bytes(payload.size()));
  while (!payload.empty()) {
    const ByteSpan part = payload.first(std::min(kPartBytes, payload.size()));
    framed.push_back(static_cast<std::uint8_t>(BaselineMessage::kPart));
    WireWriter(framed).write_bytes(part);
    payload = payload.subspan(part.size());
  }
  return share_bytes(std::move(framed));
}

Bytes encode_index_bitmap(std::span<const std::uint32_t> indexes, std::size_t transaction_count) {
  Bytes bitmap(divide_rounding_up(transaction_count, 8));
  for (const std::uint32_t index : indexes) bitmap[index / 8] |= 1 << (index % 8);
  return bitmap;
}

std::vector<std::uint32_t> decode_index_bitmap(ByteSpan bitmap, std::size_t transaction_count) {
  const std::size_t expected_bytes = divide_rounding_up(transaction_count, 8);
  check_range("bitmap_bytes", bitmap.size(), expected_bytes, expected_bytes);
  std::vector<std::uint32_t> indexes;
  for (std::uint32_t index = 0; index < transaction_count; ++index) {
    if (bitmap[index / 8] >> (index % 8) & 1) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace blockrelay::testnet
