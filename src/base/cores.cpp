#include "base/cores.h"

#include <sched.h>

#include <array>
#include <cerrno>
#include <cmath>
#include <fstream>
#include <system_error>

namespace blockrelay {
namespace {

/// The largest value of Linux's NR_CPUS.
constexpr std::size_t kMaxCoreCount = 8'192;
using CoreMask = std::array<cpu_set_t, kMaxCoreCount / CPU_SETSIZE>;

std::optional<double> read_cgroup_quota(const std::string& directory) {
  double quota_us = 0, period_us = 0;
  // A missing file leaves its values unchanged. An absent limit is "max" in version 2, and -1 in 1.
  std::ifstream(directory + "/cpu.max") >> quota_us >> period_us;
  std::ifstream(directory + "/cpu.cfs_quota_us") >> quota_us;
  std::ifstream(directory + "/cpu.cfs_period_us") >> period_us;
  if (quota_us <= 0 || period_us <= 0) return std::nullopt;
  return quota_us / period_us;
}

}  // namespace

std::vector<std::size_t> get_core_indexes() {
  CoreMask mask{};
  if (sched_getaffinity(0, sizeof mask, mask.data()) != 0) {
    throw std::system_error(errno, std::generic_category(), "sched_getaffinity");
  }
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < kMaxCoreCount; ++index) {
    if (CPU_ISSET_S(index, sizeof mask, mask.data())) indexes.push_back(index);
  }
  return indexes;
}

void bind_thread_to_core(std::size_t core_index) {
  CoreMask mask{};
  CPU_SET_S(core_index, sizeof mask, mask.data());
  sched_setaffinity(0, sizeof mask, mask.data());
}

std::optional<double> read_cpu_quota(const std::string& root_path) {
  std::optional<double> min_quota;
  std::ifstream memberships(root_path + "/proc/self/cgroup");
  std::string hierarchy_id, controllers, path;
  while (getline(memberships, hierarchy_id, ':') && getline(memberships, controllers, ':') &&
         getline(memberships, path)) {
    if (!controllers.empty() && ("," + controllers + ",").find(",cpu,") == std::string::npos)
      continue;
    const std::string mount_path =
        root_path + (controllers.empty() ? "/sys/fs/cgroup" : "/sys/fs/cgroup/cpu");
    for (path += '/'; path.find('/') != std::string::npos;) {
      path.erase(path.rfind('/'));
      const std::optional<double> quota = read_cgroup_quota(mount_path + path);
      if (quota && (!min_quota || quota < min_quota)) min_quota = quota;
    }
  }
  return min_quota;
}

std::size_t get_core_count() {
  const std::size_t core_count = get_core_indexes().size();
  return std::ceil(std::min<double>(core_count, read_cpu_quota().value_or(core_count)));
}

}  // namespace blockrelay
