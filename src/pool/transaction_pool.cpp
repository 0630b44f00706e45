#include "pool/transaction_pool.h"

#include <fmt/core.h>

#include "base/parallel.h"
#include "block/merkle.h"
#include "block/transaction_list.h"
#include "pool/fair_mutex.h"
#include "pool/pool_index.h"

namespace blockrelay {
namespace {

/// A batch runs in stages, each of which prefetches for the next one. The cache lines of a group of
/// this size fit in the L1 cache.
constexpr std::size_t kPrefetchGroupSize = 64;
constexpr std::size_t kLookupTaskSize = 64 * kPrefetchGroupSize;
/// A lookup's cache misses take as long as a sequential pass over this many bytes.
constexpr std::size_t kLookupCostBytes = 512;

std::uint64_t get_index_key(const Hash& id) { return get_id_prefix(id); }
std::uint64_t get_index_key(PoolHandle handle) { return handle; }

/// Calls process_group with the first index and the size of each group in [begin, end).
void visit_groups(std::size_t begin, std::size_t end, auto process_group) {
  for (; begin < end; begin += kPrefetchGroupSize)
    process_group(begin, std::min(kPrefetchGroupSize, end - begin));
}

void check_nonzero_handles(std::span<const PoolHandle> handles) {
  if (const auto zero = std::ranges::find(handles, 0U); zero != handles.end())
    throw InputError(fmt::format("entry {}: handle=0 is reserved", zero - handles.begin()));
}

[[noreturn]] void throw_handle_conflict(std::size_t index, PoolHandle handle, const Hash& id) {
  throw ConflictError(fmt::format("entry {}: handle={} already names transaction_id={}", index,
                                  handle, to_hex(id)));
}

void check_repeated_handles(std::span<const PoolHandle> handles, std::span<const Hash> ids) {
  if (std::ranges::adjacent_find(handles, std::greater_equal()) == handles.end()) return;
  std::vector<std::pair<PoolHandle, std::size_t>> entries(handles.size());
  for (std::size_t index = 0; index < handles.size(); ++index)
    entries[index] = {handles[index], index};
  std::ranges::sort(entries);
  const auto conflict = std::ranges::adjacent_find(entries, [&](auto left, auto right) {
    return left.first == right.first && ids[left.second] != ids[right.second];
  });
  if (conflict != entries.end())
    throw_handle_conflict(conflict[1].second, conflict->first, ids[conflict->second]);
}

}  // namespace

/// A key is an ID or a handle.
class TransactionPool::State {
 public:
  State(std::size_t max_bytes, EvictionHandler handle_eviction)
      : max_bytes_(max_bytes), handle_eviction_(std::move(handle_eviction)), arenas_(max_bytes) {}

  PoolAddResult add_transactions(std::span<const ByteSpan> transactions, std::span<const Hash> ids,
                                 std::span<const PoolHandle> handles) {
    const std::lock_guard lock(writer_mutex_);
    check_unused_handles(handles, ids);
    if (restored_usage_.transaction_count > 0 &&
        estimate_used_bytes(transactions, handles.size()) > max_bytes_)
      remove_restored_entries();
    PoolAddResult result;
    visit_groups(0, ids.size(), [&](std::size_t begin, std::size_t count) {
      const std::lock_guard index_lock(index_mutex_);
      for (const Hash& id : ids.subspan(begin, count)) id_index_.prefetch_slot(get_id_prefix(id));
      for (std::size_t index = begin; index < begin + count && !handles.empty(); ++index)
        handle_index_.prefetch_slot(handles[index]);
      for (std::size_t index = begin; index < begin + count; ++index)
        add_entry(ids[index], transactions[index], handles.empty() ? 0 : handles[index], result);
    });
    finish_update(result.evicted_count);
    return result;
  }

