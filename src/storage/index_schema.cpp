#include "storage/index_schema.h"

#include <fmt/core.h>

#include "index/held_log.h"
#include "storage/index_rows.h"

namespace blockrelay {
namespace {

constexpr const char* kVersion1Schema = R"sql(
  -- Has one row from the first header on, so that a mistyped chain name can still be corrected.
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

/// Rewrites no row of blocks either.
constexpr const char* kVersion3Additions = R"sql(
  CREATE TABLE decisions (
    root_height, root_id, head_height, head_id, finalized_height, finalized_id);
  INSERT INTO decisions DEFAULT VALUES;
  CREATE INDEX blocks_by_parent ON blocks (parent_id);
  -- The BlockMark bits of the blocks that have any. In a table of their own, a rejection or a
  -- reorganisation writes one page for 400 blocks instead of one for 11.
  CREATE TABLE marks (held_sequence INTEGER PRIMARY KEY, flags INTEGER NOT NULL);
  CREATE INDEX rejected_contents ON marks (held_sequence) WHERE flags & 6 = 2;
  WITH RECURSIVE main_chain (held_sequence, parent_id, height) AS (
    SELECT held_sequence, parent_id, height FROM blocks WHERE block_id = (SELECT tip_id FROM totals)
    UNION ALL SELECT blocks.held_sequence, blocks.parent_id, blocks.height
      FROM main_chain JOIN blocks ON block_id = main_chain.parent_id)
  INSERT INTO marks SELECT held_sequence, 1 FROM blocks
    WHERE held_sequence NOT IN (SELECT held_sequence FROM main_chain)
    -- The blocks that were delivered below a later checkpoint count as its ancestors.
    AND NOT (state = 1 AND height < (SELECT ifnull(min(height), 0) - 1 FROM main_chain));

  DROP VIEW unpruned_blocks;
  DROP VIEW newly_pruned_blocks;
  CREATE VIEW block_rows AS
    SELECT blocks.*, ifnull(flags, 0) AS flags, (SELECT below_height FROM pruning) AS prune_height
    FROM blocks LEFT JOIN marks USING (held_sequence);
  -- The unary plus keeps the query planner from scanning a range of heights.
  CREATE VIEW stored_blocks AS SELECT * FROM block_rows
    WHERE signed_header IS NOT NULL AND flags & 6 = 0 AND +height >= prune_height;
)sql";

constexpr const char* kVersion4Additions = R"sql(
  CREATE TABLE refused_blocks (
    block_id BLOB PRIMARY KEY, parent_id BLOB NOT NULL, height INTEGER NOT NULL) WITHOUT ROWID;
  CREATE INDEX refused_blocks_by_parent ON refused_blocks (parent_id);
  ALTER TABLE decisions ADD COLUMN max_refused_height DEFAULT 0;
  -- A refused block has no events, and is marked as a side block that is rejected and deleted.
  CREATE VIEW known_rows AS SELECT * FROM block_rows UNION ALL
    SELECT 0, block_id, parent_id, height, 0, NULL, 0, NULL, 7, 0 FROM refused_blocks;
  -- These cursors may have passed refused blocks, of which version 3 kept no record.
  DELETE FROM records WHERE CAST(name AS TEXT) = 'peer_cursors';
)sql";

constexpr const char* kVersion5Additions = R"sql(
  -- The header tree, in the order of the header log. Never pruned.
  CREATE TABLE headers (
    entry_count INTEGER PRIMARY KEY,
    digest INTEGER NOT NULL,
    block_id BLOB NOT NULL UNIQUE,
    parent_id BLOB NOT NULL,
    height INTEGER NOT NULL,
    status INTEGER NOT NULL,  -- 0 pending, 1 rejected, 2 described by its row in blocks.
    signed_header BLOB);      -- NULL if an earlier version has discarded it.
  INSERT INTO headers SELECT NULL, 0, block_id, parent_id, height, 1 + (held_sequence != 0),
    signed_header FROM known_rows ORDER BY height, held_sequence;
  CREATE INDEX headers_by_height ON headers (height);
  CREATE INDEX pending_headers ON headers (height) WHERE status = 0;
  CREATE INDEX pending_by_producer ON headers (substr(signed_header, 121, 32), height, block_id)
    WHERE status = 0;
  CREATE INDEX unheld_headers ON headers (parent_id) WHERE status < 2;
  -- The extra lies between the header's 186 fixed bytes and the signature.
  CREATE INDEX blocks_by_extra ON blocks (substr(signed_header, 187, length(signed_header) - 250))
    WHERE signed_header IS NOT NULL;
  DROP VIEW known_rows;
  DROP TABLE refused_blocks;
  -- A header that was never held has no events, and is marked as a deleted side block.
  CREATE VIEW known_rows AS SELECT * FROM block_rows UNION ALL
    SELECT 0, block_id, parent_id, height, 0, NULL, 0, NULL, 5 + 2 * status, 0
    FROM headers WHERE status < 2;

  -- A record's value is the concatenation of its rows.
  ALTER TABLE records RENAME TO former_records;
  CREATE TABLE records (part_index INTEGER PRIMARY KEY, name TEXT NOT NULL, value BLOB NOT NULL);
  INSERT INTO records SELECT max(rowid), CAST(name AS TEXT), value FROM former_records GROUP BY 2;
  DROP TABLE former_records;
  CREATE INDEX records_by_name ON records (name);
  -- The only table that the commit log omits.
  CREATE TABLE last_commit AS SELECT 0 AS commit_id;
  -- Formats 1 and 2 subtracted a pruned block before deleting it, and format 3 does so afterwards.
  UPDATE totals SET (held_count, waiting_count, list_bytes) = (
    SELECT count(*), ifnull(sum(state = 0), 0), ifnull(sum(list_bytes), 0) FROM block_rows
    WHERE signed_header IS NOT NULL AND flags & 4 = 0);
)sql";

void upgrade_to_version_5(Database& database) {
  database.run_script(kVersion5Additions);
  LogCursor log_end;
  for (Query rows = database.start_query("SELECT block_id FROM headers ORDER BY entry_count");
       rows.read_row();) {
    log_end = advance_log_cursor(log_end, rows.get_hash(0));
    database.run_update("UPDATE headers SET digest = ? WHERE entry_count = ?", log_end.digest,
                        log_end.entry_count);
  }
}

void upgrade_to_version_2(Database& database) {
  database.run_script(kVersion2Additions);
  LogCursor log_end;
  Query blocks =
      database.start_query("SELECT held_sequence, block_id FROM blocks ORDER BY held_sequence");
  while (blocks.read_row()) {
    SqliteTables(database).append_log_entry(
        {.block_id = blocks.get_hash(1), .held_sequence = blocks.get_integer(0)}, log_end);
  }
  database.run_update("UPDATE totals SET log_entry_count = ?, log_digest = ?", log_end.entry_count,
                      log_end.digest);
}

}  // namespace

void upgrade_index(Database& database, std::uint64_t format_version) {
  if (format_version == kFormatVersion) return;
  if (format_version < 1) database.run_script(kVersion1Schema);
  if (format_version < 2) upgrade_to_version_2(database);
  if (format_version < 3) database.run_script(kVersion3Additions);
  if (format_version < 4) database.run_script(kVersion4Additions);
  upgrade_to_version_5(database);
  // Earlier formats could hold a block by its file alone.
  if (format_version > 0)
    database.run_update("INSERT INTO records VALUES (NULL, ?, x'01')", kAdoptionRecord);
  database.run_script(fmt::format("PRAGMA user_version = {}", kFormatVersion).c_str());
}

}  // namespace blockrelay
