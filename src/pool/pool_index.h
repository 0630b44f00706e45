// The hash table from a transaction's ID prefix, or from its handle, to its arena entry.
#pragma once

#include "pool/arena_list.h"

namespace blockrelay {

/// A multimap with linear probing in huge pages. A slot's address follows from the key alone, so
/// callers can prefetch it. Thread safety: const functions may run concurrently.
class PoolIndex {
 public:
  PoolIndex();

  std::size_t get_entry_count() const { return entry_count_; }
  std::size_t get_allocated_bytes() const { return buffer_.size(); }

  [[gnu::always_inline]] void prefetch_slot(std::uint64_t key) const {
    const Slot* slot = slots_.data() + get_home_index(key);
    prefetch_line(slot);
    prefetch_line(slot, 3 * sizeof(Slot));
  }
  /// Returns the first location with key that satisfies is_match, or a null location.
  EntryLocation find_entry(std::uint64_t key, auto is_match) const {
    if (entry_count_ == 0) return {};
    for (std::size_t index = get_home_index(key);; index = get_next_index(index)) {
      const Slot& slot = slots_[index];
      if (!slot.location || (slot.key == key && is_match(slot.location))) return slot.location;
    }
  }
  EntryLocation find_entry(std::uint64_t key) const {
    return find_entry(key, [](EntryLocation) { return true; });
  }

  /// Makes room for one insertion. Throws std::bad_alloc.
  void reserve_entry() {
    if (4 * (entry_count_ + 1) > 3 * slots_.size()) resize_table(2 * slots_.size());
  }
  /// Must follow reserve_entry.
  void insert_entry(std::uint64_t key, EntryLocation location) {
    slots_[find_slot(key, {})] = {key, location};
    ++entry_count_;
  }
  // These two require that the table has key with location.
  void erase_entry(std::uint64_t key, EntryLocation location);
  void move_entry(std::uint64_t key, EntryLocation location, EntryLocation new_location) {
    EntryLocation& stored_location = slots_[find_slot(key, location)].location;
    new_location.cached_length = stored_location.cached_length;
    stored_location = new_location;
  }
  /// Releases memory if the table is sparse. Throws std::bad_alloc.
  void shrink_table();

 private:
  struct Slot {
    std::uint64_t key = 0;
    /// Null in an empty slot.
    EntryLocation location;
  };

  /// The multiplier is secret, because anyone can choose transactions whose IDs share some bits.
  /// The second round separates the handles of a counter under any multiplier.
  std::size_t get_home_index(std::uint64_t key) const {
    constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
    key *= multiplier_;
    return ((key ^ key >> 32) * kGoldenRatio >> 32) * slots_.size() >> 32;
  }
  std::size_t get_next_index(std::size_t index) const { return (index + 1) & (slots_.size() - 1); }
  std::size_t find_slot(std::uint64_t key, EntryLocation location) const {
    std::size_t index = get_home_index(key);
    while (slots_[index].location != location) index = get_next_index(index);
    return index;
  }
  void resize_table(std::size_t min_slot_count);

  std::uint64_t multiplier_;
  PageBuffer buffer_;
  /// Empty, or a power of two long.
  std::span<Slot> slots_;
  std::size_t entry_count_ = 0;
};

}  // namespace blockrelay
