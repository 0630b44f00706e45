// The directory of block files.
#pragma once

#include <map>
#include <mutex>
#include <optional>

#include "storage/block_file.h"

namespace blockrelay {

/// A block is written to a temporary file whose directory entry is already durable, then synced
/// and renamed. The rename is not synced, which removes one fsync from the critical path: after a
/// power loss the complete file has either name, and start-up repeats the rename.
/// Thread safety: all functions may run concurrently, except those marked start-up only.
class BlockDirectory {
 public:
  /// The directory must exist.
  BlockDirectory(FileSystem& file_system, std::string path);

  /// Creates or replaces the block's file.
  void write_block(const Block& block);
  // As in BlockStore. Each append first calls prepare_append, which may throw.
  std::shared_ptr<EarlyWrite> begin_early_write(std::function<void()> prepare_append);
  void finish_early_write(const Block& block, EarlyWrite& early_write,
                          std::span<const ListExtent> extents);
  void remove_abandoned_writes();

  /// Throws DamagedBlockError if the file is missing or belongs to another block.
  std::shared_ptr<const BlockFileReader> open_block(const BlockId& block_id);
  /// Makes the next open_block open the path again, which may name a replaced file.
  void close_block(const BlockId& block_id);
  /// Not durable: start-up removes the file again if a power loss restores it.
  void remove_block(const BlockId& block_id);
  std::uint64_t read_available_bytes() { return file_system_.read_available_bytes(path_); }
  /// An unreadable file counts as present.
  bool has_block_file(const BlockId& block_id);

  // Start-up only.
  /// Calls visitor for each block file, and returns the paths of the temporary files. Ignores the
  /// files whose names this class does not generate.
  std::vector<std::string> scan_files(const std::function<void(const BlockId&)>& visitor);
  /// Renames the temporary file if it is complete, because the block may have been held under an
  /// index that is now deleted or replaced. Removes it if it is incomplete, and throws if it is
  /// unreadable. Returns the block's ID if it had no file.
  std::optional<BlockId> resolve_temporary_file(const std::string& path);
  /// Makes the contents of a file of unknown origin durable.
  void sync_block(const BlockId& block_id);
  /// Does the directory sync of the next saves in advance.
  void create_temporary_files();

 private:
  class EarlyFile;

  /// Writes, syncs and renames the temporary file, or else removes it.
  void complete_file(const std::string& temporary_path, const BlockId& block_id,
                     const std::function<void(File&)>& write_contents);
  std::string get_block_path(const BlockId& block_id) const;
  std::unique_ptr<File> open_existing_file(const std::string& path);
  std::string take_temporary_path();

  FileSystem& file_system_;
  const std::string path_;

  std::mutex temporary_mutex_;
  std::vector<std::string> temporary_paths_;
  std::uint64_t temporary_file_count_ = 0;
  /// The paths of the early writes that no block has adopted.
  std::map<std::string, std::weak_ptr<EarlyFile>> early_files_;

  std::mutex reader_mutex_;
  /// Recently opened files with their metadata, oldest first.
  std::vector<std::shared_ptr<const BlockFileReader>> readers_;
  std::uint64_t close_count_ = 0;
};

}  // namespace blockrelay
