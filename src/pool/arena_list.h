// The pool's entries in the order of their insertion, and the compaction of their memory.
#pragma once

#include <mutex>

#include "pool/arena.h"

namespace blockrelay {

struct EntryLocation {
  /// Zero in a null location.
  std::uint32_t arena_number = 0;
  std::uint32_t index : 16 = 0;
  /// 0, or the transaction's length. It saves a publish call a TLB miss for each handle.
  std::uint32_t cached_length : 16 = 0;

  explicit operator bool() const { return arena_number != 0; }
  bool operator==(const EntryLocation& other) const {
    return arena_number == other.arena_number && index == other.index;
  }
};

struct EntryMove {
  EntryLocation source;
  EntryLocation target;
};

/// A function that throws std::bad_alloc leaves every entry at its last reported location.
/// Thread safety: get_snapshot and estimate_unlogged_bytes may run concurrently with one thread
/// that calls anything.
class ArenaList {
 public:
  /// Receives entries that have been copied. Both of their locations are valid during the call.
  using MoveHandler = std::function<void(std::span<const EntryMove> moves)>;

  /// max_bytes is the pool's limit, which bounds the size of an arena.
  explicit ArenaList(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  EntryLocation append_entry(const Hash& id, ByteSpan transaction);
  /// Releases the arena with its last entry.
  void remove_entry(EntryLocation location);
  /// The list must not be empty.
  EntryLocation find_oldest_entry();
  /// Does nothing unless the unpinned arenas have more than max_garbage_bytes. Then frees at least
  /// half of their garbage, which amortizes the copying. Preserves the order.
  void compact_arenas(std::size_t max_garbage_bytes, const MoveHandler& handle_moves);

  PoolArena& get_arena(EntryLocation location) const {
    return *arenas_by_number_[location.arena_number - 1];
  }
  const Hash& get_id(EntryLocation location) const {
    return get_arena(location).get_id(location.index);
  }
  /// Calls visit with each arena and its number, oldest first, until it returns false.
  void visit_arenas(auto visit) const {
    for (const NumberedArena& entry : arenas_) {
      if (!visit(*entry.arena, entry.number)) return;
    }
  }
  PoolSnapshot get_snapshot() const;
  std::size_t estimate_unlogged_bytes() const;
  /// These three count each entry's ID and transaction.
  std::size_t get_live_bytes() const { return live_bytes_; }
  std::size_t get_capacity_bytes() const { return capacity_bytes_; }
  std::size_t get_garbage_bytes() const;

  static constexpr std::size_t kMinArenaBytes = 64 << 10;

 private:
  struct NumberedArena {
    std::shared_ptr<PoolArena> arena;
    std::uint32_t number = 0;
    /// See PoolSegment::pin.
    std::shared_ptr<const void> pin = std::make_shared<std::shared_ptr<PoolArena>>(arena);

    bool is_pinned() const { return pin.use_count() > 1; }
  };

  /// Arenas grow with the pool, so that a small pool stays small.
  std::size_t get_standard_capacity() const;
  /// Returns the size of the first arena for the live entries from arenas_[list_index] on, which
  /// have at least max_bytes.
  std::size_t plan_target_capacity(std::size_t list_index, std::size_t max_bytes);
  /// Copies the live entries from arenas_[list_index] on, live_bytes in total, to new arenas.
  /// Returns the list index after those.
  std::size_t rewrite_arenas(std::size_t list_index, std::size_t live_bytes,
                             const MoveHandler& handle_moves);
  void insert_arena(std::size_t list_index, std::size_t capacity_bytes);
  void erase_arena(std::size_t list_index);

  const std::size_t max_bytes_;
  /// Guards the changes of arenas_ against get_snapshot.
  mutable std::mutex list_mutex_;
  /// Oldest first. Each has a live entry.
  std::vector<NumberedArena> arenas_;
  /// Null for an unused number.
  std::vector<PoolArena*> arenas_by_number_;
  std::size_t live_bytes_ = 0;
  std::size_t capacity_bytes_ = 0;
};

}  // namespace blockrelay
