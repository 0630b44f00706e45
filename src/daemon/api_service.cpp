#include "daemon/api_service.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "daemon/data_directory.h"
#include "daemon/metrics.h"
#include "net/socket.h"
#include "runtime/relay.h"

namespace blockrelay {
namespace {

UniqueDescriptor create_tcp_listener(const HostPort& api_listen) {
  UniqueDescriptor socket = listen_on_tcp_socket("api_listen", resolve_host(api_listen).front());
  set_socket_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);  // Accepted sockets inherit it.
  return socket;
}

}  // namespace

ApiCredentials load_api_credentials(const std::string& data_directory) {
  ApiCredentials credentials{.token = load_api_token(data_directory),
                             .read_only_token = load_read_only_api_token(data_directory),
                             .directory_id = get_directory_id(data_directory)};
  if (credentials.read_only_token == credentials.token) {
    throw InputError("api-read.token must differ from api.token in " + data_directory);
  }
  return credentials;
}

ApiService::ApiService(Relay& relay, const NodeConfig& config, ApiCredentials credentials)
    : tcp_listener_(create_tcp_listener(config.api_listen)),
      unix_listener_(config.api_socket_path),
      address_file_(relay, get_address(), config.api_socket_path),
      router_(relay, format_metrics, std::move(credentials)),
      server_(list_listeners(), router_, relay.get_logger()) {}

SocketAddress ApiService::get_address() const { return get_bound_address(tcp_listener_); }

std::vector<const UniqueDescriptor*> ApiService::list_listeners() const {
  if (unix_listener_) return {&tcp_listener_, &unix_listener_->get_socket()};
  return {&tcp_listener_};
}

}  // namespace blockrelay
