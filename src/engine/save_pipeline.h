// Makes verified blocks durable, and only then reports them.
#pragma once

#include "engine/delivery_order.h"
#include "engine/reporter.h"
#include "engine/store_client.h"

namespace blockrelay {

/// Writes each block's contents, then commits the events of all written blocks in one transaction,
/// then updates the index and reports them. A block whose write or commit fails stays queued until
/// a retry succeeds.
class SavePipeline {
 public:
  /// storage_error is empty if the block is durable.
  using SaveCallback = std::function<void(TimePoint now, const std::string& storage_error)>;
  /// is_repair: the block replaces stored contents, so it has no new event.
  using SavedListener = std::function<void(TimePoint now, const BlockPtr& block, bool is_repair)>;

  SavePipeline(BlockIndex& index, StoreClient& store, Reporter& reporter, SavedListener listener);

  /// Commits the deliveries that the stored blocks are due, such as those of a new checkpoint.
  void commit_due_deliveries();
  /// Callers respect this limit, which bounds the memory of a node whose disk is slow or failing.
  bool has_capacity(const Header& header) const;
  /// summary holds the stages up to verification. callback is optional, and reports the next
  /// success or failure. If the block is queued already, only callback is added.
  /// Precondition: the index needs the block.
  void save_block(BlockPtr block, BlockSummary summary, SaveCallback callback = {});
  void retry_failed_saves();

  BlockPtr find_unsaved_block(const BlockId& block_id) const;
  std::size_t get_unsaved_count() const { return saves_.size(); }
  std::size_t get_unsaved_bytes() const { return unsaved_bytes_; }
  /// Returns the error of a failed save that no retry has completed yet, or an empty string.
  std::string get_storage_error() const;

 private:
  enum class Stage { kQueued, kWriting, kWriteFailed, kWritten };

  struct Save {
    BlockPtr block;
    BlockSummary summary;
    Stage stage = Stage::kQueued;
    std::string write_error;
    std::vector<SaveCallback> callbacks;
  };

  struct Commit {
    /// The written blocks, including those that need no event.
    std::vector<BlockId> block_ids;
    CommitPlan plan;
    IndexTotals totals;
  };

  void start_writes();
  void handle_write_result(TimePoint now, const BlockId& block_id, const StoreResult& result);
  void request_commit();
  StoreOperation create_commit();
  void finish_commit(TimePoint now);
  void finish_save(TimePoint now, const BlockId& block_id, bool is_repair);
  static void run_callbacks(TimePoint now, Save& save, const std::string& storage_error);

  BlockIndex& index_;
  StoreClient& store_;
  Reporter& reporter_;
  SavedListener listener_;
  std::map<BlockId, Save> saves_;
  /// The blocks in Stage::kQueued.
  std::list<BlockId> write_queue_;
  std::size_t unsaved_bytes_ = 0;
  std::size_t running_write_count_ = 0;
  /// Shared with the running job. It outlives a failure, which may have taken effect.
  std::shared_ptr<Commit> commit_ = std::make_shared<Commit>();
  bool is_commit_requested_ = false;
  std::string commit_error_;
};

}  // namespace blockrelay