  template <typename Key>
  std::size_t remove_transactions(std::span<const Key> keys, bool is_eviction = false) {
    const std::lock_guard lock(writer_mutex_);
    if (is_eviction && get_used_bytes() <= max_bytes_ / 4 * 3) return 0;
    std::size_t removed_count = 0;
    visit_groups(0, keys.size(), [&](std::size_t begin, std::size_t count) {
      const std::lock_guard index_lock(index_mutex_);
      const std::span<const Key> group = keys.subspan(begin, count);
      const LocationGroup locations =
          prefetch_entries<PoolArena::kBoundaryField | PoolArena::kHandleField>(group);
      for (const EntryLocation location : std::span(locations).first(count)) {
        if (location) prefetch_slots(location);
      }
      for (const Key& key : group) {
        const EntryLocation location = find_entry(key);
        if (!location) continue;
        removed_count += !is_restored(location);
        remove_entry(location);
      }
    });
    finish_update(is_eviction ? removed_count : 0);
    return removed_count;
  }

  /// Calls read_entry, on several threads, with the index of each key and its entry or null. Sets
  /// owner to a snapshot that has those entries.
  template <unsigned kFields, typename Key>
  void read_entries(std::span<const Key> keys, auto read_entry, PoolSnapshot* owner = nullptr) {
    const auto read_group = [&](std::size_t begin, std::size_t count) {
      const LocationGroup locations = prefetch_entries<kFields>(keys.subspan(begin, count));
      for (std::size_t index = begin; index < begin + count; ++index) {
        EntryLocation location = locations[index - begin];
        if constexpr (std::is_same_v<Key, Hash>) {
          if (location && arenas_.get_id(location) != keys[index])
            location = find_entry(keys[index]);
        }
        read_entry(index, location ? &arenas_.get_arena(location) : nullptr, location);
      }
    };
    const std::lock_guard index_lock(index_mutex_);
    run_in_parallel(divide_rounding_up(keys.size(), kLookupTaskSize),
                    kLookupCostBytes * keys.size(), [&](std::size_t task_index) {
                      const std::size_t begin = task_index * kLookupTaskSize;
                      visit_groups(begin, std::min(keys.size(), begin + kLookupTaskSize),
                                   read_group);
                    });
    if (owner != nullptr) *owner = get_snapshot();
  }

  LogBatch assign_log_sequences(std::uint64_t first_sequence, std::size_t max_list_bytes) {
    const std::lock_guard index_lock(index_mutex_);
    LogBatch batch{get_snapshot()};
    arenas_.visit_arenas([&](PoolArena& arena, std::uint32_t) {
      for (std::uint32_t index; (index = arena.find_unlogged_entry()) < arena.get_entry_count();) {
        const ByteSpan transaction = arena.get_transaction(index);
        const std::size_t list_bytes = batch.list_bytes + kLengthPrefixBytes + transaction.size();
        if (list_bytes > max_list_bytes && !batch.transactions.empty()) return false;
        batch.transactions.push_back(transaction);
        batch.list_bytes = list_bytes;
        arena.set_log_state(index, arena.get_log_state(index) | first_sequence++);
      }
      return true;
    });
    return batch;
  }

  void clear_log_sequences() {
    const std::lock_guard index_lock(index_mutex_);
    arenas_.visit_arenas([](PoolArena& arena, std::uint32_t) {
      arena.clear_log_sequences();
      return true;
    });
  }

  bool restore_transactions(std::span<const ByteSpan> transactions, std::span<const Hash> ids,
                            std::uint64_t first_sequence) {
    const std::lock_guard lock(writer_mutex_);
    if (estimate_used_bytes(transactions, 0) > max_bytes_ / 4 * 3) return false;
    visit_groups(0, ids.size(), [&](std::size_t begin, std::size_t count) {
      const std::lock_guard index_lock(index_mutex_);
      for (const Hash& id : ids.subspan(begin, count)) id_index_.prefetch_slot(get_id_prefix(id));
      for (std::size_t index = begin; index < begin + count; ++index) {
        EntryLocation location = find_entry(ids[index]);
        const std::uint64_t flag = location ? 0 : kRestoredLogFlag;
        if (!location) {
          location = insert_entry(ids[index], transactions[index]);
          ++restored_usage_.transaction_count;
          restored_usage_.used_bytes += transactions[index].size() + kPoolEntryOverheadBytes;
        }
        PoolArena& arena = arenas_.get_arena(location);
        if (arena.get_log_sequence(location.index) != 0) continue;
        arena.set_log_state(location.index, arena.get_log_state(location.index) | flag |
                                                (first_sequence == 0 ? 0 : first_sequence + index));
      }
    });
    finish_update(0);
    return true;
  }

