#include "pool/transaction_pool.h"

#include <mutex>

#include "block/merkle.h"
#include "block/transaction_list.h"
#include "crypto/random.h"
#include "pool/pool_index.h"

namespace blockrelay {
namespace {

constexpr std::size_t kMinArenaBytes = 64 << 10;
/// One huge page.
constexpr std::size_t kMaxArenaBytes = 2 << 20;
/// The cache lines of this many entries fit in the L1 cache.
constexpr std::size_t kPrefetchGroupSize = 64;

}  // namespace

class TransactionPool::State {
 public:
  explicit State(std::size_t max_bytes) : max_bytes_(max_bytes) {}

  PoolAddResult add_transactions(std::span<const ByteSpan> transactions,
                                 std::span<const Hash> ids) {
    const std::lock_guard lock(writer_mutex_);
    PoolAddResult result;
    for (std::size_t index = 0; index < ids.size(); ++index) {
      const PoolIndexKey key = make_key(ids[index]);
      if (index_.contains(key)) {
        ++result.duplicate_count;
      } else {
        ++result.added_count;
        result.evicted_count += insert_entry(key, transactions[index]);
      }
    }
    finish_update();
    return result;
  }

  std::size_t remove_transactions(std::span<const Hash> ids) {
    const std::lock_guard lock(writer_mutex_);
    const std::size_t previous_count = index_.size();
    while (!ids.empty()) {
      const std::span<const Hash> group = ids.first(std::min(ids.size(), kPrefetchGroupSize));
      prefetch_entries(group);
      for (const Hash& id : group) remove_entry(id);
      ids = ids.subspan(group.size());
    }
    finish_update();
    return previous_count - index_.size();
  }

  PoolSnapshot get_snapshot() {
    const std::lock_guard lock(arena_list_mutex_);
    PoolSnapshot snapshot;
    snapshot.reserve(arenas_.size());
    for (const auto& arena : arenas_) snapshot.push_back(arena->get_segment());
    return snapshot;
  }

  /// The values after the last completed update.
  std::atomic<std::size_t> reported_count = 0, reported_used_bytes = 0,
                           reported_allocated_bytes = 0;

 private:
  /// Multiply-shift hashing with a secret multiplier, because anyone can choose transactions whose
  /// IDs share a prefix.
  PoolIndexKey make_key(const Hash& id) const {
    return {id, static_cast<std::uint32_t>(get_id_prefix(id) * hash_multiplier_ >> 32)};
  }

  std::size_t get_used_bytes() const {
    return live_bytes_ + index_.size() * (kPoolEntryOverheadBytes - sizeof(Hash));
  }

  /// Arenas grow with the pool, so that a small pool stays small.
  std::size_t get_arena_capacity() const {
    return std::bit_floor(
        std::clamp(std::min(live_bytes_ / 8, max_bytes_ / 64), kMinArenaBytes, kMaxArenaBytes));
  }

  /// Returns the number of evictions.
  std::size_t insert_entry(const PoolIndexKey& key, ByteSpan transaction) {
    const std::size_t charged_bytes = transaction.size() + kPoolEntryOverheadBytes;
    if (charged_bytes > max_bytes_) return 1;
    std::size_t evicted_count = 0;
    for (; get_used_bytes() + charged_bytes > max_bytes_; ++evicted_count) {
      PoolArena& oldest = *arenas_.front();
      remove_entry(oldest.get_id(oldest.find_oldest_live_entry()));
    }
    const std::size_t entry_bytes = PoolArena::get_entry_bytes(transaction);
    // A failed allocation must not leave an entry that is in an arena but not in the index.
    if (index_.size() >= index_.max_load()) index_.reserve(index_.bucket_count() + 1);
    if (arenas_.empty() || arenas_.back()->get_free_bytes() < entry_bytes) {
      replace_arenas(arenas_.size(), 0,
                     std::make_shared<PoolArena>(std::max(entry_bytes, get_arena_capacity())));
    }
    PoolArena& arena = *arenas_.back();
    index_.insert(PoolIndexEntry{&arena, arena.append_entry(key.id, transaction), key.hash_code});
    live_bytes_ += entry_bytes;
    return evicted_count;
  }

  /// These lookups are independent, so their cache misses overlap.
  [[gnu::always_inline]] void prefetch_entries(std::span<const Hash> ids) const {
    for (const Hash& id : ids) {
      const auto entry = index_.find(PoolIndexHashCode{make_key(id).hash_code});
      if (entry != index_.end()) entry->arena->prefetch_entry(entry->index);
    }
  }

  void remove_entry(const Hash& id) {
    const auto iterator = index_.find(make_key(id));
    if (iterator == index_.end()) return;
    const PoolIndexEntry entry = *iterator;
    index_.erase(iterator);
    entry.arena->remove_entry(entry.index);
    live_bytes_ -= PoolArena::get_entry_bytes(entry.arena->get_transaction(entry.index));
    if (entry.arena->get_live_bytes() > 0) return;
    std::size_t arena_index = 0;
    while (arenas_[arena_index].get() != entry.arena) ++arena_index;
    replace_arenas(arena_index, 1, nullptr);
  }

