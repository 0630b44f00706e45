// The schema of the SQLite index, and its migration from earlier format versions.
#pragma once

#include "storage/database.h"

namespace blockrelay {

/// The format of the whole data directory, stored as the index's user_version.
constexpr std::uint64_t kFormatVersion = 5;

/// Raises the index from format_version to kFormatVersion in one transaction, so an interruption
/// leaves it unchanged. An empty database has version 0.
void upgrade_index(Database& database, std::uint64_t format_version);

}  // namespace blockrelay
