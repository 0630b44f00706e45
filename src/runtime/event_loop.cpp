#include "runtime/event_loop.h"

#include <poll.h>
#include <sys/eventfd.h>

namespace blockrelay {

EventLoop::EventLoop()
    : wakeup_event_(check_errno(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {}

void EventLoop::post_task(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  if (tasks_.size() > 1) return;
  lock.unlock();
  eventfd_write(wakeup_event_.get(), 1);
}

EventLoop::Wakeup EventLoop::process_events(int descriptor, TimePoint deadline) {
  const TimePoint now = std::chrono::steady_clock::now();
  const Duration remainder = std::max(deadline, now) - now;
  const timespec timeout{remainder / 1s, (remainder % 1s).count()};
  pollfd requests[] = {{descriptor, POLLIN}, {wakeup_event_.get(), POLLIN}};
  ppoll(requests, std::size(requests), &timeout, nullptr);  // A failure leaves revents 0.
  const Wakeup wakeup{std::chrono::steady_clock::now(), requests[0].revents != 0};
  if (requests[1].revents != 0) run_posted_tasks();
  return wakeup;
}

void EventLoop::run_posted_tasks() {
  eventfd_t wakeup_count;
  eventfd_read(wakeup_event_.get(), &wakeup_count);
  std::unique_lock lock(mutex_);
  const auto tasks = std::exchange(tasks_, {});
  lock.unlock();
  for (const auto& task : tasks) task();
}

}  // namespace blockrelay
