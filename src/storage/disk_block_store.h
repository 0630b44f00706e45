// Durable storage in a data directory: one file per block, and an SQLite index.
#pragma once

#include "pool/transaction_pool.h"
#include "storage/file_system.h"
#include "storage/index_types.h"

namespace blockrelay {

struct DiskStoreOptions {
  /// Created if its parent exists.
  std::string data_directory;
  /// A directory that has blocks of another chain is refused.
  Hash chain_id{};
  /// Part of the IDs of this instance's events, so it must differ at every start. The default is a
  /// random value; a simulation derives it from its seed.
  std::optional<std::uint64_t> event_epoch;
  /// The pool to log, which must outlive the store. Without one, pool_log_mode counts as kOff.
  TransactionPool* pool = nullptr;
  PoolLogMode pool_log_mode = PoolLogMode::kAuto;
  /// In bytes per second. The default is to measure it, which a simulation cannot.
  std::optional<double> write_rate;
  /// The first number of a new pool log. The default is the Unix time in ns, which exceeds the
  /// numbers of every earlier log.
  std::optional<std::uint64_t> initial_log_sequence;
};

/// Thread safety: all functions may run concurrently. Reads never wait for a write's fsync, and
/// see only durable state. Every function may throw StorageError.
class DiskBlockStore final : public BlockStore {
 public:
  /// Locks the directory, and completes or removes interrupted operations. A valid block file that
  /// the index lacks gets a kHeld event. file_system must outlive this object.
  explicit DiskBlockStore(const DiskStoreOptions& options,
                          FileSystem& file_system = get_posix_file_system());
  ~DiskBlockStore() override;

  StoredState load_state(std::size_t max_event_count) override;
  IndexTotals get_totals() override;
  ProducerUsage get_producer_usage(const PublicKey& producer_key) override;
  std::uint64_t read_available_bytes() override;
  void write_block(const BlockPtr& block) override;
  std::shared_ptr<EarlyWrite> begin_early_write() override;
  void finish_early_write(const BlockPtr& block, EarlyWrite& early_write,
                          std::span<const ListExtent> extents) override;
  void remove_abandoned_writes() override;
  PoolLog* get_pool_log() override;
  void append_events(std::span<const BlockEvent> events,
                     std::span<const SignedHeader> headers) override;
  void discard_block(const BlockId& block_id) override;
  void set_head(const BlockId& head_id, const std::optional<BlockId>& finalized_id) override;
  void reject_block(const BlockId& block_id) override;
  void undo_rejection(const BlockId& block_id) override;
  void set_prune_height(std::uint64_t below_height) override;
  void set_root(const BlockReference& root) override;
  bool collect_garbage() override;
  void write_record(std::string_view name, ByteSpan value) override;
  std::optional<StoredBlock> find_entry(const BlockId& block_id) override;
  std::vector<StoredBlock> find_waiting_children(const BlockId& parent_id,
                                                 std::size_t max_count) override;
  std::vector<StoredBlock> find_due_blocks(std::size_t max_count) override;
  std::vector<StoredBlock> find_waiting_blocks(std::uint64_t min_height,
                                               std::size_t max_count) override;
  std::optional<SignedHeader> find_header(const BlockId& block_id) override;
  std::uint64_t find_pending_height(std::uint64_t entry_count) override;
  LogPage read_header_log(const LogCursor& cursor, const LogCursor& end,
                          std::size_t max_entry_count, std::uint64_t min_height) override;
  LogPage read_log(const LogCursor& cursor, const LogCursor& end,
                   std::size_t max_entry_count) override;
  SignedHeader read_header(const BlockId& block_id) override;
  std::vector<Hash> read_chunk_roots(const BlockId& block_id) override;
  Bytes read_chunk(const BlockId& block_id, std::size_t chunk_index) override;
  BlockPtr read_block(const BlockId& block_id) override;

  /// Writes the files of all deferred blocks. No job of the pool log may be running.
  void write_deferred_blocks();

  /// Returns up to max_bytes of the transaction list from offset. Verifies checksums instead of
  /// hashes, so it is several times as fast as read_block. Throws DamagedBlockError.
  SharedBytes read_transaction_list(const BlockId& block_id, std::size_t offset = 0,
                                    std::size_t max_bytes = kMaxListBytes);
  /// Returns the offset of each chunk in that list, followed by its size. Throws DamagedBlockError.
  std::vector<std::uint32_t> read_chunk_offsets(const BlockId& block_id);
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

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace blockrelay
