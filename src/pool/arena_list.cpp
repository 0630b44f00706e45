#include "pool/arena_list.h"

namespace blockrelay {
namespace {

/// One huge page.
constexpr std::size_t kMaxArenaBytes = 2 << 20;
static_assert(kMaxArenaBytes / (sizeof(Hash) + 1) <= UINT16_MAX, "EntryLocation::index");
/// The index slots of this many entries fit in the L1 cache.
constexpr std::size_t kMaxMoveCount = 128;

}  // namespace

EntryLocation ArenaList::append_entry(const Hash& id, ByteSpan transaction) {
  const std::size_t entry_bytes = PoolArena::get_entry_bytes(transaction);
  if (arenas_.empty() || arenas_.back().arena->get_free_bytes() < entry_bytes)
    insert_arena(arenas_.size(), std::max(entry_bytes, get_standard_capacity()));
  live_bytes_ += entry_bytes;
  return {arenas_.back().number, arenas_.back().arena->append_entry(id, transaction, 0)};
}

void ArenaList::remove_entry(EntryLocation location) {
  PoolArena& arena = get_arena(location);
  live_bytes_ -= arena.remove_entry(location.index);
  if (arena.get_live_bytes() > 0) return;
  erase_arena(std::ranges::find(arenas_, location.arena_number, &NumberedArena::number) -
              arenas_.begin());
}

EntryLocation ArenaList::find_oldest_entry() {
  return {arenas_.front().number, arenas_.front().arena->find_oldest_live_entry()};
}

PoolSnapshot ArenaList::get_snapshot() const {
  const std::lock_guard lock(list_mutex_);
  PoolSnapshot snapshot;
  snapshot.reserve(arenas_.size());
  std::size_t capacity_bytes = 0;
  for (const NumberedArena& entry : arenas_) {
    PoolSegment& segment = snapshot.emplace_back(entry.arena->get_segment());
    // Bounds the garbage that successive pins can accumulate.
    capacity_bytes += entry.arena->get_capacity_bytes();
    if (capacity_bytes <= max_bytes_) segment.pin = entry.pin;
  }
  return snapshot;
}

std::size_t ArenaList::estimate_unlogged_bytes() const {
  const std::lock_guard lock(list_mutex_);
  std::size_t byte_count = 0;
  for (const NumberedArena& entry : arenas_) byte_count += entry.arena->estimate_unlogged_bytes();
  return byte_count;
}

std::size_t ArenaList::get_garbage_bytes() const {
  return arenas_.empty() ? 0
                         : capacity_bytes_ - live_bytes_ - arenas_.back().arena->get_free_bytes();
}

std::size_t ArenaList::get_standard_capacity() const {
  return std::bit_floor(
      std::clamp(std::min(live_bytes_ / 8, max_bytes_ / 64), kMinArenaBytes, kMaxArenaBytes));
}

void ArenaList::compact_arenas(std::size_t max_garbage_bytes, const MoveHandler& handle_moves) {
  std::size_t garbage_bytes = get_garbage_bytes();
  for (const NumberedArena& entry : arenas_) {
    if (garbage_bytes <= max_garbage_bytes) return;
    if (!entry.is_pinned()) continue;
    const PoolArena& arena = *entry.arena;
    garbage_bytes -= arena.get_capacity_bytes() - arena.get_live_bytes() -
                     (&entry == &arenas_.back() ? arena.get_free_bytes() : 0);
  }
  if (garbage_bytes <= max_garbage_bytes) return;
  const double max_garbage_ratio = 0.5 * garbage_bytes / live_bytes_;
  const auto is_sparse = [&](const PoolArena& arena) {
    return arena.get_capacity_bytes() > (1 + max_garbage_ratio) * arena.get_live_bytes();
  };
  for (std::size_t first = 0; first < arenas_.size();) {
    std::size_t end = first, live_bytes = 0;
    for (; end < arenas_.size() && !arenas_[end].is_pinned(); ++end) {
      const PoolArena& arena = *arenas_[end].arena;
      if (!is_sparse(arena) && 2 * arena.get_live_bytes() > get_standard_capacity()) break;
      live_bytes += arena.get_live_bytes();
    }
    const bool has_gain = end > first + 1 || (end > first && is_sparse(*arenas_[first].arena));
    first = has_gain ? rewrite_arenas(first, live_bytes, handle_moves) : first + 1;
  }
}

std::size_t ArenaList::plan_target_capacity(std::size_t list_index, std::size_t max_bytes) {
  const std::size_t standard_bytes = get_standard_capacity();
  if (max_bytes <= standard_bytes) return max_bytes;
  std::size_t total_bytes = 0;
  while (total_bytes + arenas_[list_index].arena->get_live_bytes() <= standard_bytes)
    total_bytes += arenas_[list_index++].arena->get_live_bytes();
  PoolArena& arena = *arenas_[list_index].arena;
  for (std::uint32_t index = arena.find_oldest_live_entry();; ++index) {
    if (!arena.is_live(index)) continue;
    const std::size_t entry_bytes = PoolArena::get_entry_bytes(arena.get_transaction(index));
    if (total_bytes + entry_bytes <= standard_bytes) {
      total_bytes += entry_bytes;
    } else if (total_bytes == 0) {
      return entry_bytes;
    } else {
      // Only an arena of the full size gets a huge page, which is worth a little garbage.
      return total_bytes >= standard_bytes - standard_bytes / 64 ? standard_bytes : total_bytes;
    }
  }
}

std::size_t ArenaList::rewrite_arenas(std::size_t list_index, std::size_t live_bytes,
                                      const MoveHandler& handle_moves) {
  std::array<EntryMove, kMaxMoveCount> moves;
  // The target precedes the source, which is arenas_[list_index].
  for (bool is_target_full = true; live_bytes > 0;) {
    if (std::exchange(is_target_full, false)) {
      const std::size_t capacity_bytes = plan_target_capacity(list_index, live_bytes);
      insert_arena(list_index++, capacity_bytes);
    }
    PoolArena& target = *arenas_[list_index - 1].arena;
    PoolArena& source = *arenas_[list_index].arena;
    std::size_t move_count = 0;
    for (std::uint32_t index = source.find_oldest_live_entry();
         index < source.get_entry_count() && move_count < moves.size(); ++index) {
      if (!source.is_live(index)) continue;
      const ByteSpan transaction = source.get_transaction(index);
      is_target_full = target.get_free_bytes() < PoolArena::get_entry_bytes(transaction);
      if (is_target_full) break;
      source.prefetch_successor(index);
      const std::uint32_t target_index =
          target.append_entry(source.get_id(index), transaction, source.get_handle(index));
      target.set_log_state(target_index, source.get_log_state(index));
      moves[move_count++] = {{arenas_[list_index].number, index},
                             {arenas_[list_index - 1].number, target_index}};
      live_bytes -= source.remove_entry(index);
    }
    handle_moves(std::span(moves).first(move_count));
    if (source.get_live_bytes() == 0) erase_arena(list_index);
  }
  return list_index;
}

void ArenaList::insert_arena(std::size_t list_index, std::size_t capacity_bytes) {
  const auto arena = std::make_shared<PoolArena>(capacity_bytes);
  const std::size_t unused_index =
      std::ranges::find(arenas_by_number_, nullptr) - arenas_by_number_.begin();
  if (unused_index == arenas_by_number_.size()) arenas_by_number_.push_back(nullptr);
  const std::lock_guard lock(list_mutex_);
  arenas_.insert(arenas_.begin() + list_index,
                 {arena, static_cast<std::uint32_t>(unused_index + 1)});
  arenas_by_number_[unused_index] = arena.get();
  capacity_bytes_ += arena->get_capacity_bytes();
}

void ArenaList::erase_arena(std::size_t list_index) {
  // This reference defers the unmapping until the lock is released.
  const NumberedArena erased = arenas_[list_index];
  capacity_bytes_ -= erased.arena->get_capacity_bytes();
  arenas_by_number_[erased.number - 1] = nullptr;
  const std::lock_guard lock(list_mutex_);
  arenas_.erase(arenas_.begin() + list_index);
}

}  // namespace blockrelay
