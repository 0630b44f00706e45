#include "storage/index_rows.h"

#include <fmt/core.h>

#include "index/held_log.h"

namespace blockrelay {
namespace {

// Statements name the states by these values.
static_assert(static_cast<int>(BlockState::kHeld) == 0 &&
              static_cast<int>(BlockState::kDelivered) == 1);

constexpr std::size_t kProducerKeyOffset = 120;

std::uint64_t get_mark_flags(const BlockRow& row) {
  return (row.is_on_main_chain ? 0 : kSideMark) | (row.is_rejected ? kRejectedMark : 0) |
         (!row.has_contents && (row.has_events || row.is_rejected) ? kDeletedMark : 0) |
         (row.is_rejection_root ? kRejectionRootMark : 0);
}

Bytes serialize_signed_header(const SignedHeader& header) {
  Bytes bytes;
  WireWriter writer(bytes);
  write_signed_header(writer, header);
  return bytes;
}

/// The height is in column and the ID follows it. An empty ID stands for no block.
std::optional<BlockReference> get_optional_reference(const Query& query, int column) {
  if (query.get_bytes(column + 1).empty()) return std::nullopt;
  return BlockReference{query.get_integer(column), query.get_hash(column + 1)};
}

ByteSpan get_optional_id(const std::optional<BlockReference>& block) {
  return block ? ByteSpan(block->block_id) : ByteSpan();
}

}  // namespace

BlockState get_block_state(const Query& query, int column) {
  const std::uint64_t state = query.get_integer(column);
  if (state > static_cast<std::uint64_t>(BlockState::kInvalid)) {
    throw StorageError(fmt::format("the index has state={}; {}", state, kIndexRepairAdvice));
  }
  return static_cast<BlockState>(state);
}

BlockRow get_block_row(const Query& query) {
  const ByteSpan header = query.get_bytes(kHeaderColumn);
  const std::uint64_t flags = query.get_integer(8);
  BlockRow row{.block_id = query.get_hash(1),
               .parent_id = query.get_hash(2),
               .height = query.get_integer(3),
               .state = get_block_state(query, 4),
               .held_sequence = query.get_integer(0),
               .outcome_sequence = query.get_integer(5),
               .list_bytes = query.get_integer(6),
               .is_on_main_chain = (flags & kSideMark) == 0,
               .is_rejected = (flags & kRejectedMark) != 0,
               .is_rejection_root = (flags & kRejectionRootMark) != 0,
               .has_contents = !header.empty() && (flags & kDeletedMark) == 0,
               .has_events = !header.empty()};
  if (header.size() >= kProducerKeyOffset + sizeof(PublicKey)) {
    std::copy_n(&header[kProducerKeyOffset], sizeof(PublicKey), row.producer_key.begin());
  }
  return row;
}

SignedHeader get_signed_header(const Query& query, int header_column) {
  const BlockId block_id = query.get_hash(1);
  try {
    WireReader reader(query.get_bytes(header_column));
    SignedHeader signed_header = read_signed_header(reader);
    if (signed_header.block_id != block_id) throw InputError("it has a different hash");
    return signed_header;
  } catch (const InputError& error) {
    throw StorageError(fmt::format("the index has a damaged header for block {} ({}); {}",
                                   to_hex(block_id), error.what(), kIndexRepairAdvice));
  }
}

std::vector<BlockRow> read_block_rows(Query query) {
  std::vector<BlockRow> rows;
  while (query.read_row()) rows.push_back(get_block_row(query));
  return rows;
}

IndexTotals read_index_totals(Database& database) {
  Query query = database.start_query("SELECT * FROM totals, decisions, pruning");
  if (!query.read_row()) {
    throw StorageError(fmt::format("the index has no totals; {}", kIndexRepairAdvice));
  }
  // Version 0.4.0 did not count the rejected blocks themselves in max_refused_height.
  const std::uint64_t max_rejected_height = database.read_integer(
      "SELECT ifnull(max(height), 0) FROM marks CROSS JOIN blocks USING (held_sequence) WHERE "
      "flags & ?",
      std::uint64_t{kRejectionRootMark});
  Query header_log =
      database.start_query("SELECT entry_count, digest FROM headers ORDER BY 1 DESC LIMIT 1");
  const bool has_headers = header_log.read_row();
  return {.event_sequence = query.get_integer(0),
          .log_end = {query.get_integer(1), query.get_integer(2)},
          .header_log_end = has_headers
                                ? LogCursor{header_log.get_integer(0), header_log.get_integer(1)}
                                : LogCursor(),
          .tip = {query.get_integer(3), query.get_hash(4)},
          .max_height = query.get_integer(5),
          .max_refused_height = std::max(query.get_integer(15), max_rejected_height),
          .held_count = query.get_integer(6),
          .waiting_count = query.get_integer(7),
          .list_bytes = query.get_integer(8),
          .prune_height = query.get_integer(16),
          .checkpoint = get_optional_reference(query, 9).value_or(BlockReference()),
          .head = get_optional_reference(query, 11),
          .finalized = get_optional_reference(query, 13)};
}

Bytes read_index_record(Database& database, std::string_view name) {
  Bytes value;
  for (Query parts = database.start_query(
           "SELECT value FROM records WHERE name = ? ORDER BY part_index", name);
       parts.read_row();) {
    WireWriter(value).write_bytes(parts.get_bytes(0));
  }
  return value;
}

void write_index_totals(Database& database, const IndexTotals& totals) {
  database.run_update(
      "UPDATE totals SET event_sequence = ?, log_entry_count = ?, log_digest = ?, tip_height = ?,"
      " tip_id = ?, max_height = ?, held_count = ?, waiting_count = ?, list_bytes = ?",
      totals.event_sequence, totals.log_end.entry_count, totals.log_end.digest, totals.tip.height,
      totals.tip.block_id, totals.max_height, totals.held_count, totals.waiting_count,
      totals.list_bytes);
  // SQLite writes no page whose contents stay the same.
  database.run_update(
      "UPDATE decisions SET root_height = ?, root_id = ?, head_height = ?, head_id = ?,"
      " finalized_height = ?, finalized_id = ?, max_refused_height = ?",
      totals.checkpoint.height, totals.checkpoint.block_id,
      totals.head.value_or(BlockReference()).height, get_optional_id(totals.head),
      totals.finalized.value_or(BlockReference()).height, get_optional_id(totals.finalized),
      totals.max_refused_height);
  database.run_update("UPDATE pruning SET below_height = ?", totals.prune_height);
}

std::optional<BlockRow> SqliteTables::find_row(const BlockId& block_id) {
  Query query = database_.start_query("SELECT * FROM known_rows WHERE block_id = ?", block_id);
  if (!query.read_row()) return std::nullopt;
  return get_block_row(query);
}

std::vector<BlockRow> SqliteTables::find_children(const BlockId& parent_id) {
  return read_block_rows(database_.start_query(
      "SELECT * FROM known_rows WHERE parent_id = ? ORDER BY held_sequence", parent_id));
}

void SqliteTables::visit_rows_downwards(std::uint64_t max_height, const RowVisitor& visitor) {
  Query query = database_.start_query(
      "SELECT * FROM block_rows WHERE signed_header IS NOT NULL AND height <= ?"
      " ORDER BY height DESC",
      clamp_to_sql_integer(max_height));
  while (query.read_row()) {
    if (!visitor(get_block_row(query))) return;
  }
}

std::vector<BlockRow> SqliteTables::find_garbage(std::uint64_t prune_height,
                                                 std::size_t max_count) {
  // Rejected and not deleted. SQLite uses a partial index only for its literal condition.
  static_assert(kRejectedMark == 2 && kDeletedMark == 4);
  std::vector<BlockRow> rejected_rows = read_block_rows(
      database_.start_query("SELECT * FROM block_rows WHERE held_sequence IN (SELECT held_sequence"
                            " FROM marks INDEXED BY rejected_contents WHERE flags & 6 = 2 LIMIT ?)",
                            max_count));
  if (!rejected_rows.empty()) return rejected_rows;
  return read_block_rows(database_.start_query(
      "SELECT * FROM block_rows WHERE signed_header IS NOT NULL AND height < ?"
      " ORDER BY height LIMIT ?",
      prune_height, max_count));
}

void SqliteTables::insert_header(const SignedHeader& header, LogCursor& log_end) {
  if (log_end == LogCursor())
    database_.run_update("INSERT INTO chain VALUES (?)", header.header.chain_id);
  log_end = advance_log_cursor(log_end, header.block_id);
  database_.run_update("INSERT INTO headers VALUES (?, ?, ?, ?, ?, 0, ?)", log_end.entry_count,
                       log_end.digest, header.block_id, header.header.parent_id,
                       header.header.height, serialize_signed_header(header));
}

// This also supplies a header that an earlier version has discarded.
void SqliteTables::mark_header_held(const SignedHeader& header) {
  database_.run_update("UPDATE headers SET status = 2, signed_header = ? WHERE block_id = ?",
                       serialize_signed_header(header), header.block_id);
}

void SqliteTables::insert_row(const BlockRow& row, const SignedHeader& header) {
  mark_header_held(header);
  database_.run_update("INSERT INTO blocks VALUES (?, ?, ?, ?, 0, NULL, ?, ?)", row.held_sequence,
                       row.block_id, row.parent_id, row.height, row.list_bytes,
                       serialize_signed_header(header));
  database_.run_update("INSERT INTO marks VALUES (?, ?)", row.held_sequence, get_mark_flags(row));
}

void SqliteTables::update_row(const BlockRow& previous_row, const BlockRow& row) {
  if (!row.was_held()) {
    database_.run_update("UPDATE headers SET status = ? WHERE block_id = ?",
                         std::uint64_t{row.is_rejected}, row.block_id);
    return;
  }
  if (row.outcome_sequence != previous_row.outcome_sequence) {
    database_.run_update(
        "UPDATE blocks SET state = ?, outcome_sequence = nullif(?, 0) WHERE held_sequence = ?",
        static_cast<std::uint64_t>(row.state), row.outcome_sequence, row.held_sequence);
  }
  if (previous_row.has_events && !row.has_events) {
    database_.run_update("DELETE FROM events WHERE sequence IN (?, ?)", row.held_sequence,
                         row.outcome_sequence);
    // SQLite merges underfull pages only after a deletion, so an update would free no space.
    database_.run_update("DELETE FROM blocks WHERE held_sequence = ?", row.held_sequence);
    database_.run_update("INSERT INTO blocks VALUES (?, ?, ?, ?, ?, nullif(?, 0), ?, NULL)",
                         row.held_sequence, row.block_id, row.parent_id, row.height,
                         static_cast<std::uint64_t>(row.state), row.outcome_sequence,
                         row.list_bytes);
  }
  const std::uint64_t flags = get_mark_flags(row);
  if (flags == get_mark_flags(previous_row)) return;
  if (flags == 0) {
    database_.run_update("DELETE FROM marks WHERE held_sequence = ?", row.held_sequence);
  } else {
    database_.run_update("REPLACE INTO marks VALUES (?, ?)", row.held_sequence, flags);
  }
}

void SqliteTables::restore_header(const BlockRow& row, const SignedHeader& header) {
  mark_header_held(header);
  database_.run_update("UPDATE blocks SET signed_header = ? WHERE held_sequence = ?",
                       serialize_signed_header(header), row.held_sequence);
}

void SqliteTables::insert_event(std::uint64_t sequence, BlockState type, const BlockRow& row) {
  database_.run_update("INSERT INTO events VALUES (?, ?, ?)", sequence,
                       static_cast<std::uint64_t>(type), row.held_sequence);
}

void SqliteTables::append_log_entry(const BlockRow& row, LogCursor& log_end) {
  log_end = advance_log_cursor(log_end, row.block_id);
  database_.run_update("INSERT INTO held_log VALUES (?, ?, ?)", log_end.entry_count, log_end.digest,
                       row.held_sequence);
}

}  // namespace blockrelay
