#include "sync/sync_messages.h"

#include "propagation/message_type.h"

namespace blockrelay {
namespace {

constexpr std::uint8_t kFirstSyncType = static_cast<std::uint8_t>(MessageGroup::kSync) << 4;
/// The flags of LogEntries are is_log_end + 2 * TipEncoding.
enum class TipEncoding : std::uint8_t { kOmitted, kLastEntry, kExplicit };
constexpr std::uint64_t kMaxLogEntriesFlags = 5;

void write_block_reference(WireWriter& writer, const BlockReference& block) {
  writer.write_varint(block.height);
  writer.write_bytes(block.block_id);
}

BlockReference read_block_reference(WireReader& reader) {
  return {reader.read_varint("height"), reader.read_array<sizeof(BlockId)>("block_id")};
}

void write_block_ids(WireWriter& writer, const std::vector<BlockId>& block_ids) {
  writer.write_varint(block_ids.size());
  for (const BlockId& block_id : block_ids) writer.write_bytes(block_id);
}

std::vector<BlockId> read_block_ids(WireReader& reader, std::size_t max_count) {
  std::vector<BlockId> block_ids(reader.read_varint("block_id_count", max_count));
  for (BlockId& block_id : block_ids) block_id = reader.read_array<sizeof(BlockId)>("block_id");
  return block_ids;
}

void write_headers(WireWriter& writer, const std::vector<SignedHeader>& headers) {
  writer.write_varint(headers.size());
  for (const SignedHeader& header : headers) write_signed_header(writer, header);
}

std::vector<SignedHeader> read_headers(WireReader& reader, std::size_t max_count) {
  std::vector<SignedHeader> headers(reader.read_varint("header_count", max_count));
  for (SignedHeader& header : headers) header = read_signed_header(reader);
  return headers;
}

void write_fields(WireWriter& writer, const SubscribeLogMessage& message) {
  writer.write_varint(message.subscription_id);
  write_log_cursor(writer, message.cursor);
}

void read_fields(WireReader& reader, SubscribeLogMessage& message) {
  message = {reader.read_varint("subscription_id"), read_log_cursor(reader)};
}

void write_fields(WireWriter& writer, const LogCreditMessage& message) {
  writer.write_varint(message.entry_count);
}

void read_fields(WireReader& reader, LogCreditMessage& message) {
  message.entry_count = reader.read_varint("entry_count", kMaxLogCredit);
}

void write_fields(WireWriter& writer, const LogEntriesMessage& message) {
  writer.write_varint(message.subscription_id);
  write_log_cursor(writer, message.cursor);
  auto tip_encoding = message.tip ? TipEncoding::kExplicit : TipEncoding::kOmitted;
  if (!message.entries.empty() && message.tip == message.entries.back()) {
    tip_encoding = TipEncoding::kLastEntry;
  }
  writer.write_varint(message.is_log_end + 2 * static_cast<std::uint64_t>(tip_encoding));
  writer.write_varint(message.entries.size());
  for (const BlockReference& entry : message.entries) write_block_reference(writer, entry);
  writer.write_varint(message.sync_depth);
  if (tip_encoding == TipEncoding::kExplicit) write_block_reference(writer, *message.tip);
}

void read_fields(WireReader& reader, LogEntriesMessage& message,
                 std::size_t max_depth = kMaxSyncDepth) {
  message = {reader.read_varint("subscription_id"), read_log_cursor(reader)};
  const std::uint64_t flags = reader.read_varint("flags", kMaxLogEntriesFlags);
  message.is_log_end = flags % 2 == 1;
  message.entries.resize(reader.read_varint("entry_count", kMaxLogCredit));
  for (BlockReference& entry : message.entries) entry = read_block_reference(reader);
  message.sync_depth = reader.read_varint("sync_depth", max_depth);
  const auto tip_encoding = static_cast<TipEncoding>(flags / 2);
  if (tip_encoding == TipEncoding::kExplicit) message.tip = read_block_reference(reader);
  if (tip_encoding == TipEncoding::kLastEntry) {
    check_range("entry_count", message.entries.size(), 1, kMaxLogCredit);
    message.tip = message.entries.back();
  }
}

void write_fields(WireWriter& writer, const GetHeadersMessage& message) {
  write_block_ids(writer, message.block_ids);
}

void read_fields(WireReader& reader, GetHeadersMessage& message) {
  message.block_ids = read_block_ids(reader, kMaxRequestedHeaderCount);
}

void write_fields(WireWriter& writer, const HeadersMessage& message) {
  write_headers(writer, message.headers);
  write_block_ids(writer, message.absent_ids);
}

void read_fields(WireReader& reader, HeadersMessage& message) {
  message = {read_headers(reader, kMaxRequestedHeaderCount),
             read_block_ids(reader, kMaxRequestedHeaderCount)};
}

void write_fields(WireWriter& writer, const SubscribeHeaderLogMessage& message) {
  write_fields(writer, static_cast<const SubscribeLogMessage&>(message));
  writer.write_varint(message.min_height);
}

void read_fields(WireReader& reader, SubscribeHeaderLogMessage& message) {
  read_fields(reader, static_cast<SubscribeLogMessage&>(message));
  message.min_height = reader.read_varint("min_height");
}

void read_fields(WireReader& reader, HeaderLogEntriesMessage& message) {
  read_fields(reader, message, kMaxHeaderDepth);
}

void write_fields(WireWriter& writer, const GetTreeHeadersMessage& message) {
  writer.write_varint(message.path_length);
  write_block_ids(writer, message.block_ids);
}

void read_fields(WireReader& reader, GetTreeHeadersMessage& message) {
  message.path_length =
      check_range("path_length", reader.read_varint("path_length"), 1, kMaxTreeHeaderCount);
  message.block_ids = read_block_ids(reader, kMaxTreeHeaderCount / message.path_length);
}

void write_fields(WireWriter& writer, const TreeHeadersMessage& message) {
  write_headers(writer, message.headers);
}

void read_fields(WireReader& reader, TreeHeadersMessage& message) {
  message.headers = read_headers(reader, kMaxTreeHeaderCount);
}

template <typename... Alternatives>
std::variant<Alternatives...> make_alternative(std::size_t index, std::variant<Alternatives...>) {
  return std::array{std::variant<Alternatives...>(Alternatives())...}[index];
}

}  // namespace

SharedBytes serialize_sync_message(const SyncMessage& message) {
  Bytes bytes;
  WireWriter writer(bytes);
  writer.write_integer(static_cast<std::uint8_t>(kFirstSyncType + message.index()));
  std::visit([&](const auto& fields) { write_fields(writer, fields); }, message);
  return share_bytes(std::move(bytes));
}

SyncMessage parse_sync_message(ByteSpan bytes, WireVersion wire_version) {
  WireReader reader(bytes);
  const std::size_t type_count =
      std::variant_size_v<SyncMessage> / (wire_version < kMinHeaderLogWireVersion ? 2 : 1);
  const std::size_t type =
      check_range("sync_message_type", reader.read_integer<std::uint8_t>("sync_message_type"),
                  kFirstSyncType, kFirstSyncType + type_count - 1);
  SyncMessage message = make_alternative(type - kFirstSyncType, SyncMessage());
  std::visit([&](auto& fields) { read_fields(reader, fields); }, message);
  reader.expect_end();
  return message;
}

void write_log_cursor(WireWriter& writer, const LogCursor& cursor) {
  writer.write_varint(cursor.entry_count);
  writer.write_integer(cursor.digest);
}

LogCursor read_log_cursor(WireReader& reader) {
  return {reader.read_varint("cursor_entry_count"),
          reader.read_integer<std::uint64_t>("cursor_digest")};
}

}  // namespace blockrelay
