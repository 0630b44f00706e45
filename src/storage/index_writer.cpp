#include "storage/index_writer.h"

#include <fmt/core.h>

#include "storage/index_schema.h"

namespace blockrelay {
namespace {

/// Bounds the memory and the log space of one transaction of a prune to about 1 MB.
constexpr const char* kPruningBatchView =
    "CREATE TEMP VIEW pruning_batch AS"
    " SELECT * FROM newly_pruned_blocks ORDER BY height, held_sequence LIMIT 2048";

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
  if (format_version != 0) check_existing_index();
  if (format_version < kFormatVersion) upgrade_index(database_, format_version);
  database_.run_script(kPruningBatchView);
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

IndexTotals IndexWriter::read_totals() { return read_index_totals(database_); }

IndexTotals IndexWriter::append_events(std::span<const BlockEvent> events,
                                       std::span<const SignedHeader> held_headers) {
  IndexTotals totals;
  database_.run_transaction([&] {
    const std::uint64_t prune_height = read_prune_height();
    totals = read_totals();
    const std::uint64_t first_sequence = totals.event_sequence + 1;
    auto next_header = held_headers.begin();
    for (const BlockEvent& event : events) {
      const bool is_unpruned = event.height >= prune_height;
      const bool is_new = event.type == BlockState::kHeld
                              ? insert_block(*next_header++, is_unpruned, totals)
                              : set_block_outcome(event, is_unpruned, totals);
      if (!is_new) continue;
      database_.run_update(
          "INSERT INTO events SELECT ?, ?, held_sequence FROM blocks WHERE block_id = ?",
          ++totals.event_sequence, static_cast<std::uint64_t>(event.type), event.block_id);
    }
    if (totals.event_sequence < first_sequence) return;
    write_index_totals(database_, totals);
    if (first_sequence == 1) database_.run_update("INSERT INTO chain VALUES (?)", chain_id_);
    database_.run_update(
        "INSERT INTO epochs SELECT ?1, ?2"
        " WHERE ?2 IS NOT (SELECT epoch FROM epochs ORDER BY first_sequence DESC LIMIT 1)",
        first_sequence, event_epoch_);
  });
  return totals;
}

bool IndexWriter::insert_block(const SignedHeader& signed_header, bool is_unpruned,
                               IndexTotals& totals) {
  const auto& [header, block_id, signature] = signed_header;
  const std::uint64_t sequence = totals.event_sequence + 1;
  Bytes header_bytes;
  WireWriter writer(header_bytes);
  write_signed_header(writer, signed_header);
  const int row_count = database_.run_update(
      "INSERT OR IGNORE INTO blocks VALUES (?, ?, ?, ?, 0, NULL, ?, ?)", sequence, block_id,
      header.parent_id, header.height, header.get_list_bytes(), header_bytes);
  if (row_count == 0) return false;
  insert_log_entry(database_, sequence, block_id, totals.log_end);
  totals.max_height = std::max(totals.max_height, header.height);
  if (is_unpruned) {
    ++totals.held_count;
    ++totals.waiting_count;
    totals.list_bytes += header.get_list_bytes();
  }
  return true;
}

bool IndexWriter::set_block_outcome(const BlockEvent& event, bool is_unpruned,
                                    IndexTotals& totals) {
  const int row_count = database_.run_update(
      "UPDATE blocks SET state = ?, outcome_sequence = ?"
      " WHERE block_id = ? AND outcome_sequence IS NULL",
      static_cast<std::uint64_t>(event.type), totals.event_sequence + 1, event.block_id);
  if (row_count == 0) return false;
  totals.waiting_count -= is_unpruned;
  if (event.type == BlockState::kDelivered && event.height > totals.tip.height) {
    totals.tip = {event.height, event.block_id};
  }
  return true;
}

void IndexWriter::write_record(std::string_view name, ByteSpan value) {
  database_.run_transaction(
      [&] { database_.run_update("REPLACE INTO records VALUES (?, ?)", name, value); });
}

std::uint64_t IndexWriter::read_prune_height() {
  return database_.read_integer("SELECT below_height FROM pruning");
}

IndexTotals IndexWriter::raise_prune_height(std::uint64_t below_height) {
  const std::uint64_t height = clamp_to_sql_integer(below_height);
  IndexTotals totals;
  database_.run_transaction([&] {
    if (height > read_prune_height()) {
      database_.run_update(
          "UPDATE totals SET (held_count, waiting_count, list_bytes) = ("
          " SELECT held_count - count(*), waiting_count - ifnull(sum(state = 0), 0),"
          "  totals.list_bytes - ifnull(sum(pruned.list_bytes), 0)"
          " FROM unpruned_blocks AS pruned WHERE height < ?)",
          height);
      database_.run_update("UPDATE pruning SET below_height = ?", height);
    }
    totals = read_totals();
  });
  return totals;
}

std::vector<BlockId> IndexWriter::find_newly_pruned_blocks() {
  Query query = database_.start_query("SELECT block_id FROM pruning_batch");
  std::vector<BlockId> block_ids;
  while (query.read_row()) block_ids.push_back(query.get_hash(0));
  return block_ids;
}

void IndexWriter::delete_pruned_rows() {
  database_.run_transaction([&] {
    database_.run_script(R"sql(
      DELETE FROM events WHERE sequence IN (SELECT held_sequence FROM pruning_batch);
      DELETE FROM events WHERE sequence IN (SELECT outcome_sequence FROM pruning_batch);
      UPDATE blocks SET signed_header = NULL
        WHERE held_sequence IN (SELECT held_sequence FROM pruning_batch);
    )sql");
  });
}

}  // namespace blockrelay
