#include "daemon/daemon.h"

#include <malloc.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <system_error>

#include "base/memory_reservation.h"
#include "crypto/cpu_features.h"
#include "daemon/api_service.h"
#include "daemon/data_directory.h"
#include "daemon/metrics.h"
#include "daemon/signal_monitor.h"
#include "net/port_mapper.h"
#include "runtime/relay.h"
#include "runtime/version.h"

namespace blockrelay {
namespace {

void configure_process() {
  block_monitored_signals();
  // A closed log or a file size limit must fail the write instead of ending the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);
  if (rlimit limit; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }

  // By default glibc raises this threshold to 32 MiB, and each thread's arena then retains the
  // large buffers of past blocks (journal/dtls-and-sockets.md).
  mallopt(M_MMAP_THRESHOLD, 1 << 20);
  // An arena keeps room for a block's symbols. Growing or trimming it takes the address space lock,
  // for which the network thread would wait behind the workers' page faults.
  mallopt(M_TOP_PAD, 8 << 20);
  // Any thread can then reuse the pages that an earlier block or the prefaulter has touched.
  mallopt(M_ARENA_MAX, 1);
  mallopt(M_TRIM_THRESHOLD, kMinHeapTrimBytes);
}

/// Access by the group is how a ledger with another user shares a token.
void report_exposed_secrets(const NodeConfig& config, const Logger& logger) {
  std::vector<std::string> paths = get_secret_paths(config.data_directory);
  if (config.producer_key_path) paths.push_back(*config.producer_key_path);
  for (const std::string& path : paths) {
    struct stat status {};
    if (stat(path.c_str(), &status) < 0 || (status.st_mode & (S_IROTH | S_IWOTH)) == 0) continue;
    logger.write_log(LogSeverity::kWarning, "secret file is accessible to all users",
                     {{"path", path}, {"remedy", "chmod o-rw"}});
  }
}

void run_node(const NodeConfig& config, const NodeExtensions& extensions,
              const LogWriter& log_writer) {
  Logger logger(config.log_sink, config.log_level);
  SignalMonitor signal_monitor(logger, log_writer);
  report_exposed_secrets(config, logger);
  const ApiCredentials credentials = load_api_credentials(config.data_directory);
  Relay relay(config, extensions);
  const ApiService api_service(relay, config, credentials);
  relay.listen_on_tcp();
  std::jthread port_mapper;
  if (config.is_port_mapping_enabled)
    port_mapper = start_port_mapper(relay.get_listen_address(), logger);
  const SocketAddress api_address = api_service.get_address();
  logger.write_log(LogSeverity::kInfo, "node started",
                   {{"version", std::string(get_program_version())},
                    {"chain", config.chain},
                    {"node_id", to_hex(relay.get_node_id())},
                    {"listen", format_socket_address(relay.get_listen_address())},
                    {"api_listen", format_socket_address(api_address)},
                    {"tip_height", relay.get_status().tip.height},
                    {"simd_kernel", std::string(get_simd_kernel_name())}});
  if (get_address_scope(api_address.ip_address) != AddressScope::kLoopback) {
    logger.write_log(LogSeverity::kWarning,
                     "api_listen is not loopback, and the API is not encrypted");
  }
  signal_monitor.wait_for_stop_signal();
}

}  // namespace

void run_node_until_signal(NodeConfig config, const NodeExtensions& extensions) {
  configure_process();
  try {
    const LogWriter log_writer(config.log_format);
    config.log_sink = log_writer.get_sink();
    run_node(config, extensions, log_writer);
    if (!log_writer.flush_lines()) std::_Exit(0);
  } catch (const std::bad_alloc&) {
    throw std::runtime_error("out of memory; raise the memory limit of the process");
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::resource_unavailable_try_again) throw;
    throw std::runtime_error(
        std::string("out of memory or threads; raise those limits of the process: ") +
        error.what());
  }
}

}  // namespace blockrelay
