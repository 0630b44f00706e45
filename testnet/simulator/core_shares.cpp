#include "testnet/simulator/core_shares.h"

#include <algorithm>
#include <vector>

namespace blockrelay::testnet {

CoreShares compute_core_shares(std::size_t core_count, const RunnableThreads& threads,
                               double worker_weight) {
  std::vector<double> loads(core_count);
  const auto assign_thread = [&](double weight) {
    const auto load = std::ranges::min_element(loads);
    *load += weight;
    return &*load;
  };
  for (std::size_t index = 0; index < threads.busy_count; ++index) assign_thread(1);
  std::vector<const double*> worker_loads(threads.worker_count);
  for (const double*& load : worker_loads) load = assign_thread(worker_weight);

  CoreShares shares;
  if (threads.has_network_thread) shares.network_thread = 1 / *assign_thread(1);
  if (worker_loads.empty()) return shares;
  double total_share = 0;
  for (const double* load : worker_loads) total_share += worker_weight / *load;
  shares.worker = total_share / worker_loads.size();
  return shares;
}

}  // namespace blockrelay::testnet
