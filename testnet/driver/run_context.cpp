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
      local_nodes(options.share.list_nodes(plan.get_node_count())),
      record(plan),
      history(get_history_path(), plan, record, [&cluster] { return cluster.get_time(); }),
      checker(plan, record),
      processes(plan.get_node_count()) {}

std::string RunContext::get_history_path() const {
  if (options.output_directory.empty()) return "";
  return has_other_hosts() ? fmt::format("{}/history-host-{}.jsonl", options.output_directory,
                                         options.share.host_index)
                           : options.output_directory + "/history.jsonl";
}

bool RunContext::is_cancelled(NodeIndex node, std::size_t kill_count, const Reply& reply) const {
  if (reply.status == 0 && processes[node].kill_count == kill_count) {
    throw std::runtime_error(fmt::format("node {} did not answer: {}", node, reply.error));
  }
  return reply.status == 0;
}

std::optional<std::size_t> RunContext::find_active_fault(NodeIndex node, FaultKind kind) const {
  for (std::size_t index = 0; index < plan.faults.size(); ++index) {
    const PlannedFault& fault = plan.faults[index];
    if (fault.kind == kind && record.fault_intervals[index].is_open() && fault.has_node(node)) {
      return index;
    }
  }
  return std::nullopt;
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
  const TimePoint start_time =
      std::clamp(last_held_time, last_change_time, last_change_time + options.max_backlog_duration);
  return !has_temporary_fault() && cluster.get_time() >= start_time + options.observation_timeout;
}

void RunContext::wait_until(std::string description, Duration timeout,
                            std::function<bool()> condition, Cluster::Task task) {
  const TimePoint now = cluster.get_time();
  const auto wait = std::make_shared<const PendingWait>(
      PendingWait{std::move(description), now, timeout, std::move(condition), std::move(task)});
  cluster.schedule_task(now, [this, wait] { poll_condition(cluster, wait); });
}

void RunContext::broadcast_result(const std::string& name, ByteSpan result) {
  for (const HostIndex host : options.share.list_other_hosts()) {
    cluster.get_result_channel()->send_result(host, name, result);
  }
}

void RunContext::gather_results(const std::string& name, Bytes own_result,
                                Cluster::Callback<std::vector<Bytes>> callback) {
  broadcast_result(name, own_result);
  const auto results = std::make_shared<std::vector<Bytes>>(options.share.host_count);
  (*results)[options.share.host_index] = std::move(own_result);
  if (!has_other_hosts()) return callback(*results);
  const auto pending_count = std::make_shared<std::size_t>(results->size() - 1);
  for (const HostIndex host : options.share.list_other_hosts()) {
    cluster.get_result_channel()->receive_result(host, name, [=](const Bytes& result) {
      (*results)[host] = result;
      if (--*pending_count == 0) callback(*results);
    });
  }
}

void RunContext::print_progress(std::string_view message) const {
  if (!options.is_verbose) return;
  fmt::print(stderr, "[{:7.2f} s] {}\n", to_seconds(cluster.get_time() - record.start_time),
             message);
}

}  // namespace blockrelay::testnet
