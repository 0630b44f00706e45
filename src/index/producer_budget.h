// Limits the memory that one producer can use.
#pragma once

#include "index/block_store.h"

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

  bool has_capacity(const PublicKey& producer_key, const Header& header) const;
  Usage get_usage(const PublicKey& producer_key) const;
  const Usage& get_total_usage() const { return total_usage_; }
  void add_block(const PublicKey& producer_key, const Header& header);
  void remove_block(const PublicKey& producer_key, const Header& header);
  bool operator==(const ProducerBudget&) const = default;

 private:
  std::map<PublicKey, Usage> usages_;
  Usage total_usage_;
};

}  // namespace blockrelay
