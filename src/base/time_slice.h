// The length of a thread's turn on a contended core.
#pragma once

namespace blockrelay {

/// A waking thread preempts a running one with a longer slice, instead of waiting for up to 3 ms.
/// Its share of the CPU is the same. Both slices are shorter than those of other programs.
enum class TimeSlice { kWorker, kShort };

/// Applies to the calling thread and the threads that it starts. Linux before 6.12 ignores it.
void set_time_slice(TimeSlice slice);

}  // namespace blockrelay
