// The versions of the program and of its protocol.
#pragma once

#include <string_view>

namespace blockrelay {

/// Nodes connect only if this value is equal. Increment it for any incompatible protocol change.
constexpr int kWireVersion = 1;

constexpr std::string_view get_program_version() { return BLOCKRELAY_VERSION; }

}  // namespace blockrelay
