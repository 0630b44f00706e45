#include "api/unix_listener.h"

#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>

#include "base/input_error.h"

namespace blockrelay {
namespace {

UniqueDescriptor create_unix_socket() {
  constexpr int kType = SOCK_STREAM | SOCK_CLOEXEC | SOCK_NONBLOCK;
  return UniqueDescriptor(check_errno(socket(AF_UNIX, kType, 0), "cannot create api_socket"));
}

}  // namespace

UnixListener::UnixListener(std::string path)
    : path_(std::move(path)), socket_(create_unix_socket()) {
  sockaddr_un address{.sun_family = AF_UNIX};
  check_range("api_socket length", path_.size(), 1, sizeof address.sun_path - 1);
  path_.copy(address.sun_path, path_.size());
  const auto* generic_address = reinterpret_cast<const sockaddr*>(&address);
  if (struct stat status; lstat(path_.c_str(), &status) == 0 && S_ISSOCK(status.st_mode)) {
    const UniqueDescriptor probe = create_unix_socket();
    if (connect(probe.get(), generic_address, sizeof address) < 0 && errno == ECONNREFUSED) {
      unlink(path_.c_str());
    }
  }
  const std::string description = "cannot bind api_socket=" + quote_text(path_);
  check_errno(bind(socket_.get(), generic_address, sizeof address), description);
  check_errno(chmod(path_.c_str(), 0666), description);
  check_errno(listen(socket_.get(), SOMAXCONN), description);
}

UnixListener::~UnixListener() { unlink(path_.c_str()); }

}  // namespace blockrelay
