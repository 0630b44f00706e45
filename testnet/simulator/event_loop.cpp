#include "testnet/simulator/event_loop.h"

#include <algorithm>
#include <stdexcept>

namespace blockrelay::testnet {
namespace {

/// With shorter link delays, a packet is handled up to this much too late.
constexpr Duration kMinLookahead = 50us;

}  // namespace

EventLoop::EventLoop(std::size_t node_count, Duration lookahead, RunNode run_node)
    : lookahead_(std::max(lookahead, kMinLookahead)),
      run_node_(std::move(run_node)),
      wake_times_(node_count, kNoDeadline) {}

void EventLoop::schedule_task(TimePoint time, Task task) {
  tasks_.emplace(std::max(time, time_), std::move(task));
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
  TimePoint end_time = tasks_.empty() ? kNoDeadline : tasks_.begin()->first;
  const TimePoint start_time = std::max(time_, std::ranges::min(wake_times_));
  if (start_time < end_time) end_time = std::min(end_time, start_time + lookahead_);
  if (end_time == kNoDeadline) throw std::runtime_error("the simulation has no further event");

  for (NodeIndex node = 0; node < wake_times_.size(); ++node) {
    if (wake_times_[node] < end_time) wake_times_[node] = run_node_(node, end_time);
  }
  time_ = end_time;
}

}  // namespace blockrelay::testnet
