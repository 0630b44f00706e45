// The ledger's own names for pool transactions. docs/api.md has the rules.
#pragma once

#include <cstdint>

namespace blockrelay {

/// Zero stands for no handle.
using PoolHandle = std::uint64_t;

}  // namespace blockrelay
