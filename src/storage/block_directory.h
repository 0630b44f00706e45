// The directory of block files.
#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <set>

#include "storage/block_file.h"
#include "storage/pool_log_files.h"

namespace blockrelay {

/// A block is written to a temporary file whose directory entry is already durable, then synced
/// and renamed. The rename is not synced, which removes one fsync from the critical path: after a
/// power loss the complete file has either name, and startup repeats the rename.
/// A block with a reference file is deferred. It counts as having a block file, and is read from
/// memory.
/// Thread safety: all functions may run concurrently, except those marked startup only.
class BlockDirectory {
 public:
  /// The directory must exist.
  BlockDirectory(FileSystem& file_system, std::string path, WriteMeter& write_meter);

  /// Creates or replaces the block's file.
  void write_block(const Block& block);
  // As in BlockStore. Each append first calls prepare_append, which may throw.
  std::shared_ptr<EarlyWrite> begin_early_write(std::function<void()> prepare_append);
  void finish_early_write(const Block& block, EarlyWrite& early_write,
                          std::span<const ListExtent> extents);
  void remove_abandoned_writes();
  bool has_abandoned_writes();

  /// Returns the path of a temporary file. It is abandoned if owner ends before its adoption.
  std::string reserve_temporary_file(std::weak_ptr<const void> owner);
  std::unique_ptr<File> open_temporary_file(const std::string& path) {
    return write_meter_.open_file(file_system_, path);
  }
  /// Syncs a complete temporary file, or else removes it.
  void sync_temporary_file(const std::string& path, File& file);
  // Each adopts a synced temporary file.
  void adopt_reference_file(const std::string& path, const BlockPtr& block,
                            const PoolLogLease& lease);
  /// Then removes the reference file. Does nothing if the block is no longer deferred.
  void adopt_deferred_file(const std::string& path, const BlockId& block_id);
  /// Oldest first.
  std::vector<BlockPtr> list_deferred_blocks();

  /// Throws DamagedBlockError if the file is missing or belongs to another block.
  std::shared_ptr<const BlockContents> open_block(const BlockId& block_id);
  /// Makes the next open_block open the path again, which may name a replaced file.
  void close_block(const BlockId& block_id);
  /// Not durable until sync_names.
  void remove_block(const BlockId& block_id);
  void sync_names() { file_system_.sync_directory(path_); }
  /// Excludes the space that the deferred blocks will take.
  std::uint64_t read_available_bytes();
  /// An unreadable file counts as present.
  bool has_block_file(const BlockId& block_id);

  // Startup only.
  /// Precedes the others. Defers the block of each reference file, even under a temporary name. A
  /// file whose log is missing or damaged is unresolved. It stays until its block is saved or
  /// removed, because the operator may restore the log. Renames each other temporary file that is
  /// complete, even without a record: a restored log looks like an interrupted save. Removes the
  /// rest. Throws if a file is unreadable.
  void recover_files(const PoolLogFiles& log_files);
  std::set<BlockId> list_unresolved_blocks();
  /// Ignores the files whose names this class does not generate.
  void scan_files(const std::function<void(const BlockId&)>& visitor);
  /// Makes the contents of a file of unknown origin durable.
  void sync_block(const BlockId& block_id);
  /// Does the directory sync of the next saves in advance.
  void create_temporary_files();

 private:
  class EarlyFile;

  struct DeferredBlock {
    BlockId block_id;
    std::shared_ptr<const BlockContents> contents;
    PoolLogLease lease;
  };

  /// Writes and syncs the temporary file, or else removes it. The rename waits for its record.
  void complete_file(const std::string& temporary_path, const BlockId& block_id,
                     const std::function<void(File&)>& write_contents);
  std::string get_block_path(const BlockId& block_id) const;
  std::string get_reference_path(const BlockId& block_id) const;
  void load_reference_file(const std::string& path, const PoolLogFiles& log_files);
  void resolve_temporary_file(const std::string& path);
  bool is_unresolved(const BlockId& block_id);
  void remove_reference_file(const BlockId& block_id);
  void release_temporary_file(const std::string& path);
  std::shared_ptr<const BlockContents> find_deferred_block(const BlockId& block_id);
  /// Removes the block's entry, and adds new_entry if there is one.
  void replace_deferred_block(const BlockId& block_id, std::optional<DeferredBlock> new_entry);
  std::unique_ptr<File> open_existing_file(const std::string& path);
  std::string take_temporary_path();

  FileSystem& file_system_;
  const std::string path_;
  WriteMeter& write_meter_;

  std::mutex temporary_mutex_;
  std::vector<std::string> temporary_paths_;
  std::uint64_t temporary_file_count_ = 0;

  /// Never held during a file operation, so the event loop may take it.
  std::mutex reservation_mutex_;
  /// The paths that no block has adopted, and their owners.
  std::map<std::string, std::weak_ptr<const void>> reserved_files_;

  /// Held while a reference file and its entry in deferred_blocks_ change.
  std::mutex reference_mutex_;

  std::mutex reader_mutex_;
  /// Recently opened files with their metadata, oldest first.
  std::vector<std::shared_ptr<const BlockFileReader>> readers_;
  std::uint64_t close_count_ = 0;
  /// Oldest first.
  std::vector<DeferredBlock> deferred_blocks_;
  std::set<BlockId> unresolved_ids_;
};

}  // namespace blockrelay
