// The engine's interface to the pool log, which lets a save write references instead of the known
// transactions. The block file follows later. docs/storage.md describes both.
#pragma once

#include "block/block.h"

namespace blockrelay {

/// A reference file has this for each transaction.
constexpr std::size_t kReferenceBytes = sizeof(std::uint32_t);

enum class PoolLogMode { kAuto, kOn, kOff };

struct PoolLogStatus {
  PoolLogMode mode = PoolLogMode::kOff;
  /// The disk's sustained rate in bytes per second, once it is measured.
  std::optional<double> write_rate;
  /// The size of all transactions that the pool has taken since the start.
  std::uint64_t added_bytes = 0;
  /// The size of the log's files.
  std::uint64_t log_bytes = 0;
  /// The log takes nothing until remove_unused_files has found space.
  bool is_log_full = false;
  /// About what the next restore_transactions reads, or 0 if nothing is left.
  std::size_t restorable_bytes = 0;
  /// A block is deferred from its reference file until its block file, and is in memory meanwhile.
  std::size_t deferred_count = 0;
  std::size_t deferred_bytes = 0;
  /// The rest of the block file that write_deferred_part continues or starts, or 0.
  std::size_t next_deferred_bytes = 0;
  bool has_abandoned_writes = false;
  // Totals since the start.
  std::uint64_t appended_bytes = 0;
  std::uint64_t reference_save_count = 0;
  std::uint64_t restored_count = 0;
};

/// The reference file of one block. Destroying it abandons an unfinished file. After an exception,
/// only destruction is allowed. Thread safety: one caller at a time.
class ReferenceWrite {
 public:
  virtual ~ReferenceWrite() = default;
  /// Looks up the block's next transactions, which are those of body from body_index on. Reads only
  /// its offsets and IDs. Returns the size of the references and of the unlogged transactions.
  virtual std::size_t find_references(const std::shared_ptr<const BlockBody>& body,
                                      std::size_t body_index) = 0;
  /// Writes the results so far. Without has_bytes, the unlogged transactions are left to
  /// finish_file, and no further lookup may follow.
  virtual void write_references(bool has_bytes) = 0;
  /// Has the effect of BlockStore::write_block. The lookups must have covered the block.
  virtual void finish_file(const BlockPtr& block) = 0;
};

class PoolLog {
 public:
  virtual ~PoolLog() = default;

  // These do not block, and any thread may call them.
  virtual PoolLogStatus get_status() = 0;
  /// Returns an upper bound on the list size of the pool's transactions that are not logged.
  virtual std::size_t estimate_unlogged_bytes() = 0;
  /// The result may outlive the store, but must not be called then.
  virtual std::shared_ptr<ReferenceWrite> begin_reference_write() = 0;

  // These block and throw like the functions of BlockStore. Only one of them may run at a time.
  /// Logs about max_bytes of the pool, or sets is_log_full.
  virtual void append_transactions(std::size_t max_bytes) = 0;
  /// Writes about max_bytes of the oldest deferred block's file.
  virtual void write_deferred_part(std::size_t max_bytes) = 0;
  /// Deletes abandoned writes, and the log's files beyond its limit, or all that no block needs.
  virtual void remove_unused_files(bool keeps_log) = 0;
  /// Adds a part of the previous run's log to the pool, the newest first.
  virtual void restore_transactions() = 0;
  /// Removes those that the ledger has not added since.
  virtual void remove_restored_transactions() = 0;
};

}  // namespace blockrelay
