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

std::vector<BlockId> read_block_ids(WireReader& reader) {
  std::vector<BlockId> block_ids(reader.read_varint("block_id_count", kMaxRequestedHeaderCount));
  for (BlockId& block_id : block_ids) block_id = reader.read_array<sizeof(BlockId)>("block_id");
  return block_ids;
}

void write_fields(WireWriter& writer, const SubscribeLogMessage& message) {
  writer.write_varint(message.subscription_id);
  write_log_cursor(writer, message.cursor);
}

SyncMessage read_subscribe_log(WireReader& reader) {
  return SubscribeLogMessage{reader.read_varint("subscription_id"), read_log_cursor(reader)};
}

void write_fields(WireWriter& writer, const LogCreditMessage& message) {
  writer.write_varint(message.entry_count);
}

SyncMessage read_log_credit(WireReader& reader) {
  return LogCreditMessage{reader.read_varint("entry_count", kMaxLogCredit)};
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

SyncMessage read_log_entries(WireReader& reader) {
  LogEntriesMessage message{reader.read_varint("subscription_id"), read_log_cursor(reader)};
  const std::uint64_t flags = reader.read_varint("flags", kMaxLogEntriesFlags);
  message.is_log_end = flags % 2 == 1;
  message.entries.resize(reader.read_varint("entry_count", kMaxLogCredit));
  for (BlockReference& entry : message.entries) entry = read_block_reference(reader);
  message.sync_depth = reader.read_varint("sync_depth", kMaxSyncDepth);
  const auto tip_encoding = static_cast<TipEncoding>(flags / 2);
  if (tip_encoding == TipEncoding::kExplicit) message.tip = read_block_reference(reader);
  if (tip_encoding == TipEncoding::kLastEntry) {
    check_range("entry_count", message.entries.size(), 1, kMaxLogCredit);
    message.tip = message.entries.back();
  }
  return message;
}

void write_fields(WireWriter& writer, const GetHeadersMessage& message) {
  write_block_ids(writer, message.block_ids);
}

SyncMessage read_get_headers(WireReader& reader) {
  return GetHeadersMessage{read_block_ids(reader)};
}

void write_fields(WireWriter& writer, const HeadersMessage& message) {
  writer.write_varint(message.headers.size());
  for (const SignedHeader& header : message.headers) write_signed_header(writer, header);
  write_block_ids(writer, message.absent_ids);
}

SyncMessage read_headers(WireReader& reader) {
  HeadersMessage message;
  message.headers.resize(reader.read_varint("header_count", kMaxRequestedHeaderCount));
  for (SignedHeader& header : message.headers) header = read_signed_header(reader);
  message.absent_ids = read_block_ids(reader);
  return message;
}

constexpr std::array kSyncMessageReaders = {read_subscribe_log, read_log_credit, read_log_entries,
                                            read_get_headers, read_headers};
static_assert(kSyncMessageReaders.size() == std::variant_size_v<SyncMessage>);

}  // namespace

SharedBytes serialize_sync_message(const SyncMessage& message) {
  Bytes bytes;
  WireWriter writer(bytes);
  writer.write_integer(static_cast<std::uint8_t>(kFirstSyncType + message.index()));
  std::visit([&](const auto& fields) { write_fields(writer, fields); }, message);
  return share_bytes(std::move(bytes));
}

SyncMessage parse_sync_message(ByteSpan bytes) {
  WireReader reader(bytes);
  const std::size_t type =
      check_range("sync_message_type", reader.read_integer<std::uint8_t>("sync_message_type"),
                  kFirstSyncType, kFirstSyncType + kSyncMessageReaders.size() - 1);
  SyncMessage message = kSyncMessageReaders[type - kFirstSyncType](reader);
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
