// The reuse of large mappings, whose pages are already resident.
#pragma once

#include <array>
#include <map>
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
///   part takes no memory. One above kMaxLimitedBytes has room for a block to grow, and serves
///   any size from half of its resident part on.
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
  /// Allocates nothing.
  void release_mapping(void* address);
  /// Ensures that resident mappings, in use or not, exist for all of sizes at once, and extends the
  /// existing ones where it can. Unmaps the other ones of earlier calls that were never used.
  /// take_mapping may return a mapping while this function still populates it.
  void reserve_mappings(std::span<const std::size_t> sizes);
  void start_period();

  /// These two count the retained mappings: their address space, and the bytes of their last use.
  std::size_t get_mapped_bytes();
  std::size_t get_retained_bytes();

 private:
  struct Mapping {
    void* address;
    std::size_t mapped_bytes, used_bytes;
    /// The most that any use or reservation has taken.
    std::size_t resident_bytes;
    /// No buffer has used the mapping yet.
    bool is_reserved = false;
    /// It is unmapped on release.
    bool is_exact = false;

    bool can_hold(std::size_t byte_count) const;
  };
  using Iterator = std::vector<Mapping>::iterator;

  /// Exceeds the number of buffers that the largest block uses at a time.
  static constexpr std::size_t kMaxMappingCount = 128;

  Mapping create_mapping(std::size_t byte_count);
  void unmap_pages(const Mapping& mapping);
  /// Removes the retained mapping that find_mapping returns, which runs under the lock.
  std::optional<Mapping> remove_mapping(const auto& find_mapping);
  /// Also unmaps it. Returns false if there was none.
  bool discard_mapping(const auto& find_mapping);
  void discard_excess_mappings();
  void retain_mapping(const Mapping& mapping);
  /// Returns a distinct mapping's address for each of sizes, or null.
  std::vector<void*> assign_mappings(std::span<const std::size_t> sizes);
  /// Stops if the mapping ends meanwhile.
  void populate_mapping(void* address, std::size_t byte_count);

  /// Keeps a mapping from ending during a step of populate_mapping. Precedes mutex_.
  std::mutex unmap_mutex_;
  std::mutex mutex_;
  /// In the order of release.
  std::vector<Mapping> mappings_;
  std::map<void*, Mapping> active_mappings_;
  /// These count used_bytes, and no exact mappings.
  std::size_t retained_bytes_ = 0, active_bytes_ = 0;
  /// The highest active_bytes_ of each period, newest first.
  std::array<std::size_t, kPeriodCount> peak_bytes_{};
};

}  // namespace blockrelay
