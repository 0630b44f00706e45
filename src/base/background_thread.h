// The name and priority of threads that run blocking work.
#pragma once

namespace blockrelay {

/// Names the calling thread, and lowers its priority and that of the threads that it starts.
void configure_background_thread(const char* thread_name);

}  // namespace blockrelay
