#include "base/time_slice.h"

#include <sched.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cstdint>
#include <utility>

#include "base/clock.h"

namespace blockrelay {

namespace {

std::atomic<bool> are_short_slices_enabled = true;

}  // namespace

void enable_short_time_slices(bool is_enabled) {
  are_short_slices_enabled.store(is_enabled, std::memory_order_relaxed);
}

void set_time_slice(TimeSlice slice) {
  // Longer than nearly every iteration of an event loop.
  constexpr Duration kShortSlice = 300us;
  // Below the default of a machine with two or more cores, which is 1.4 to 3 ms.
  constexpr Duration kWorkerSlice = 1ms;
  Duration length = slice == TimeSlice::kShort ? kShortSlice : kWorkerSlice;
  if (!are_short_slices_enabled.load(std::memory_order_relaxed)) length = 0s;
  thread_local Duration current_length = Duration::min();
  if (std::exchange(current_length, length) == length) return;
  // See sched_setattr(2), which glibc 2.36 does not declare.
  struct {
    std::uint32_t size, policy;
    std::uint64_t flags;
    std::int32_t nice;
    std::uint32_t priority;
    std::uint64_t runtime_ns, deadline_ns, period_ns;
  } attributes{};
  if (syscall(SYS_sched_getattr, 0, &attributes, sizeof attributes, 0) != 0 ||
      attributes.policy != SCHED_OTHER)
    return;
  attributes.runtime_ns = length.count();
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace blockrelay
