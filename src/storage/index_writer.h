// Every update of the SQLite index.
#pragma once

#include <atomic>
#include <mutex>

#include "index/index_updater.h"
#include "storage/database.h"
#include "storage/index_files.h"

namespace blockrelay {

/// Each update is one durable transaction. Thread safety: all functions may run concurrently, and
/// the get functions never wait for a transaction.
class IndexWriter {
 public:
  enum class UpdateKind {
    /// A block's kHeld event waits for it, so it avoids checkpoints.
    kSave,
    kRecord,
    /// May use the index's spare space, so it works on a full disk.
    kDecision,
  };

  struct Record {
    std::string_view name;
    ByteSpan value;
  };

  /// Creates the index, or checks its format version, structure and chain, and upgrades it.
  IndexWriter(FileSystem& file_system, const std::string& path, const Hash& chain_id,
              std::uint64_t event_epoch);
  /// Every IndexReader must have been destroyed.
  ~IndexWriter();

  IndexTotals get_totals();
  ProducerUsage get_producer_usage(const PublicKey& producer_key);
  /// Writes records in the same transaction.
  void update_index(UpdateKind kind, const std::function<void(IndexUpdater&)>& update,
                    std::initializer_list<Record> records = {});
  void write_record(std::string_view name, ByteSpan value);
  /// Takes the disk space that decisions need. Throws StorageError if the disk lacks it.
  void allocate_spare_space();

  /// Throws StorageError if stored_chain_id, found in the data directory, is not this node's chain.
  void check_chain_id(const Hash& stored_chain_id) const;

 private:
  void check_existing_index();
  void load_totals();
  void run_transaction(UpdateKind kind, const std::function<void()>& body);
  void replace_record(const Record& record);
  void record_event_epoch(std::uint64_t first_sequence);

  const std::string path_;
  const Hash chain_id_;
  const std::uint64_t event_epoch_;
  std::atomic<bool> has_spare_space_ = false;

  std::mutex transaction_mutex_;
  IndexFiles files_;
  Database database_;
  DetachedBlockCache detached_ids_;

  /// A change of the following members holds both mutexes.
  std::mutex totals_mutex_;
  IndexTotals totals_;
  UsageTable usage_;
};

}  // namespace blockrelay
