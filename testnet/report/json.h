// The JSON conventions of report.json and history.jsonl. Only this directory includes this header.
#pragma once

#include <nlohmann/json.hpp>

namespace blockrelay::testnet {

/// Serializes an infinite number or a NaN as null.
using Json = nlohmann::ordered_json;

/// Replaces invalid UTF-8, which a node's error message may contain.
inline std::string serialize_json(const Json& value, int indent = -1) {
  return value.dump(indent, ' ', false, Json::error_handler_t::replace);
}

}  // namespace blockrelay::testnet
