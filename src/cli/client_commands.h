// The commands that are clients of a running node's API.
#pragma once

#include "cli/api_client.h"

namespace blockrelay {

/// The arguments of all client commands. Each command uses its own.
struct ClientArguments : ApiLocation {
  bool is_json = false;
  std::string input_path;
  std::vector<std::string> archive_paths;
  std::optional<std::string> output_path;
  std::optional<std::string> export_path;
  std::optional<std::string> parent_id;
  std::string block_id;
  std::string wait_s = "0";
  std::optional<std::string> finalized_id;
  bool is_undo = false;
  std::optional<std::string> below_height;
  std::optional<std::string> retain_height_count;
  std::optional<std::string> undo_height;
  std::optional<std::string> added_peer;
  std::optional<std::string> removed_peer;
  std::string from_height = "0";
  std::string last_event_id;
};

void run_status_command(const ClientArguments& arguments);
void run_peers_command(const ClientArguments& arguments);
void run_events_command(const ClientArguments& arguments);

void run_publish_command(const ClientArguments& arguments);
void run_import_command(const ClientArguments& arguments);
void run_get_block_command(const ClientArguments& arguments);
void run_side_blocks_command(const ClientArguments& arguments);

void run_set_head_command(const ClientArguments& arguments);
void run_reject_command(const ClientArguments& arguments);
void run_prune_command(const ClientArguments& arguments);

}  // namespace blockrelay
