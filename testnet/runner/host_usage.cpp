#include "testnet/runner/host_usage.h"

#include <unistd.h>

#include <fstream>
#include <future>
#include <sstream>

#include "testnet/driver/output_file.h"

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
  std::string label;
  std::int64_t user = 0, nice = 0, system = 0, idle = 0, iowait = 0, irq = 0, softirq = 0,
               steal = 0;
  std::ifstream("/proc/stat") >> label >> user >> nice >> system >> idle >> iowait >> irq >>
      softirq >> steal;
  const Duration tick = Duration(1s) / sysconf(_SC_CLK_TCK);
  const Duration busy_time = tick * (user + nice + system + irq + softirq + steal);
  return {.host_busy_time = busy_time,
          .host_total_time = busy_time + tick * (idle + iowait),
          .socket_drop_count = read_udp_drop_count()};
}

Duration measure_concurrent_save(const std::filesystem::path& directory, std::size_t writer_count,
                                 ByteSpan contents) {
  std::vector<std::future<void>> writers;
  // Declared after writers, so that an exception releases them before they are joined.
  std::promise<void> start_signal;
  const std::shared_future start = start_signal.get_future().share();
  for (std::size_t index = 0; index < writer_count; ++index) {
    writers.push_back(std::async(std::launch::async, [=] {
      start.get();
      write_synced_file(directory / ("save-" + std::to_string(index)), contents);
    }));
  }
  const TimePoint start_time = std::chrono::steady_clock::now();
  start_signal.set_value();
  for (std::future<void>& writer : writers) writer.get();
  return std::chrono::steady_clock::now() - start_time;
}

}  // namespace blockrelay::testnet
