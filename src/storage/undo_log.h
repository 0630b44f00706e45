// The undone prunes and rejections, recorded outside the index.
#pragma once

#include <map>
#include <variant>

#include "storage/block_directory.h"
#include "storage/index_reader.h"
#include "storage/index_writer.h"

namespace blockrelay {

/// A rebuilt index has none of the earlier prunes and rejections.
using IndexRebuild = std::monostate;
/// The lowered prune height, the block that is no longer rejected, or a rebuild.
using UndoTarget = std::variant<std::uint64_t, BlockId, IndexRebuild>;

/// An index that was backed up before an undo would delete the blocks that were saved after it.
/// Each undo therefore leaves an empty file `SEQUENCE-TARGET.NODE.undo` among the block files, and
/// start-up repeats those that the index lacks. NODE distinguishes the files that were copied with
/// another node's blocks. A later prune or rejection changes the TARGET that it supersedes.
///
/// The index lists the expected files, and they follow its commit. A failed decision therefore
/// changes none, and a full disk cannot prevent a decision.
/// Thread safety: all functions but recover_undos may run concurrently.
class UndoLog {
 public:
  /// The key is the sequence number.
  using UndoMap = std::map<std::uint64_t, UndoTarget>;

  UndoLog(FileSystem& file_system, const std::string& data_directory, std::string block_directory);

  /// Call at start-up, before any block file is removed.
  void recover_undos(BlockDirectory& directory, IndexWriter& writer, IndexReader& reader);
  void commit_undo(IndexWriter& writer, const UndoTarget& target);
  void commit_rejection(IndexWriter& writer, const BlockId& block_id);
  /// below_height must be at least the prune height.
  void commit_prune(IndexWriter& writer, std::uint64_t below_height);
  /// Must succeed before a block is saved. Throws StorageError.
  void write_pending_files();

 private:
  /// Commits update together with undos. decision_mutex_ must be locked.
  void commit_decision(IndexWriter& writer, UndoMap undos,
                       const std::function<void(IndexUpdater&)>& update);
  std::string get_file_path(const UndoMap::value_type& undo) const;

  FileSystem& file_system_;
  const std::string path_;
  /// `.NODE.undo`
  const std::string suffix_;

  /// A change of undos_ needs both mutexes.
  std::mutex decision_mutex_;
  std::mutex file_mutex_;
  UndoMap undos_;
  /// The files that exist.
  std::multimap<std::uint64_t, UndoTarget> files_;
  bool has_pending_files_ = false;
};

}  // namespace blockrelay
