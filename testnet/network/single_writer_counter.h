// A counter for the per-packet path.
#pragma once

#include <atomic>
#include <cstdint>

namespace blockrelay::testnet {

/// One thread adds and any thread reads, so no locked instruction is needed.
class SingleWriterCounter {
 public:
  void add_value(std::uint64_t value) {
    value_.store(get_value() + value, std::memory_order_relaxed);
  }
  std::uint64_t get_value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<std::uint64_t> value_ = 0;
};

}  // namespace blockrelay::testnet
