// Counts memory by replacing operator new and by wrapping mmap.
#pragma once

#include "tests/faults/harness/fault_node.h"

namespace blockrelay {

/// Returns the requested sizes of the live allocations and mappings, so the result depends on
/// neither the allocator nor a sanitizer. A mapping counts in full even if it is not resident.
/// Excludes the unused mappings that PageBuffer retains.
std::int64_t measure_allocated_bytes();

/// Stops node, and returns the memory that its engine and transport owned. Excludes its store,
/// which represents the disk.
std::int64_t stop_and_measure_memory(FaultNode& node);

}  // namespace blockrelay
