#include "api/api_client.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "api/http_connection.h"
#include "base/input_error.h"
#include "node/data_directory.h"
#include "node/socket.h"
#include "node/whole_file.h"

namespace blockrelay {
namespace {

/// Exceeds both the comment interval of an event stream and the save of a large block.
constexpr timeval kClientTimeout{120};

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

[[noreturn]] void throw_error_response(int status, const std::string& body) {
  const auto response = nlohmann::json::parse(body, nullptr, false);
  const std::string message =
      response.contains("error") ? response["error"].value("message", "") : quote_text(body);
  throw std::runtime_error(fmt::format("{} (HTTP {})", message, status));
}

}  // namespace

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

NodeApiClient::NodeApiClient(const std::string& data_directory)
    : token_(load_api_token(data_directory)), address_(read_api_address(data_directory)) {}

void NodeApiClient::stream_response(
    const ApiCall& call, const std::function<void(std::string_view)>& handle_part) const {
  if (call.last_event_id.find_first_of("\r\n") != std::string::npos) {
    throw InputError(
        fmt::format("last_event_id={} has a line break", quote_text(call.last_event_id)));
  }
  const std::string head = fmt::format(
      "{} {} HTTP/1.1\r\nHost: {}\r\nAuthorization: Bearer {}\r\nContent-Length: {}\r\n{}\r\n",
      call.method, call.target, format_socket_address(address_), token_, call.body.size(),
      call.last_event_id.empty() ? "" : fmt::format("Last-Event-ID: {}\r\n", call.last_event_id));
  const UniqueDescriptor socket = connect_tcp_socket("the node's API", address_, kClientTimeout);
  const auto connection = create_client_connection(socket);
  connection->write_parts({to_byte_span(head), call.body});

  const int status = connection->read_head().status;
  const bool is_success = status / 100 == 2;
  std::string error_body;
  Bytes buffer(256 << 10);
  while (const std::size_t byte_count = connection->read_body(buffer)) {
    const std::string_view part(reinterpret_cast<const char*>(buffer.data()), byte_count);
    if (is_success) {
      handle_part(part);
    } else {
      error_body += part;
    }
  }
  if (!is_success) throw_error_response(status, error_body);
}

std::string NodeApiClient::request_bytes(const ApiCall& call) const {
  std::string body;
  stream_response(call, [&](std::string_view part) { body += part; });
  return body;
}

nlohmann::json NodeApiClient::request_json(const ApiCall& call) const {
  return nlohmann::json::parse(request_bytes(call));
}

}  // namespace blockrelay
