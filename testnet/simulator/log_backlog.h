// Which transactions of a modelled pool its log has.
#pragma once

#include "testnet/scenario/plan.h"

namespace blockrelay::testnet {

/// The log takes the insertions in their order.
class LogBacklog {
 public:
  /// block is absent for unrelated transactions.
  void add_insertion(std::optional<BlockOrdinal> block, std::size_t byte_count);
  void remove_block(BlockOrdinal block);
  /// Returns the bytes that it has logged.
  std::size_t log_bytes(std::size_t max_bytes);
  /// The log has been deleted.
  void clear_log();

  std::uint64_t get_added_bytes() const { return added_bytes_; }
  std::size_t count_unlogged_bytes() const;
  /// Returns the logged share of the block's transactions in the pool.
  double find_logged_share(BlockOrdinal block) const;

 private:
  struct Insertion {
    std::optional<BlockOrdinal> block;
    std::size_t byte_count = 0;
    std::size_t logged_bytes = 0;
  };

  /// Those in the pool, oldest first.
  std::vector<Insertion> insertions_;
  std::uint64_t added_bytes_ = 0;
};

}  // namespace blockrelay::testnet
