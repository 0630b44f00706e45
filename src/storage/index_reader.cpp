#include "storage/index_reader.h"

#include <algorithm>
#include <charconv>

#include <fmt/core.h>

namespace blockrelay {
namespace {

/// Limits the time for which a replay holds the connection to under a millisecond.
constexpr std::uint64_t kEventPageSize = 512;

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

/// Converts the columns block_id, state and signed_header.
IndexedBlock get_unpruned_block(const Query& query) {
  const BlockId block_id = query.get_hash(0);
  try {
    WireReader reader(query.get_bytes(2));
    SignedHeader signed_header = read_signed_header(reader);
    if (signed_header.block_id != block_id) throw InputError("it has a different hash");
    return {get_block_state(query, 1), std::move(signed_header)};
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

StoredState IndexReader::load_state() {
  const std::lock_guard lock(mutex_);
  StoredState state{.prune_height = database_.read_integer("SELECT below_height FROM pruning")};
  Query blocks = database_.start_query(
      "SELECT block_id, parent_id, height, state, outcome_sequence FROM blocks"
      " ORDER BY held_sequence");
  while (blocks.read_row()) {
    StoredBlock block{blocks.get_hash(0), blocks.get_hash(1), blocks.get_integer(2),
                      get_block_state(blocks, 3)};
    if (block.state == BlockState::kDelivered) block.delivery_sequence = blocks.get_integer(4);
    state.blocks.push_back(block);
  }
  Query records = database_.start_query("SELECT name, value FROM records");
  while (records.read_row()) {
    const ByteSpan name = records.get_bytes(0);
    const ByteSpan value = records.get_bytes(1);
    state.records[std::string(name.begin(), name.end())].assign(value.begin(), value.end());
  }
  return state;
}

std::optional<IndexedBlock> IndexReader::find_block(const BlockId& block_id) {
  const std::lock_guard lock(mutex_);
  Query query = database_.start_query(
      "SELECT block_id, state, signed_header, height < below_height FROM blocks, pruning"
      " WHERE block_id = ?",
      block_id);
  if (!query.read_row()) return std::nullopt;
  const bool is_pruned = query.get_integer(3) != 0;
  return is_pruned ? IndexedBlock{get_block_state(query, 1)} : get_unpruned_block(query);
}

std::vector<IndexedBlock> IndexReader::find_blocks_at_height(std::uint64_t height) {
  const std::lock_guard lock(mutex_);
  Query query = database_.start_query(
      "SELECT block_id, state, signed_header FROM unpruned_blocks WHERE height = ?"
      " ORDER BY held_sequence",
      height);
  std::vector<IndexedBlock> blocks;
  while (query.read_row()) blocks.push_back(get_unpruned_block(query));
  return blocks;
}

std::vector<BlockId> IndexReader::list_unpruned_blocks() {
  const std::lock_guard lock(mutex_);
  Query query = database_.start_query("SELECT block_id FROM unpruned_blocks");
  std::vector<BlockId> block_ids;
  while (query.read_row()) block_ids.push_back(query.get_hash(0));
  std::sort(block_ids.begin(), block_ids.end());
  return block_ids;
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
