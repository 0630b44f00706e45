#include "testnet/runner/node_cores.h"

#include <fmt/core.h>
#include <pthread.h>

#include <filesystem>

#include "base/cores.h"
#include "base/file_descriptor.h"
#include "base/input_error.h"
#include "testnet/runner/child_process.h"

namespace blockrelay::testnet {
namespace {

void set_process_affinity(const cpu_set_t& cores) {
  for (const auto& task : std::filesystem::directory_iterator("/proc/self/task")) {
    const int result = sched_setaffinity(std::stoi(task.path().filename()), sizeof cores, &cores);
    if (errno != ESRCH) check_errno(result, "sched_setaffinity");
  }
}

}  // namespace

NodeCores::NodeCores(const MachineSettings& machine, std::span<const NodeIndex> nodes) {
  if (!machine.core_count) return;
  const std::size_t required_count = nodes.size() * *machine.core_count + 1;
  if (required_count > get_core_count()) {
    throw InputError(fmt::format(
        "machine.core_count={} needs {} cores for the {} nodes of this host and the harness, but "
        "{} are available; use more --hosts, a lower network.node_count or `simulate`",
        *machine.core_count, required_count, nodes.size(), get_core_count()));
  }
  std::vector<std::size_t> free_indexes = blockrelay::get_core_indexes();
  for (const NodeIndex node : nodes) {
    core_indexes_[node].assign(free_indexes.end() - *machine.core_count, free_indexes.end());
    free_indexes.resize(free_indexes.size() - *machine.core_count);
  }
  set_process_affinity(make_core_set(free_indexes));
  for (const auto& [node, indexes] : core_indexes_) {
    const cpu_set_t cores = make_core_set(indexes);
    for (std::size_t count = 0; count < machine.busy_thread_count; ++count) {
      std::jthread& thread = busy_threads_.emplace_back([](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) continue;
      });
      pthread_setname_np(thread.native_handle(), "busy");
      if (const int error = pthread_setaffinity_np(thread.native_handle(), sizeof cores, &cores))
        throw std::system_error(error, std::generic_category(), "pthread_setaffinity_np");
    }
  }
}

std::vector<std::size_t> NodeCores::get_core_indexes(NodeIndex node) const {
  return core_indexes_.empty() ? std::vector<std::size_t>() : core_indexes_.at(node);
}

}  // namespace blockrelay::testnet
