// The messages of MessageGroup::kSync. docs/protocol-sync.md has their layout.
#pragma once

#include <variant>

#include "index/block_index.h"
#include "transport/wire_version.h"

namespace blockrelay {

/// A reader's credit plus its unresolved entries, which bounds the memory for one peer.
constexpr std::size_t kMaxLogCredit = 512;
/// Larger requests need fewer round trips, and occupy a worker for more than 2 ms of signatures.
constexpr std::size_t kMaxRequestedHeaderCount = 32;
/// Replies wait while a link's control channel has this much queued.
constexpr std::size_t kMaxQueuedSyncBytes = 64 << 10;
/// The sync_depth in the held log of a node that is not catching up.
constexpr std::size_t kMaxSyncDepth = 8;
/// The sync_depth in the header log of a node that has its peers' headers. A higher value protects
/// deeper regions of wiped nodes, and a network that restarts needs this many one-way delays.
constexpr std::size_t kMaxHeaderDepth = 64;
/// Bounds a reply to about 100 kB.
constexpr std::size_t kMaxTreeHeaderCount = 128;
/// Earlier versions have only the held log.
constexpr WireVersion kMinHeaderLogWireVersion = 3;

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
  /// Below kMaxSyncDepth, the sender is catching up. Only wire version 2 uses the lower values.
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

// The same five messages for the header log, from kMinHeaderLogWireVersion on.

struct SubscribeHeaderLogMessage : SubscribeLogMessage {
  std::uint64_t min_height = 0;
};

struct HeaderLogCreditMessage : LogCreditMessage {};

/// sync_depth = d means that the log, up to its end, has every header that any node within d hops
/// had at its start. There is no tip.
struct HeaderLogEntriesMessage : LogEntriesMessage {};

/// Requests path_length headers for each ID: its own and those of its nearest ancestors. At most
/// one is unanswered on a link.
struct GetTreeHeadersMessage {
  std::vector<BlockId> block_ids;
  std::size_t path_length = 1;
};

/// Those of the requested headers that the sender has, whether or not it holds their blocks.
struct TreeHeadersMessage {
  std::vector<SignedHeader> headers;
};

/// The index of an alternative is the low nibble of its first byte.
using SyncMessage =
    std::variant<SubscribeLogMessage, LogCreditMessage, LogEntriesMessage, GetHeadersMessage,
                 HeadersMessage, SubscribeHeaderLogMessage, HeaderLogCreditMessage,
                 HeaderLogEntriesMessage, GetTreeHeadersMessage, TreeHeadersMessage>;

SharedBytes serialize_sync_message(const SyncMessage& message);
/// Throws InputError.
SyncMessage parse_sync_message(ByteSpan bytes, WireVersion wire_version = kMaxWireVersion);

void write_log_cursor(WireWriter& writer, const LogCursor& cursor);
LogCursor read_log_cursor(WireReader& reader);

}  // namespace blockrelay
