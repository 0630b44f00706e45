#include "testnet/driver/run_context.h"

#include <fmt/core.h>

namespace blockrelay::testnet {
namespace {

struct PendingWait {
  std::string description;
  TimePoint start_time;
  Duration timeout;
  std::function<bool()> condition;
  Cluster::Task task;
};

void poll_condition(Cluster& cluster, const std::shared_ptr<const PendingWait>& wait) {
  if (wait->condition()) return wait->task();
  const TimePoint now = cluster.get_time();
  if (now - wait->start_time > wait->timeout) {
    throw std::runtime_error(fmt::format("timeout after {:.0f} s while waiting for {}",
                                         to_seconds(wait->timeout), wait->description));
  }
  cluster.schedule_task(now + kPollInterval, [&cluster, wait] { poll_condition(cluster, wait); });
}

}  // namespace

RunContext::RunContext(const Plan& plan, const Workload& workload, Cluster& cluster,
                       const RunOptions& options)
    : plan(plan),
      workload(workload),
      cluster(cluster),
      options(options),
      record(plan),
      history(options.output_directory, plan, record, [&cluster] { return cluster.get_time(); }),
      checker(plan, record),
      processes(plan.get_node_count()) {}

bool RunContext::is_cancelled(NodeIndex node, std::size_t kill_count, const Reply& reply) const {
  if (reply.status == 0 && processes[node].kill_count == kill_count) {
    throw std::runtime_error(fmt::format("node {} did not answer: {}", node, reply.error));
  }
  return reply.status == 0;
}

bool RunContext::has_active_fault(NodeIndex node, FaultKind kind) const {
  for (std::size_t index = 0; index < plan.faults.size(); ++index) {
    const PlannedFault& fault = plan.faults[index];
    if (fault.kind == kind && record.fault_intervals[index].is_open() && fault.has_node(node)) {
      return true;
    }
  }
  return false;
}

bool RunContext::has_failed(NodeIndex node) const {
  using enum FaultKind;
  for (const FaultKind kind :
       {kKill, kWipe, kPause, kCorruptSymbols, kWithhold, kFalseClaims, kFlood}) {
    if (has_active_fault(node, kind)) return true;
  }
  return false;
}

bool RunContext::has_temporary_fault() const {
  for (std::size_t index = 0; index < plan.faults.size(); ++index) {
    if (plan.faults[index].duration && record.fault_intervals[index].is_open()) return true;
  }
  return false;
}

bool RunContext::has_observation_timed_out() const {
  return !has_temporary_fault() &&
         cluster.get_time() >= last_change_time + options.observation_timeout;
}

void RunContext::wait_until(std::string description, Duration timeout,
                            std::function<bool()> condition, Cluster::Task task) {
  const TimePoint now = cluster.get_time();
  const auto wait = std::make_shared<const PendingWait>(
      PendingWait{std::move(description), now, timeout, std::move(condition), std::move(task)});
  cluster.schedule_task(now, [this, wait] { poll_condition(cluster, wait); });
}

void RunContext::print_progress(std::string_view message) const {
  if (!options.is_verbose) return;
  fmt::print(stderr, "[{:7.2f} s] {}\n", to_seconds(cluster.get_time() - record.start_time),
             message);
}

}  // namespace blockrelay::testnet
