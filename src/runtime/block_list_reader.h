// Reads a part of a held block's or a draft's transaction list, as bytes or as pool handles.
#pragma once

#include "runtime/relay.h"

namespace blockrelay {

/// Consecutive transactions of a block or a draft.
struct TransactionRange {
  std::size_t first_index = 0;
  /// By default, up to the end.
  std::optional<std::size_t> count;
};

/// Consecutive entries of a transaction list, by their byte offsets.
struct ListRange {
  std::size_t begin = 0;
  std::size_t end = 0;
};

struct BlockHandles {
  /// Zero for a transaction without a handle.
  UninitializedVector<PoolHandle> handles;
  /// The entries of those transactions, in ascending order.
  std::vector<ListRange> missing_ranges;
};

/// Reads from the node's cache of recent blocks without keeping a block in it, or else from disk.
/// It does not keep a draft in memory either. The functions throw BlockUnavailableError or
/// UnknownDraftError, and InputError for a range that exceeds the list.
/// Thread safety: one thread.
class BlockListReader {
 public:
  /// The memory that a stalled consumer occupies. Each stored part reads the file's metadata again.
  static constexpr std::size_t kPartBytes = 512 << 10;

  /// relay must outlive this object.
  BlockListReader(Relay& relay, const HeldBlock& block);
  /// Reads the transactions that a received or own draft has now.
  BlockListReader(Relay& relay, const DraftId& draft_id);

  const BlockId& get_block_id() const { return id_; }
  bool is_on_disk() const { return !is_draft_ && bodies_.front().body.expired(); }

  ListRange locate_transactions(const TransactionRange& range) const;
  /// Looks each transaction up in the relay's pool. Hashes it first unless the block is in memory.
  BlockHandles find_handles(const TransactionRange& range) const;
  /// Passes the concatenation of the ascending ranges to consume_part, in parts of at most
  /// kPartBytes that are valid during the call.
  void read_ranges(std::span<const ListRange> ranges,
                   const std::function<void(ByteSpan part)>& consume_part) const;

 private:
  /// Receives stored transactions: their entries, each one's offset in those followed by the end,
  /// and the offset of entries in the block's list.
  using BatchVisitor = std::function<void(ByteSpan entries, std::span<const std::uint32_t> offsets,
                                          std::size_t list_offset)>;

  struct Position {
    std::size_t index = 0;
    std::size_t offset = 0;
  };
  /// A part of the list, and the position of its first transaction.
  struct WeakBody {
    std::weak_ptr<const BlockBody> body;
    Position start;
  };

  /// Sets bodies_, and returns the draft's end.
  Position load_draft() const;
  /// Returns the body in memory that contains the position whose field is value, and its start. The
  /// body is null for a block that has left the memory.
  std::pair<BodyPtr, Position> lock_body(std::size_t Position::*field, std::size_t value) const;
  std::size_t get_end_index(const TransactionRange& range) const;
  std::size_t locate_transaction(std::size_t index) const;
  void visit_stored_transactions(std::size_t first_index, std::size_t end_index,
                                 const BatchVisitor& visit_batch) const;

  Relay& relay_;
  /// That of the block or the draft.
  Hash id_;
  bool is_draft_;
  /// Ascending. The node replaces the bodies of its own draft when it merges them into a part.
  mutable std::vector<WeakBody> bodies_;
  Position end_;
};

}  // namespace blockrelay
