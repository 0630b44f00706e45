// The readable forms of API responses.
#pragma once

#include <nlohmann/json_fwd.hpp>

namespace blockrelay {

/// status also has the response of /v1/diagnostics, under the key "diagnostics".
std::string format_status_text(const nlohmann::json& status);
std::string format_peers_text(const nlohmann::json& response);
std::string format_block_text(const nlohmann::json& block);
std::string format_block_id_text(const nlohmann::json& block);
std::string format_side_blocks_text(const nlohmann::json& response);
/// Has a row for each of the tip, the head and the finalized block that response names.
std::string format_chain_text(const nlohmann::json& response);
std::string format_prune_text(const nlohmann::json& response);
std::string format_event_text(const nlohmann::json& event);

}  // namespace blockrelay
