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

  /// Does not set is_damaged.
  StoredState load_state();
  std::optional<IndexedBlock> find_block(const BlockId& block_id);
  std::vector<IndexedBlock> find_blocks_at_height(std::uint64_t height);
  /// Returns the IDs in ascending order.
  std::vector<BlockId> list_unpruned_blocks();

  std::optional<EventCursor> find_event_cursor(std::string_view event_id);
  EventPage read_events(EventCursor cursor, std::uint64_t from_height);

 private:
  std::mutex mutex_;
  Database database_;
};

}  // namespace blockrelay
