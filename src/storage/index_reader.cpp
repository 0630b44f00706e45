#include "storage/index_reader.h"

#include <algorithm>
#include <charconv>

#include <fmt/core.h>

#include "storage/index_schema.h"

namespace blockrelay {
namespace {

/// Limits the time for which a replay holds the connection to under a millisecond.
constexpr std::uint64_t kEventPageSize = 512;
/// The same for the pruned entries of the held log.
constexpr std::uint64_t kMaxLogScanCount = 4'096;

/// A wiped or restored index reuses sequence numbers, but with a different epoch.
std::string format_event_id(std::uint64_t sequence, std::uint64_t epoch) {
  return fmt::format("{}-{:016x}", sequence, epoch);
}

BlockState get_block_state(const Query& query, int column) {
  const std::uint64_t state = query.get_integer(column);
  if (state > static_cast<std::uint64_t>(BlockState::kInvalid)) {
    throw StorageError(fmt::format("the index has state={}; {}", state, kIndexRepairAdvice));
  }
  return static_cast<BlockState>(state);
}

/// Converts the columns of the table blocks.
StoredBlock get_stored_block(const Query& query) {
  return {.block_id = query.get_hash(1),
          .parent_id = query.get_hash(2),
          .height = query.get_integer(3),
          .state = get_block_state(query, 4),
          .held_sequence = query.get_integer(0),
          .outcome_sequence = query.get_integer(5)};
}

std::vector<StoredBlock> read_stored_blocks(Query query) {
  std::vector<StoredBlock> blocks;
  while (query.read_row()) blocks.push_back(get_stored_block(query));
  return blocks;
}

IndexedBlock get_unpruned_block(const Query& query) {
  const BlockId block_id = query.get_hash(1);
  try {
    WireReader reader(query.get_bytes(7));
    SignedHeader signed_header = read_signed_header(reader);
    if (signed_header.block_id != block_id) throw InputError("it has a different hash");
    return {get_stored_block(query), std::move(signed_header)};
  } catch (const InputError& error) {
    throw StorageError(fmt::format("the index has a damaged header for block {} ({}); {}",
                                   to_hex(block_id), error.what(), kIndexRepairAdvice));
  }
}

}  // namespace

IndexReader::IndexReader(const std::string& path, const char* vfs_name)
    : database_(path, vfs_name) {
  database_.run_script(
      "PRAGMA query_only = ON; PRAGMA temp_store = MEMORY; PRAGMA cache_size = -512");
}

StoredState IndexReader::load_state(std::size_t max_event_count) {
  const std::lock_guard lock(mutex_);
  StoredState state{.totals = read_index_totals(database_),
                    .prune_height = database_.read_integer("SELECT below_height FROM pruning")};
  const std::uint64_t last_sequence = state.totals.event_sequence;
  Query events = database_.start_query(
      "SELECT type, block_id, parent_id, height FROM events JOIN blocks USING (held_sequence)"
      " WHERE sequence > ? ORDER BY sequence",
      last_sequence - std::min<std::uint64_t>(last_sequence, max_event_count));
  while (events.read_row()) {
    state.latest_events.push_back({get_block_state(events, 0), events.get_hash(1),
                                   events.get_hash(2), events.get_integer(3)});
  }
  Query latest_block =
      database_.start_query("SELECT block_id FROM blocks ORDER BY held_sequence DESC LIMIT 1");
  if (latest_block.read_row()) state.latest_block_id = latest_block.get_hash(0);
  Query records = database_.start_query("SELECT name, value FROM records");
  while (records.read_row()) {
    const ByteSpan name = records.get_bytes(0);
    const ByteSpan value = records.get_bytes(1);
    state.records[std::string(name.begin(), name.end())].assign(value.begin(), value.end());
  }
  return state;
}

std::optional<StoredBlock> IndexReader::find_entry(const BlockId& block_id) {
  const std::lock_guard lock(mutex_);
  Query query = database_.start_query("SELECT * FROM blocks WHERE block_id = ?", block_id);
  if (!query.read_row()) return std::nullopt;
  return get_stored_block(query);
}

std::vector<StoredBlock> IndexReader::find_waiting_children(const BlockId& parent_id,
                                                            std::size_t max_count) {
  const std::lock_guard lock(mutex_);
  return read_stored_blocks(database_.start_query(
      "SELECT * FROM blocks INDEXED BY waiting_blocks"
      " WHERE parent_id = ? AND state = 0 AND signed_header IS NOT NULL"
      " AND height >= (SELECT below_height FROM pruning) ORDER BY held_sequence LIMIT ?",
      parent_id, max_count));
}

std::vector<StoredBlock> IndexReader::find_due_blocks(std::size_t max_count) {
  const std::lock_guard lock(mutex_);
  return read_stored_blocks(
      database_.start_query("SELECT * FROM blocks AS child INDEXED BY waiting_blocks"
                            " WHERE state = 0 AND signed_header IS NOT NULL"
                            " AND (SELECT state FROM blocks WHERE block_id = child.parent_id) = 1"
                            " AND height >= (SELECT below_height FROM pruning) LIMIT ?",
                            max_count));
}

LogPage IndexReader::read_log(const LogCursor& cursor, const LogCursor& end,
                              std::size_t max_entry_count) {
  const std::lock_guard lock(mutex_);
  const bool is_known =
      cursor.entry_count <= end.entry_count &&
      database_.read_integer("SELECT digest = ? FROM held_log WHERE entry_count = ?", cursor.digest,
                             cursor.entry_count) != 0;
  LogPage page{.cursor = is_known ? cursor : LogCursor()};
  Query query = database_.start_query(
      "SELECT entry_count, digest, height, block_id, height >= (SELECT below_height FROM pruning)"
      " FROM held_log JOIN blocks USING (held_sequence)"
      " WHERE entry_count > ? AND entry_count <= ? ORDER BY entry_count",
      page.cursor.entry_count,
      std::min(end.entry_count, page.cursor.entry_count + kMaxLogScanCount));
  while (query.read_row()) {
    if (const bool is_unpruned = query.get_integer(4) != 0; is_unpruned) {
      if (page.entries.size() == max_entry_count) break;
      page.entries.push_back({query.get_integer(2), query.get_hash(3)});
    }
    page.cursor = {query.get_integer(0), query.get_integer(1)};
  }
  return page;
}

std::optional<IndexedBlock> IndexReader::find_block(const BlockId& block_id) {
  const std::lock_guard lock(mutex_);
  Query query = database_.start_query(
      "SELECT blocks.*, height < below_height FROM blocks, pruning WHERE block_id = ?", block_id);
  if (!query.read_row()) return std::nullopt;
  const bool is_pruned = query.get_integer(8) != 0;
  return is_pruned ? IndexedBlock{get_stored_block(query)} : get_unpruned_block(query);
}

std::vector<IndexedBlock> IndexReader::find_blocks_at_height(std::uint64_t height) {
  const std::lock_guard lock(mutex_);
  Query query = database_.start_query(
      "SELECT * FROM unpruned_blocks WHERE height = ? ORDER BY held_sequence", height);
  std::vector<IndexedBlock> blocks;
  while (query.read_row()) blocks.push_back(get_unpruned_block(query));
  return blocks;
}

bool IndexReader::has_unpruned_block(const BlockId& block_id) {
  const std::lock_guard lock(mutex_);
  return database_.read_integer("SELECT 1 FROM unpruned_blocks WHERE block_id = ?", block_id) != 0;
}

void IndexReader::visit_unpruned_blocks(const std::function<void(const BlockId&)>& visitor) {
  const std::lock_guard lock(mutex_);
  Query query = database_.start_query("SELECT block_id FROM unpruned_blocks");
  while (query.read_row()) visitor(query.get_hash(0));
}

std::optional<EventCursor> IndexReader::find_event_cursor(std::string_view event_id) {
  std::uint64_t sequence = 0;
  std::from_chars(event_id.data(), event_id.data() + event_id.size(), sequence);
  const std::lock_guard lock(mutex_);
  Query query = database_.start_query(
      "SELECT epoch FROM epochs"
      " WHERE first_sequence <= ?1 AND ?1 <= (SELECT seq FROM sqlite_sequence)"
      " ORDER BY first_sequence DESC LIMIT 1",
      sequence);
  if (!query.read_row() || format_event_id(sequence, query.get_integer(0)) != event_id) {
    return std::nullopt;
  }
  return sequence;
}

EventPage IndexReader::read_events(EventCursor cursor, std::uint64_t from_height) {
  const std::lock_guard lock(mutex_);
  Query query = database_.start_query(
      "SELECT sequence, type, block_id, parent_id, height, (SELECT below_height FROM pruning),"
      " (SELECT epoch FROM epochs WHERE first_sequence <= sequence"
      "  ORDER BY first_sequence DESC LIMIT 1)"
      " FROM events JOIN blocks USING (held_sequence) WHERE sequence > ? ORDER BY sequence LIMIT ?",
      cursor, kEventPageSize);
  EventPage page{.next_cursor = cursor};
  std::size_t row_count = 0;
  for (; query.read_row(); ++row_count) {
    page.next_cursor = query.get_integer(0);
    const std::uint64_t height = query.get_integer(4);
    if (height < std::max(from_height, query.get_integer(5))) continue;
    page.events.push_back(
        {{get_block_state(query, 1), query.get_hash(2), query.get_hash(3), height},
         format_event_id(page.next_cursor, query.get_integer(6))});
  }
  page.is_at_end = row_count < kEventPageSize;
  return page;
}

}  // namespace blockrelay
