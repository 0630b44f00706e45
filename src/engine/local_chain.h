// The state of this node's chain: its headers, its blocks, and the ledger's decisions.
#pragma once

#include "engine/block_tracker.h"
#include "engine/engine_context.h"
#include "index/block_reader.h"
#include "index/decision_queue.h"

namespace blockrelay {

/// Owns everything that is durable or is becoming so. It sends nothing, and the PeerSet and the
/// BlockTransfer use its components directly.
class LocalChain {
 public:
  struct Callbacks {
    /// As in BlockWriter and DecisionQueue.
    std::function<bool(const BlockId&)> is_stream_starting;
    std::function<bool(const BlockId&)> is_being_published;
  };

  /// Throws InputError if a record of state is malformed.
  LocalChain(TimePoint now, const EngineConfig& config, EngineContext& context,
             BlockStore& block_store, const StoredState& state, Callbacks callbacks);

  /// Starts the jobs that the stored state requires.
  void start_jobs();
  /// Applies the changes of the tree to the tracker, and ends the waits for deliveries.
  void run_update(TimePoint now);
  /// Saves the due headers. If is_urgent, none waits for the commit of its block.
  void update_tree(TimePoint now, bool is_urgent);
  void run_maintenance(TimePoint now);

  void handle_commit(TimePoint now, const CommittedEvents& commit);
  void handle_decision(const AppliedDecision& decision);
  // As in Engine.
  void await_due_deliveries(TimePoint now, WriteCallback callback);
  void lower_prune_height(TimePoint now, std::uint64_t below_height, DecisionCallback callback);
  void finish_delivery_waits(TimePoint now);
  /// Call when the ledger's set has been saved.
  void set_producers(const ProducerSet& producers);
  void save_record(std::string_view name, Bytes value, WriteCallback callback = {});

  /// See CursorTable.
  Hash compute_policy_digest() const;
  /// Returns why the disk is failing or stalled, or an empty string.
  std::string describe_disk_failure() const;
  bool has_ledger_producers() const { return has_ledger_producers_; }
  /// When the node last had no damaged block, or was fetching one.
  TimePoint get_last_repair_time() const { return last_repair_time_; }

  StoreClient store;
  BlockIndex index;
  GrowthLimiter growth_limiter;
  HeaderTree tree;
  BlockWriter writer;
  BlockReader reader;
  DecisionQueue decisions;
  HeaderValidator validator;
  BlockTracker tracker;

 private:
  /// Call after a rejection or an undo.
  void invalidate_connections(bool is_undo);
  void clear_rejected_damage();
  void read_available_bytes();

  EngineContext& context_;
  /// The callbacks of await_due_deliveries.
  std::vector<WriteCallback> delivery_callbacks_;
  bool has_ledger_producers_;
  bool is_reading_available_bytes_ = false;
  bool has_tree_changed_ = false;
  bool has_rejection_lookup_failed_ = false;
  TimePoint last_repair_time_;
};

}  // namespace blockrelay
