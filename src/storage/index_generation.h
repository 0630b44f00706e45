// Detects an index that is older than the block files beside it.
#pragma once

#include <set>

#include "storage/index_reader.h"
#include "storage/index_writer.h"

namespace blockrelay {

/// Each start and each undo begins a generation, in which the node may save blocks that an earlier
/// prune or rejection covers. The index lists the IDs of its generations, and a file
/// `GENERATION.NODE.undo` among the blocks names the latest. An index that lacks that ID is stale.
/// The IDs are random, so the histories that follow a wipe, a rebuild or a restore all differ.
/// NODE distinguishes a file that was copied with another node's blocks.
/// The file contains the IDs of rejected blocks from which no block file may descend. Any subset of
/// them is safe, because a stale index then only loses more rejections.
/// Thread safety: all functions may run concurrently, except those marked start-up only.
class IndexGeneration {
 public:
  IndexGeneration(FileSystem& file_system, const std::string& data_directory,
                  std::string block_directory);

  // Start-up only.
  /// first_id must be random.
  void load_generations(IndexReader& reader, std::uint64_t first_id);
  bool is_index_stale() const;
  /// Returns blocks that were rejected in the index that last ran beside the block files.
  std::set<BlockId> read_latest_rejections() const;
  /// Call once the index holds the block files, and has no decision that deletes one. It is then no
  /// longer stale.
  void adopt_stale_index(IndexWriter& writer);

  /// Call after the commit of a rejection. Leaves a failed write to the next generation.
  void append_rejection(IndexWriter& writer, IndexReader& reader, const BlockId& block_id);
  /// Call after the commit of an undo. The next write_generation begins a generation.
  void end_generation();
  /// Must succeed before a block is saved. Throws StorageError.
  void write_generation(IndexWriter& writer, IndexReader& reader);

 private:
  std::string get_file_path(std::string_view generation_id) const;

  FileSystem& file_system_;
  const std::string path_;
  /// `.NODE.undo`
  const std::string suffix_;

  std::mutex mutex_;
  std::uint64_t current_id_ = 0;
  bool is_written_ = false;
  /// Oldest first.
  std::vector<std::string> index_ids_;
  /// There are several files if an operator has merged two copies of the blocks.
  std::vector<std::string> file_ids_;
};

}  // namespace blockrelay
