// A running node's HTTP API: its tokens, its listening sockets and addresses.json.
#pragma once

#include "api/api_router.h"
#include "api/unix_listener.h"
#include "daemon/address_file.h"
#include "daemon/config.h"

namespace blockrelay {

/// Throws InputError for a missing or malformed token file.
ApiCredentials load_api_credentials(const std::string& data_directory);

class ApiService {
 public:
  /// Starts to serve. relay must outlive this object.
  ApiService(Relay& relay, const NodeConfig& config, ApiCredentials credentials);

  SocketAddress get_address() const;

 private:
  std::vector<const UniqueDescriptor*> list_listeners() const;

  UniqueDescriptor tcp_listener_;
  std::optional<UnixListener> unix_listener_;
  /// The file appears after the sockets accept connections, and before the first response.
  AddressFile address_file_;
  ApiRouter router_;
  HttpServer server_;
};

}  // namespace blockrelay
