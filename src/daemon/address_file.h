// The file through which clients find a running node.
#pragma once

#include "net/socket_address.h"

namespace blockrelay {

class Relay;

/// Reports a running node's bound addresses in its data directory, while this object exists. In
/// between, the file keeps its disk space under another name, for a startup on a full disk.
class AddressFile {
 public:
  /// Logs a warning if it cannot write the file.
  AddressFile(Relay& relay, const SocketAddress& api_address,
              const std::optional<std::string>& api_socket_path);
  AddressFile(const AddressFile&) = delete;
  ~AddressFile() { withdraw_file(); }

 private:
  void withdraw_file() const;
  void write_file(std::string text) const;

  std::string path_;
  std::string spare_path_;
};

/// Returns the device and inode numbers, in which a copy of a directory differs from the original.
std::string get_directory_id(const std::string& data_directory);
/// Throws InputError if data_directory has no such file, or a malformed one.
SocketAddress read_api_address(const std::string& data_directory);

}  // namespace blockrelay
