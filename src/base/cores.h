// The CPU cores that the process may use.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

namespace blockrelay {

/// Returns the indexes in the calling thread's affinity mask, ascending. The result is never empty.
std::vector<std::size_t> get_core_indexes();
/// Restricts the calling thread to that core. A failure affects only speed, and is ignored.
void bind_thread_to_core(std::size_t core_index);

/// Returns the lowest CPU quota, in cores, of the process's cgroups (version 1 or 2) and their
/// ancestors. root_path precedes /proc and /sys.
std::optional<double> read_cpu_quota(const std::string& root_path = "");

/// Returns the size of the affinity mask, limited by the CPU quota rounded up.
std::size_t get_core_count();

}  // namespace blockrelay
