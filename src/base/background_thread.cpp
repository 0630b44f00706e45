#include "base/background_thread.h"

#include <pthread.h>

#include "base/time_slice.h"

namespace blockrelay {

void configure_background_thread(const char* thread_name) {
  pthread_setname_np(pthread_self(), thread_name);
  set_time_slice(TimeSlice::kWorker);
}

}  // namespace blockrelay
