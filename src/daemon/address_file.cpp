#include "daemon/address_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <filesystem>

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/input_error.h"
#include "base/whole_file.h"
#include "daemon/data_directory.h"
#include "runtime/relay.h"

namespace blockrelay {

AddressFile::AddressFile(Relay& relay, const SocketAddress& api_address,
                         const std::optional<std::string>& api_socket_path)
    : path_(get_addresses_path(relay.get_config().data_directory)), spare_path_(path_ + ".spare") {
  nlohmann::json addresses{{"node_id", to_hex(relay.get_node_id())},
                           {"listen", format_socket_address(relay.get_listen_address())},
                           {"api_listen", format_socket_address(api_address)},
                           {"pid", getpid()}};
  if (api_socket_path) addresses["api_socket"] = std::filesystem::absolute(*api_socket_path);
  withdraw_file();
  try {
    write_file(addresses.dump(2, ' ', false, nlohmann::json::error_handler_t::replace) + "\n");
  } catch (const std::system_error& error) {
    relay.get_logger().write_log(
        LogSeverity::kWarning, "cannot write addresses.json; commands need --api-url",
        {{"reason", error.what()}, {"api_listen", format_socket_address(api_address)}});
  }
}

void AddressFile::withdraw_file() const {
  if (rename(path_.c_str(), spare_path_.c_str()) < 0) unlink(path_.c_str());
}

void AddressFile::write_file(std::string_view text) const {
  const UniqueDescriptor file(
      check_errno(open(spare_path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), "open"));
  for (std::string_view rest = text; !rest.empty();) {
    rest.remove_prefix(check_errno(write(file.get(), rest.data(), rest.size()), "write"));
  }
  check_errno(ftruncate(file.get(), std::ssize(text)), "ftruncate");
  check_errno(rename(spare_path_.c_str(), path_.c_str()), "rename");
}

std::string get_directory_id(const std::string& data_directory) {
  struct stat status {};
  check_errno(stat(data_directory.c_str(), &status), "cannot access " + data_directory);
  return fmt::format("{}:{}", status.st_dev, status.st_ino);
}

SocketAddress read_api_address(const std::string& data_directory) {
  const std::string path = get_addresses_path(data_directory);
  // The file is not synced, so a power loss can leave it empty.
  if (!has_file(path) || std::filesystem::is_empty(path)) {
    throw InputError(
        fmt::format("no node is running in {0}, or it is still starting; start one with its "
                    "service or `blockrelay run --data-dir {0}`",
                    data_directory));
  }
  const auto addresses = nlohmann::json::parse(read_text_file(path), nullptr, false);
  const std::string text = addresses.contains("api_listen") && addresses["api_listen"].is_string()
                               ? addresses.value("api_listen", "")
                               : "";
  return resolve_host(parse_host_port(path + ": api_listen", text)).front();
}

}  // namespace blockrelay
