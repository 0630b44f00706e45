#include "runtime/event_loop.h"

#include <sys/eventfd.h>

#include <algorithm>
#include <array>

namespace blockrelay {

EventLoop::EventLoop()
    : wakeup_event_(check_errno(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC), "eventfd")) {}

void EventLoop::post_task(std::function<void()> task) {
  std::unique_lock lock(mutex_);
  tasks_.push_back(std::move(task));
  if (tasks_.size() > 1) return;
  lock.unlock();
  wake_loop();
}

void EventLoop::wake_loop() { eventfd_write(wakeup_event_.get(), 1); }

void EventLoop::report_allocation_failure() {
  has_allocation_failure_ = true;
  wake_loop();
}

TimePoint EventLoop::process_events(std::span<pollfd> requests, TimePoint deadline) {
  const TimePoint now = std::chrono::steady_clock::now();
  const Duration remainder = due_tasks_.empty() ? std::max(deadline, now) - now : 0s;
  const timespec timeout{remainder / 1s, (remainder % 1s).count()};
  std::array<pollfd, 1 + kMaxRequestCount> entries{{{wakeup_event_.get(), POLLIN}}};
  std::ranges::copy(requests, &entries[1]);
  ppoll(entries.data(), 1 + requests.size(), &timeout, nullptr);  // A failure leaves revents 0.
  std::copy_n(&entries[1], requests.size(), requests.begin());
  const TimePoint wakeup_time = std::chrono::steady_clock::now();
  if (entries[0].revents != 0 && due_tasks_.empty()) take_posted_tasks();
  while (!due_tasks_.empty()) {
    const std::function<void()> task = std::move(due_tasks_.front());
    due_tasks_.pop_front();
    task();
  }
  return wakeup_time;
}

void EventLoop::take_posted_tasks() {
  eventfd_t wakeup_count;
  eventfd_read(wakeup_event_.get(), &wakeup_count);
  const std::lock_guard lock(mutex_);
  due_tasks_.swap(tasks_);
  if (has_allocation_failure_.exchange(false)) throw std::bad_alloc();
}

}  // namespace blockrelay
