// The undone prunes and rejections, recorded outside the index.
#pragma once

#include <variant>

#include "storage/index_reader.h"
#include "storage/index_writer.h"

namespace blockrelay {

/// The lowered prune height, or the block that is no longer rejected.
using UndoTarget = std::variant<std::uint64_t, BlockId>;

/// An index that was backed up before an undo would delete the blocks that were saved after it.
/// Each undo therefore leaves an empty file `SEQUENCE-TARGET.undo` among the block files, and
/// start-up repeats those that the index lacks.
///
/// The file follows the commit, so a failed undo leaves none and a full disk cannot prevent one.
/// The commit records the names of the files that may not exist yet, ending with the latest undo.
/// Thread safety: write_pending_files may run concurrently with any function.
class UndoLog {
 public:
  UndoLog(FileSystem& file_system, std::string path)
      : file_system_(file_system), path_(std::move(path)) {}

  /// Call at start-up, before any block file is removed.
  void recover_undos(IndexWriter& writer, IndexReader& reader);
  void commit_undo(IndexWriter& writer, const UndoTarget& target);
  /// Must succeed before a block is saved. Throws StorageError.
  void write_pending_files();

 private:
  FileSystem& file_system_;
  const std::string path_;
  std::uint64_t last_sequence_ = 0;

  std::mutex mutex_;
  /// File names, separated by spaces.
  std::string pending_names_;
};

}  // namespace blockrelay
