// Virtual time for the scenario driver and the simulated nodes.
#pragma once

#include <map>

#include "base/worker_pool.h"
#include "testnet/network/network_model.h"

namespace blockrelay::testnet {

/// Advances time in windows. No node can affect another within lookahead, so each node runs all its
/// events of a window in one turn, with its state in the CPU cache. Tasks run between windows, and
/// a window ends at the next task's time.
///
/// The nodes are divided into shards of consecutive indexes, which run a window on separate
/// threads. What they send and schedule takes effect after the window in the order of the nodes, so
/// no result depends on the number of shards.
class EventLoop {
 public:
  using Task = std::function<void()>;
  /// Runs the node's events before end_time, and returns the time of its next event.
  using RunNode = std::function<TimePoint(NodeIndex node, TimePoint end_time)>;

  EventLoop(std::size_t node_count, Duration lookahead, RunNode run_node,
            std::size_t shard_count = 1);

  std::size_t get_shard_count() const { return shards_.size(); }
  std::size_t find_shard(NodeIndex node) const { return node / shard_node_count_; }
  /// Before each window, calls transfer_packets for every shard, possibly on that shard's thread.
  void set_packet_transfer(std::function<void(std::size_t shard_index)> transfer_packets) {
    transfer_packets_ = std::move(transfer_packets);
  }

  /// Returns the time before which every event has run.
  TimePoint get_time() const { return time_; }
  /// Tasks with equal times run in the order of the calls. A task that a node schedules inside the
  /// current window runs at the window's end.
  void schedule_task(TimePoint time, Task task);
  /// Reports a new event of node. Other shards must not call it during a window.
  void wake_node(NodeIndex node, TimePoint time) {
    wake_times_[node] = std::min(wake_times_[node], time);
  }

  /// Throws std::runtime_error if no event remains.
  void run_until_stopped();
  /// Discards every task, for use after the driver has ended. At least one node must be running.
  void run_nodes(Duration duration);
  void request_stop() { is_stop_requested_ = true; }

 private:
  struct Shard {
    /// Scheduled during the current window.
    std::vector<std::pair<TimePoint, Task>> tasks;
    std::exception_ptr error;
  };

  void run_window();
  /// Returns when run_shard has returned for every shard, and rethrows the first one's exception.
  void run_shards(const std::function<void(std::size_t shard_index)>& run_shard);

  /// The shard that this thread is running.
  static thread_local Shard* current_shard_;

  Duration lookahead_;
  RunNode run_node_;
  TimePoint time_{1h};
  std::multimap<TimePoint, Task> tasks_;
  std::vector<TimePoint> wake_times_;
  bool is_stop_requested_ = false;
  std::size_t shard_node_count_;
  std::vector<Shard> shards_;
  std::function<void(std::size_t)> transfer_packets_ = [](std::size_t) {};
  /// The latest window had enough work to be worth waking the threads.
  bool is_busy_ = false;
  WorkerPool threads_;
};

}  // namespace blockrelay::testnet
