#include "testnet/simulator/event_loop.h"

#include <algorithm>
#include <latch>
#include <stdexcept>

#include "base/arithmetic.h"

namespace blockrelay::testnet {
namespace {

/// With shorter link delays, a packet is handled up to this much too late.
constexpr Duration kMinLookahead = 50us;
/// Fewer nodes take less time than waking the threads.
constexpr std::ptrdiff_t kMinParallelNodeCount = 32;

}  // namespace

thread_local EventLoop::Shard* EventLoop::current_shard_ = nullptr;

EventLoop::EventLoop(std::size_t node_count, Duration lookahead, RunNode run_node,
                     std::size_t shard_count)
    : lookahead_(std::max(lookahead, kMinLookahead)),
      run_node_(std::move(run_node)),
      wake_times_(node_count, kNoDeadline),
      shard_node_count_(divide_rounding_up(node_count, shard_count)),
      shards_(shard_count),
      threads_("simulator", shard_count - 1) {}

void EventLoop::schedule_task(TimePoint time, Task task) {
  if (current_shard_) {
    current_shard_->tasks.emplace_back(time, std::move(task));
  } else {
    tasks_.emplace(std::max(time, time_), std::move(task));
  }
}

void EventLoop::run_until_stopped() {
  while (!std::exchange(is_stop_requested_, false)) {
    if (!tasks_.empty() && tasks_.begin()->first <= time_) {
      tasks_.extract(tasks_.begin()).mapped()();
    } else {
      run_window();
    }
  }
}

void EventLoop::run_nodes(Duration duration) {
  for (const TimePoint end_time = time_ + duration; time_ < end_time; run_window()) tasks_.clear();
  tasks_.clear();
}

void EventLoop::run_window() {
  run_shards(transfer_packets_);
  TimePoint end_time = tasks_.empty() ? kNoDeadline : tasks_.begin()->first;
  const TimePoint start_time = std::max(time_, std::ranges::min(wake_times_));
  if (start_time < end_time) end_time = std::min(end_time, start_time + lookahead_);
  if (end_time == kNoDeadline) throw std::runtime_error("the simulation has no further event");

  const auto is_due = [&](TimePoint wake_time) { return wake_time < end_time; };
  is_busy_ = std::ranges::count_if(wake_times_, is_due) >= kMinParallelNodeCount;
  run_shards([&](std::size_t shard_index) {
    const NodeIndex end_node = std::min(wake_times_.size(), (shard_index + 1) * shard_node_count_);
    for (NodeIndex node = shard_index * shard_node_count_; node < end_node; ++node) {
      if (is_due(wake_times_[node])) wake_times_[node] = run_node_(node, end_time);
    }
  });
  time_ = end_time;
}

void EventLoop::run_shards(const std::function<void(std::size_t)>& run_shard) {
  const auto run_guarded = [&](std::size_t index) {
    current_shard_ = &shards_[index];
    try {
      run_shard(index);
    } catch (...) {
      current_shard_->error = std::current_exception();
    }
    current_shard_ = nullptr;
  };
  // Shared, because count_down may still access the latch after wait has returned.
  const auto unfinished = std::make_shared<std::latch>(std::ssize(shards_) - 1);
  for (std::size_t index = 1; index < shards_.size(); ++index) {
    const auto run_other = [&run_guarded, unfinished, index] {
      run_guarded(index);
      unfinished->count_down();
    };
    is_busy_ ? threads_.submit_task(run_other) : run_other();
  }
  run_guarded(0);
  unfinished->wait();
  for (Shard& shard : shards_) {
    if (shard.error) std::rethrow_exception(std::exchange(shard.error, nullptr));
    for (auto& [time, task] : shard.tasks) schedule_task(time, std::move(task));
    shard.tasks.clear();
  }
}

}  // namespace blockrelay::testnet
