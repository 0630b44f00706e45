// Takes the page faults of a block before it arrives; see journal/fresh-memory.md.
#pragma once

#include <thread>

namespace blockrelay {

class NodeRuntime;

/// Returns a background thread that reserves the buffers for the block that a BlockSizePredictor
/// expects. It also releases the buffers that recent blocks have not needed. node must outlive the
/// thread.
std::jthread start_buffer_prefaulter(NodeRuntime& node);

}  // namespace blockrelay
