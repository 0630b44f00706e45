// The network thread's wait for a socket, a deadline or another thread.
#pragma once

#include <functional>
#include <mutex>
#include <vector>

#include "base/clock.h"
#include "base/file_descriptor.h"

namespace blockrelay {

class EventLoop {
 public:
  struct Wakeup {
    TimePoint time;
    bool is_readable = false;
  };

  EventLoop();

  /// Queues task for the loop's thread. Thread safety: any thread.
  void post_task(std::function<void()> task);
  /// Waits with one system call until descriptor is readable, a task is posted or deadline passes.
  /// Then runs the posted tasks in order.
  Wakeup process_events(int descriptor, TimePoint deadline);

 private:
  void run_posted_tasks();

  UniqueDescriptor wakeup_event_;
  std::mutex mutex_;
  std::vector<std::function<void()>> tasks_;
};

}  // namespace blockrelay
