// The engine's interface to durable storage.
#pragma once

#include <map>
#include <optional>

#include "base/best_effort.h"
#include "block/block.h"
#include "index/early_write.h"
#include "index/pool_log.h"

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

/// A position in a held log or a header log. The default is the start of every log.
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

/// Whether the store has the contents of a block that had a kHeld event.
enum class Availability : std::uint8_t {
  kStored,
  /// Below the prune height.
  kPruned,
  /// The ledger has rejected the block or an ancestor. Takes precedence over kPruned.
  kRejected,
  /// Deleted by a prune or rejection that was then undone. Saving the block restores it.
  kAbsent,
};

/// The index entry of a block that had a kHeld event, or of a rejected header. Pruning and
/// rejection preserve it, and do not change its state. A block is waiting if it is kStored and in
/// state kHeld.
struct StoredBlock {
  BlockId block_id{};
  BlockId parent_id{};
  std::uint64_t height = 0;
  BlockState state = BlockState::kHeld;
  /// The sequence number of the kHeld event. A log numbers its events from 1. 0 if never held.
  std::uint64_t held_sequence = 0;
  /// That of the kDelivered or kInvalid event, or 0.
  std::uint64_t outcome_sequence = 0;
  Availability availability = Availability::kStored;
  /// The main chain is the tip and its ancestors. Every other block is a side block: it is on
  /// another branch, undelivered or invalid.
  bool is_on_main_chain = false;
  /// Valid for a kStored block.
  PublicKey producer_key{};
};

/// The blocks of one producer whose contents are on disk.
struct ProducerUsage {
  std::int64_t block_count = 0;
  std::int64_t list_bytes = 0;

  bool operator==(const ProducerUsage&) const = default;
};

struct IndexTotals {
  // These include the pruned blocks.
  /// The sequence number of the latest event.
  std::uint64_t event_sequence = 0;
  LogCursor log_end;
  LogCursor header_log_end;
  /// The first block delivered at the greatest height, among the head and its descendants if there
  /// is a head. Never rejected. If its height does not exceed the checkpoint's, the checkpoint is
  /// the tip.
  BlockReference tip;
  std::uint64_t max_height = 0;
  /// No rejected header without a kHeld event is higher. 0 until the first rejection.
  std::uint64_t max_refused_height = 0;
  // These include a pruned or rejected block only until collect_garbage has deleted it.
  std::uint64_t held_count = 0;
  std::uint64_t waiting_count = 0;
  std::uint64_t list_bytes = 0;
  // The decisions of the ledger and the operator.
  std::uint64_t prune_height = 0;
  /// The argument of the latest set_checkpoint.
  BlockReference checkpoint;
  std::optional<BlockReference> head;
  std::optional<BlockReference> finalized;

  bool operator==(const IndexTotals&) const = default;
};

struct StoredState {
  IndexTotals totals;
  /// The end of the event log, oldest first. Omits revoked kInvalid events and the events of
  /// kRejected and kAbsent blocks, and may omit those of kPruned ones.
  std::vector<BlockEvent> latest_events;
  /// The block with the latest kHeld event, if it is kStored.
  std::optional<BlockId> latest_block_id;
  /// Start-up found the contents of these unpruned blocks missing, so the engine fetches them
  /// again.
  std::vector<BlockReference> damaged_blocks;
  /// The latest value of each write_record name. An empty one may be absent.
  std::map<std::string, Bytes, std::less<>> records;
};

/// An operation failed, for example because the disk is full. The message is shown to operators.
class StorageError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

/// Runs an operation that a later call repeats. Returns false if it lacked memory or the disk
/// failed.
bool try_storage_operation(const auto& operation) {
  try {
    return try_allocating(operation);
  } catch (const StorageError&) {
    return false;
  }
}

/// The contents of a block are missing or do not match its header.
class DamagedBlockError : public StorageError {
 public:
  using StorageError::StorageError;
};

/// A decision contradicts the index, and has changed nothing. The message is shown to the ledger.
class DecisionError : public std::runtime_error {
 public:
  enum class Reason { kConflict, kNotHeld, kPruned };

  DecisionError(Reason error_reason, const std::string& message)
      : std::runtime_error(message), reason(error_reason) {}

  Reason reason;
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
  /// The same for one producer, so the event loop thread may call it too.
  virtual ProducerUsage get_producer_usage(const PublicKey& producer_key) = 0;
  /// Returns the free disk space for blocks.
  virtual std::uint64_t read_available_bytes() = 0;

