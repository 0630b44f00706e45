#include "base/cores.h"

#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <map>

#include "tests/support/temporary_directory.h"

namespace blockrelay {
namespace {

std::optional<double> read_quota_from(const std::string& memberships,
                                      const std::map<std::string, std::string>& cgroup_files) {
  const TemporaryDirectory root;
  const auto write_file = [&](const std::string& suffix, const std::string& text) {
    const std::filesystem::path path = root.get_path() + suffix;
    create_directories(path.parent_path());
    std::ofstream(path) << text << '\n';
  };
  write_file("/proc/self/cgroup", memberships);
  for (const auto& [name, text] : cgroup_files) write_file("/sys/fs/cgroup/" + name, text);
  return read_cpu_quota(root.get_path());
}

TEST(CpuQuota, IsTheLowestOfTheCgroupAndItsAncestors) {
  EXPECT_EQ(read_quota_from("0::/a/b/c", {{"a/cpu.max", "150000 100000"},
                                          {"a/b/cpu.max", "max 100000"},
                                          {"a/b/c/cpu.max", "400000 100000"}}),
            1.5);
  EXPECT_EQ(read_quota_from("0::/", {{"cpu.max", "50000 100000"}}), 0.5);
  EXPECT_EQ(read_quota_from("0::/", {{"cpu.max", "max 100000"}}), std::nullopt);
}

TEST(CpuQuota, ReadsVersion1InAContainer) {
  const std::string memberships = "3:cpuset:/\n2:cpu,cpuacct:/docker/1\n0::/";
  EXPECT_EQ(read_quota_from(memberships, {{"cpu/cpu.cfs_quota_us", "200000"},
                                          {"cpu/cpu.cfs_period_us", "100000"}}),
            2.0);
  EXPECT_EQ(read_quota_from(memberships,
                            {{"cpu/cpu.cfs_quota_us", "-1"}, {"cpu/cpu.cfs_period_us", "100000"}}),
            std::nullopt);
}

}  // namespace
}  // namespace blockrelay
