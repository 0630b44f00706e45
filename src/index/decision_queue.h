// Applies the ledger's decisions to the store and the index, and deletes what they discard.
#pragma once

#include "index/block_writer.h"
#include "index/decision_result.h"
#include "index/producer_set.h"

namespace blockrelay {

/// The BlockIndex reflects a decision.
struct AppliedDecision {
  bool is_rejection = false;
  bool is_undo = false;
};

/// Follows the AppliedDecision, if any. callback is empty for retention and garbage collection.
struct FinishedDecision {
  DecisionResult result;
  DecisionCallback callback;
};

/// Decisions take effect one at a time, in the order of the calls.
/// - A decision waits for the preceding publish calls whose blocks it may exclude. Rationale: a
///   published block is already spreading, so its request must succeed.
/// - Files are deleted afterwards, in batches outside the queue of index updates. Rationale: a long
///   prune must delay neither a commit nor the next decision.
/// - The prune height never exceeds the tip's height plus 1, and falls with the tip. Rationale: the
///   node could never deliver a block again.
class DecisionQueue : public ActionQueue<AppliedDecision, FinishedDecision> {
 public:
  /// Throws InputError if the undo count in state is malformed.
  DecisionQueue(BlockIndex& index, StoreClient& store, BlockWriter& writer,
                const StoredState& state, std::optional<std::uint64_t> retain_height_count,
                std::function<bool(const BlockId&)> is_being_published);

  // As in Engine.
  void prune_blocks(std::uint64_t below_height, DecisionCallback callback);
  void lower_prune_height(std::uint64_t below_height, DecisionCallback callback);
  void set_head(const BlockId& head_id, const std::optional<BlockId>& finalized_id,
                DecisionCallback callback);
  void reject_block(const BlockId& block_id, DecisionCallback callback);
  void undo_rejection(const BlockId& block_id, DecisionCallback callback);
  /// apply_producers runs after a successful write, before the next index update. change, if given,
  /// leads from the saved set to producers.
  void save_producers(const ProducerSet& producers, const std::optional<ProducerChange>& change,
                      std::function<void()> apply_producers, DecisionCallback callback);
  /// Calls callback after the queued decisions have taken effect.
  void await_decisions(DecisionCallback callback);
  /// Returns true if a queued decision may exclude a block at height.
  bool may_exclude_height(std::uint64_t height) const;

  /// Call after each FinishedSave and FailedSave.
  void start_next_decision();
  void request_garbage_collection();
  /// Starts the retention prune and the garbage collection if they are due, as after a failure.
  void run_maintenance();
  /// Call after each commit. Keeps the result of find_retention_lag across a restart.
  void save_finality_tip_height();

  /// Returns the prune height that will apply after the queued decisions.
  std::uint64_t get_pending_prune_height() const;
  /// Returns how far the tip has risen since the finalized block last moved, if that keeps the
  /// retention from bounding the disk use.
  std::optional<std::uint64_t> find_retention_lag() const;
  /// An undo makes blocks needed that a peer's cursor has passed.
  std::uint64_t get_undo_count() const { return undo_count_; }

 private:
  /// Shared with the running job.
  struct Effects {
    std::uint64_t undo_count = 0;
    DecisionResult result;

    /// Precedes an undo, so that a crash after the undo cannot preserve the peers' cursors.
    void record_undo(BlockStore& store);
    void lower_prune_height(BlockStore& store, std::uint64_t below_height);
  };

  struct Decision {
    std::function<void(BlockStore& store, Effects& effects)> apply;
    DecisionCallback callback;
    /// Nonzero for a prune.
    std::uint64_t below_height = 0;
    /// The decision excludes no block from this height on.
    std::uint64_t unaffected_height = 0;
    bool is_rejection = false;
    std::uint64_t preceding_save_count = 0;
    std::function<void()> handle_success;
  };

  void enqueue_decision(Decision decision);
  void finish_decision(const Effects& effects);
  std::uint64_t get_retention_height() const;
  void apply_retention();
  void collect_garbage();

  BlockIndex& index_;
  StoreClient& store_;
  BlockWriter& writer_;
  std::optional<std::uint64_t> retain_height_count_;
  std::function<bool(const BlockId&)> is_being_published_;
  /// The tip's height when the finalized block last moved, or at the start if that was not saved.
  std::uint64_t finality_tip_height_;
  /// The finalized height for which finality_tip_height_ is saved.
  std::uint64_t saved_finalized_height_ = 0;
  bool has_finality_moved_ = false;
  std::uint64_t undo_count_ = 0;
  /// The size of the saved producer record, or 0 if it must be replaced. Only decisions use it.
  std::shared_ptr<std::size_t> producer_record_bytes_;
  std::list<Decision> decisions_;
  bool is_decision_running_ = false;
  /// The store may have garbage that no running job has seen.
  bool has_garbage_ = false;
  bool is_collecting_ = false;
  /// The decisions that wait for the deletion of their blocks.
  std::vector<DecisionCallback> deletion_callbacks_;
};

}  // namespace blockrelay
