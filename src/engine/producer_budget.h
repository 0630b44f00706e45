// Limits the reconstructions that one producer can cause.
#pragma once

#include <map>

#include "block/header.h"

namespace blockrelay {

/// Each producer has its own budget, so a flood of one's blocks never delays another's.
class ProducerBudget {
 public:
  /// Any two blocks fit, whatever their size.
  static constexpr std::size_t kMinBlockCount = 2;
  static constexpr std::size_t kMaxBlockCount = 64;
  /// Eight nominal blocks.
  static constexpr std::size_t kMaxBytes = 256 << 20;

  bool has_capacity(const Header& header) const {
    const auto entry = usages_.find(header.producer_key);
    if (entry == usages_.end() || entry->second.block_count < kMinBlockCount) return true;
    return entry->second.block_count < kMaxBlockCount &&
           entry->second.byte_count + header.get_list_bytes() <= kMaxBytes;
  }

  bool is_unused(const PublicKey& producer_key) const { return !usages_.contains(producer_key); }

  void add_block(const Header& header) {
    Usage& usage = usages_[header.producer_key];
    ++usage.block_count;
    usage.byte_count += header.get_list_bytes();
  }

  void remove_block(const Header& header) {
    Usage& usage = usages_.at(header.producer_key);
    usage.byte_count -= header.get_list_bytes();
    if (--usage.block_count == 0) usages_.erase(header.producer_key);
  }

 private:
  struct Usage {
    std::size_t block_count = 0;
    std::size_t byte_count = 0;
  };

  std::map<PublicKey, Usage> usages_;
};

}  // namespace blockrelay
