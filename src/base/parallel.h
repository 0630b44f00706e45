// Data parallelism inside one job.
#pragma once

#include <cstddef>
#include <functional>

namespace blockrelay {

/// Returns the most threads that one call of run_in_parallel uses on core_count cores.
std::size_t get_max_parallel_thread_count(std::size_t core_count);

/// Calls run_task for each index in [0, task_count) and returns when all calls have returned.
/// byte_count is the size of the whole input: the caller's thread is joined by one more thread for
/// each 4 MiB, up to the limit above. Rethrows the first exception.
void run_in_parallel(std::size_t task_count, std::size_t byte_count,
                     const std::function<void(std::size_t task_index)>& run_task);

}  // namespace blockrelay
