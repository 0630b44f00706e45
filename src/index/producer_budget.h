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
  /// Higher limits let a node lag further behind a producer's streams, and give it more memory.
  static constexpr std::size_t kMaxBlockCount = 64;
  /// Eight nominal blocks.
  static constexpr std::size_t kMaxBytes = 320 << 20;

  struct Usage {
    std::size_t block_count = 0;
    std::size_t byte_count = 0;

    Usage& operator+=(const Usage& other) {
      return *this = {block_count + other.block_count, byte_count + other.byte_count};
    }
    bool operator==(const Usage&) const = default;
  };

  /// Returns the memory of a block under reconstruction: its list, and the ID, offset and slot of
  /// each transaction.
  static std::size_t get_assembly_bytes(const Header& header) {
    return header.get_list_bytes() +
           header.transaction_count * (sizeof(Hash) + sizeof(std::uint32_t) + sizeof(ByteSpan));
  }

  bool has_capacity(const PublicKey& producer_key, std::size_t byte_count) const;
  Usage get_usage(const PublicKey& producer_key) const;
  const Usage& get_total_usage() const { return total_usage_; }
  void add_block(const PublicKey& producer_key, std::size_t byte_count);
  void remove_block(const PublicKey& producer_key, std::size_t byte_count);
  bool operator==(const ProducerBudget&) const = default;

 private:
  std::map<PublicKey, Usage> usages_;
  Usage total_usage_;
};

}  // namespace blockrelay
