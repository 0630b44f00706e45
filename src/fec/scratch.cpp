#include "fec/scratch.h"

#include <atomic>

#include "base/parallel.h"

namespace blockrelay::fec {

void run_with_scratch(std::size_t task_count, std::size_t input_bytes, std::size_t scratch_bytes,
                      const std::function<void(std::size_t, MutableByteSpan)>& run_task) {
  std::atomic<std::size_t> next_index = 0;
  // Each thread's first call takes tasks until none is left, so a thread allocates at most once.
  run_in_parallel(task_count, input_bytes, [&](std::size_t) {
    PageBuffer scratch;
    for (std::size_t index = next_index++; index < task_count; index = next_index++) {
      if (!scratch.data()) scratch = PageBuffer::allocate_recycled(scratch_bytes);
      run_task(index, {scratch.data(), scratch_bytes});
    }
  });
}

}  // namespace blockrelay::fec
