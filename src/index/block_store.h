// The engine's interface to durable storage.
#pragma once

#include <map>
#include <optional>

#include "block/block.h"

namespace blockrelay {

/// The type of an event, and the state of a block whose latest event has that type.
enum class BlockState : std::uint8_t { kHeld, kDelivered, kInvalid };

struct BlockEvent {
  BlockState type = BlockState::kHeld;
  BlockId block_id{};
  BlockId parent_id{};
  std::uint64_t height = 0;

  bool operator==(const BlockEvent&) const = default;
};

/// Ordered by height first.
struct BlockReference {
  std::uint64_t height = 0;
  BlockId block_id{};

  auto operator<=>(const BlockReference&) const = default;
};

inline BlockReference get_block_reference(const SignedHeader& header) {
  return {header.header.height, header.block_id};
}

/// A position in a held log. The default is the start of every log.
struct LogCursor {
  std::uint64_t entry_count = 0;
  /// Commits to the IDs of those entries and to their order, so a log that was wiped or restored
  /// from a backup does not accept a cursor from its predecessor.
  std::uint64_t digest = 0;

  bool operator==(const LogCursor&) const = default;
};

struct LogPage {
  std::vector<BlockReference> entries;
  /// The position after entries.
  LogCursor cursor;
};

/// The index entry of a block that had a kHeld event. Pruning preserves it. A block is waiting if
/// it is unpruned and in state kHeld.
struct StoredBlock {
  BlockId block_id{};
  BlockId parent_id{};
  std::uint64_t height = 0;
  BlockState state = BlockState::kHeld;
  /// The sequence number of the kHeld event. A log numbers its events from 1.
  std::uint64_t held_sequence = 0;
  /// That of the kDelivered or kInvalid event, or 0.
  std::uint64_t outcome_sequence = 0;
};

struct IndexTotals {
  // These include the pruned blocks.
  /// The sequence number of the latest event.
  std::uint64_t event_sequence = 0;
  LogCursor log_end;
  /// The first block delivered at the greatest height. Its height is 0 if there is none.
  BlockReference tip;
  std::uint64_t max_height = 0;
  // These exclude them.
  std::uint64_t held_count = 0;
  std::uint64_t waiting_count = 0;
  std::uint64_t list_bytes = 0;

  bool operator==(const IndexTotals&) const = default;
};

struct StoredState {
  IndexTotals totals;
  /// The end of the event log, oldest first. Events of pruned blocks may be omitted.
  std::vector<BlockEvent> latest_events;
  /// The block with the latest kHeld event.
  std::optional<BlockId> latest_block_id;
  /// Start-up found the contents of these unpruned blocks missing, so the engine fetches them
  /// again.
  std::vector<BlockReference> damaged_blocks;
  /// A block is pruned if its height is below this.
  std::uint64_t prune_height = 0;
  /// The latest value of each write_record name.
  std::map<std::string, Bytes, std::less<>> records;
};

/// An operation failed, for example because the disk is full. The message is shown to operators.
class StorageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// The contents of a block are missing or do not match its header.
class DamagedBlockError : public StorageError {
 public:
  using StorageError::StorageError;
};

/// Every function blocks, so the engine calls it only inside a job or in create_engine. A write is
/// durable when it returns. Every function may throw StorageError; a failed write has taken effect
/// completely or not at all, and may be repeated. Thread safety: all functions may run
/// concurrently.
class BlockStore {
 public:
  virtual ~BlockStore() = default;

  /// Returns at most max_event_count events.
  virtual StoredState load_state(std::size_t max_event_count) = 0;
  /// Returns the totals after the latest write. Neither reads the disk nor throws.
  virtual IndexTotals get_totals() = 0;

  /// Creates or replaces the block's contents. Contents without a kHeld event are not part of the
  /// state, and start-up may remove them.
  virtual void write_block(const BlockPtr& block) = 0;
  /// Appends events to the log in one transaction, skipping each one that the log already has.
  /// held_headers has the header of each kHeld event, in the same order; write_block has succeeded
  /// for each. The engine runs one append_events, prune_blocks or write_record at a time.
  virtual void append_events(std::span<const BlockEvent> events,
                             std::span<const SignedHeader> held_headers) = 0;
  /// Raises prune_height to below_height, and deletes the contents and events of lower blocks.
  virtual void prune_blocks(std::uint64_t below_height) = 0;
  /// Replaces a value that only the engine interprets: the producer set, the peer cursors, the
  /// address book or the checkpoint.
  virtual void write_record(std::string_view name, ByteSpan value) = 0;

  // These read only the index.
  virtual std::optional<StoredBlock> find_entry(const BlockId& block_id) = 0;
  /// Returns at most max_count waiting children of parent_id, in the order of their kHeld events.
  virtual std::vector<StoredBlock> find_waiting_children(const BlockId& parent_id,
                                                         std::size_t max_count) = 0;
  /// Returns at most max_count waiting blocks whose parents are in state kDelivered.
  virtual std::vector<StoredBlock> find_due_blocks(std::size_t max_count) = 0;
  /// Returns at most max_entry_count unpruned entries of the held log that ends at end. They follow
  /// cursor, or the start if cursor is not in that log. It may stop early after many pruned
  /// entries.
  virtual LogPage read_log(const LogCursor& cursor, const LogCursor& end,
                           std::size_t max_entry_count) = 0;

  // Each read checks its result against block_id, and throws DamagedBlockError if the check fails
  // or the block is absent.
  /// Reads the index, so it succeeds even if the block's contents are damaged.
  virtual SignedHeader read_header(const BlockId& block_id) = 0;
  virtual std::vector<Hash> read_chunk_roots(const BlockId& block_id) = 0;
  /// Returns the chunk's part of the transaction list. Throws InputError if the block has no chunk
  /// with chunk_index.
  virtual Bytes read_chunk(const BlockId& block_id, std::size_t chunk_index) = 0;
  virtual BlockPtr read_block(const BlockId& block_id) = 0;
};

}  // namespace blockrelay
