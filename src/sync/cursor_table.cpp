#include "sync/cursor_table.h"

#include "transport/transport.h"

namespace blockrelay {
namespace {

constexpr std::size_t kMaxCursorCount = 2 * kMaxLinkCount;

}  // namespace

CursorTable::CursorTable(const Hash& policy_digest, ByteSpan record)
    : policy_digest_(policy_digest) {
  WireReader reader(record);
  if (record.empty() || reader.read_array<sizeof(Hash)>("policy_digest") != policy_digest) return;
  while (!reader.is_empty()) {
    const NodeId node_id = reader.read_array<sizeof(NodeId)>("node_id");
    cursors_.emplace_back(node_id, read_log_cursor(reader));
  }
}

LogCursor CursorTable::get_cursor(const NodeId& node_id) const {
  for (const auto& [other_id, cursor] : cursors_) {
    if (other_id == node_id) return cursor;
  }
  return {};
}

void CursorTable::set_cursor(const NodeId& node_id, const LogCursor& cursor) {
  if (get_cursor(node_id) == cursor) return;
  std::erase_if(cursors_, [&](const auto& entry) { return entry.first == node_id; });
  if (cursors_.size() >= kMaxCursorCount) cursors_.erase(cursors_.begin());
  cursors_.emplace_back(node_id, cursor);
  has_changed_ = true;
}

std::optional<Bytes> CursorTable::poll_record() {
  if (!std::exchange(has_changed_, false)) return std::nullopt;
  Bytes record;
  WireWriter writer(record);
  writer.write_bytes(policy_digest_);
  for (const auto& [node_id, cursor] : cursors_) {
    writer.write_bytes(node_id);
    write_log_cursor(writer, cursor);
  }
  return record;
}

}  // namespace blockrelay
