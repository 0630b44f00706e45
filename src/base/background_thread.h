// The name and time slice of threads that run blocking work.
#pragma once

namespace blockrelay {

/// Names the calling thread, and lets the network thread preempt it and the threads that it starts.
/// Its priority stays that of the process, because decoding is on the critical path and must
/// compete with a busy ledger (journal/large-block-cpu.md).
void configure_background_thread(const char* thread_name);

}  // namespace blockrelay