  void remove_restored_transactions() {
    const std::lock_guard lock(writer_mutex_);
    remove_restored_entries();
    finish_update(0);
  }

  PoolSnapshot get_snapshot() const { return arenas_.get_snapshot(); }
  std::size_t estimate_unlogged_bytes() const { return arenas_.estimate_unlogged_bytes(); }
  std::size_t get_max_bytes() const { return max_bytes_; }

  /// The values after the last completed update.
  std::atomic<std::size_t> reported_count = 0, reported_used_bytes = 0,
                           reported_allocated_bytes = 0;
  std::atomic<std::size_t> reported_ledger_count = 0, reported_ledger_bytes = 0;
  std::atomic<std::uint64_t> reported_inflow_count = 0, reported_inflow_bytes = 0;

 private:
  using LocationGroup = std::array<EntryLocation, kPrefetchGroupSize>;

  std::size_t get_used_bytes() const {
    return arenas_.get_live_bytes() +
           id_index_.get_entry_count() * (kPoolEntryOverheadBytes - sizeof(Hash)) +
           handle_index_.get_entry_count() * kPoolHandleOverheadBytes;
  }

  /// Returns the used bytes after adding transactions, if none is a duplicate.
  std::size_t estimate_used_bytes(std::span<const ByteSpan> transactions,
                                  std::size_t handle_count) const {
    std::size_t used_bytes = get_used_bytes() + handle_count * kPoolHandleOverheadBytes;
    for (const ByteSpan transaction : transactions)
      used_bytes += transaction.size() + kPoolEntryOverheadBytes;
    return used_bytes;
  }

  EntryLocation find_entry(PoolHandle handle) const { return handle_index_.find_entry(handle); }
  EntryLocation find_entry(const Hash& id) const {
    return id_index_.find_entry(
        get_id_prefix(id), [&](EntryLocation location) { return arenas_.get_id(location) == id; });
  }
  bool is_restored(EntryLocation location) const {
    return restored_usage_.transaction_count > 0 &&
           (arenas_.get_arena(location).get_log_state(location.index) & kRestoredLogFlag) != 0;
  }
  /// Reads no memory if the pool has no handles.
  PoolHandle get_handle(EntryLocation location) const {
    return handle_index_.get_entry_count() > 0
               ? arenas_.get_arena(location).get_handle(location.index)
               : 0;
  }

  /// Returns the entries of the keys. That of an ID may be another one with the same prefix.
  template <unsigned kFields, typename Key>
  LocationGroup prefetch_entries(std::span<const Key> keys) const {
    const PoolIndex& index = std::is_same_v<Key, Hash> ? id_index_ : handle_index_;
    // The index has only a prefix of each ID.
    constexpr unsigned kAllFields = kFields | (std::is_same_v<Key, Hash> ? PoolArena::kIdField : 0);
    for (const Key& key : keys) index.prefetch_slot(get_index_key(key));
    LocationGroup locations;
    for (auto location = locations.begin(); const Key& key : keys) {
      *location = index.find_entry(get_index_key(key));
      if (*location) arenas_.get_arena(*location).prefetch_entry<kAllFields>(location->index);
      ++location;
    }
    return locations;
  }

  void prefetch_slots(EntryLocation location) const {
    id_index_.prefetch_slot(get_id_prefix(arenas_.get_id(location)));
    if (const PoolHandle handle = get_handle(location)) handle_index_.prefetch_slot(handle);
  }

