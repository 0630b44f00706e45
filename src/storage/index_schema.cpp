#include "storage/index_schema.h"

#include <fmt/core.h>

#include "engine/held_log.h"

namespace blockrelay {
namespace {

// Statements name the states by these values.
static_assert(static_cast<int>(BlockState::kHeld) == 0 &&
              static_cast<int>(BlockState::kDelivered) == 1);

constexpr const char* kVersion1Schema = R"sql(
  -- Has one row from the first event on, so that a mistyped chain name can still be corrected.
  CREATE TABLE chain (chain_id BLOB NOT NULL);
  CREATE TABLE pruning (below_height INTEGER NOT NULL);
  INSERT INTO pruning VALUES (0);

  CREATE TABLE blocks (
    held_sequence INTEGER PRIMARY KEY,
    block_id BLOB NOT NULL UNIQUE,
    parent_id BLOB NOT NULL,
    height INTEGER NOT NULL,
    state INTEGER NOT NULL,
    outcome_sequence INTEGER,  -- The delivered or invalid event.
    list_bytes INTEGER NOT NULL,
    signed_header BLOB);       -- NULL after pruning.
  CREATE INDEX blocks_by_height ON blocks (height) WHERE signed_header IS NOT NULL;
  CREATE VIEW unpruned_blocks AS SELECT * FROM blocks
    WHERE signed_header IS NOT NULL AND height >= (SELECT below_height FROM pruning);
  CREATE VIEW newly_pruned_blocks AS SELECT * FROM blocks
    WHERE signed_header IS NOT NULL AND height < (SELECT below_height FROM pruning);

  -- AUTOINCREMENT preserves the greatest sequence in sqlite_sequence when its event is pruned.
  CREATE TABLE events (
    sequence INTEGER PRIMARY KEY AUTOINCREMENT,
    type INTEGER NOT NULL,
    held_sequence INTEGER NOT NULL);
  -- One row for each run of the node that appended an event. Never pruned.
  CREATE TABLE epochs (first_sequence INTEGER PRIMARY KEY, epoch INTEGER NOT NULL);

  CREATE TABLE records (name TEXT PRIMARY KEY, value BLOB NOT NULL);
)sql";

/// Only adds what follows from version 1's tables, and rewrites none of their rows.
constexpr const char* kVersion2Additions = R"sql(
  CREATE INDEX waiting_blocks ON blocks (parent_id) WHERE state = 0 AND signed_header IS NOT NULL;
  -- The cursor after each block. Never pruned.
  CREATE TABLE held_log (
    entry_count INTEGER PRIMARY KEY, digest INTEGER NOT NULL, held_sequence INTEGER NOT NULL);
  -- One row, with the fields of IndexTotals.
  CREATE TABLE totals (event_sequence, log_entry_count, log_digest, tip_height, tip_id, max_height,
    held_count, waiting_count, list_bytes);
  WITH tip AS (
    SELECT height, block_id FROM blocks WHERE state = 1
    ORDER BY height DESC, outcome_sequence LIMIT 1)
  INSERT INTO totals SELECT
    ifnull((SELECT seq FROM sqlite_sequence), 0), 0, 0,
    ifnull((SELECT height FROM tip), 0), ifnull((SELECT block_id FROM tip), zeroblob(32)),
    ifnull((SELECT max(height) FROM blocks), 0),
    count(*), ifnull(sum(state = 0), 0), ifnull(sum(list_bytes), 0) FROM unpruned_blocks;
)sql";

void upgrade_to_version_2(Database& database) {
  database.run_script(kVersion2Additions);
  IndexTotals totals = read_index_totals(database);
  Query blocks =
      database.start_query("SELECT held_sequence, block_id FROM blocks ORDER BY held_sequence");
  while (blocks.read_row()) {
    insert_log_entry(database, blocks.get_integer(0), blocks.get_hash(1), totals.log_end);
  }
  write_index_totals(database, totals);
}

}  // namespace

void upgrade_index(Database& database, std::uint64_t format_version) {
  database.run_transaction([&] {
    if (format_version < 1) database.run_script(kVersion1Schema);
    if (format_version < 2) upgrade_to_version_2(database);
    database.run_script(fmt::format("PRAGMA user_version = {}", kFormatVersion).c_str());
  });
}

IndexTotals read_index_totals(Database& database) {
  Query query = database.start_query("SELECT * FROM totals");
  if (!query.read_row())
    throw StorageError(fmt::format("the index has no totals; {}", kIndexRepairAdvice));
  return {.event_sequence = query.get_integer(0),
          .log_end = {query.get_integer(1), query.get_integer(2)},
          .tip = {query.get_integer(3), query.get_hash(4)},
          .max_height = query.get_integer(5),
          .held_count = query.get_integer(6),
          .waiting_count = query.get_integer(7),
          .list_bytes = query.get_integer(8)};
}

void write_index_totals(Database& database, const IndexTotals& totals) {
  database.run_update(
      "UPDATE totals SET event_sequence = ?, log_entry_count = ?, log_digest = ?, tip_height = ?,"
      " tip_id = ?, max_height = ?, held_count = ?, waiting_count = ?, list_bytes = ?",
      totals.event_sequence, totals.log_end.entry_count, totals.log_end.digest, totals.tip.height,
      totals.tip.block_id, totals.max_height, totals.held_count, totals.waiting_count,
      totals.list_bytes);
}

void insert_log_entry(Database& database, std::uint64_t held_sequence, const BlockId& block_id,
                      LogCursor& log_end) {
  log_end = advance_log_cursor(log_end, block_id);
  database.run_update("INSERT INTO held_log VALUES (?, ?, ?)", log_end.entry_count, log_end.digest,
                      held_sequence);
}

}  // namespace blockrelay
