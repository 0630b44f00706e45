#include "storage/index_writer.h"

#include <fmt/core.h>

namespace blockrelay {
namespace {

/// The format of the whole data directory, stored as the index's user_version.
constexpr std::uint64_t kFormatVersion = 1;

constexpr const char* kIndexSchema = R"sql(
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

}  // namespace

IndexWriter::IndexWriter(const std::string& path, const char* vfs_name, const Hash& chain_id,
                         std::uint64_t event_epoch)
    : path_(path), chain_id_(chain_id), event_epoch_(event_epoch), database_(path, vfs_name) {
  const std::uint64_t format_version = database_.read_integer("PRAGMA user_version");
  if (format_version > kFormatVersion) {
    throw StorageError(
        fmt::format("index {} has format_version={}, but this program supports only {}; upgrade it",
                    quote_text(path), format_version, kFormatVersion));
  }
  database_.run_script(
      "PRAGMA synchronous = FULL; PRAGMA journal_mode = WAL; PRAGMA temp_store = MEMORY;"
      "PRAGMA secure_delete = OFF; PRAGMA cache_size = -512; PRAGMA journal_size_limit = 8388608");
  // The log then starts with the database header, where recover_write_ahead_log reads it.
  database_.run_script("PRAGMA cache_spill = OFF");
  if (format_version != 0) {
    check_existing_index();
    return;
  }
  database_.run_transaction([&] {
    database_.run_script(kIndexSchema);
    database_.run_script(fmt::format("PRAGMA user_version = {}", kFormatVersion).c_str());
  });
}

void IndexWriter::check_existing_index() {
  if (database_.read_integer("SELECT integrity_check != 'ok' FROM pragma_integrity_check") != 0) {
    throw StorageError(
        fmt::format("index {} is damaged; {}", quote_text(path_), kIndexRepairAdvice));
  }
  Query query = database_.start_query("SELECT chain_id FROM chain");
  if (query.read_row()) check_chain_id(query.get_hash(0));
}

void IndexWriter::check_chain_id(const Hash& stored_chain_id) const {
  if (stored_chain_id == chain_id_) return;
  throw StorageError(fmt::format(
      "the data directory of {} has blocks with chain_id={}, but the configured chain has "
      "chain_id={}; correct the chain name or use another data directory",
      quote_text(path_), to_hex(stored_chain_id), to_hex(chain_id_)));
}

std::uint64_t IndexWriter::append_events(std::span<const BlockEvent> events,
                                         std::span<const SignedHeader> held_headers) {
  std::uint64_t added_bytes = 0;
  database_.run_transaction([&] {
    const std::uint64_t prune_height = read_prune_height();
    const std::uint64_t first_sequence =
        1 + database_.read_integer("SELECT seq FROM sqlite_sequence");
    std::uint64_t sequence = first_sequence;
    auto next_header = held_headers.begin();
    for (const BlockEvent& event : events) {
      if (event.type == BlockState::kHeld) {
        const SignedHeader& header = *next_header++;
        if (!insert_block(event, header, sequence)) continue;
        if (event.height >= prune_height) added_bytes += header.header.get_list_bytes();
      } else if (!set_block_outcome(event, sequence)) {
        continue;
      }
      database_.run_update(
          "INSERT INTO events SELECT ?, ?, held_sequence FROM blocks WHERE block_id = ?",
          sequence++, static_cast<std::uint64_t>(event.type), event.block_id);
    }
    if (sequence == first_sequence) return;
    if (first_sequence == 1) database_.run_update("INSERT INTO chain VALUES (?)", chain_id_);
    database_.run_update(
        "INSERT INTO epochs SELECT ?1, ?2"
        " WHERE ?2 IS NOT (SELECT epoch FROM epochs ORDER BY first_sequence DESC LIMIT 1)",
        first_sequence, event_epoch_);
  });
  return added_bytes;
}

bool IndexWriter::insert_block(const BlockEvent& event, const SignedHeader& header,
                               std::uint64_t sequence) {
  Bytes header_bytes;
  WireWriter writer(header_bytes);
  write_signed_header(writer, header);
  return database_.run_update("INSERT OR IGNORE INTO blocks VALUES (?, ?, ?, ?, ?, NULL, ?, ?)",
                              sequence, event.block_id, event.parent_id, event.height,
                              static_cast<std::uint64_t>(event.type),
                              header.header.get_list_bytes(), header_bytes) > 0;
}

bool IndexWriter::set_block_outcome(const BlockEvent& event, std::uint64_t sequence) {
  return database_.run_update(
             "UPDATE blocks SET state = ?, outcome_sequence = ?"
             " WHERE block_id = ? AND outcome_sequence IS NULL",
             static_cast<std::uint64_t>(event.type), sequence, event.block_id) > 0;
}

void IndexWriter::write_record(std::string_view name, ByteSpan value) {
  database_.run_transaction(
      [&] { database_.run_update("REPLACE INTO records VALUES (?, ?)", name, value); });
}

std::uint64_t IndexWriter::read_prune_height() {
  return database_.read_integer("SELECT below_height FROM pruning");
}

std::uint64_t IndexWriter::raise_prune_height(std::uint64_t below_height) {
  const std::uint64_t pruned_bytes = count_stored_bytes(below_height);
  database_.run_transaction([&] {
    database_.run_update("UPDATE pruning SET below_height = ?1 WHERE below_height < ?1",
                         clamp_to_sql_integer(below_height));
  });
  return pruned_bytes;
}

std::vector<BlockId> IndexWriter::find_newly_pruned_blocks() {
  Query query = database_.start_query("SELECT block_id FROM newly_pruned_blocks");
  std::vector<BlockId> block_ids;
  while (query.read_row()) block_ids.push_back(query.get_hash(0));
  return block_ids;
}

void IndexWriter::delete_pruned_rows() {
  database_.run_transaction([&] {
    database_.run_script(R"sql(
      DELETE FROM events WHERE sequence IN (SELECT held_sequence FROM newly_pruned_blocks);
      DELETE FROM events WHERE sequence IN (SELECT outcome_sequence FROM newly_pruned_blocks);
      UPDATE blocks SET signed_header = NULL
        WHERE held_sequence IN (SELECT held_sequence FROM newly_pruned_blocks);
    )sql");
  });
}

std::uint64_t IndexWriter::count_stored_bytes(std::uint64_t below_height) {
  return database_.read_integer("SELECT sum(list_bytes) FROM unpruned_blocks WHERE height < ?",
                                clamp_to_sql_integer(below_height));
}

}  // namespace blockrelay
