// The schema of the SQLite index, and its migration from earlier format versions.
#pragma once

#include "storage/database.h"

namespace blockrelay {

/// The format of the whole data directory, stored as the index's user_version.
constexpr std::uint64_t kFormatVersion = 5;

/// The resolved path of the data directory that last opened the commit log.
constexpr std::string_view kOwnerRecord = "owner";
/// The next startup adds the block files that have no record, if this record is not empty.
constexpr std::string_view kAdoptionRecord = "adopts_files";

/// Raises the index from format_version to kFormatVersion, in the caller's transaction. An empty
/// database has version 0.
void upgrade_index(Database& database, std::uint64_t format_version);

}  // namespace blockrelay