  /// Replaces arena_count arenas from first_index with replacement, which may be null.
  void replace_arenas(std::size_t first_index, std::size_t arena_count,
                      std::shared_ptr<PoolArena> replacement) {
    const auto first = arenas_.begin() + first_index;
    // These references defer unmapping until the lock is released.
    const std::vector<std::shared_ptr<PoolArena>> replaced(first, first + arena_count);
    for (const auto& arena : replaced) capacity_bytes_ -= arena->get_capacity_bytes();
    const std::lock_guard lock(arena_list_mutex_);
    const auto position = arenas_.erase(first, first + arena_count);
    if (!replacement) return;
    capacity_bytes_ += replacement->get_capacity_bytes();
    arenas_.insert(position, std::move(replacement));
  }

  /// Copies the live entries of consecutive arenas, live_bytes in total, into one new arena.
  void merge_arenas(std::size_t first_index, std::size_t arena_count, std::size_t live_bytes) {
    auto merged = std::make_shared<PoolArena>(live_bytes);
    std::vector<const PoolIndexEntry*> entries;
    for (const auto& arena : std::span(arenas_).subspan(first_index, arena_count)) {
      // Separate passes let the cache misses of the lookups overlap.
      std::vector<std::uint32_t> live_indexes;
      for (std::uint32_t index = 0; index < arena->get_entry_count(); ++index) {
        if (arena->is_live(index)) live_indexes.push_back(index);
      }
      for (const std::uint32_t index : live_indexes) {
        entries.push_back(&*index_.find(make_key(arena->get_id(index))));
      }
    }
    for (const PoolIndexEntry* entry : entries) {
      entry->index =
          merged->append_entry(entry->get_id(), entry->arena->get_transaction(entry->index));
      entry->arena = merged.get();
    }
    replace_arenas(first_index, arena_count, std::move(merged));
  }

  /// Merges small neighbours, and rewrites the arenas whose ratio of garbage to live bytes exceeds
  /// max_garbage_ratio. Preserves the order of entries.
  void compact_arenas(double max_garbage_ratio) {
    for (std::size_t first = 0; first < arenas_.size(); ++first) {
      std::size_t live_bytes = arenas_[first]->get_live_bytes();
      std::size_t end = first + 1;
      while (end < arenas_.size() &&
             live_bytes + arenas_[end]->get_live_bytes() <= get_arena_capacity()) {
        live_bytes += arenas_[end++]->get_live_bytes();
      }
      if (end > first + 1 ||
          arenas_[first]->get_capacity_bytes() > (1 + max_garbage_ratio) * live_bytes) {
        merge_arenas(first, end - first, live_bytes);
      }
    }
  }

  /// A limit in proportion to the live bytes keeps the copying per removal constant. Only a nearly
  /// full pool has no memory for that.
  std::size_t get_garbage_limit() const {
    return std::max({2 * kMinArenaBytes, std::min(live_bytes_ / 2, max_bytes_ / 16),
                     std::min(live_bytes_ / 3, max_bytes_ - get_used_bytes())});
  }

  void finish_update() {
    const std::size_t garbage_bytes =
        capacity_bytes_ - live_bytes_ - (arenas_.empty() ? 0 : arenas_.back()->get_free_bytes());
    if (garbage_bytes > get_garbage_limit()) {
      // Frees at least half of the garbage, which amortizes the copying.
      compact_arenas(0.5 * garbage_bytes / live_bytes_);
    }
    if (index_.size() < index_.bucket_count() / 8) index_.rehash(0);
    reported_count = index_.size();
    reported_used_bytes = get_used_bytes();
    reported_allocated_bytes =
        capacity_bytes_ + index_.bucket_count() * (sizeof(PoolIndexEntry) + 1);
  }

  const std::size_t max_bytes_;
  const std::uint64_t hash_multiplier_ = generate_random_integer() | 1;
  /// Guards the members below. Changing arenas_ takes both mutexes, and reading it takes either.
  std::mutex writer_mutex_;
  std::mutex arena_list_mutex_;
  /// Oldest first. Each has a live entry.
  std::vector<std::shared_ptr<PoolArena>> arenas_;
  PoolIndex index_;
  /// Sums over arenas_.
  std::size_t live_bytes_ = 0;
  std::size_t capacity_bytes_ = 0;
};

TransactionPool::TransactionPool(std::size_t max_bytes)
    : state_(std::make_unique<State>(max_bytes)) {}

TransactionPool::~TransactionPool() = default;

PoolAddResult TransactionPool::add_transactions(ByteSpan list) {
  const std::vector<ByteSpan> transactions = parse_transaction_list(list);
  std::vector<Hash> ids(transactions.size());
  compute_transaction_ids(transactions, ids);
  return add_hashed_transactions(transactions, ids);
}

PoolAddResult TransactionPool::add_hashed_transactions(std::span<const ByteSpan> transactions,
                                                       std::span<const Hash> ids) {
  BLOCKRELAY_CHECK(transactions.size() == ids.size());
  return state_->add_transactions(transactions, ids);
}

std::size_t TransactionPool::remove_transactions(std::span<const Hash> ids) {
  return state_->remove_transactions(ids);
}

PoolSnapshot TransactionPool::get_snapshot() const { return state_->get_snapshot(); }
std::size_t TransactionPool::get_transaction_count() const { return state_->reported_count; }
std::size_t TransactionPool::get_used_bytes() const { return state_->reported_used_bytes; }
std::size_t TransactionPool::get_allocated_bytes() const {
  return state_->reported_allocated_bytes;
}

}  // namespace blockrelay
