// The CPU cores that the affinity mask of the calling thread permits.
#pragma once

#include <cstddef>
#include <vector>

namespace blockrelay {

/// Returns the kernel's indexes in ascending order. The result is never empty.
std::vector<std::size_t> get_core_indexes();

inline std::size_t get_core_count() { return get_core_indexes().size(); }

}  // namespace blockrelay
