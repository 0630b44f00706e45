// Limits the memory and the disk space that one producer can use.
#pragma once

#include <functional>

#include "index/block_index.h"

namespace blockrelay {

/// Counts blocks in memory. Each producer has its own budget, so a flood of one's blocks never
/// delays another's.
class ProducerBudget {
 public:
  /// Any two blocks fit, whatever their size.
  static constexpr std::size_t kMinBlockCount = 2;
  /// Higher limits stream longer bursts of one producer's blocks, and give it more memory.
  static constexpr std::size_t kMaxBlockCount = 64;
  static constexpr std::size_t kMaxBytes = 256 << 20;

  struct Usage {
    std::size_t block_count = 0;
    std::size_t byte_count = 0;

    Usage& operator+=(const Usage& other) {
      return *this = {block_count + other.block_count, byte_count + other.byte_count};
    }
    bool operator==(const Usage&) const = default;
  };

  bool has_capacity(const Header& header) const;
  Usage get_usage(const PublicKey& producer_key) const;
  const Usage& get_total_usage() const { return total_usage_; }
  void add_block(const Header& header);
  void remove_block(const Header& header);
  bool operator==(const ProducerBudget&) const = default;

 private:
  std::map<PublicKey, Usage> usages_;
  Usage total_usage_;
};

/// Limits each producer's side blocks, those stored blocks that are not the tip or its ancestors,
/// to max_side_bytes plus a quarter of its blocks on the main chain. Rationale for the quarter: a
/// node that never prunes accumulates the blocks that correct producers lose in forks.
/// - The limit is doubled for a block on which another producer has built. Rationale: a producer
///   that has used up its budget could otherwise stop the chain by signing two blocks.
/// - A child of the tip is exempt, one at a time, unless the tip is beyond the ledger's head.
///   Rationale: it joins the main chain, and a ledger that never names its head must keep running.
class StorageBudget {
 public:
  /// Added to each block's bytes for its file and its index entries. A higher charge allows fewer
  /// tiny blocks: 32,768 by default.
  static constexpr std::uint64_t kBlockOverheadBytes = 64 << 10;
  using UsageQuery = std::function<ProducerUsage(const PublicKey& producer_key)>;

  StorageBudget(const BlockIndex& index, UsageQuery get_usage, std::uint64_t max_side_bytes)
      : index_(index), get_usage_(std::move(get_usage)), max_side_bytes_(max_side_bytes) {}

  /// pending has the producer's blocks that are being assembled or saved.
  bool has_capacity(const Header& header, const ProducerBudget::Usage& pending,
                    bool has_foreign_child) const;

 private:
  const BlockIndex& index_;
  UsageQuery get_usage_;
  std::uint64_t max_side_bytes_;
};

}  // namespace blockrelay
