#include "daemon/directory_owner.h"

#include <fcntl.h>
#include <grp.h>
#include <sys/stat.h>

#include <fmt/core.h>

#include "base/file_descriptor.h"
#include "base/input_error.h"
#include "daemon/data_directory.h"

namespace blockrelay {
namespace {

void drop_root_privileges(const std::string& data_directory) {
  struct stat directory {};
  if (geteuid() != 0 || stat(data_directory.c_str(), &directory) < 0 || directory.st_uid == 0) {
    return;
  }
  // Root's own node may be in another user's directory, such as a container's volume.
  const std::string key_path = data_directory + kNodeKeySuffix;
  if (struct stat key{}; lstat(key_path.c_str(), &key) == 0 && key.st_uid == 0) return;
  const std::string description = fmt::format("cannot switch to uid={} and gid={}, which own {}",
                                              directory.st_uid, directory.st_gid, data_directory);
  check_errno(setgroups(0, nullptr), description);
  check_errno(setgid(directory.st_gid), description);
  check_errno(setuid(directory.st_uid), description);
}

void check_file_owners(const std::string& data_directory) {
  const auto check_owner = [](const std::string& path, int access_mode) {
    struct stat status {};
    if (stat(path.c_str(), &status) == 0 && status.st_uid != geteuid() &&
        faccessat(AT_FDCWD, path.c_str(), access_mode, AT_EACCESS) < 0 && errno == EACCES) {
      throw InputError(fmt::format(
          "cannot access {0}: Permission denied; it belongs to uid={1}, so if the node's user is "
          "uid={2}, run `chown -RH {2} {0}` as root",
          path, status.st_uid, geteuid()));
    }
  };
  for (const std::string& path : get_secret_paths(data_directory)) check_owner(path, R_OK);
  for (const char* suffix : {"/blocks", "/index.sqlite", "/index.sqlite-wal"}) {
    check_owner(data_directory + suffix, R_OK | W_OK);
  }
}

}  // namespace

void switch_to_directory_owner(const std::string& data_directory) {
  drop_root_privileges(data_directory);
  check_file_owners(data_directory);
}

}  // namespace blockrelay
