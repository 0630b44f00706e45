// Reconstructs the parts and deltas of other producers, and composes their blocks.
#pragma once

#include "base/action_queue.h"
#include "compact/block_assembly.h"
#include "draft/draft_table.h"
#include "index/producer_set.h"
#include "index/recent_ids.h"
#include "propagation/propagation.h"

namespace blockrelay {

/// The block matches its header, whose signature is valid. Its other checks are the engine's.
struct ComposedBlock {
  BlockPtr block;
  /// When its delta was admitted.
  TimePoint start_time;
  /// Those of its delta.
  AssemblyStatistics statistics;
  /// If set, these parts of the block are on disk already.
  EarlyDataPtr early_data;
  std::vector<ListExtent> extents;
};

/// A draft is only a hint. Nothing here is fetched, retried or reported: if a part or a delta is
/// missing or false, the engine fetches the block and matches it with whatever did arrive.
class DraftReceiver : public ActionQueue<ComposedBlock> {
 public:
  struct Dependencies {
    Hash chain_id{};
    const ProducerSet& producers;
    const BlockIndex& index;
    DraftTable& table;
    Propagation& propagation;
    JobRunner& job_runner;
    AssemblyFactory create_assembly;
    std::function<PoolSnapshot()> get_pool_snapshot;
    /// See EngineDependencies.
    std::function<BlockPtr(const BlockId&)> find_modelled_block;
  };

  explicit DraftReceiver(Dependencies dependencies) : dependencies_(std::move(dependencies)) {}

  /// Answers a Propagation::AdmitHeader for which is_draft_object holds. Throws InputError if the
  /// header is malformed or forged.
  AdmissionResult admit_object(TimePoint now, const SignedHeader& header);
  /// Releases the objects that have stalled.
  void run_maintenance(TimePoint now);
  /// The block is durable, or is no longer needed.
  void resolve_block(const BlockId& block_id);

  /// Returns true while a delta is expected to complete the block.
  bool is_supplying_block(TimePoint now, const SignedHeader& header) const;
  /// Appends the parts and deltas that header's block may use.
  void append_segments(const Header& header, PoolSnapshot& snapshot) const;

 private:
  /// A part until it is verified, or a delta until its block is composed.
  struct Transfer {
    DraftObject object;
    DraftId draft_id{};
    TimePoint start_time;
    TimePoint progress_time;
    /// Null once the object is verified.
    std::unique_ptr<BlockAssembly> assembly;
    // The rest is set for a verified delta.
    BlockPtr delta;
    DeltaDescriptor descriptor;
    AssemblyStatistics statistics;
    bool is_composing = false;
  };

  bool has_transfer_capacity(const DraftObject& object) const;
  void handle_update(TimePoint now, BlockId object_id, const AssemblyUpdate& update);
  void release_transfer(TimePoint now, BlockId object_id);
  void start_compositions();
  void start_composition(const BlockId& object_id, Transfer& transfer, TransactionSequence drafts);

  Dependencies dependencies_;
  std::map<BlockId, Transfer> transfers_;
  /// Each object gets one attempt, so no peer can make a producer pay for it twice.
  RecentIds admitted_ids_;
  /// A producer has one composition at a time.
  std::set<PublicKey> composing_producers_;
};

}  // namespace blockrelay
