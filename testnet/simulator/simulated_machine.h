// The hardware of a simulated node.
#pragma once

#include "testnet/scenario/plan.h"
#include "testnet/simulator/cost_table.h"

namespace blockrelay::testnet {

/// The defaults apply to the keys that a scenario's [machine] lacks.
struct SimulatedMachine {
  std::size_t core_count = 4;
  std::size_t busy_thread_count = 0;
  /// Bytes per second.
  double disk_write_rate = 1'750e6;

  const CostTable& get_costs() const { return core_count <= 2 ? kAvx2Costs : kGfniCosts; }
};

inline SimulatedMachine make_simulated_machine(const Plan& plan, NodeIndex node) {
  SimulatedMachine machine{.busy_thread_count = plan.scenario.machine.busy_thread_count};
  machine.core_count = plan.scenario.machine.core_count.value_or(machine.core_count);
  machine.disk_write_rate = plan.get_disk_write_rate(node).value_or(machine.disk_write_rate);
  return machine;
}

}  // namespace blockrelay::testnet
