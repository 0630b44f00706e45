#include "storage/index_reader.h"

#include <algorithm>
#include <charconv>

#include <fmt/core.h>

#include "index/log_page_builder.h"
#include "storage/index_rows.h"

namespace blockrelay {
namespace {

/// Limits the time for which a replay holds the connection to under a millisecond.
constexpr std::uint64_t kEventPageSize = 512;
/// The same for the pruned entries of the held log.
constexpr std::uint64_t kMaxLogScanCount = 4'096;

/// A wiped store or a restored commit log reuses sequence numbers, but with a different epoch.
std::string format_event_id(std::uint64_t sequence, std::uint64_t epoch) {
  return fmt::format("{}-{:016x}", sequence, epoch);
}

/// Converts the columns of the view block_rows.
StoredBlock get_stored_block(const Query& query) {
  return get_block_row(query).make_entry(/*prune_height=*/query.get_integer(9));
}

std::vector<StoredBlock> read_stored_blocks(Query query) {
  std::vector<StoredBlock> blocks;
  while (query.read_row()) blocks.push_back(get_stored_block(query));
  return blocks;
}

IndexedBlock get_indexed_block(const Query& query) {
  IndexedBlock block{get_stored_block(query)};
  if (block.availability == Availability::kStored) block.signed_header = get_signed_header(query);
  return block;
}

/// The columns are a cursor, a BlockReference, and whether to list it.
LogPage read_log_page(LogPageBuilder& page, Query query) {
  while (query.read_row()) {
    std::optional<BlockReference> block;
    if (query.get_integer(4) != 0) block = {query.get_integer(2), query.get_hash(3)};
    if (!page.add_entry(block, {query.get_integer(0), query.get_integer(1)})) break;
  }
  return page.take_page();
}

std::vector<IndexedBlock> read_indexed_blocks(Query query) {
  std::vector<IndexedBlock> blocks;
  while (query.read_row()) blocks.push_back(get_indexed_block(query));
  return blocks;
}

}  // namespace

IndexReader::IndexReader(std::unique_ptr<IndexWriter> writer, FileSystem& file_system)
    : writer_(std::move(writer)),
      database_(writer_->get_index_path(), file_system.get_sqlite_vfs_name()) {
  database_.run_script(
      "PRAGMA query_only = ON; PRAGMA temp_store = MEMORY; PRAGMA cache_size = -512");
}

StoredState IndexReader::load_state(std::size_t max_event_count) {
  const std::lock_guard lock(mutex_);
  StoredState state{.totals = read_index_totals(database_)};
  const std::uint64_t last_sequence = state.totals.event_sequence;
  Query events = database_.start_query(
      "SELECT type, block_id, parent_id, height FROM events JOIN block_rows USING (held_sequence)"
      " WHERE sequence > ? AND +sequence IN (held_sequence, outcome_sequence) AND flags & ? = 0"
      " ORDER BY sequence",
      last_sequence - std::min<std::uint64_t>(last_sequence, max_event_count),
      std::uint64_t{kRejectedMark | kDeletedMark});
  while (events.read_row()) {
    state.latest_events.push_back({get_block_state(events, 0), events.get_hash(1),
                                   events.get_hash(2), events.get_integer(3)});
  }
  Query latest_block = database_.start_query(
      "SELECT block_id FROM stored_blocks"
      " WHERE held_sequence = (SELECT max(held_sequence) FROM blocks)");
  if (latest_block.read_row()) state.latest_block_id = latest_block.get_hash(0);
  Query records = database_.start_query("SELECT name, value FROM records ORDER BY part_index");
  while (records.read_row()) {
    const ByteSpan name = records.get_bytes(0);
    WireWriter(state.records[{name.begin(), name.end()}]).write_bytes(records.get_bytes(1));
  }
  return state;
}

std::optional<StoredBlock> IndexReader::find_entry(const BlockId& block_id) {
  const std::lock_guard lock(mutex_);
  Query query = database_.start_query("SELECT * FROM known_rows WHERE block_id = ?", block_id);
  if (!query.read_row() || get_block_row(query).is_pending()) return std::nullopt;
  return get_stored_block(query);
}

std::optional<SignedHeader> IndexReader::find_header(const BlockId& block_id) {
  const std::lock_guard lock(mutex_);
  Query query = database_.start_query(
      "SELECT signed_header, block_id FROM headers WHERE block_id = ? AND signed_header NOT NULL",
      block_id);
  return query.read_row() ? std::optional(get_signed_header(query, 0)) : std::nullopt;
}

std::vector<BlockReference> IndexReader::find_pending_blocks(const PublicKey& producer_key,
                                                             const BlockReference& first_block,
                                                             std::size_t max_count) {
  const std::lock_guard lock(mutex_);
  Query query = database_.start_query(
      "SELECT height, block_id FROM headers INDEXED BY pending_by_producer WHERE status = 0"
      " AND substr(signed_header, 121, 32) = ? AND (height, block_id) >= (?, ?)"
      " ORDER BY height, block_id LIMIT ?",
      producer_key, first_block.height, first_block.block_id, max_count);
  std::vector<BlockReference> blocks;
  while (query.read_row()) blocks.push_back({query.get_integer(0), query.get_hash(1)});
  return blocks;
}

std::uint64_t IndexReader::find_pending_height(std::uint64_t entry_count) {
  const std::lock_guard lock(mutex_);
  return database_.read_integer(
      "SELECT height FROM headers INDEXED BY pending_headers WHERE status = 0 AND entry_count > ?"
      " ORDER BY height DESC LIMIT 1",
      entry_count);
}

std::vector<SignedHeader> IndexReader::find_headers_at_height(std::uint64_t height) {
  const std::lock_guard lock(mutex_);
  Query query = database_.start_query(
      "SELECT headers.signed_header, block_id"
      " FROM headers LEFT JOIN blocks USING (block_id) LEFT JOIN marks USING (held_sequence)"
      " WHERE headers.height = ? AND headers.signed_header NOT NULL"
      " AND status != 1 AND ifnull(flags, 0) & 2 = 0",
      height);
  std::vector<SignedHeader> headers;
  while (query.read_row()) headers.push_back(get_signed_header(query, 0));
  return headers;
}

std::vector<StoredBlock> IndexReader::find_waiting_children(const BlockId& parent_id,
                                                            std::size_t max_count) {
  const std::lock_guard lock(mutex_);
  return read_stored_blocks(
      database_.start_query("SELECT * FROM stored_blocks WHERE parent_id = ? AND state = 0"
                            " ORDER BY held_sequence LIMIT ?",
                            parent_id, max_count));
}

std::vector<StoredBlock> IndexReader::find_due_blocks(std::size_t max_count) {
  const std::lock_guard lock(mutex_);
  return read_stored_blocks(database_.start_query(
      "SELECT stored_blocks.* FROM blocks AS child INDEXED BY waiting_blocks"
      " CROSS JOIN stored_blocks USING (held_sequence)"
      " WHERE child.state = 0 AND child.signed_header IS NOT NULL"
      " AND (SELECT state FROM blocks WHERE block_id = child.parent_id) = 1 LIMIT ?",
      max_count));
}

std::vector<StoredBlock> IndexReader::find_waiting_blocks(std::uint64_t min_height,
                                                          std::size_t max_count) {
  const std::lock_guard lock(mutex_);
  return read_stored_blocks(database_.start_query(
      "SELECT stored_blocks.* FROM blocks AS waiting INDEXED BY waiting_blocks"
      " CROSS JOIN stored_blocks USING (held_sequence)"
      " WHERE waiting.state = 0 AND waiting.signed_header IS NOT NULL AND waiting.height >= ?"
      " ORDER BY waiting.height, waiting.held_sequence LIMIT ?",
      clamp_to_sql_integer(min_height), max_count));
}

LogPage IndexReader::read_log(const LogCursor& cursor, const LogCursor& end,
                              std::size_t max_entry_count) {
  const std::lock_guard lock(mutex_);
  LogPageBuilder page(cursor, end, max_entry_count, [this](const LogCursor& position) {
    return database_.read_integer("SELECT digest = ? FROM held_log WHERE entry_count = ?",
                                  position.digest, position.entry_count) != 0;
  });
  return read_log_page(page,
                       database_.start_query(
                           "SELECT entry_count, digest, height, block_id,"
                           " signed_header IS NOT NULL AND flags & ? = 0 AND height >= prune_height"
                           " FROM held_log JOIN block_rows USING (held_sequence)"
                           " WHERE entry_count > ? AND entry_count <= ? ORDER BY entry_count",
                           std::uint64_t{kRejectedMark | kDeletedMark}, page.get_position(),
                           std::min(end.entry_count, page.get_position() + kMaxLogScanCount)));
}

LogPage IndexReader::read_header_log(const LogCursor& cursor, const LogCursor& end,
                                     std::size_t max_entry_count, std::uint64_t min_height) {
  const std::lock_guard lock(mutex_);
  LogPageBuilder page(cursor, end, max_entry_count, [this](const LogCursor& position) {
    return database_.read_integer("SELECT digest = ? FROM headers WHERE entry_count = ?",
                                  position.digest, position.entry_count) != 0;
  });
  min_height = clamp_to_sql_integer(min_height);
  std::uint64_t position = page.get_position();
  if (position == 0 && min_height > 1) {
    // The scan includes the last of the lower entries, which has the cursor.
    const std::uint64_t lower_count = database_.read_integer(
        "SELECT min(?2, ifnull(min(entry_count) - 1, ?2)) FROM headers INDEXED BY headers_by_height"
        " WHERE height >= ?1",
        min_height, end.entry_count);
    position = std::max<std::uint64_t>(lower_count, 1) - 1;
  }
  return read_log_page(
      page,
      database_.start_query(
          "SELECT entry_count, digest, headers.height, block_id, headers.signed_header NOT NULL"
          " AND status != 1 AND ifnull(flags, 0) & ? = 0 AND headers.height >= ?"
          " FROM headers LEFT JOIN blocks USING (block_id) LEFT JOIN marks USING (held_sequence)"
          " WHERE entry_count > ? AND entry_count <= ? ORDER BY entry_count",
          std::uint64_t{kRejectedMark}, min_height, position,
          std::min(end.entry_count, position + kMaxLogScanCount)));
}

std::optional<IndexedBlock> IndexReader::find_block(const BlockId& block_id) {
  const std::lock_guard lock(mutex_);
  Query query = database_.start_query("SELECT * FROM known_rows WHERE block_id = ?", block_id);
  if (!query.read_row() || get_block_row(query).is_pending()) return std::nullopt;
  return get_indexed_block(query);
}

SignedHeader IndexReader::read_header(const BlockId& block_id) {
  std::optional<IndexedBlock> block = find_block(block_id);
  if (block && block->signed_header) return std::move(*block->signed_header);
  throw DamagedBlockError(
      fmt::format("block {} is {}", to_hex(block_id), block ? "pruned or rejected" : "not held"));
}

std::vector<IndexedBlock> IndexReader::find_blocks_at_height(std::uint64_t height) {
  const std::lock_guard lock(mutex_);
  return read_indexed_blocks(database_.start_query(
      "SELECT * FROM stored_blocks WHERE height = ? ORDER BY held_sequence", height));
}

std::vector<IndexedBlock> IndexReader::find_side_blocks(std::uint64_t after_held_sequence,
                                                        std::size_t max_count) {
  const std::lock_guard lock(mutex_);
  return read_indexed_blocks(database_.start_query(
      "SELECT stored_blocks.* FROM marks CROSS JOIN stored_blocks USING (held_sequence)"
      " WHERE marks.held_sequence > ? AND marks.flags = 1 ORDER BY marks.held_sequence LIMIT ?",
      clamp_to_sql_integer(after_held_sequence), max_count));
}

std::vector<IndexedBlock> IndexReader::find_blocks_by_extra(ByteSpan extra,
                                                            std::uint64_t after_held_sequence,
                                                            std::size_t max_count) {
  const std::lock_guard lock(mutex_);
  return read_indexed_blocks(database_.start_query(
      "SELECT * FROM stored_blocks"
      " WHERE substr(signed_header, 187, length(signed_header) - 250) = ? AND held_sequence > ?"
      " ORDER BY held_sequence LIMIT ?",
      extra, clamp_to_sql_integer(after_held_sequence), max_count));
}

bool IndexReader::has_contents(const BlockId& block_id) {
  const std::lock_guard lock(mutex_);
  const std::optional<BlockRow> row = SqliteTables(database_).find_row(block_id);
  return row && row->has_contents;
}

void IndexReader::visit_blocks_with_contents(
    const std::function<void(const BlockReference&)>& visitor) {
  const std::lock_guard lock(mutex_);
  Query query = database_.start_query(
      "SELECT height, block_id FROM block_rows WHERE signed_header IS NOT NULL AND flags & ? = 0",
      std::uint64_t{kDeletedMark});
  while (query.read_row()) visitor({query.get_integer(0), query.get_hash(1)});
}

std::optional<EventCursor> IndexReader::find_event_cursor(std::string_view event_id) {
  std::uint64_t sequence = 0;
  std::from_chars(event_id.data(), event_id.data() + event_id.size(), sequence);
  const std::lock_guard lock(mutex_);
  Query query = database_.start_query(
      "SELECT epoch FROM epochs"
      " WHERE first_sequence <= ?1 AND ?1 <= (SELECT event_sequence FROM totals)"
      " ORDER BY first_sequence DESC LIMIT 1",
      sequence);
  if (!query.read_row() || format_event_id(sequence, query.get_integer(0)) != event_id) {
    return std::nullopt;
  }
  return sequence;
}

EventPage IndexReader::read_events(EventCursor cursor, std::uint64_t from_height) {
  const std::lock_guard lock(mutex_);
  // While this query is open, the others read the same snapshot.
  Query totals = database_.start_query("SELECT event_sequence FROM totals");
  const EventCursor log_end = totals.read_row() ? totals.get_integer(0) : 0;
  Query query = database_.start_query(
      "SELECT sequence, type, block_id, parent_id, height,"
      " signed_header IS NULL OR height < (SELECT below_height FROM pruning),"
      " (SELECT epoch FROM epochs WHERE first_sequence <= sequence"
      "  ORDER BY first_sequence DESC LIMIT 1),"
      " substr(signed_header, 187, length(signed_header) - 250)"
      " FROM events JOIN blocks USING (held_sequence) WHERE sequence > ? ORDER BY sequence",
      cursor);
  // Sequence numbers are consecutive, so each missing one is a pruned event. A page has at most one
  // run of them, from cursor to pruned_end.
  EventPage page{.next_cursor = cursor};
  EventCursor pruned_end = cursor;
  for (std::size_t row_count = 0; row_count < kEventPageSize; ++row_count) {
    const bool has_row = query.read_row();
    const EventCursor sequence = has_row ? query.get_integer(0) : std::max(log_end, cursor) + 1;
    const bool is_pruned = has_row && query.get_integer(5) != 0;
    if (is_pruned || sequence > page.next_cursor + 1) {
      if (page.next_cursor > pruned_end) break;
      page.next_cursor = pruned_end = is_pruned ? sequence : sequence - 1;
    }
    if (!has_row) break;
    page.next_cursor = sequence;
    const std::uint64_t height = query.get_integer(4);
    if (is_pruned || height < from_height) continue;
    const ByteSpan extra = query.get_bytes(7);
    page.events.push_back(
        {{get_block_state(query, 1), query.get_hash(2), query.get_hash(3), height},
         format_event_id(sequence, query.get_integer(6)),
         Bytes(extra.begin(), extra.end())});
  }
  page.is_at_end = page.next_cursor >= log_end;
  if (pruned_end > cursor) {
    PrunedEvents pruned = describe_pruned_events(cursor, pruned_end);
    if (pruned.below_height > from_height) page.pruned = std::move(pruned);
  }
  return page;
}

void IndexReader::record_prune_height(std::uint64_t below_height) {
  const std::lock_guard lock(mutex_);
  max_prune_height_ = std::max(max_prune_height_, below_height);
}

PrunedEvents IndexReader::describe_pruned_events(EventCursor begin, EventCursor end) {
  if (!has_read_deleted_heights_) {
    max_prune_height_ =
        std::max(max_prune_height_,
                 database_.read_integer(
                     "SELECT ifnull(max(height) + 1, 0) FROM blocks WHERE signed_header IS NULL"));
    has_read_deleted_heights_ = true;
  }
  std::uint64_t below_height = database_.read_integer("SELECT below_height FROM pruning");
  if (below_height < max_prune_height_) {
    // After a prune is undone, a block that has not been restored is above the prune height.
    // Finding it takes a scan, because outcome_sequence has no index.
    below_height = database_.read_integer(
        "SELECT max(?3, ifnull(max(height) + 1, 0)) FROM blocks WHERE held_sequence <= ?2"
        " AND (held_sequence > ?1 OR outcome_sequence BETWEEN ?1 + 1 AND ?2)",
        begin, end, below_height);
  }
  const std::uint64_t epoch = database_.read_integer(
      "SELECT epoch FROM epochs WHERE first_sequence <= ? ORDER BY first_sequence DESC LIMIT 1",
      end);
  return {below_height, format_event_id(end, epoch)};
}

}  // namespace blockrelay
