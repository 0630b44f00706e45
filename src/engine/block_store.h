// The engine's interface to durable storage.
#pragma once

#include <map>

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

struct StoredBlock {
  BlockId block_id{};
  BlockId parent_id{};
  std::uint64_t height = 0;
  /// Pruning preserves state and delivery_sequence.
  BlockState state = BlockState::kHeld;
  /// Increases in the order of the kDelivered events. 0 if the block has none.
  std::uint64_t delivery_sequence = 0;
  /// Start-up found the contents of this unpruned block missing, so the engine fetches it again.
  bool is_damaged = false;
};

struct StoredState {
  /// Every block that ever had a kHeld event, including the pruned and the damaged ones, in the
  /// order of those events. A block is pruned if its height is below prune_height.
  std::vector<StoredBlock> blocks;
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

/// Every function blocks, so the engine calls it only inside a job. A write is durable when it
/// returns. Every function may throw StorageError; a failed write has taken effect completely or
/// not at all, and may be repeated. Thread safety: all functions may run concurrently.
class BlockStore {
 public:
  virtual ~BlockStore() = default;

  /// Called by the driver, before it creates the engine.
  virtual StoredState load_state() = 0;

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
