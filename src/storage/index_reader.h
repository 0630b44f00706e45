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
  /// Precondition: an IndexWriter has opened path.
  IndexReader(const std::string& path, const char* vfs_name);

  /// Does not set damaged_blocks.
  StoredState load_state(std::size_t max_event_count);
  std::optional<StoredBlock> find_entry(const BlockId& block_id);
  std::vector<StoredBlock> find_waiting_children(const BlockId& parent_id, std::size_t max_count);
  std::vector<StoredBlock> find_due_blocks(std::size_t max_count);
  LogPage read_log(const LogCursor& cursor, const LogCursor& end, std::size_t max_entry_count);
  std::optional<IndexedBlock> find_block(const BlockId& block_id);
  std::vector<IndexedBlock> find_blocks_at_height(std::uint64_t height);
  bool has_unpruned_block(const BlockId& block_id);
  /// visitor must not call this object.
  void visit_unpruned_blocks(const std::function<void(const BlockId&)>& visitor);

  std::optional<EventCursor> find_event_cursor(std::string_view event_id);
  EventPage read_events(EventCursor cursor, std::uint64_t from_height);

 private:
  std::mutex mutex_;
  Database database_;
};

}  // namespace blockrelay