  void check_unused_handles(std::span<const PoolHandle> handles, std::span<const Hash> ids) const {
    visit_groups(0, handles.size(), [&](std::size_t begin, std::size_t count) {
      const LocationGroup locations =
          prefetch_entries<PoolArena::kIdField>(handles.subspan(begin, count));
      for (std::size_t index = begin; index < begin + count; ++index) {
        const EntryLocation location = locations[index - begin];
        if (location && arenas_.get_id(location) != ids[index])
          throw_handle_conflict(index, handles[index], arenas_.get_id(location));
      }
    });
  }

  void add_entry(const Hash& id, ByteSpan transaction, PoolHandle handle, PoolAddResult& result) {
    // A failed allocation must not leave an entry that is in an arena but not in the indexes.
    if (handle != 0) handle_index_.reserve_entry();
    EntryLocation location = find_entry(id);
    ++(location && !is_restored(location) ? result.duplicate_count : result.added_count);
    if (!location) {
      const std::size_t charged_bytes = transaction.size() + kPoolEntryOverheadBytes +
                                        (handle != 0 ? kPoolHandleOverheadBytes : 0);
      if (charged_bytes > max_bytes_) {
        ++result.evicted_count;
        return;
      }
      result.evicted_count += evict_oldest_entries(max_bytes_ - charged_bytes);
      location = insert_entry(id, transaction);
    } else {
      if (const PoolHandle previous = handle != 0 ? get_handle(location) : 0)
        handle_index_.erase_entry(previous, location);
      clear_restored_flag(location);
    }
    if (handle == 0) return;
    arenas_.get_arena(location).set_handle(location.index, handle);
    location.cached_length = transaction.size() <= UINT16_MAX ? transaction.size() : 0;
    handle_index_.insert_entry(handle, location);
    result.evicted_count += evict_oldest_entries(max_bytes_);
  }

  EntryLocation insert_entry(const Hash& id, ByteSpan transaction) {
    id_index_.reserve_entry();
    const EntryLocation location = arenas_.append_entry(id, transaction);
    id_index_.insert_entry(get_id_prefix(id), location);
    ++inflow_.transaction_count;
    inflow_.transaction_bytes += transaction.size();
    return location;
  }

  void clear_restored_flag(EntryLocation location) {
    if (!is_restored(location)) return;
    PoolArena& arena = arenas_.get_arena(location);
    arena.set_log_state(location.index, arena.get_log_sequence(location.index));
    --restored_usage_.transaction_count;
    restored_usage_.used_bytes -=
        arena.get_transaction(location.index).size() + kPoolEntryOverheadBytes;
  }

  void remove_restored_entries() {
    std::vector<EntryLocation> locations;
    arenas_.visit_arenas([&](const PoolArena& arena, std::uint32_t arena_number) {
      const std::lock_guard index_lock(index_mutex_);
      for (std::uint32_t index = 0; index < arena.get_entry_count(); ++index) {
        if (arena.is_live(index) && is_restored({arena_number, index}))
          locations.push_back({arena_number, index});
      }
      return true;
    });
    visit_groups(0, locations.size(), [&](std::size_t begin, std::size_t count) {
      const std::lock_guard index_lock(index_mutex_);
      const std::span<const EntryLocation> group = std::span(locations).subspan(begin, count);
      for (const EntryLocation location : group) prefetch_slots(location);
      for (const EntryLocation location : group) remove_entry(location);
    });
  }

  /// Returns their number.
  std::size_t evict_oldest_entries(std::size_t max_used_bytes) {
    std::size_t evicted_count = 0;
    for (; get_used_bytes() > max_used_bytes; ++evicted_count) {
      const EntryLocation oldest = arenas_.find_oldest_entry();
      const EntryLocation later{oldest.arena_number,
                                oldest.index + static_cast<std::uint32_t>(kPrefetchGroupSize / 4)};
      if (later.index < arenas_.get_arena(oldest).get_entry_count()) prefetch_slots(later);
      remove_entry(oldest);
    }
    return evicted_count;
  }

