#include "testnet/runner/child_process.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/file_descriptor.h"
#include "testnet/emulator/posix_clock.h"

namespace blockrelay::testnet {
namespace {

constexpr int kExecFailureStatus = 127;

int open_file(const std::string& path, int flags) {
  return check_errno(open(path.c_str(), flags | O_CLOEXEC, 0600), path);
}

std::uint64_t read_process_field(pid_t pid, std::string_view file_name, std::string_view label) {
  std::ifstream file(fmt::format("/proc/{}/{}", pid, file_name));
  for (std::string word; file >> word && word != label;) continue;
  std::uint64_t value = 0;
  file >> value;
  return value;
}

std::vector<char*> to_pointers(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (std::string& text : strings) pointers.push_back(text.data());
  pointers.push_back(nullptr);
  return pointers;
}

/// posix_spawn cannot set the parent-death signal, and fork would stall the emulator's threads
/// while it copies the page tables. The child of vfork makes only system calls.
[[gnu::noinline]] pid_t spawn_process(char* const* arguments, char* const* environment,
                                      const std::array<int, 3>& descriptors, int cgroup_descriptor,
                                      const ProcessOptions& options) {
  const cpu_set_t cores = make_core_set(options.core_indexes);
  const pid_t parent_pid = getpid();
  const pid_t pid = vfork();
  if (pid != 0) return pid;
  prctl(PR_SET_PDEATHSIG, options.survives_parent ? 0UL : SIGKILL);
  if (getppid() != parent_pid) _exit(kExecFailureStatus);
  setpgid(0, 0);
  if (CPU_COUNT(&cores) > 0 && sched_setaffinity(0, sizeof cores, &cores) != 0)
    _exit(kExecFailureStatus);
  if (cgroup_descriptor >= 0 && write(cgroup_descriptor, "0", 1) != 1) _exit(kExecFailureStatus);
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + options.niceness_increment);
  dup2(descriptors[0], STDIN_FILENO);
  dup2(descriptors[1], STDOUT_FILENO);
  dup2(descriptors[2], STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  execve(arguments[0], arguments, environment);
  _exit(kExecFailureStatus);
}

}  // namespace

ChildProcess::ChildProcess(ProcessOptions options) {
  const std::string& executable = options.arguments.at(0);
  check_errno(access(executable.c_str(), X_OK), "cannot run " + executable);
  for (char** entry = environ; *entry; ++entry) options.environment.emplace_back(*entry);
  const UniqueDescriptor null_input(open_file("/dev/null", O_RDONLY));
  const UniqueDescriptor output(open_file(options.stdout_path, O_WRONLY | O_CREAT | O_APPEND));
  const UniqueDescriptor errors(open_file(options.stderr_path, O_WRONLY | O_CREAT | O_APPEND));
  const std::array descriptors{options.stdin_descriptor.value_or(null_input.get()), output.get(),
                               errors.get()};
  std::optional<UniqueDescriptor> cgroup;
  if (!options.cgroup_path.empty())
    cgroup.emplace(open_file(options.cgroup_path + "/cgroup.procs", O_WRONLY));
  pid_ = check_errno(
      spawn_process(to_pointers(options.arguments).data(), to_pointers(options.environment).data(),
                    descriptors, cgroup ? cgroup->get() : -1, options),
      "vfork");
}

ChildProcess::~ChildProcess() {
  send_signal(SIGKILL);
  if (!exit_status_) TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

void ChildProcess::send_signal(int signal_number) {
  if (!exit_status_) kill(pid_, signal_number);
}

std::optional<int> ChildProcess::wait_for_exit(Duration timeout) {
  const TimePoint deadline = std::chrono::steady_clock::now() + timeout;
  while (!exit_status_) {
    if (int status = 0; waitpid(pid_, &status, WNOHANG) == pid_) exit_status_ = status;
    if (exit_status_ || std::chrono::steady_clock::now() >= deadline) break;
    std::this_thread::sleep_for(1ms);
  }
  return exit_status_;
}

Duration ChildProcess::get_cpu_time() const {
  clockid_t clock{};
  return exit_status_ || clock_getcpuclockid(pid_, &clock) != 0 ? 0s : read_cpu_clock(clock);
}

Duration ChildProcess::get_core_wait_time() const {
  if (exit_status_) return 0s;
  Duration total{};
  std::error_code ignored_error;
  for (const auto& task :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid_), ignored_error)) {
    std::int64_t running_ns = 0, waiting_ns = 0;
    std::ifstream(task.path() / "schedstat") >> running_ns >> waiting_ns;
    total += std::chrono::nanoseconds(waiting_ns);
  }
  return total;
}

// ru_maxrss would include the harness's memory, which the child shared until execve.
std::uint64_t ChildProcess::get_peak_rss_bytes() const {
  return exit_status_ ? 0 : read_process_field(pid_, "status", "VmHWM:") << 10;
}

std::uint64_t ChildProcess::get_written_bytes() const {
  return exit_status_ ? 0 : read_process_field(pid_, "io", "write_bytes:");
}

cpu_set_t make_core_set(const std::vector<std::size_t>& core_indexes) {
  cpu_set_t cores{};
  for (const std::size_t index : core_indexes) CPU_SET(index, &cores);
  return cores;
}

std::string describe_exit_status(int status) {
  return WIFEXITED(status) ? fmt::format("exited with status {}", WEXITSTATUS(status))
                           : fmt::format("was terminated by signal {} ({})", WTERMSIG(status),
                                         strsignal(WTERMSIG(status)));
}

}  // namespace blockrelay::testnet
