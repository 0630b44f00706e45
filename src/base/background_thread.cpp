#include "base/background_thread.h"

#include <pthread.h>
#include <unistd.h>

#include <tuple>

namespace blockrelay {

void configure_background_thread(const char* thread_name) {
  // A third of the network thread's scheduler weight: decoding is on the critical path too, and
  // must progress beside a busy ledger.
  constexpr int kNiceIncrement = 5;
  pthread_setname_np(pthread_self(), thread_name);
  std::ignore = nice(kNiceIncrement);  // Linux applies it to the calling thread only.
}

}  // namespace blockrelay