  void remove_entry(EntryLocation location) {
    clear_restored_flag(location);
    if (const PoolHandle handle = get_handle(location)) handle_index_.erase_entry(handle, location);
    id_index_.erase_entry(get_id_prefix(arenas_.get_id(location)), location);
    arenas_.remove_entry(location);
  }

  void move_entries(std::span<const EntryMove> moves) {
    for (const EntryMove& move : moves) prefetch_slots(move.target);
    for (const auto& [source, target] : moves) {
      id_index_.move_entry(get_id_prefix(arenas_.get_id(target)), source, target);
      if (const PoolHandle handle = get_handle(target))
        handle_index_.move_entry(handle, source, target);
    }
  }

  /// A limit in proportion to the live bytes keeps the copying per removal constant. Only a nearly
  /// full pool has no memory for that.
  std::size_t get_garbage_limit() const {
    const std::size_t live_bytes = arenas_.get_live_bytes();
    return std::max({2 * ArenaList::kMinArenaBytes, std::min(live_bytes / 2, max_bytes_ / 16),
                     std::min(live_bytes / 3, max_bytes_ - get_used_bytes())});
  }

  void finish_update(std::size_t evicted_count) {
    std::unique_lock index_lock(index_mutex_);
    arenas_.compact_arenas(get_garbage_limit(), [&](std::span<const EntryMove> moves) {
      move_entries(moves);
      index_lock.unlock();
      index_lock.lock();
    });
    id_index_.shrink_table();
    handle_index_.shrink_table();
    reported_inflow_count = inflow_.transaction_count;
    reported_inflow_bytes = inflow_.transaction_bytes;
    reported_count = id_index_.get_entry_count();
    reported_used_bytes = get_used_bytes();
    reported_ledger_count = reported_count - restored_usage_.transaction_count;
    reported_ledger_bytes = reported_used_bytes - restored_usage_.used_bytes;
    reported_allocated_bytes = arenas_.get_capacity_bytes() + id_index_.get_allocated_bytes() +
                               handle_index_.get_allocated_bytes();
    index_lock.unlock();
    if (evicted_count > 0 && handle_eviction_) handle_eviction_(evicted_count);
  }

