// Temporary memory for the codes.
#pragma once

#include <functional>

#include "base/page_buffer.h"

namespace blockrelay::fec {

/// Like run_in_parallel, and gives each task scratch_bytes of page-aligned memory with arbitrary
/// content. Consecutive tasks reuse the memory, which is released on return.
void run_with_scratch(
    std::size_t task_count, std::size_t input_bytes, std::size_t scratch_bytes,
    const std::function<void(std::size_t task_index, MutableByteSpan scratch)>& run_task);

}  // namespace blockrelay::fec
