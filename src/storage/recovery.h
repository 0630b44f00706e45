// Start-up: reconciles the block files with the index.
#pragma once

#include "storage/block_directory.h"
#include "storage/index_reader.h"
#include "storage/index_writer.h"

namespace blockrelay {

/// Makes the visible contents of the index's write-ahead log durable. Call it before opening the
/// index: SQLite would recover a commit whose sync was interrupted or failed from the page cache.
/// A sync alone is insufficient, because a failed sync leaves the pages marked as clean.
/// Throws StorageError if the index is older than the log's first commit, as after an incomplete
/// restore: SQLite would combine the two files without the commits between them.
void recover_write_ahead_log(FileSystem& file_system, const std::string& index_path);

/// Removes the files, and then the events and headers, of the blocks below the prune height.
void finish_pruning(BlockDirectory& directory, IndexWriter& writer);

/// Completes an interrupted prune, and completes or removes interrupted saves. Reads only the files
/// that the index does not account for, and is itself safe to interrupt.
/// Returns the unpruned blocks whose files are missing. Its memory grows only with such
/// discrepancies.
std::vector<BlockReference> recover_blocks(BlockDirectory& directory, IndexWriter& writer,
                                           IndexReader& reader);

}  // namespace blockrelay
