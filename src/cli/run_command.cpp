#include "cli/run_command.h"

#include <malloc.h>

#include <csignal>

#include "api/api_router.h"
#include "cli/address_file.h"
#include "crypto/cpu_features.h"
#include "node/buffer_prefaulter.h"
#include "node/data_directory.h"
#include "node/node.h"
#include "node/version.h"

namespace blockrelay {

void run_node_until_signal(const NodeConfig& config, const NodeExtensions& extensions) {
  // Every thread inherits this mask, so only sigwait receives the signals.
  sigset_t stop_signals;
  sigemptyset(&stop_signals);
  sigaddset(&stop_signals, SIGINT);
  sigaddset(&stop_signals, SIGTERM);
  pthread_sigmask(SIG_BLOCK, &stop_signals, nullptr);
  // A closed log or a file size limit must fail the write instead of ending the process.
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);

  // By default glibc raises this threshold to 32 MiB, and each thread's arena then retains the
  // large buffers of past blocks (journal/dtls-and-sockets.md).
  mallopt(M_MMAP_THRESHOLD, 1 << 20);
  // An arena keeps room for a block's symbols. Growing or trimming it takes the address space lock,
  // for which the network thread would wait behind the workers' page faults.
  mallopt(M_TOP_PAD, 8 << 20);

  const LogWriter log_writer(config.log_level, config.log_format);
  const std::string token = load_api_token(config.data_directory);
  Node node(config, extensions);
  const std::jthread buffer_prefaulter = start_buffer_prefaulter(node);
  UniqueDescriptor api_socket =
      listen_on_tcp_socket("api_listen", resolve_host(config.api_listen).front());
  const SocketAddress api_address = get_bound_address(api_socket);
  // The file appears after the socket accepts connections, and before the first response.
  const AddressFile address_file(config.data_directory, node.get_node_id(),
                                 node.get_listen_address(), api_address);
  ApiRouter router(node, token);
  HttpServer server(std::move(api_socket), router);
  write_log(LogSeverity::kInfo, "node started",
            {{"version", std::string(get_program_version())},
             {"chain", config.chain},
             {"node_id", to_hex(node.get_node_id())},
             {"listen", format_socket_address(node.get_listen_address())},
             {"api_listen", format_socket_address(api_address)},
             {"tip_height", node.get_status().tip.height},
             {"simd_kernel", std::string(get_simd_kernel_name())}});
  if (get_address_scope(api_address.ip_address) != AddressScope::kLoopback) {
    write_log(LogSeverity::kWarning, "api_listen is not loopback, and the API is not encrypted");
  }

  int signal_number = 0;
  sigwait(&stop_signals, &signal_number);
  write_log(LogSeverity::kInfo, "node stopping",
            {{"signal", signal_number == SIGINT ? "SIGINT" : "SIGTERM"}});
}

}  // namespace blockrelay
