// The commands that are clients of a running node's API.
#pragma once

#include <optional>
#include <string>

namespace blockrelay {

/// The arguments of all client commands. Each command uses its own.
struct ClientArguments {
  std::string data_directory;
  bool is_json = false;
  std::string input_path;
  std::optional<std::string> output_path;
  std::optional<std::string> parent_id;
  std::string block_id;
  std::optional<std::string> added_peer;
  std::optional<std::string> removed_peer;
  std::string from_height = "0";
  std::string last_event_id;
};

void run_publish_command(const ClientArguments& arguments);
void run_status_command(const ClientArguments& arguments);
void run_peers_command(const ClientArguments& arguments);
void run_events_command(const ClientArguments& arguments);
void run_get_block_command(const ClientArguments& arguments);

/// Writes and flushes text. Throws std::system_error.
void write_standard_output(std::string_view text);

}  // namespace blockrelay
