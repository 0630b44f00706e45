#include "daemon/address_file.h"

#include <sys/stat.h>

#include <filesystem>

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/input_error.h"
#include "base/whole_file.h"
#include "daemon/data_directory.h"
#include "runtime/relay.h"
#include "storage/file_system.h"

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
  } catch (const std::runtime_error& error) {
    relay.get_logger().write_log(
        LogSeverity::kWarning, "cannot write addresses.json; commands need --api-url",
        {{"reason", error.what()}, {"api_listen", format_socket_address(api_address)}});
  }
}

void AddressFile::withdraw_file() const {
  if (rename(path_.c_str(), spare_path_.c_str()) < 0) unlink(path_.c_str());
}

void AddressFile::write_file(std::string text) const {
  FileSystem& file_system = get_posix_file_system();
  const auto file = file_system.open_file(spare_path_, OpenMode::kReadWrite);
  check_errno(chmod(spare_path_.c_str(), 0600), "chmod");
  if (file->is_copy_on_write()) {
    // A full btrfs can overwrite only an extent without copy-on-write, and stores less than a
    // page in its metadata instead.
    file->set_size(0);
    file->disable_copy_on_write();
    file->allocate_space(PageBuffer::kPageBytes);
  }
  text.resize(std::max<std::size_t>(text.size(), file->get_size()), ' ');
  file->write_bytes(0, to_byte_span(text));
  file_system.rename_file(spare_path_, path_);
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
