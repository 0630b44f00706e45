// Chooses the missing blocks to download next.
#pragma once

#include "engine/assembly_manager.h"
#include "engine/save_pipeline.h"

namespace blockrelay {

/// Starts assemblies for missing blocks in height order, within a window of blocks and bytes that
/// includes the blocks being saved.
/// - A download that receives nothing leaves the window, and each peer can cause only a few such
///   downloads. Rationale: a peer that announces blocks and withholds them must not stop progress.
/// - A block that would raise the tip ignores the window if its producer has no other download.
///   Rationale: one producer's blocks must not delay another's.
void start_downloads(TimePoint now, const MissingBlocks& missing_blocks, const BlockIndex& index,
                     const SavePipeline& saves, AssemblyManager& assemblies);

}  // namespace blockrelay
