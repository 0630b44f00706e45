// Start-up: reconciles the block files with the index.
#pragma once

#include "storage/block_directory.h"
#include "storage/index_reader.h"
#include "storage/index_writer.h"

namespace blockrelay {

/// Removes the files, and then the events and headers, of the blocks below the prune height.
void finish_pruning(BlockDirectory& directory, IndexWriter& writer);

/// Completes an interrupted prune, and completes or removes interrupted saves. Reads only the files
/// that the index does not account for, and is itself safe to interrupt.
/// Returns the unpruned blocks whose files are missing, in ascending order.
std::vector<BlockId> recover_blocks(BlockDirectory& directory, IndexWriter& writer,
                                    IndexReader& reader);

}  // namespace blockrelay
