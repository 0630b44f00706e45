// The network thread's wait for a socket, a deadline or another thread.
#pragma once

#include <poll.h>

#include <atomic>
#include <deque>
#include <functional>
#include <mutex>
#include <span>

#include "base/clock.h"
#include "base/file_descriptor.h"

namespace blockrelay {

class EventLoop {
 public:
  static constexpr std::size_t kMaxRequestCount = 3;

  EventLoop();

  /// Queues task for the loop's thread. Thread safety: any thread.
  void post_task(std::function<void()> task);
  /// Ends the current or next wait. Allocates nothing. Thread safety: any thread.
  void wake_loop();
  /// Makes process_events throw std::bad_alloc. Allocates nothing. Thread safety: any thread.
  void report_allocation_failure();
  /// Waits with one system call until one of at most kMaxRequestCount requests has an event, which
  /// it reports in revents, a task is posted or deadline passes. Then runs the posted tasks in
  /// order. If one throws, the others stay queued. Returns the time at which the wait ended.
  TimePoint process_events(std::span<pollfd> requests, TimePoint deadline);

 private:
  void take_posted_tasks();

  UniqueDescriptor wakeup_event_;
  std::atomic<bool> has_allocation_failure_ = false;
  std::mutex mutex_;
  std::deque<std::function<void()>> tasks_;
  /// Taken from tasks_ by the loop's thread.
  std::deque<std::function<void()>> due_tasks_;
};

}  // namespace blockrelay
