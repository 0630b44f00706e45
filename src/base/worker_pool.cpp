#include "base/worker_pool.h"

#include <thread>
#include <utility>
#include <vector>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include "base/background_thread.h"
#include "base/cores.h"
#include "base/time_slice.h"

namespace blockrelay {

/// asio::thread_pool cannot name its threads, and deadlocks if one of them fails to start.
struct WorkerPool::State {
  ~State() { context.stop(); }

  boost::asio::io_context context;
  boost::asio::executor_work_guard<boost::asio::io_context::executor_type> work_guard{
      context.get_executor()};
  std::vector<std::jthread> threads;
};

WorkerPool::WorkerPool(const char* thread_name, std::size_t thread_count,
                       std::optional<std::size_t> core_index)
    : state_(std::make_unique<State>()) {
  try {
    while (state_->threads.size() < thread_count) {
      state_->threads.emplace_back([&context = state_->context, thread_name, core_index] {
        configure_background_thread(thread_name);
        if (core_index) bind_thread_to_core(*core_index);
        context.run();
      });
    }
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), std::string("cannot start thread ") + thread_name);
  }
}

WorkerPool::~WorkerPool() = default;

void WorkerPool::submit_task(std::function<void()> task) {
  boost::asio::post(state_->context, [task = std::move(task)] {
    set_time_slice(TimeSlice::kWorker);
    task();
  });
}

void WorkerPool::stop_workers() {
  state_->context.stop();
  state_->threads.clear();
}

}  // namespace blockrelay
