// How far this node has processed each peer's held log.
#pragma once

#include "peers/peer_address.h"
#include "sync/sync_messages.h"

namespace blockrelay {

/// A cursor passes only blocks that are durable or unneeded, so losing or forgetting one costs only
/// a longer exchange. Which blocks are unneeded depends on the producer set, the checkpoint and the
/// undone decisions; policy_digest identifies them, and cursors from another policy are discarded.
class CursorTable {
 public:
  /// Throws InputError if record is neither empty nor a result of poll_record.
  CursorTable(const Hash& policy_digest, ByteSpan record);

  const Hash& get_policy_digest() const { return policy_digest_; }
  /// Keeps the cursors for a policy that needs no block that they have passed.
  void relabel_cursors(const Hash& policy_digest) {
    policy_digest_ = policy_digest;
    has_changed_ = true;
  }
  LogCursor get_cursor(const NodeId& node_id) const;
  /// Forgets the least recently changed cursor if the table is full.
  void set_cursor(const NodeId& node_id, const LogCursor& cursor);
  /// Returns the serialized table if it has changed since the last call.
  std::optional<Bytes> poll_record();

 private:
  Hash policy_digest_;
  /// Least recently changed first.
  std::vector<std::pair<NodeId, LogCursor>> cursors_;
  bool has_changed_ = false;
};

}  // namespace blockrelay