  const std::size_t max_bytes_;
  const EvictionHandler handle_eviction_;
  /// Held for a whole batch of changes.
  std::mutex writer_mutex_;
  PoolUsage restored_usage_;
  /// Changing the members below takes both mutexes, and reading them takes either. The entries' log
  /// states need only this one, for both. A writer holds it for a group of entries at a time, so
  /// that it does not delay a block's lookups.
  FairMutex index_mutex_;
  ArenaList arenas_;
  PoolInflow inflow_;
  PoolIndex id_index_, handle_index_;
};

TransactionPool::TransactionPool(std::size_t max_bytes, EvictionHandler handle_eviction)
    : state_(std::make_unique<State>(max_bytes, std::move(handle_eviction))) {}

TransactionPool::~TransactionPool() = default;

PoolAddResult TransactionPool::add_transactions(ByteSpan list) {
  return add_transactions(parse_transaction_list(list), {});
}

PoolAddResult TransactionPool::add_transactions(std::span<const ByteSpan> transactions,
                                                std::span<const PoolHandle> handles) {
  for (const ByteSpan transaction : transactions)
    check_range("length", transaction.size(), 1, kMaxTransactionBytes);
  std::vector<Hash> ids(transactions.size());
  compute_transaction_ids(transactions, ids);
  return add_hashed_transactions(transactions, ids, handles);
}

PoolAddResult TransactionPool::add_hashed_transactions(std::span<const ByteSpan> transactions,
                                                       std::span<const Hash> ids,
                                                       std::span<const PoolHandle> handles) {
  BLOCKRELAY_CHECK(transactions.size() == ids.size());
  if (!handles.empty()) check_range("handle_count", handles.size(), ids.size(), ids.size());
  check_nonzero_handles(handles);
  check_repeated_handles(handles, ids);
  return state_->add_transactions(transactions, ids, handles);
}

std::size_t TransactionPool::remove_transactions(std::span<const Hash> ids) {
  return state_->remove_transactions(ids);
}

std::size_t TransactionPool::remove_handles(std::span<const PoolHandle> handles) {
  check_nonzero_handles(handles);
  return state_->remove_transactions(handles);
}

std::size_t TransactionPool::evict_if_nearly_full(std::span<const Hash> ids) {
  return state_->remove_transactions(ids, /*is_eviction=*/true);
}

PoolSnapshot TransactionPool::find_transactions(std::span<const PoolHandle> handles,
                                                std::span<const PoolArena*> arenas,
                                                std::span<std::uint32_t> entry_indexes,
                                                std::span<std::uint32_t> lengths) const {
  BLOCKRELAY_CHECK(arenas.size() == handles.size() && entry_indexes.size() == handles.size() &&
                   lengths.size() == handles.size());
  PoolSnapshot owner;
  state_->read_entries<0>(
      handles,
      [&](std::size_t index, const PoolArena* arena, EntryLocation location) {
        arenas[index] = arena;
        entry_indexes[index] = location.index;
        lengths[index] = location.cached_length;
        if (lengths[index] == 0 && arena != nullptr)
          lengths[index] = arena->get_transaction(location.index).size();
      },
      &owner);
  return owner;
}

void TransactionPool::find_handles(std::span<const Hash> ids, std::span<PoolHandle> handles) const {
  BLOCKRELAY_CHECK(handles.size() == ids.size());
  state_->read_entries<PoolArena::kHandleField>(
      ids, [&](std::size_t index, const PoolArena* arena, EntryLocation location) {
        handles[index] = arena != nullptr ? arena->get_handle(location.index) : 0;
      });
}

LogBatch TransactionPool::assign_log_sequences(std::uint64_t first_sequence,
                                               std::size_t max_list_bytes) {
  return state_->assign_log_sequences(first_sequence, max_list_bytes);
}

void TransactionPool::find_log_sequences(std::span<const Hash> ids,
                                         std::span<std::uint64_t> sequences) const {
  // A batch this short runs on one thread. A producer's lookup would otherwise take the cores from
  // its manifest, although only the manifest delays the other nodes.
  constexpr std::size_t kMaxBatchCount = kLookupTaskSize;
  BLOCKRELAY_CHECK(sequences.size() == ids.size());
  for (std::size_t begin = 0; begin < ids.size(); begin += kMaxBatchCount) {
    state_->read_entries<PoolArena::kLogField>(
        ids.subspan(begin, std::min(kMaxBatchCount, ids.size() - begin)),
        [&](std::size_t index, const PoolArena* arena, EntryLocation location) {
          sequences[begin + index] = arena != nullptr ? arena->get_log_sequence(location.index) : 0;
        });
  }
}

bool TransactionPool::restore_transactions(std::span<const ByteSpan> transactions,
                                           std::uint64_t first_sequence) {
  std::vector<Hash> ids(transactions.size());
  compute_transaction_ids(transactions, ids);
  return state_->restore_transactions(transactions, ids, first_sequence);
}

void TransactionPool::clear_log_sequences() { state_->clear_log_sequences(); }
void TransactionPool::remove_restored_transactions() { state_->remove_restored_transactions(); }
std::size_t TransactionPool::estimate_unlogged_bytes() const {
  return state_->estimate_unlogged_bytes();
}
std::size_t TransactionPool::get_max_bytes() const { return state_->get_max_bytes(); }
PoolSnapshot TransactionPool::get_snapshot() const { return state_->get_snapshot(); }
std::size_t TransactionPool::get_transaction_count() const { return state_->reported_count; }
PoolInflow TransactionPool::get_inflow() const {
  return {state_->reported_inflow_count, state_->reported_inflow_bytes};
}
std::size_t TransactionPool::get_used_bytes() const { return state_->reported_used_bytes; }
PoolUsage TransactionPool::get_ledger_usage() const {
  return {state_->reported_ledger_count, state_->reported_ledger_bytes};
}
std::size_t TransactionPool::get_allocated_bytes() const {
  return state_->reported_allocated_bytes;
}

}  // namespace blockrelay
