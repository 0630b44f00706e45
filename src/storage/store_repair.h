// An operator's commands for the store of a stopped node. Each may be interrupted and repeated, and
// throws StorageError.
#pragma once

#include "storage/block_directory.h"
#include "storage/index_reader.h"

namespace blockrelay {

/// Replaces a commit log that is missing, damaged or older than the index. The next startup then
/// calls adopt_block_files.
void recover_store(const std::string& data_directory,
                   FileSystem& file_system = get_posix_file_system());

/// Deletes the events and every decision except the producer set. The block files are deleted too,
/// or else adopted by the next startup.
void wipe_store(const std::string& data_directory, bool keeps_blocks,
                FileSystem& file_system = get_posix_file_system());

/// Verifies the block files that have no record, and holds those that no decision excludes. Deletes
/// none, and returns the blocks that are pruned or rejected. Throws UnreadableDataError.
std::vector<BlockId> adopt_block_files(BlockDirectory& directory, IndexReader& store,
                                       const Hash& chain_id);

}  // namespace blockrelay
