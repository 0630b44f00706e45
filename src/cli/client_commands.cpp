#include "cli/client_commands.h"

#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "base/file_descriptor.h"
#include "base/server_sent_events.h"
#include "base/whole_file.h"
#include "cli/api_client.h"
#include "cli/text_output.h"
#include "daemon/config.h"

namespace blockrelay {
namespace {

using nlohmann::json;

void write_stream(std::FILE* stream, const std::string& path, std::string_view text) {
  if (stream == nullptr || std::fwrite(text.data(), 1, text.size(), stream) != text.size() ||
      std::fflush(stream) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write " + path);
  }
}

void print_result(const ClientArguments& arguments, const json& result,
                  std::string (*format_text)(const json&)) {
  write_standard_output(arguments.is_json ? result.dump(2) + "\n" : format_text(result));
}

/// Validates an ID before it becomes part of a request target.
std::string normalize_id(std::string_view field_name, std::string_view text) {
  return to_hex(parse_hex_array<32>(field_name, text));
}

json make_event_object(const ServerSentEvent& event) {
  json object = json::parse(event.data);
  object["id"] = event.id;
  object["event"] = event.type;
  return object;
}

/// Warns on stderr if the node is not ready, because its tip may then be behind the network's.
std::string request_tip_id(const NodeApiClient& client) {
  const json status = client.request_json({.target = "/v1/status"});
  if (status.at("ready") == false) {
    fmt::print(stderr,
               "blockrelay: warning: the node is not ready, so a block on its tip_height={} may "
               "compete with an existing block; --parent selects the parent\n",
               status.at("tip_height").dump());
  }
  return status.at("tip_id");
}

}  // namespace

void write_standard_output(std::string_view text) { write_stream(stdout, "standard output", text); }

void run_publish_command(const ClientArguments& arguments) {
  const NodeApiClient client(arguments.data_directory);
  const std::string list = arguments.input_path == "-"
                               ? read_descriptor(STDIN_FILENO, "standard input", kMaxListBytes)
                               : read_whole_file(arguments.input_path, kMaxListBytes);
  const std::string parent_id =
      arguments.parent_id ? normalize_id("--parent", *arguments.parent_id) : request_tip_id(client);
  const json block = client.request_json(
      {.method = "POST", .target = "/v1/blocks?parent=" + parent_id, .body = to_byte_span(list)});
  print_result(arguments, block,
               [](const json& block) { return block.value("block_id", "") + "\n"; });
}

void run_status_command(const ClientArguments& arguments) {
  const NodeApiClient client(arguments.data_directory);
  json status = client.request_json({.target = "/v1/status"});
  if (!arguments.is_json)
    status["diagnostics"] = client.request_json({.target = "/v1/diagnostics"});
  print_result(arguments, status, format_status_text);
}

void run_peers_command(const ClientArguments& arguments) {
  const NodeApiClient client(arguments.data_directory);
  if (arguments.added_peer) {
    const PeerAddress address = parse_peer_address("--add", *arguments.added_peer);
    const std::string body = json{{"address", format_peer_address(address)}}.dump();
    client.request_bytes({.method = "POST", .target = "/v1/peers", .body = to_byte_span(body)});
  }
  if (arguments.removed_peer) {
    const std::string node_id = normalize_id("--remove", *arguments.removed_peer);
    client.request_bytes({.method = "DELETE", .target = "/v1/peers/" + node_id});
  }
  print_result(arguments, client.request_json({.target = "/v1/peers"}), format_peers_text);
}

void run_events_command(const ClientArguments& arguments) {
  const ApiCall call{.target = fmt::format("/v1/events?from_height={}",
                                           parse_unsigned("--from-height", arguments.from_height)),
                     .last_event_id = arguments.last_event_id};
  ServerSentEventParser parser;
  NodeApiClient(arguments.data_directory).stream_response(call, [&](std::string_view part) {
    for (const ServerSentEvent& event : parser.parse_part(part)) {
      const json object = make_event_object(event);
      write_standard_output(arguments.is_json ? object.dump() + "\n" : format_event_text(object));
    }
  });
  throw std::runtime_error("the node has stopped; resume with --last-event-id");
}

void run_get_block_command(const ClientArguments& arguments) {
  const NodeApiClient client(arguments.data_directory);
  const std::string target = "/v1/blocks/" + normalize_id("block_id", arguments.block_id);
  const json block = client.request_json({.target = target});
  if (const std::optional<std::string>& path = arguments.output_path) {
    const std::string list = client.request_bytes({.target = target + "/transactions"});
    if (path == "-") return write_standard_output(list);
    const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path->c_str(), "wb"),
                                                               std::fclose);
    write_stream(file.get(), *path, list);
  }
  print_result(arguments, block, format_block_text);
}

}  // namespace blockrelay
