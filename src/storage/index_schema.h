// The schema of the SQLite index, and its migration from earlier format versions.
#pragma once

#include "index/block_store.h"
#include "storage/database.h"

namespace blockrelay {

/// The format of the whole data directory, stored as the index's user_version.
constexpr std::uint64_t kFormatVersion = 2;

/// Raises the index from format_version to kFormatVersion in one transaction, so an interruption
/// leaves it unchanged. An empty database has version 0.
void upgrade_index(Database& database, std::uint64_t format_version);

IndexTotals read_index_totals(Database& database);
void write_index_totals(Database& database, const IndexTotals& totals);
/// Appends a block to the held log, and advances log_end.
void insert_log_entry(Database& database, std::uint64_t held_sequence, const BlockId& block_id,
                      LogCursor& log_end);

}  // namespace blockrelay
