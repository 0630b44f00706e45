// The view that synchronisation has of the blocks in progress.
#pragma once

#include <functional>

#include "block/header.h"

namespace blockrelay {

/// What the node is doing to obtain a block.
enum class BlockProgress : std::uint8_t {
  kNone,      ///< The node has no checked header.
  kActive,    ///< The block is queued for a download, or is being assembled or saved.
  kDelayed,   ///< The block's producer exceeds its GrowthLimit.
  kStalled,   ///< The holders have not supplied the block, or its header does not connect.
  kRejected,  ///< The block descends from one that the ledger has rejected.
};

constexpr bool is_tracked(BlockProgress progress) {
  return progress != BlockProgress::kNone && progress != BlockProgress::kRejected;
}

using BlockProgressQuery = std::function<BlockProgress(const BlockId& block_id)>;

}  // namespace blockrelay
