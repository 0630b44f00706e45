#include "testnet/runner/host_usage.h"

#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <future>
#include <sstream>

#include "base/cores.h"
#include "base/whole_file.h"

namespace blockrelay::testnet {
namespace {

std::uint64_t read_udp_drop_count() {
  // Each protocol has a line of names followed by a line of values.
  std::ifstream file("/proc/net/snmp");
  std::string line;
  while (std::getline(file, line) && !line.starts_with("Udp:")) continue;
  std::istringstream names(line);
  for (std::string name, value; names >> name && file >> value;) {
    if (name == "RcvbufErrors") return std::stoull(value);
  }
  return 0;
}

}  // namespace

ResourceUsage read_host_usage() {
  const std::vector<std::size_t> core_indexes = get_core_indexes();
  const Duration tick = Duration(1s) / sysconf(_SC_CLK_TCK);
  ResourceUsage usage{.socket_drop_count = read_udp_drop_count()};
  std::ifstream file("/proc/stat");
  std::string line;
  std::getline(file, line);  // The sum over all cores.
  constexpr std::string_view kCorePrefix = "cpu";
  while (std::getline(file, line) && line.starts_with(kCorePrefix)) {
    std::size_t core_index = 0;
    std::int64_t user = 0, nice = 0, system = 0, idle = 0, iowait = 0, irq = 0, softirq = 0,
                 steal = 0;
    std::istringstream(line.substr(kCorePrefix.size())) >> core_index >> user >> nice >> system >>
        idle >> iowait >> irq >> softirq >> steal;
    if (!std::ranges::binary_search(core_indexes, core_index)) continue;
    const Duration busy_time = tick * (user + nice + system + irq + softirq + steal);
    usage.host_busy_time += busy_time;
    usage.host_total_time += busy_time + tick * (idle + iowait);
  }
  return usage;
}

Duration measure_concurrent_save(const std::filesystem::path& directory, std::size_t writer_count,
                                 ByteSpan contents) {
  const auto get_path = [&](std::size_t index) {
    return directory / ("save-" + std::to_string(index));
  };
  std::vector<std::future<void>> writers;
  // Declared after writers, so that an exception releases them before they are joined.
  std::promise<void> start_signal;
  const std::shared_future start = start_signal.get_future().share();
  for (std::size_t index = 0; index < writer_count; ++index) {
    writers.push_back(std::async(std::launch::async, [=] {
      start.get();
      write_synced_file(get_path(index), contents);
    }));
  }
  const TimePoint start_time = std::chrono::steady_clock::now();
  start_signal.set_value();
  for (std::future<void>& writer : writers) writer.get();
  const Duration time = std::chrono::steady_clock::now() - start_time;
  for (std::size_t index = 0; index < writer_count; ++index)
    std::filesystem::remove(get_path(index));
  return time;
}

}  // namespace blockrelay::testnet
