// The size of the next block, from the recent blocks and the pool; see journal/fresh-memory.md.
#pragma once

#include "compact/buffer_sizes.h"
#include "pool/transaction_pool.h"

namespace blockrelay {

/// Expects a block like the last one, unless so many more transactions have arrived since than
/// before it. A ledger whose blocks take only a share of the arrivals is expected to do so again.
/// Thread safety: one thread.
class BlockSizePredictor {
 public:
  /// A prediction is at most this multiple of the largest block so far. Rationale: a backlog then
  /// takes little further memory on a chain whose blocks are small.
  static constexpr std::size_t kMaxGrowthFactor = 10;
  /// The limit before the first block, because a large pool does not imply large blocks.
  static constexpr std::size_t kMaxInitialBytes = 32 << 20;

  /// pool must outlive this object.
  explicit BlockSizePredictor(const TransactionPool& pool) : pool_(pool) {}

  /// Ignores a header that is not the highest so far.
  void add_block(const Header& header);
  BlockSize predict_block_size() const;
  BlockSize get_last_size() const { return last_size_; }

 private:
  /// Returns the transactions that have arrived since the last block.
  BlockSize get_new_inflow() const;

  const TransactionPool& pool_;
  std::uint64_t height_ = 0;
  BlockSize last_size_;
  std::size_t max_list_bytes_ = 0;
  /// The pool's total at the last block.
  PoolInflow inflow_ = pool_.get_inflow();
  /// The list bytes of the last block for each byte that had arrived before it.
  double inflow_factor_ = 0;
};

}  // namespace blockrelay
