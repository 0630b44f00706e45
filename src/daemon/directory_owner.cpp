#include "daemon/directory_owner.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <optional>

#include <fmt/core.h>

#include "base/input_error.h"
#include "daemon/data_directory.h"

namespace blockrelay {
namespace {

std::optional<uid_t> find_file_owner(const std::string& path) {
  struct stat status {};
  return lstat(path.c_str(), &status) == 0 ? std::optional(status.st_uid) : std::nullopt;
}

void check_use_by_root(const std::string& data_directory, DirectoryUse use) {
  // Root may have been running a node that another user initialized.
  if (find_file_owner(data_directory + "/index.sqlite") == 0U) return;
  std::vector<std::string> paths = get_secret_paths(data_directory);
  const auto has_owner = [](const std::string& path) { return find_file_owner(path).has_value(); };
  if (use == DirectoryUse::kInitialize && std::ranges::all_of(paths, has_owner) &&
      has_owner(get_config_path(data_directory))) {
    return;
  }
  paths.push_back(data_directory + "/index.sqlite");
  for (const std::string& path : paths) {
    if (const uid_t owner = find_file_owner(path).value_or(0); owner != 0) {
      throw InputError(fmt::format(
          "{0} belongs to uid={1}, which could not open the files that root creates; start the "
          "node's service, or repeat this command with `sudo -u '#{1}'`",
          path, owner));
    }
  }
}

void check_file_owners(const std::string& data_directory, DirectoryUse use) {
  const auto check_owner = [](const std::string& path, int access_mode) {
    const uid_t owner = find_file_owner(path).value_or(geteuid());
    if (owner != geteuid() && faccessat(AT_FDCWD, path.c_str(), access_mode, AT_EACCESS) < 0 &&
        errno == EACCES) {
      throw InputError(fmt::format(
          "cannot access {}: Permission denied; it belongs to uid={}, but the node runs as uid={}",
          path, owner, geteuid()));
    }
  };
  // init opens no other existing file, and a package upgrade runs it even on a node of root.
  if (use == DirectoryUse::kInitialize) return check_owner(data_directory + kNodeKeySuffix, R_OK);
  for (const std::string& path : get_secret_paths(data_directory)) check_owner(path, R_OK);
  for (const char* suffix : {"/blocks", "/index.sqlite", "/index.sqlite-wal"}) {
    check_owner(data_directory + suffix, R_OK | W_OK);
  }
}

}  // namespace

void check_directory_owner(const std::string& data_directory, DirectoryUse use) {
  if (geteuid() == 0) check_use_by_root(data_directory, use);
  check_file_owners(data_directory, use);
}

}  // namespace blockrelay
