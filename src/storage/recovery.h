// Start-up: reconciles the block files with the index.
#pragma once

#include "storage/garbage_files.h"
#include "storage/index_generation.h"

namespace blockrelay {

/// Completes or removes interrupted saves, and undoes the decisions of a stale index that would
/// delete a file. Reads only the files that the index does not account for, and is itself safe to
/// interrupt. Returns the stored blocks whose files are missing. Its memory grows only with such
/// discrepancies. Throws StorageError if a file that it must verify is unreadable, because it can
/// neither remove that file nor report the block as absent.
std::vector<BlockReference> recover_blocks(BlockDirectory& directory, IndexGeneration& generation,
                                           GarbageFiles& garbage_files, IndexWriter& writer,
                                           IndexReader& reader);

}  // namespace blockrelay
