// How a machine's cores are divided among the threads that want to run.
#pragma once

#include <cstddef>

namespace blockrelay::testnet {

struct RunnableThreads {
  /// Threads of other programs, at normal priority.
  std::size_t busy_count = 0;
  std::size_t worker_count = 0;
  bool has_network_thread = false;
};

/// The fraction of one core that a thread gets.
struct CoreShares {
  /// The mean over the workers.
  double worker = 1;
  double network_thread = 1;
};

/// As in Linux, each thread is on one core, which its threads share by their weights. Busy threads,
/// workers and the network thread are assigned in that order, each to the least loaded core.
/// worker_weight is relative to that of the other threads.
CoreShares compute_core_shares(std::size_t core_count, const RunnableThreads& threads,
                               double worker_weight);

}  // namespace blockrelay::testnet
