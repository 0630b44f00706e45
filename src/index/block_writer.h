// Makes verified blocks durable, and only then reports them.
#pragma once

#include "base/action_queue.h"
#include "block/partial_list.h"
#include "index/delivery_order.h"
#include "index/early_write_queue.h"
#include "index/header_tree.h"

namespace blockrelay {

/// Bytes of a block that are on disk already, as in EarlyWriteQueue::take_bytes. Destroying the
/// offer abandons them.
struct EarlyOffer {
  EarlyDataPtr data;
  std::vector<ListExtent> extents;
  /// If set, an extent is valid only where the block's list equals this one.
  SharedBytes partial_list;
};

/// The events, if any, and the due headers are durable, and the BlockIndex reflects them.
struct CommittedEvents {
  std::vector<BlockEvent> events;
  /// As in CommitPlan.
  bool has_rejected_blocks = false;
};

/// Follows the block's CommittedEvents.
struct FinishedSave {
  enum class Outcome {
    kHeld,       ///< The block has a new kHeld event.
    kRestored,   ///< The block has replaced damaged or deleted contents.
    kDiscarded,  ///< The block was pruned, rejected or refused before its commit.
  };

  BlockPtr block;
  Outcome outcome = Outcome::kHeld;
  TimePoint written_time;
  /// The block's state after this commit.
  BlockState state = BlockState::kHeld;
};

/// The blocks stay queued.
struct FailedSave {
  std::vector<BlockId> block_ids;
  std::string error;
};

/// Writes each block's contents, then commits the events of all written blocks in one transaction,
/// then updates the index. The producer with the fewest running writes goes first, so one
/// producer's blocks do not queue behind another's.
class BlockWriter : public ActionQueue<CommittedEvents, FinishedSave, FailedSave> {
 public:
  /// A written block is not committed while is_stream_starting holds for it. Rationale: a peer that
  /// learns of a held block before its stream starts a fetch, which invalidates its decoder.
  BlockWriter(BlockIndex& index, HeaderTree& tree, StoreClient& store,
              std::function<bool(const BlockId&)> is_stream_starting)
      : index_(index),
        tree_(tree),
        store_(store),
        is_stream_starting_(std::move(is_stream_starting)) {
    log_scheduler_.start_background_job();
  }

  /// Starts writing the known bytes of a block that is being assembled, or references to them.
  EarlyOffer write_partial_list(const PartialList& partial_list);
  EarlyWriteQueue& get_early_writes() { return early_writes_; }
  bool is_pool_log_active() const { return log_scheduler_.is_active(); }
  std::size_t get_early_write_count() const { return early_writes_.get_data_count(); }

  /// A new block is discarded if is_refused holds when its commit starts.
  void save_block(const BlockPtr& block, EarlyOffer early_offer, std::function<bool()> is_refused);
  /// Call whenever is_stream_starting may have become false.
  void commit_streamed_blocks();
  /// Call on an undo, before the next index update: the undone decision may have deleted the
  /// contents of any unfinished save.
  void invalidate_written_contents();
  /// Commits the deliveries that the stored blocks are due, such as those of a new checkpoint.
  void commit_due_deliveries();
  /// After a failure, only retry_failed_saves repeats the commit.
  void commit_due_headers() {
    if (commit_error_.empty()) request_commit();
  }
  /// Call every 0.5 s. Ends the failed writes of the blocks for which is_discarded holds, deletes
  /// the early writes that nothing refers to, and maintains the pool log.
  void retry_failed_saves(const std::function<bool(const SignedHeader&)>& is_discarded);

  /// Returns the number of save_block calls so far.
  std::uint64_t get_save_count() const { return save_count_; }
  /// Returns true if one of the first save_count saves satisfies is_relevant, and has neither
  /// finished nor failed.
  bool has_pending_save(
      std::uint64_t save_count, const std::function<bool(const SignedHeader&)>& is_relevant =
                                    [](const SignedHeader&) { return true; }) const;
  /// Returns the error of a failed save that no retry has completed yet, or an empty string.
  std::string get_storage_error() const;

 private:
  enum class Stage { kQueued, kWriting, kWriteFailed, kAwaitingStream, kWritten };

  struct Save {
    BlockPtr block;
    EarlyOffer early_offer;
    std::function<bool()> is_refused;
    Stage stage = Stage::kQueued;
    /// The commit must write the contents again.
    bool may_be_deleted = false;
    std::string write_error;
    TimePoint written_time;
    /// Set while the save writes a reference file.
    std::shared_ptr<ReferenceQueue> references;
  };

  struct Commit {
    /// The keys of the written blocks, including those that need no event.
    std::vector<std::uint64_t> save_indexes;
    std::vector<BlockId> block_ids;
    CommitPlan plan;
    CommitResult result;
    /// The entries of the written blocks that have no kHeld event in result.
    IndexLookups former_entries;
  };

  void start_writes();
  void start_write(Save& save);
  void write_block_file(Save& save, EarlyBytes early_bytes);
  void finish_write(TimePoint now, Save& save, const StoreResult& result);
  SaveActivity get_save_activity() const;
  /// Removes the extents of the early offer that differ from the block, and queues the save again.
  void compare_partial_list(Save& save);
  EarlyBytes take_early_bytes(Save& save);
  void request_commit();
  StoreOperation create_commit();
  void finish_commit();

  BlockIndex& index_;
  HeaderTree& tree_;
  StoreClient& store_;
  std::function<bool(const BlockId&)> is_stream_starting_;
  PoolLogScheduler log_scheduler_{store_, [this] { return get_save_activity(); },
                                  [this] { early_writes_.start_next_job(); }};
  EarlyWriteQueue early_writes_{store_, &log_scheduler_};
  /// Keyed by the number of earlier save_block calls.
  std::map<std::uint64_t, Save> saves_;
  std::uint64_t save_count_ = 0;
  std::multiset<PublicKey> writing_producers_;
  /// Shared with the running job. It outlives a failure, which may have taken effect.
  std::shared_ptr<Commit> commit_ = std::make_shared<Commit>();
  bool is_commit_requested_ = false;
  std::string commit_error_;
};

}  // namespace blockrelay
