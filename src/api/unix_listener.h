// A listening Unix socket and its file.
#pragma once

#include "base/file_descriptor.h"

namespace blockrelay {

class UnixListener {
 public:
  /// Replaces a socket at path on which nobody listens, and fails for any other existing file. Like
  /// a loopback port, the socket admits every user who can reach it, so requests need a token.
  explicit UnixListener(std::string path);
  /// Removes the file.
  ~UnixListener();

  const UniqueDescriptor& get_socket() const { return socket_; }

 private:
  std::string path_;
  UniqueDescriptor socket_;
};

}  // namespace blockrelay
