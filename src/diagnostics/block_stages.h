// The names under which the daemon and the simulator report a block's progress.
#pragma once

#include "diagnostics/engine_observer.h"

namespace blockrelay {

struct BlockStage {
  std::string_view name;
  /// From BlockSummary::start_time until the stage was reached.
  Duration elapsed_time;
};

/// Returns the stages that occurred.
std::vector<BlockStage> get_block_stages(const BlockSummary& summary);
std::string_view get_origin_name(BlockOrigin origin);
std::string_view get_event_name(BlockState type);

}  // namespace blockrelay
