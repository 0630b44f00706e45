// A child process that cannot outlive its owner.
#pragma once

#include <sched.h>
#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/clock.h"

namespace blockrelay::testnet {

struct ProcessOptions {
  /// Starts with the path of the executable.
  std::vector<std::string> arguments;
  /// NAME=VALUE entries, which take precedence over the inherited environment.
  std::vector<std::string> environment;
  /// The output is appended to these files.
  std::string stdout_path = "/dev/null";
  std::string stderr_path = "/dev/null";
  /// /dev/null if absent.
  std::optional<int> stdin_descriptor;
  int niceness_increment = 0;
  /// If empty, the process inherits the cores and the cgroups.
  std::vector<std::size_t> core_indexes;
  std::string cgroup_path;
  /// Unless this is set, the kernel kills the process when the thread that started it ends.
  bool survives_parent = false;
};

/// The process has its own process group, so Ctrl-C reaches only the harness.
class ChildProcess {
 public:
  /// Throws std::system_error if the executable cannot be started.
  explicit ChildProcess(ProcessOptions options);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  /// Kills the process and waits for it.
  ~ChildProcess();

  void send_signal(int signal_number);
  /// Returns the status of waitpid, or std::nullopt if the process is still running at timeout.
  std::optional<int> wait_for_exit(Duration timeout);

  /// These return 0 once wait_for_exit has returned a status.
  Duration get_cpu_time() const;
  /// Sums the time that its current threads have been runnable without a core.
  Duration get_core_wait_time() const;
  std::uint64_t get_peak_rss_bytes() const;
  /// Counts what the process has written to a block device, directly or through the page cache.
  std::uint64_t get_written_bytes() const;

 private:
  pid_t pid_;
  std::optional<int> exit_status_;
};

cpu_set_t make_core_set(const std::vector<std::size_t>& core_indexes);

/// Returns text such as "exited with status 2".
std::string describe_exit_status(int status);

}  // namespace blockrelay::testnet
