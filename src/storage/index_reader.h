// The part of DiskBlockStore that queries the SQLite index.
#pragma once

#include "storage/index_types.h"
#include "storage/index_writer.h"

namespace blockrelay {

/// Has its own connection, which in write-ahead log mode neither waits for the writer nor delays
/// it. Thread safety: all functions may run concurrently.
class IndexReader : public BlockStore {
 public:
  /// Does not set damaged_blocks.
  StoredState load_state(std::size_t max_event_count) override;
  std::optional<StoredBlock> find_entry(const BlockId& block_id) override;
  std::vector<StoredBlock> find_waiting_children(const BlockId& parent_id,
                                                 std::size_t max_count) override;
  std::vector<StoredBlock> find_due_blocks(std::size_t max_count) override;
  std::vector<StoredBlock> find_waiting_blocks(std::uint64_t min_height,
                                               std::size_t max_count) override;
  std::optional<SignedHeader> find_header(const BlockId& block_id) override;
  std::uint64_t find_pending_height(std::uint64_t entry_count) override;
  std::vector<BlockReference> find_pending_blocks(const PublicKey& producer_key,
                                                  const BlockReference& first_block,
                                                  std::size_t max_count) override;
  LogPage read_header_log(const LogCursor& cursor, const LogCursor& end,
                          std::size_t max_entry_count, std::uint64_t min_height) override;
  LogPage read_log(const LogCursor& cursor, const LogCursor& end,
                   std::size_t max_entry_count) override;
  SignedHeader read_header(const BlockId& block_id) override;

  /// Returns nothing if the block never had a kHeld event.
  std::optional<IndexedBlock> find_block(const BlockId& block_id);
  /// Returns the stored blocks in the order of their kHeld events.
  std::vector<IndexedBlock> find_blocks_at_height(std::uint64_t height);
  /// Omits the rejected ones.
  std::vector<SignedHeader> find_headers_at_height(std::uint64_t height);
  /// Like find_blocks_at_height, for at most max_count side blocks whose kHeld events follow
  /// after_held_sequence.
  std::vector<IndexedBlock> find_side_blocks(std::uint64_t after_held_sequence,
                                             std::size_t max_count);
  std::vector<IndexedBlock> find_blocks_by_extra(ByteSpan extra, std::uint64_t after_held_sequence,
                                                 std::size_t max_count);

  /// Returns the cursor after event_id, even if that event has been pruned, or nothing if this log
  /// did not issue event_id.
  std::optional<EventCursor> find_event_cursor(std::string_view event_id);
  /// Examines a bounded number of events after cursor, and returns those whose height is at least
  /// from_height. No state is kept for a reader, so a slow one costs nothing.
  EventPage read_events(EventCursor cursor, std::uint64_t from_height = 0);

  /// These include the garbage that has not been collected. visitor must not call this object.
  bool has_contents(const BlockId& block_id);
  void visit_blocks_with_contents(const std::function<void(const BlockReference&)>& visitor);

 protected:
  /// Takes the writer, which must open the index first and close it last.
  IndexReader(std::unique_ptr<IndexWriter> writer, FileSystem& file_system);

  IndexWriter& get_writer() { return *writer_; }
  /// Call with the current prune height before it changes.
  void record_prune_height(std::uint64_t below_height);

 private:
  PrunedEvents describe_pruned_events(EventCursor begin, EventCursor end);

  const std::unique_ptr<IndexWriter> writer_;
  std::mutex mutex_;
  Database database_;
  /// Once has_read_deleted_heights_ is set, every block with deleted events is below this height
  /// or the current prune height.
  std::uint64_t max_prune_height_ = 0;
  bool has_read_deleted_heights_ = false;
};

}  // namespace blockrelay
