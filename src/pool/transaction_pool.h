// The node's mirror of the ledger's transaction pool.
#pragma once

#include "pool/pool_handle.h"
#include "pool/pool_snapshot.h"

namespace blockrelay {

class PoolArena;

/// The bookkeeping charged for each transaction: its ID, its offset and its hash table slot.
constexpr std::size_t kPoolEntryOverheadBytes = 80;
/// Charged in addition for a handle and its hash table slot.
constexpr std::size_t kPoolHandleOverheadBytes = 40;

struct PoolAddResult {
  std::size_t added_count = 0;
  /// Transactions that were already in the pool, including repetitions within the list.
  std::size_t duplicate_count = 0;
  /// Includes transactions of the same list. One that alone exceeds max_bytes counts as added and
  /// evicted, and displaces no other.
  std::size_t evicted_count = 0;

  bool operator==(const PoolAddResult&) const = default;
};

/// The transactions that a pool has added since its construction.
struct PoolInflow {
  std::uint64_t transaction_count = 0, transaction_bytes = 0;
};

/// The part of a pool that the ledger has added.
struct PoolUsage {
  std::size_t transaction_count = 0, used_bytes = 0;
};

/// Transactions that have consecutive sequence numbers in the pool log.
struct LogBatch {
  PoolSnapshot owner;
  std::vector<ByteSpan> transactions;
  std::size_t list_bytes = 0;
};

/// A bounded set of transactions that evicts the oldest first.
/// - get_used_bytes() never exceeds max_bytes.
/// - Removed transactions occupy memory until compaction, which keeps them below half of the used
///   bytes (or 128 KiB), and the total below 17/16 of max_bytes. A snapshot retains its memory.
///   Pinned arenas (PoolSegment::pin) are exempt, and a snapshot offers at most max_bytes of them.
/// - A transaction has at most one handle, which ends with its removal or eviction.
/// Thread safety: any thread may call any function. The getters never wait for a batch of
/// insertions or removals, so the event loop may call them. The find functions wait for each other
/// and for a small part of a batch.
class TransactionPool {
 public:
  /// Runs on the thread whose call has evicted the transactions, and must not change the pool.
  using EvictionHandler = std::function<void(std::size_t evicted_count)>;

  explicit TransactionPool(std::size_t max_bytes, EvictionHandler handle_eviction = {});
  ~TransactionPool();

  /// Throws InputError, and changes nothing, if list is not a valid transaction list.
  PoolAddResult add_transactions(ByteSpan list);
  /// Unless handles is empty, transactions[i] takes handles[i] and loses its former handle. Changes
  /// nothing if it throws: ConflictError for a handle that names other bytes, or InputError.
  PoolAddResult add_transactions(std::span<const ByteSpan> transactions,
                                 std::span<const PoolHandle> handles);
  /// ids[i] is the ID of transactions[i], whose size is valid.
  PoolAddResult add_hashed_transactions(std::span<const ByteSpan> transactions,
                                        std::span<const Hash> ids,
                                        std::span<const PoolHandle> handles = {});
  /// Returns the number of transactions removed. Ignores unknown IDs.
  std::size_t remove_transactions(std::span<const Hash> ids);
  /// The same by handles. Throws InputError, and changes nothing, if one is zero.
  std::size_t remove_handles(std::span<const PoolHandle> handles);
  /// Removes the transactions as an eviction if over 3/4 of max_bytes are used. For transactions
  /// that are less useful than the oldest ones.
  std::size_t evict_if_nearly_full(std::span<const Hash> ids);

  /// Sets element i of the outputs for handles[i]; an unknown or zero handle gets zeros. Reads only
  /// the index. The result owns the arenas, whose IDs and transactions any thread may read. Uses
  /// several cores.
  [[nodiscard]] PoolSnapshot find_transactions(std::span<const PoolHandle> handles,
                                               std::span<const PoolArena*> arenas,
                                               std::span<std::uint32_t> entry_indexes,
                                               std::span<std::uint32_t> lengths) const;
  /// Sets handles[i] to the handle of ids[i], or to zero. Uses several cores.
  void find_handles(std::span<const Hash> ids, std::span<PoolHandle> handles) const;

  // The pool log gives each transaction that it writes a nonzero sequence number.
  /// Numbers the oldest transactions that have no number, from first_sequence on. Their list has
  /// at most max_list_bytes, or one transaction.
  LogBatch assign_log_sequences(std::uint64_t first_sequence, std::size_t max_list_bytes);
  /// Sets sequences[i] to the number of ids[i], or to zero.
  void find_log_sequences(std::span<const Hash> ids, std::span<std::uint64_t> sequences) const;
  void clear_log_sequences();
  /// Adds transactions from the log, numbered from first_sequence on unless that is zero. Until the
  /// ledger adds them too, they are restored: no duplicate or removal counts them, and they are
  /// removed before any eviction. Returns false, and adds nothing, if they could fill over 3/4 of
  /// max_bytes.
  bool restore_transactions(std::span<const ByteSpan> transactions, std::uint64_t first_sequence);
  void remove_restored_transactions();
  /// Returns an upper bound on the list size of the transactions without a number.
  std::size_t estimate_unlogged_bytes() const;
  std::size_t get_max_bytes() const;

  /// Copies no transactions: the cost is one reference count for each segment of up to 2 MiB.
  PoolSnapshot get_snapshot() const;
  std::size_t get_transaction_count() const;
  PoolInflow get_inflow() const;
  /// Returns the transactions' sizes plus kPoolEntryOverheadBytes for each, and
  /// kPoolHandleOverheadBytes for each handle.
  std::size_t get_used_bytes() const;
  /// Unlike the two above, omits the restored transactions.
  PoolUsage get_ledger_usage() const;
  /// Returns the capacity of the arenas and the hash tables.
  std::size_t get_allocated_bytes() const;

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace blockrelay
