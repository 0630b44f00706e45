// Takes the page faults of a node's first blocks before they arrive; see journal/block-cpu.md.
#pragma once

#include <thread>

namespace blockrelay {

class NodeRuntime;

/// Returns a background thread that reserves the buffers for the largest block so far, or before
/// the first block for half of the pool. It also releases the buffers that recent blocks have not
/// needed. node must outlive the thread.
std::jthread start_buffer_prefaulter(NodeRuntime& node);

}  // namespace blockrelay
