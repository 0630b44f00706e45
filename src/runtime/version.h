// The version of the program.
#pragma once

#include <string_view>

namespace blockrelay {

constexpr std::string_view get_program_version() { return BLOCKRELAY_VERSION; }

}  // namespace blockrelay