  /// Creates or replaces the block's contents. Contents without a kHeld event are not part of the
  /// state.
  virtual void write_block(const BlockPtr& block) = 0;
  /// Does not block. The result may outlive the store, but must not be called then.
  virtual std::shared_ptr<EarlyWrite> begin_early_write() = 0;
  /// Like write_block, but adopts early_write's bytes for extents, as far as they are appended.
  /// extents are disjoint and sorted by list_offset, and their bytes must equal the list's.
  virtual void finish_early_write(const BlockPtr& block, EarlyWrite& early_write,
                                  std::span<const ListExtent> extents) = 0;
  /// Deletes the bytes of each EarlyWrite that was destroyed without being adopted.
  virtual void remove_abandoned_writes() = 0;
  /// Does not block. Returns null if the store has no pool log.
  virtual PoolLog* get_pool_log() { return nullptr; }
  /// In one transaction, adds headers to the header tree and appends events to the log, skipping
  /// what either already has. A header inherits its parent's rejection, and a rejected block gets
  /// no further event. headers includes the header of each kHeld event, for which write_block has
  /// succeeded. A kHeld event of a kAbsent block restores it: the block keeps its state, gets a new
  /// entry in the held log but no new event, and its pruned events return with their former IDs.
  virtual void append_events(std::span<const BlockEvent> events,
                             std::span<const SignedHeader> headers) = 0;
  /// Deletes what write_block wrote, unless the index has those contents. For a save that ends
  /// without a kHeld event. Must not overlap another save of the same block.
  virtual void discard_block(const BlockId& block_id) = 0;
  /// Replaces a value that only the engine interprets: the producer set, the peer cursors, the
  /// address book or the checkpoint.
  virtual void write_record(std::string_view name, ByteSpan value) = 0;
  /// Extends that value, and writes only bytes.
  virtual void append_to_record(std::string_view name, ByteSpan bytes) = 0;

  // Each decision is one transaction, deletes no file, and is idempotent. Its cost is proportional
  // to the blocks above the fork point or below the rejected block, not to the chain's length.
  /// Throws DecisionError unless both blocks are delivered (or the checkpoint) and not rejected,
  /// and the previous finalized block, finalized_id and head_id are on one chain in that order.
  /// Without finalized_id, the finalized block stays.
  virtual void set_head(const BlockId& head_id, const std::optional<BlockId>& finalized_id) = 0;
  /// Makes the block and its descendants kRejected. Their events stay until they are pruned. Throws
  /// DecisionError for the checkpoint, the head, their possible ancestors, and a block never held.
  virtual void reject_block(const BlockId& block_id) = 0;
  /// Makes the block and its descendants kAbsent, or kStored if not deleted yet, except below a
  /// descendant that was rejected itself. Throws DecisionError if the block was never held or its
  /// parent is rejected.
  virtual void undo_rejection(const BlockId& block_id) = 0;
  /// Makes the blocks below below_height kPruned. A lower value than the current one undoes a
  /// prune: the deleted blocks from that height on become kAbsent. The caller checks the limits.
  virtual void set_prune_height(std::uint64_t below_height) = 0;
  /// Sets the block that counts as delivered, which by default is the chain ID at height 0. Blocks
  /// that were invalid only because of the previous checkpoint are waiting again, and keep their
  /// kInvalid events. The tip, the head and the finalized block are reset if they contradict
  /// checkpoint.
  virtual void set_checkpoint(const BlockReference& checkpoint) = 0;
  /// Deletes one batch of the contents of pruned and rejected blocks, and the events of the pruned
  /// ones. Returns false if nothing was left. Call it until then after start-up, set_prune_height
  /// and reject_block. A concurrent save waits for at most one small transaction.
  virtual bool collect_garbage() = 0;

  // These read only the index.
  virtual std::optional<StoredBlock> find_entry(const BlockId& block_id) = 0;
  /// Returns any header of the tree, unless a release before format 5 has discarded it.
  virtual std::optional<SignedHeader> find_header(const BlockId& block_id) = 0;
  /// Returns the greatest height of a pending header after the first entry_count of the header
  /// log, or 0. A header is pending if its block was never held and is not rejected.
  virtual std::uint64_t find_pending_height(std::uint64_t entry_count) = 0;
  /// Returns the producer's max_count lowest pending blocks from first_block on, in their order.
  virtual std::vector<BlockReference> find_pending_blocks(const PublicKey& producer_key,
                                                          const BlockReference& first_block,
                                                          std::size_t max_count) = 0;
  /// Returns at most max_count waiting children of parent_id, in the order of their kHeld events.
  virtual std::vector<StoredBlock> find_waiting_children(const BlockId& parent_id,
                                                         std::size_t max_count) = 0;
  /// Returns at most max_count waiting blocks whose parents are in state kDelivered.
  virtual std::vector<StoredBlock> find_due_blocks(std::size_t max_count) = 0;
  /// Returns the max_count lowest waiting blocks from min_height on, by height and kHeld event.
  virtual std::vector<StoredBlock> find_waiting_blocks(std::uint64_t min_height,
                                                       std::size_t max_count) = 0;
  /// Returns at most max_entry_count kStored entries of the held log that ends at end. They follow
  /// cursor, or the start if cursor is not in that log. It may stop early after many pruned
  /// entries.
  virtual LogPage read_log(const LogCursor& cursor, const LogCursor& end,
                           std::size_t max_entry_count) = 0;
  /// The same for the header log. Omits the headers that are rejected or below min_height.
  virtual LogPage read_header_log(const LogCursor& cursor, const LogCursor& end,
                                  std::size_t max_entry_count, std::uint64_t min_height) = 0;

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
