#include "testnet/runner/node_disks.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <cmath>

#include "base/input_error.h"
#include "base/whole_file.h"
#include "testnet/runner/host_usage.h"

namespace blockrelay::testnet {
namespace {

constexpr const char* kBlkioPath = "/sys/fs/cgroup/blkio";
/// The disk's rate is the best of a few attempts to write what the nodes may in this time.
constexpr double kDiskProbeSeconds = 0.25;
constexpr double kMaxDiskProbeBytes = 512e6;
constexpr std::size_t kDiskProbeAttemptCount = 3;

/// Returns "MAJOR:MINOR" of the whole disk, because the controller refuses a partition.
std::string find_disk_number(const std::filesystem::path& directory) {
  struct stat status {};
  check_errno(stat(directory.c_str(), &status), directory);
  const std::string device_path =
      fmt::format("/sys/dev/block/{}:{}", major(status.st_dev), minor(status.st_dev));
  if (!has_file(device_path)) {
    throw InputError("machine.disk_mb_per_s needs an --output-dir on a block device");
  }
  const std::string number = read_whole_file(
      device_path + (has_file(device_path + "/partition") ? "/../dev" : "/dev"), SIZE_MAX);
  return number.substr(0, number.find('\n'));
}

void check_disk_rate(const std::filesystem::path& directory, std::size_t node_count,
                     double required_rate) {
  const Bytes contents(std::min(kMaxDiskProbeBytes, required_rate * kDiskProbeSeconds) / node_count,
                       1);
  double rate = 0;
  for (std::size_t attempt = 0; attempt < kDiskProbeAttemptCount; ++attempt) {
    const Duration time = measure_concurrent_save(directory, node_count, contents);
    rate = std::max(rate, node_count * contents.size() / to_seconds(time));
    if (rate >= required_rate) return;
  }
  throw InputError(fmt::format(
      "machine.disk_mb_per_s needs {:.0f} MB/s for the {} nodes of this host, but the disk of "
      "--output-dir wrote {:.0f} MB/s; use more --hosts, a lower network.node_count or `simulate`",
      required_rate / 1e6, node_count, rate / 1e6));
}

}  // namespace

NodeDisks::NodeDisks(const Plan& plan, std::span<const NodeIndex> nodes,
                     const std::filesystem::path& data_directory) {
  if (!plan.scenario.machine.disk_mb_per_s) return;
  if (access(kBlkioPath, W_OK) != 0) {
    throw InputError(fmt::format(
        "machine.disk_mb_per_s needs root and the cgroup version 1 controller at {}", kBlkioPath));
  }
  const std::string disk_number = find_disk_number(data_directory);
  cgroup_directory_.emplace(kBlkioPath, ScratchDirectory::Kind::kCgroup);
  double total_rate = 0;
  for (const NodeIndex node : nodes) {
    const double rate = plan.get_disk_write_rate(node).value();
    total_rate += rate;
    std::filesystem::create_directory(get_cgroup_path(node));
    const std::string path = get_cgroup_path(node) + "/blkio.throttle.write_bps_device";
    const std::string limit = fmt::format("{} {}", disk_number, std::llround(rate));
    const UniqueDescriptor file(check_errno(open(path.c_str(), O_WRONLY | O_CLOEXEC), path));
    check_errno(write(file.get(), limit.data(), limit.size()), path);
  }
  check_disk_rate(data_directory, nodes.size(), total_rate);
}

std::string NodeDisks::get_cgroup_path(NodeIndex node) const {
  return cgroup_directory_ ? cgroup_directory_->get_path() / std::to_string(node) : "";
}

}  // namespace blockrelay::testnet
