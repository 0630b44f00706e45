// The reuse of large mappings, whose pages are already resident.
#pragma once

#include <array>
#include <list>
#include <mutex>
#include <optional>
#include <span>
#include <vector>

namespace blockrelay {

/// Retains released mappings, and unmaps the least recently released first.
/// - The bytes in use and the retained ones exceed the recent peak of the former by at most
///   kSpareBytes. Rationale: the next block then finds the memory of the last, whatever its size,
///   and the process needs hardly more memory than without reuse.
/// - The recent peak covers the current period and the kPeriodCount - 1 before it.
/// - Each mapping is a power of two long, so that blocks of similar sizes share it. Its unwritten
///   part takes no memory.
/// - RLIMIT_AS and RLIMIT_DATA count that part too. Under either, a mapping above kMaxLimitedBytes
///   therefore has its exact size and is not retained.
/// The functions that map throw std::bad_alloc. Thread safety: any thread.
class MappingCache {
 public:
  /// The transaction lists of two 32 MB blocks.
  static constexpr std::size_t kSpareBytes = 80 << 20;
  static constexpr std::size_t kPeriodCount = 4;
  static constexpr std::size_t kMaxLimitedBytes = 64 << 20;

  MappingCache() { mappings_.reserve(kMaxMappingCount); }
  ~MappingCache();

  /// Like try_map_pages, and unmaps retained mappings until it succeeds.
  void* map_pages(std::size_t byte_count, std::size_t used_bytes);
  void* take_mapping(std::size_t byte_count);
  /// byte_count is that of take_mapping. Allocates nothing.
  void release_mapping(void* address, std::size_t byte_count);
  /// Ensures that resident mappings, in use or not, exist for all of sizes at once. First unmaps
  /// those of earlier calls that were never used.
  void reserve_mappings(std::span<const std::size_t> sizes);
  void start_period();

  /// These two count the retained mappings: their address space, and the bytes of their last use.
  std::size_t get_mapped_bytes();
  std::size_t get_retained_bytes();

 private:
  struct Mapping {
    void* address;
    std::size_t used_bytes;
    /// No buffer has used the mapping yet.
    bool is_reserved = false;
  };
  using Iterator = std::vector<Mapping>::iterator;

  /// Exceeds the number of buffers that the largest block uses at a time.
  static constexpr std::size_t kMaxMappingCount = 128;

  /// Removes the retained mapping that find_mapping returns, which runs under the lock.
  std::optional<Mapping> remove_mapping(const auto& find_mapping);
  /// Also unmaps it. Returns false if there was none.
  bool discard_mapping(const auto& find_mapping);
  void* take_exact_mapping(std::size_t byte_count);
  /// Returns false if address is not from take_exact_mapping.
  bool release_exact_mapping(void* address, std::size_t byte_count);
  Iterator find_reusable_mapping(std::size_t byte_count);
  void discard_excess_mappings();
  void begin_use(std::size_t byte_count);
  /// Ends the use of mapping.
  void retain_mapping(Mapping mapping);

  std::mutex mutex_;
  /// In the order of release.
  std::vector<Mapping> mappings_;
  std::list<void*> exact_addresses_;
  std::size_t retained_bytes_ = 0;
  /// The mappings that are in use: their bytes, and their number for each power of two.
  std::size_t active_bytes_ = 0;
  std::array<std::size_t, 65> active_counts_{};
  /// The highest active_bytes_ of each period, newest first.
  std::array<std::size_t, kPeriodCount> peak_bytes_{};
};

}  // namespace blockrelay
