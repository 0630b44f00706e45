// The readable form of report.json.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace blockrelay::testnet {

/// report must not have been serialized, which turns both infinity and NaN into null.
std::string format_summary(const nlohmann::ordered_json& report);

}  // namespace blockrelay::testnet
