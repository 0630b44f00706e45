// One mapping whose pages serve buffers of any size in turn.
#pragma once

#include <bitset>
#include <cstdint>
#include <mutex>

namespace blockrelay {

/// Allocates the smallest free range that fits, so the resident part is hardly larger than the peak
/// of the live buffers. Pages are never returned to the kernel. Thread safety: any thread.
class PageArena {
 public:
  static constexpr std::size_t kPageBytes = 4096;
  /// Holds everything but the transaction lists of one retained and one arriving 32 MB block.
  static constexpr std::size_t kCapacityBytes = 48 << 20;

  /// pages has kCapacityBytes, and must outlive this object.
  explicit PageArena(void* pages) : pages_(static_cast<std::uint8_t*>(pages)) {}

  /// Returns null if no range fits.
  void* allocate_range(std::size_t byte_count);
  /// Returns false if address is outside the arena.
  bool release_range(void* address, std::size_t byte_count);
  /// Makes the first byte_count resident without changing their contents.
  void populate_pages(std::size_t byte_count);
  std::size_t get_free_bytes();

 private:
  static constexpr std::size_t kPageCount = kCapacityBytes / kPageBytes;

  void mark_pages(std::size_t first_index, std::size_t byte_count, bool is_used);

  std::uint8_t* const pages_;
  std::mutex mutex_;
  /// Complements, because a bitset can search only for set bits.
  std::bitset<kPageCount> used_pages_, free_pages_ = ~used_pages_;
};

}  // namespace blockrelay
