// Queries of the SQLite index.
#pragma once

#include <mutex>

#include "storage/database.h"
#include "storage/index_types.h"

namespace blockrelay {

/// Has its own connection, which in write-ahead log mode neither waits for the writer nor delays
/// it. DiskBlockStore documents the functions. Thread safety: all functions may run concurrently.
class IndexReader {
 public:
  /// An IndexWriter must have opened path.
  IndexReader(const std::string& path, const char* vfs_name);

  /// Does not set damaged_blocks.
  StoredState load_state(std::size_t max_event_count);
  /// Returns an empty string if the record is absent.
  std::string read_text_record(std::string_view name);
  std::optional<StoredBlock> find_entry(const BlockId& block_id);
  std::vector<StoredBlock> find_waiting_children(const BlockId& parent_id, std::size_t max_count);
  std::vector<StoredBlock> find_due_blocks(std::size_t max_count);
  std::vector<StoredBlock> find_waiting_blocks(std::uint64_t min_height, std::size_t max_count);
  std::optional<SignedHeader> find_header(const BlockId& block_id);
  std::uint64_t find_pending_height(std::uint64_t entry_count);
  std::vector<SignedHeader> find_headers_at_height(std::uint64_t height);
  LogPage read_header_log(const LogCursor& cursor, const LogCursor& end,
                          std::size_t max_entry_count, std::uint64_t min_height);
  LogPage read_log(const LogCursor& cursor, const LogCursor& end, std::size_t max_entry_count);
  std::optional<IndexedBlock> find_block(const BlockId& block_id);
  std::vector<IndexedBlock> find_blocks_at_height(std::uint64_t height);
  std::vector<IndexedBlock> find_blocks_by_extra(ByteSpan extra, std::uint64_t after_held_sequence,
                                                 std::size_t max_count);
  std::vector<IndexedBlock> find_side_blocks(std::uint64_t after_held_sequence,
                                             std::size_t max_count);
  /// These include the garbage that has not been collected. visitor must not call this object.
  bool has_contents(const BlockId& block_id);
  void visit_blocks_with_contents(const std::function<void(const BlockId&)>& visitor);
  /// Returns the blocks that the ledger has rejected from min_height on and below below_height.
  std::vector<BlockId> list_rejection_roots(std::uint64_t min_height, std::uint64_t below_height);

  std::optional<EventCursor> find_event_cursor(std::string_view event_id);
  EventPage read_events(EventCursor cursor, std::uint64_t from_height);
  /// Call with the current prune height before it changes.
  void record_prune_height(std::uint64_t below_height);

 private:
  PrunedEvents describe_pruned_events(EventCursor begin, EventCursor end);

  std::mutex mutex_;
  Database database_;
  /// Once has_read_deleted_heights_ is set, every block with deleted events is below this height
  /// or the current prune height.
  std::uint64_t max_prune_height_ = 0;
  bool has_read_deleted_heights_ = false;
};

}  // namespace blockrelay
