#include "fetch/messages.h"

#include "propagation/message_type.h"

namespace blockrelay {
namespace {

enum class FetchType : std::uint8_t {
  kRequest = static_cast<std::uint8_t>(MessageGroup::kFetch) << 4,
  kCancellation,
  kReplyPart,
  kLastReplyPart,
  kRefusal,
  kInterest,
  kAnnouncement,
  kHeader,
};

constexpr std::size_t kMaxChunkCount = get_chunk_count(kMaxTransactionCount);

/// A mask starts with the number of indexes that follow, or with this value before a bitmap.
constexpr std::uint8_t kMaskBitmapBytes = kChunkTransactionCount / 8;

void write_mask(WireWriter& writer, const ChunkMask& mask) {
  if (mask.count() < kMaskBitmapBytes) {
    writer.write_integer<std::uint8_t>(mask.count());
    visit_set_bits(mask, [&](std::size_t index) { writer.write_integer<std::uint8_t>(index); });
    return;
  }
  std::array<std::uint8_t, kMaskBitmapBytes> bitmap{};
  visit_set_bits(mask, [&](std::size_t index) { bitmap[index / 8] |= 1 << (index % 8); });
  writer.write_integer(kMaskBitmapBytes);
  writer.write_bytes(bitmap);
}

ChunkMask read_mask(WireReader& reader) {
  const ByteSpan bytes =
      reader.read_bytes("mask", reader.read_varint("mask_bytes", kMaskBitmapBytes));
  ChunkMask mask;
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    if (bytes.size() == kMaskBitmapBytes) {
      mask |= ChunkMask(bytes[index]) << (8 * index);
    } else {
      mask.set(bytes[index]);
    }
  }
  return mask;
}

template <typename Enum>
void write_enum(WireWriter& writer, Enum value) {
  writer.write_integer(static_cast<std::uint8_t>(value));
}

template <typename Enum>
Enum read_enum(WireReader& reader, std::string_view field_name, Enum minimum, Enum maximum) {
  return static_cast<Enum>(check_range(field_name, reader.read_integer<std::uint8_t>(field_name),
                                       static_cast<std::uint8_t>(minimum),
                                       static_cast<std::uint8_t>(maximum)));
}

void write_message(WireWriter& writer, const FetchRequest& request) {
  write_enum(writer, FetchType::kRequest);
  writer.write_varint(request.request_id);
  writer.write_bytes(request.block_id);
  write_enum(writer, request.kind);
  writer.write_varint(request.chunk_index);
  write_mask(writer, request.mask);
}

void write_message(WireWriter& writer, const FetchCancellation& cancellation) {
  write_enum(writer, FetchType::kCancellation);
  writer.write_varint(cancellation.request_id);
}

void write_message(WireWriter& writer, const FetchReplyPart& part) {
  write_enum(writer, part.is_last ? FetchType::kLastReplyPart : FetchType::kReplyPart);
  writer.write_varint(part.request_id);
  writer.write_bytes(part.payload);
}

void write_message(WireWriter& writer, const FetchRefusal& refusal) {
  write_enum(writer, FetchType::kRefusal);
  writer.write_varint(refusal.request_id);
}

void write_message(WireWriter& writer, const FetchInterest& interest) {
  write_enum(writer, FetchType::kInterest);
  writer.write_bytes(interest.block_id);
  write_enum(writer, interest.level);
}

void write_message(WireWriter& writer, const ChunkAnnouncement& announcement) {
  write_enum(writer, FetchType::kAnnouncement);
  writer.write_bytes(announcement.block_id);
  writer.write_varint(announcement.has_pool_match);
  for (const auto& [begin, end] : announcement.verified_ranges) {
    writer.write_varint(begin);
    writer.write_varint(end);
  }
}

void write_message(WireWriter& writer, const SignedHeader& header) {
  write_enum(writer, FetchType::kHeader);
  write_signed_header(writer, header);
}

FetchRequest read_request(WireReader& reader) {
  return {
      reader.read_varint("request_id"), reader.read_array<sizeof(BlockId)>("block_id"),
      read_enum(reader, "request_kind", RequestKind::kChunkRoots, RequestKind::kPoolTransactions),
      static_cast<std::uint32_t>(reader.read_varint("chunk_index", kMaxChunkCount - 1)),
      read_mask(reader)};
}

FetchReplyPart read_reply_part(WireReader& reader, bool is_last) {
  const std::uint64_t request_id = reader.read_varint("request_id");
  const std::size_t byte_count = check_range("payload_bytes", reader.get_remainder().size(),
                                             is_last ? 1 : kReplyPartBytes, kReplyPartBytes);
  return {request_id, reader.read_bytes("payload", byte_count), is_last};
}

ChunkAnnouncement read_announcement(WireReader& reader) {
  ChunkAnnouncement announcement{reader.read_array<sizeof(BlockId)>("block_id")};
  announcement.has_pool_match = reader.read_varint("has_pool_match", 1) == 1;
  for (std::uint32_t end = 0; !reader.is_empty();) {
    const std::uint32_t begin =
        check_range("range_begin", reader.read_varint("range_begin"), end, kMaxChunkCount - 1);
    end = check_range("range_end", reader.read_varint("range_end"), begin + 1, kMaxChunkCount);
    announcement.verified_ranges.push_back({begin, end});
  }
  return announcement;
}

FetchMessage read_message(WireReader& reader) {
  const FetchType type = read_enum(reader, "message_type", FetchType::kRequest, FetchType::kHeader);
  switch (type) {
    case FetchType::kRequest:
      return read_request(reader);
    case FetchType::kCancellation:
      return FetchCancellation{reader.read_varint("request_id")};
    case FetchType::kReplyPart:
    case FetchType::kLastReplyPart:
      return read_reply_part(reader, type == FetchType::kLastReplyPart);
    case FetchType::kRefusal:
      return FetchRefusal{reader.read_varint("request_id")};
    case FetchType::kInterest:
      return FetchInterest{reader.read_array<sizeof(BlockId)>("block_id"),
                           read_enum(reader, "interest_level", InterestLevel::kNone,
                                     InterestLevel::kChunksAndMatch)};
    case FetchType::kAnnouncement:
      return read_announcement(reader);
    case FetchType::kHeader:
      break;
  }
  return read_signed_header(reader);
}

}  // namespace

SharedBytes serialize_fetch_message(const FetchMessage& message) {
  Bytes bytes;
  // The type and the request_id take at most 11 bytes.
  if (const auto* part = std::get_if<FetchReplyPart>(&message)) {
    bytes.reserve(11 + part->payload.size());
  }
  WireWriter writer(bytes);
  std::visit([&](const auto& alternative) { write_message(writer, alternative); }, message);
  return share_bytes(std::move(bytes));
}

FetchMessage parse_fetch_message(ByteSpan bytes) {
  WireReader reader(bytes);
  FetchMessage message = read_message(reader);
  reader.expect_end();
  return message;
}

bool is_fetch_data_message(ByteSpan message) {
  if (message.empty()) return false;
  const FetchType type{message[0]};
  return type == FetchType::kReplyPart || type == FetchType::kLastReplyPart;
}

}  // namespace blockrelay
