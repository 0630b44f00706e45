// Virtual time for the scenario driver and the simulated nodes.
#pragma once

#include <map>

#include "testnet/network/network_model.h"

namespace blockrelay::testnet {

/// Advances time in windows. No node can affect another within lookahead, so each node runs all its
/// events of a window in one turn, with its state in the CPU cache. Tasks run between windows, and
/// a window ends at the next task's time.
class EventLoop {
 public:
  using Task = std::function<void()>;
  /// Runs the node's events before end_time, and returns the time of its next event.
  using RunNode = std::function<TimePoint(NodeIndex node, TimePoint end_time)>;

  EventLoop(std::size_t node_count, Duration lookahead, RunNode run_node);

  /// Returns the time before which every event has run.
  TimePoint get_time() const { return time_; }
  /// Tasks with equal times run in the order of the calls. A task that a node schedules inside the
  /// current window runs at the window's end.
  void schedule_task(TimePoint time, Task task);
  /// Reports a new event of node.
  void wake_node(NodeIndex node, TimePoint time) {
    wake_times_[node] = std::min(wake_times_[node], time);
  }

  /// Throws std::runtime_error if no event remains.
  void run_until_stopped();
  /// Discards every task, for use after the driver has ended. At least one node must be running.
  void run_nodes(Duration duration);
  void request_stop() { is_stop_requested_ = true; }

 private:
  void run_window();

  Duration lookahead_;
  RunNode run_node_;
  TimePoint time_{1h};
  std::multimap<TimePoint, Task> tasks_;
  std::vector<TimePoint> wake_times_;
  bool is_stop_requested_ = false;
};

}  // namespace blockrelay::testnet
