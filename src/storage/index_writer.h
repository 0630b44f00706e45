// Every update of the commit log and of the SQLite index, which is a cache of it.
#pragma once

#include <atomic>
#include <mutex>

#include "index/index_updater.h"
#include "storage/commit_log.h"
#include "storage/disk_store_options.h"
#include "storage/index_files.h"
#include "storage/row_records.h"

namespace blockrelay {

/// Each update is one transaction of the index, whose changed rows are synced in the log before the
/// index commits. Thread safety: all functions may run concurrently, and the get functions never
/// wait for a transaction.
class IndexWriter {
 public:
  enum class UpdateKind {
    /// A block's kHeld event waits for it, so it avoids checkpoints and compaction.
    kSave,
    kRecord,
    /// May use the spare space, so it works on a full disk.
    kDecision,
    /// Frees space, or is needed for startup. May use the log's spare space to its end.
    kReclaim,
  };

  /// Locks the directories, and brings the index up to date with the log. If the log is missing,
  /// damaged or older than the index, it throws StorageError, or with repairs_log writes a new one
  /// from whichever of the two has the latest commit.
  IndexWriter(const DiskStoreOptions& options, FileSystem& file_system, bool repairs_log = false);

  const std::string& get_index_path() const { return index_path_; }
  IndexTotals get_totals();
  ProducerUsage get_producer_usage(const PublicKey& producer_key);
  Bytes read_record(std::string_view name);
  /// Throws StorageError if the index has headers of another chain.
  void check_chain_id(const Hash& chain_id);

  void update_index(UpdateKind kind, const std::function<void(IndexUpdater&)>& update);
  void write_record(UpdateKind kind, std::string_view name, ByteSpan value, bool appends = false);
  /// Like write_record, for a call from within update_index.
  void replace_record(std::string_view name, ByteSpan value, bool appends = false);
  /// Takes the disk space that decisions need. Throws StorageError if the disk lacks it.
  void allocate_spare_space();
  /// If operation throws StorageError, frees the reserve file and calls it once more. On a
  /// copy-on-write file system, even overwriting allocated space can need free space.
  void run_with_reserve(const std::function<void()>& operation);
  /// Replaces the log and the index with ones that have only these records. Only destruction
  /// may follow.
  void clear_index(const std::map<std::string_view, Bytes>& records);

 private:
  // index_recovery.cpp
  void open_index(bool repairs_log);
  void check_log(bool is_intact, bool is_index_newer, bool is_index_new);
  void create_index();
  void replay_log(std::uint64_t after_commit_id);
  /// Upgrades the index, runs body in the same transaction, and writes the result as a new log.
  void create_log(const std::function<void()>& body = [] {});

  Database& get_database() { return index_->get_database(); }
  void load_totals();
  void run_transaction(UpdateKind kind, const std::function<void()>& body);
  void commit_rows(UpdateKind kind, const std::function<void()>& body);
  /// Copies the next rows to the log's successor, after those of the latest commit.
  void continue_compaction(UpdateKind kind, Bytes committed_rows);

  FileSystem& file_system_;
  const DiskStoreOptions options_;
  const std::string index_path_;
  const std::array<std::shared_ptr<void>, 2> directory_locks_;
  std::atomic<bool> has_spare_space_ = false;

  std::mutex transaction_mutex_;
  CommitLog log_;
  std::optional<IndexFiles> index_;
  std::uint64_t next_commit_id_ = 0;
  std::optional<RowPosition> compaction_position_;
  /// Delays the retry of a failed compaction.
  std::uint64_t next_compaction_commit_id_ = 0;
  DetachedBlockCache detached_ids_;

  /// A change of the following members holds both mutexes.
  std::mutex totals_mutex_;
  IndexTotals totals_;
  UsageTable usage_;
};

/// Throws StorageError if owner is another data directory that still has the same block directory.
void check_block_directory_owner(FileSystem& file_system, const std::string& data_directory,
                                 ByteSpan owner);

}  // namespace blockrelay
