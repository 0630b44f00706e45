// Reads a part of a held block's transaction list, as bytes or as pool handles.
#pragma once

#include "runtime/relay.h"

namespace blockrelay {

/// Consecutive transactions of a block.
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
/// The functions throw BlockUnavailableError, and InputError for a range that exceeds the block.
/// Thread safety: one thread.
class BlockListReader {
 public:
  /// The memory that a stalled consumer occupies. Each stored part reads the file's metadata again.
  static constexpr std::size_t kPartBytes = 512 << 10;

  /// relay must outlive this object.
  BlockListReader(Relay& relay, HeldBlock block)
      : relay_(relay), header_(block.signed_header), recent_block_(block.recent_block) {}

  const BlockId& get_block_id() const { return header_.block_id; }
  bool is_in_memory() const { return !recent_block_.expired(); }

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

  std::size_t get_end_index(const TransactionRange& range) const;
  std::size_t locate_transaction(std::size_t index) const;
  void visit_stored_transactions(std::size_t first_index, std::size_t end_index,
                                 const BatchVisitor& visit_batch) const;

  Relay& relay_;
  SignedHeader header_;
  std::weak_ptr<const Block> recent_block_;
};

}  // namespace blockrelay
