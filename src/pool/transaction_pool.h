// The node's mirror of the ledger's transaction pool.
#pragma once

#include "pool/pool_snapshot.h"

namespace blockrelay {

/// The bookkeeping charged for each transaction: its ID, its offset and its hash table slot.
constexpr std::size_t kPoolEntryOverheadBytes = 80;

struct PoolAddResult {
  std::size_t added_count = 0;
  /// Transactions that were already in the pool, including repetitions within the list.
  std::size_t duplicate_count = 0;
  /// Includes transactions of the same list. One that alone exceeds max_bytes counts as added and
  /// evicted, and displaces no other.
  std::size_t evicted_count = 0;

  bool operator==(const PoolAddResult&) const = default;
};

/// A bounded set of transactions that evicts the oldest first.
/// - get_used_bytes() never exceeds max_bytes.
/// - Removed transactions occupy memory until compaction, which keeps them below half of the used
///   bytes (or 128 KiB), and the total below 17/16 of max_bytes. A snapshot retains its memory.
/// Thread safety: any thread may call any function. The getters never wait for a batch of
/// insertions or removals, so the event loop may call them.
class TransactionPool {
 public:
  explicit TransactionPool(std::size_t max_bytes);
  ~TransactionPool();

  /// Throws InputError, and changes nothing, if list is not a valid transaction list.
  PoolAddResult add_transactions(ByteSpan list);
  /// ids[i] is the ID of transactions[i], whose size is valid.
  PoolAddResult add_hashed_transactions(std::span<const ByteSpan> transactions,
                                        std::span<const Hash> ids);
  /// Returns the number of transactions removed. Ignores unknown IDs.
  std::size_t remove_transactions(std::span<const Hash> ids);

  /// Copies no transactions: the cost is one reference count for each segment of up to 2 MiB.
  PoolSnapshot get_snapshot() const;
  std::size_t get_transaction_count() const;
  /// Returns the transactions' sizes plus kPoolEntryOverheadBytes for each.
  std::size_t get_used_bytes() const;
  /// Returns the capacity of the arenas and the hash table.
  std::size_t get_allocated_bytes() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace blockrelay
