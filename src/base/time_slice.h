// The length of a thread's turn on a contended core.
#pragma once

namespace blockrelay {

/// A waking thread preempts a running one with a longer slice, instead of waiting for up to 3 ms.
/// Its share of the CPU is the same. Both slices are shorter than the kernel's default.
enum class TimeSlice { kWorker, kShort };

/// Applies to the calling thread and the threads that it starts, and makes a system call only for a
/// change. Linux before 6.12 ignores it.
void set_time_slice(TimeSlice slice);
/// While this is false, set_time_slice gives any thread of the process the kernel's default.
void enable_short_time_slices(bool is_enabled);

}  // namespace blockrelay
