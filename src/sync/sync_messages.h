// The messages of MessageGroup::kSync. docs/protocol-sync.md has their layout.
#pragma once

#include <variant>

#include "index/block_index.h"

namespace blockrelay {

/// A reader's credit plus its unresolved entries, which bounds the memory for one peer.
constexpr std::size_t kMaxLogCredit = 512;
/// Larger requests need fewer round trips, and occupy a worker for more than 2 ms of signatures.
constexpr std::size_t kMaxRequestedHeaderCount = 32;
/// Replies wait while a link's control channel has this much queued.
constexpr std::size_t kMaxQueuedSyncBytes = 64 << 10;
/// The sync_depth of a node that is not catching up. The nodes of a new network are all catching
/// up, so they become ready after this many one-way delays.
constexpr std::size_t kMaxSyncDepth = 8;

/// Requests the entries after cursor, or all entries if cursor is unknown.
struct SubscribeLogMessage {
  /// Distinguishes the replies from those to an earlier subscription.
  std::uint64_t subscription_id = 0;
  LogCursor cursor;
};

/// Permits entry_count further entries. A subscription starts with kMaxLogCredit.
struct LogCreditMessage {
  std::size_t entry_count = 0;
};

struct LogEntriesMessage {
  std::uint64_t subscription_id = 0;
  /// The position after entries.
  LogCursor cursor;
  bool is_log_end = false;
  std::vector<BlockReference> entries;
  /// The sender has synchronised with every node within this many hops.
  std::size_t sync_depth = kMaxSyncDepth;
  /// The sender's tip, if it has changed since the previous message.
  std::optional<BlockReference> tip;
};

/// At most one is unanswered on a link.
struct GetHeadersMessage {
  std::vector<BlockId> block_ids;
};

/// A requested block that is in neither list could not be read, and may be requested again.
struct HeadersMessage {
  /// The requested blocks that the sender holds.
  std::vector<SignedHeader> headers;
  /// The requested blocks that the sender has pruned or never held.
  std::vector<BlockId> absent_ids;
};

/// The index of an alternative is the low nibble of its first byte.
using SyncMessage = std::variant<SubscribeLogMessage, LogCreditMessage, LogEntriesMessage,
                                 GetHeadersMessage, HeadersMessage>;

SharedBytes serialize_sync_message(const SyncMessage& message);
/// Throws InputError.
SyncMessage parse_sync_message(ByteSpan bytes);

void write_log_cursor(WireWriter& writer, const LogCursor& cursor);
LogCursor read_log_cursor(WireReader& reader);

}  // namespace blockrelay
