// The table of where a block's time goes, as text.
#pragma once

#include "testnet/report/json.h"

namespace blockrelay::testnet {

/// Describes the published block with the median t95. Returns an empty string if there is none.
std::string format_time_table(const Json& blocks);

}  // namespace blockrelay::testnet
