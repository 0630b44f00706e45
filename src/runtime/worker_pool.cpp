#include "runtime/worker_pool.h"

#include <utility>

#include "base/background_thread.h"

namespace blockrelay {

void WorkerPool::submit_task(std::function<void()> task) {
  {
    const std::lock_guard lock(mutex_);
    if (is_stopping_) return;
    tasks_.push_back(std::move(task));
    if (threads_.size() < std::min(max_thread_count_, running_task_count_ + tasks_.size())) {
      threads_.emplace_back([this] { run_worker(); });
    }
  }
  condition_.notify_one();
}

void WorkerPool::stop_workers() {
  {
    const std::lock_guard lock(mutex_);
    is_stopping_ = true;
  }
  condition_.notify_all();
  for (std::thread& thread : std::exchange(threads_, {})) thread.join();
}

void WorkerPool::run_worker() {
  configure_background_thread(thread_name_);
  std::unique_lock lock(mutex_);
  while (true) {
    condition_.wait(lock, [this] { return is_stopping_ || !tasks_.empty(); });
    if (is_stopping_) return;
    std::function<void()> task = std::move(tasks_.front());
    tasks_.pop_front();
    ++running_task_count_;
    lock.unlock();
    std::exchange(task, nullptr)();
    lock.lock();
    --running_task_count_;
  }
}

}  // namespace blockrelay
