#include "base/background_thread.h"

#include <pthread.h>
#include <sys/resource.h>
#include <unistd.h>

#include "base/time_slice.h"

namespace blockrelay {

void configure_background_thread(const char* thread_name) {
  // A third of the network thread's scheduler weight: decoding is on the critical path too, and
  // must progress beside a busy ledger.
  constexpr int kNiceIncrement = 5;
  pthread_setname_np(pthread_self(), thread_name);
  set_time_slice(TimeSlice::kDefault);
  // On Linux each thread has a priority, and the process ID names the main thread.
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, getpid()) + kNiceIncrement);
}

}  // namespace blockrelay
