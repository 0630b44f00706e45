#include "cli/client_commands.h"

#include <fmt/core.h>

#include <filesystem>
#include <nlohmann/json.hpp>
#include <set>

#include "base/server_sent_events.h"
#include "cli/block_archive.h"
#include "cli/command_files.h"
#include "cli/text_output.h"
#include "daemon/config.h"

namespace blockrelay {
namespace {

using nlohmann::json;

void print_result(const ClientArguments& arguments, const json& result,
                  std::string (*format_text)(const json&)) {
  write_standard_output(arguments.is_json ? result.dump(2) + "\n" : format_text(result));
}

/// Prints each warning that is not in printed_messages to stderr, and adds it.
void print_published_block(const ClientArguments& arguments, const json& block,
                           std::set<std::string>& printed_messages) {
  print_result(arguments, block, format_block_id_text);
  for (const json& warning : block.value("warnings", json::array())) {
    const std::string message = warning.at("message");
    if (printed_messages.insert(message).second)
      fmt::print(stderr, "blockrelay: warning: {}\n", message);
  }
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
std::string request_tip_id(NodeApiClient& client) {
  const json status = client.request_json({.target = "/v1/status"});
  if (status.at("ready") == false) {
    fmt::print(stderr,
               "blockrelay: warning: the node is not ready, so a block on its tip_height={} may "
               "compete with an existing block; --parent selects the parent\n",
               status.at("tip_height").dump());
  }
  return status.at("tip_id");
}

std::uint64_t compute_below_height(NodeApiClient& client, const ClientArguments& arguments) {
  if (arguments.below_height) return parse_unsigned("--below-height", *arguments.below_height);
  const std::uint64_t retained_count =
      parse_unsigned("--retain-height-count", arguments.retain_height_count.value());
  const json status = client.request_json({.target = "/v1/status"});
  if (status.at("finalized_id").is_null()) {
    throw InputError(
        "--retain-height-count needs a finalized block; the ledger or `blockrelay set-head "
        "--finalized` must report one");
  }
  const std::uint64_t finalized_height = status.at("finalized_height");
  return finalized_height - std::min(finalized_height, retained_count);
}

PageBuffer request_transaction_list(NodeApiClient& client, const json& block) {
  const Header header{.transaction_count = block.at("transaction_count"),
                      .transaction_bytes = block.at("transaction_bytes")};
  PageBuffer list(header.get_list_bytes());
  std::size_t offset = 0;
  const ApiCall call{.target = "/v1/blocks/" + block.value("block_id", "") + "/transactions"};
  client.stream_response(call, [&](std::string_view part) {
    check_range("response_bytes", offset + part.size(), 0, list.size());
    std::copy_n(to_byte_span(part).data(), part.size(), list.data() + offset);
    offset += part.size();
  });
  check_range("response_bytes", offset, list.size(), list.size());
  return list;
}

/// Adds path to the message of any error.
void read_archive(const std::string& path,
                  const std::function<void(ArchiveReader&)>& read_entries) {
  try {
    ArchiveReader reader(path);
    read_entries(reader);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(path + ": " + error.what());
  }
}

/// Returns false, and prints the reason to stderr, if the node refuses this particular block.
bool import_block(NodeApiClient& client, const ClientArguments& arguments, const std::string& path,
                  const SignedHeader& block, ByteSpan list,
                  std::set<std::string>& printed_messages) {
  const std::string target =
      fmt::format("/v1/blocks?header={}&signature={}", to_hex(serialize_header(block.header)),
                  to_hex(block.signature));
  try {
    print_published_block(arguments, client.request_json({"POST", target, list}), printed_messages);
    return true;
  } catch (const ApiResponseError& error) {
    constexpr unsigned kRefusalStatuses[] = {400, 409, 410};
    if (std::ranges::count(kRefusalStatuses, error.http_status) == 0) throw;
    fmt::print(stderr, "blockrelay: {}: cannot import block_id={}: {}\n", path,
               to_hex(block.block_id), error.what());
    return false;
  }
}

}  // namespace

void run_publish_command(const ClientArguments& arguments) {
  NodeApiClient client(arguments);
  const SharedBytes list = read_input_file(arguments.input_path, kMaxListBytes);
  const std::string parent_id =
      arguments.parent_id ? normalize_id("--parent", *arguments.parent_id) : request_tip_id(client);
  const json block = client.request_json(
      {.method = "POST", .target = "/v1/blocks?parent=" + parent_id, .body = list.bytes});
  std::set<std::string> printed_messages;
  print_published_block(arguments, block, printed_messages);
}

void run_status_command(const ClientArguments& arguments) {
  NodeApiClient client(arguments);
  json status = client.request_json({.target = "/v1/status"});
  if (!arguments.is_json)
    status["diagnostics"] = client.request_json({.target = "/v1/diagnostics"});
  print_result(arguments, status, format_status_text);
}

void run_peers_command(const ClientArguments& arguments) {
  NodeApiClient client(arguments);
  if (arguments.added_peer) {
    const PeerAddress address = parse_peer_address("--add", *arguments.added_peer);
    client.send_json("POST", "/v1/peers", {{"address", format_peer_address(address)}});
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
  NodeApiClient(arguments).stream_response(call, [&](std::string_view part) {
    for (const ServerSentEvent& event : parser.parse_part(part)) {
      const json object = make_event_object(event);
      write_standard_output(arguments.is_json ? object.dump() + "\n" : format_event_text(object));
    }
  });
  throw std::runtime_error("the node has stopped; resume with --last-event-id");
}

void run_get_block_command(const ClientArguments& arguments) {
  NodeApiClient client(arguments);
  const std::string target = "/v1/blocks/" + normalize_id("block_id", arguments.block_id);
  const std::uint64_t wait_s = parse_unsigned("--wait", arguments.wait_s);
  const json block = client.request_json(
      {.target = wait_s > 0 ? fmt::format("{}?wait_s={}", target, wait_s) : target});
  if (const auto& path = arguments.export_path ? arguments.export_path : arguments.output_path) {
    const auto get_bytes = [&](const char* key) { return parse_hex(key, block.value(key, "")); };
    const std::string prefix =
        arguments.export_path ? format_archive_prefix(get_bytes("header"), get_bytes("signature"))
                              : "";
    // The whole list arrives first, so that a failed request leaves an existing file intact.
    const PageBuffer list = request_transaction_list(client, block);
    write_output_file(*path, {to_byte_span(prefix), list.get_span()});
    if (path == "-") return;
  }
  print_result(arguments, block, format_block_text);
}

void run_import_command(const ClientArguments& arguments) {
  NodeApiClient client(arguments);
  // A parent must precede its children, and a shell sorts paths by name. A pipe can be read only
  // once, so it stays behind the preceding argument.
  std::multimap<std::uint64_t, std::string> paths_by_height;
  for (std::uint64_t height = 0; const std::string& path : arguments.archive_paths) {
    if (path != "-" && !std::filesystem::is_other(path)) {
      read_archive(path,
                   [&](ArchiveReader& reader) { height = reader.read_header()->header.height; });
    }
    paths_by_height.emplace(height, path);
  }
  std::set<std::string> printed_messages;
  std::size_t refused_count = 0;
  for (const auto& [height, path] : paths_by_height) {
    read_archive(path, [&, &path = path](ArchiveReader& reader) {
      while (const std::optional<SignedHeader> block = reader.read_header()) {
        const SharedBytes list = reader.read_list(block->header);
        refused_count +=
            !import_block(client, arguments, path, *block, list.bytes, printed_messages);
      }
    });
  }
  if (refused_count > 0) {
    throw std::runtime_error(fmt::format("the node refused {} of the blocks", refused_count));
  }
}

void run_side_blocks_command(const ClientArguments& arguments) {
  NodeApiClient client(arguments);
  json blocks = json::array();
  for (json cursor = "0"; !cursor.is_null();) {
    const json page =
        client.request_json({.target = "/v1/side-blocks?after=" + cursor.get<std::string>()});
    blocks.insert(blocks.end(), page.at("blocks").begin(), page.at("blocks").end());
    cursor = page.at("next_cursor");
  }
  print_result(arguments, {{"blocks", std::move(blocks)}}, format_side_blocks_text);
}

void run_set_head_command(const ClientArguments& arguments) {
  json body{{"head_id", normalize_id("head_id", arguments.block_id)}};
  if (arguments.finalized_id) {
    body["finalized_id"] = normalize_id("--finalized", *arguments.finalized_id);
  }
  print_result(arguments, NodeApiClient(arguments).send_json("PUT", "/v1/head", body),
               format_chain_text);
}

void run_reject_command(const ClientArguments& arguments) {
  const ApiCall call{
      .method = arguments.is_undo ? "DELETE" : "POST",
      .target = "/v1/blocks/" + normalize_id("block_id", arguments.block_id) + "/reject"};
  print_result(arguments, NodeApiClient(arguments).request_json(call), format_chain_text);
}

void run_prune_command(const ClientArguments& arguments) {
  NodeApiClient client(arguments);
  json body;
  if (arguments.undo_height) {
    body["from_height"] = parse_unsigned("--undo", *arguments.undo_height);
  } else {
    body["below_height"] = compute_below_height(client, arguments);
  }
  const std::string target = arguments.undo_height ? "/v1/prune/undo" : "/v1/prune";
  print_result(arguments, client.send_json("POST", target, body), format_prune_text);
}

}  // namespace blockrelay
