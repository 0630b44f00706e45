#include "base/cores.h"

#include <sched.h>

#include <array>
#include <cerrno>
#include <system_error>

namespace blockrelay {

std::vector<std::size_t> get_core_indexes() {
  // The largest value of Linux's NR_CPUS.
  constexpr std::size_t kMaxCoreCount = 8'192;
  std::array<cpu_set_t, kMaxCoreCount / CPU_SETSIZE> mask{};
  if (sched_getaffinity(0, sizeof mask, mask.data()) != 0) {
    throw std::system_error(errno, std::generic_category(), "sched_getaffinity");
  }
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < kMaxCoreCount; ++index) {
    if (CPU_ISSET_S(index, sizeof mask, mask.data())) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace blockrelay
