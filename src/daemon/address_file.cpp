#include "daemon/address_file.h"

#include <unistd.h>

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/input_error.h"
#include "base/whole_file.h"
#include "daemon/data_directory.h"

namespace blockrelay {

AddressFile::AddressFile(const std::string& data_directory, const NodeId& node_id,
                         const SocketAddress& listen_address, const SocketAddress& api_address)
    : path_(get_addresses_path(data_directory)) {
  const nlohmann::json addresses{{"node_id", to_hex(node_id)},
                                 {"listen", format_socket_address(listen_address)},
                                 {"api_listen", format_socket_address(api_address)},
                                 {"pid", getpid()}};
  replace_file(path_, addresses.dump(2) + "\n");
}

AddressFile::~AddressFile() { unlink(path_.c_str()); }

SocketAddress read_api_address(const std::string& data_directory) {
  const std::string path = get_addresses_path(data_directory);
  if (!has_file(path)) {
    throw InputError(
        fmt::format("no node is running in {0}; start one with `blockrelay run --data-dir {0}`",
                    data_directory));
  }
  const auto addresses = nlohmann::json::parse(read_text_file(path), nullptr, false);
  const std::string text = addresses.is_object() ? addresses.value("api_listen", "") : "";
  return resolve_host(parse_host_port(path + ": api_listen", text)).front();
}

}  // namespace blockrelay
