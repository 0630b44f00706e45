// The wire format of the fetch protocol; see docs/protocol-fetch.md.
#pragma once

#include <variant>

#include "compact/chunk_contents.h"

namespace blockrelay {

/// Small enough to show progress on a slow link, large enough for 0.1% of framing.
constexpr std::size_t kReplyPartBytes = 8 << 10;
/// A server keeps at least this much ready in a link's transport queue.
constexpr std::size_t kMinUnsentReplyBytes = 2 * kReplyPartBytes;
/// The unanswered requests of one link. A nominal block's 586 chunks fit in one round trip.
constexpr std::size_t kMaxOutstandingRequestCount = 1'024;

enum class RequestKind : std::uint8_t {
  kChunkRoots,
  kShortIds,
  /// Every transaction of the mask, from a verified chunk.
  kTransactions,
  /// Those transactions of the mask that the server has, verified or not. The request waits there
  /// for the pool's match.
  kPoolTransactions,
};

struct FetchRequest {
  std::uint64_t request_id = 0;
  BlockId block_id{};
  RequestKind kind = RequestKind::kChunkRoots;
  std::uint32_t chunk_index = 0;
  /// Empty for kChunkRoots and kShortIds.
  ChunkMask mask;
};

struct FetchCancellation {
  std::uint64_t request_id = 0;
};

struct FetchReplyPart {
  std::uint64_t request_id = 0;
  /// Exactly kReplyPartBytes, or from 1 to that size in the last part.
  ByteSpan payload;
  bool is_last = false;
};

struct FetchRefusal {
  std::uint64_t request_id = 0;
};

/// Selects the announcements that a peer receives. The value 1 is reserved, and acts as kNone.
enum class InterestLevel : std::uint8_t { kNone = 0, kChunks = 2, kChunksAndMatch = 3 };

struct FetchInterest {
  BlockId block_id{};
  InterestLevel level = InterestLevel::kNone;
};

/// Adds to the sender's earlier announcements for the block.
struct ChunkAnnouncement {
  struct Range {
    std::uint32_t begin, end;
  };

  BlockId block_id{};
  /// Ascending and disjoint.
  std::vector<Range> verified_ranges;
  /// The sender answers kPoolTransactions from now on.
  bool has_pool_match = false;

  /// An announcement of nothing says that the sender does not know the block.
  bool requests_header() const { return verified_ranges.empty() && !has_pool_match; }
};

using FetchMessage = std::variant<FetchRequest, FetchCancellation, FetchReplyPart, FetchRefusal,
                                  FetchInterest, ChunkAnnouncement, SignedHeader>;

SharedBytes serialize_fetch_message(const FetchMessage& message);
/// A FetchReplyPart references bytes. Throws InputError.
FetchMessage parse_fetch_message(ByteSpan bytes);

/// Returns whether a message of any group carries block data, with which it then ends.
bool is_fetch_data_message(ByteSpan message);

}  // namespace blockrelay
