// The file through which clients find a running node.
#pragma once

#include "net/socket_address.h"

namespace blockrelay {

/// Reports a running node's bound addresses in its data directory, while this object exists.
class AddressFile {
 public:
  AddressFile(const std::string& data_directory, const NodeId& node_id,
              const SocketAddress& listen_address, const SocketAddress& api_address);
  AddressFile(const AddressFile&) = delete;
  ~AddressFile();

 private:
  std::string path_;
};

/// Throws InputError if data_directory has no such file, or a malformed one.
SocketAddress read_api_address(const std::string& data_directory);

}  // namespace blockrelay
