// The length of a thread's turn on a contended core.
#pragma once

namespace blockrelay {

/// A waking thread with the short slice preempts a running one with the default, instead of waiting
/// for up to 3 ms. Its share of the CPU is the same.
enum class TimeSlice { kDefault, kShort };

/// Applies to the calling thread and the threads that it starts. Linux before 6.12 ignores it.
void set_time_slice(TimeSlice slice);

}  // namespace blockrelay
