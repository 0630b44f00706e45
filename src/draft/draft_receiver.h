// Reconstructs the parts and deltas of other producers, and composes their blocks.
#pragma once

#include "base/action_queue.h"
#include "diagnostics/engine_observer.h"
#include "draft/draft_table.h"
#include "index/block_cache.h"
#include "index/producer_set.h"

namespace blockrelay {

/// The block matches its header, whose signature is valid. Its other checks are the engine's.
struct ComposedBlock {
  BlockPtr block;
  /// When its first segment was admitted, or else its delta.
  TimePoint start_time;
  /// Those of its segments, or else of its delta.
  AssemblyStatistics statistics;
  /// If set, these parts of the block are on disk already.
  EarlyDataPtr early_data;
  std::vector<ListExtent> extents;
};

/// A delta that its producer has signed is malformed, or contradicts its block's header. No peer is
/// at fault, because a relay forwards a delta before it can read it.
struct InvalidDelta {
  DraftObject delta;
  std::string reason;
};

/// The engine does not admit the block of a delta, so the block was not composed.
struct UnadmittedDelta {
  BlockId block_id{};
};

/// A received delta has not been composed in time. Repeated at every maintenance while that lasts.
struct OverdueDelta {
  /// That of the block. Its signature is unchecked.
  SignedHeader header;
};

/// A draft is only a hint. Nothing here is fetched or retried: if a part or a delta is missing or
/// false, the engine fetches the block and matches it with whatever did arrive.
class DraftReceiver : public ActionQueue<ComposedBlock, InvalidDelta, UnadmittedDelta, OverdueDelta,
                                         DraftProgress> {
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
    /// See BlockTracker.
    std::function<bool(const SignedHeader&)> would_admit;
    BlockCache& cache;
  };

  explicit DraftReceiver(Dependencies dependencies) : dependencies_(std::move(dependencies)) {}

  /// Answers a Propagation::AdmitHeader for which is_draft_object holds. Throws InputError if the
  /// header is malformed or forged.
  AdmissionResult admit_object(TimePoint now, const SignedHeader& header);
  /// Promotes the parts that segments continue, and those of the deltas that are not composed yet.
  /// Call after a stream has started.
  void promote_awaited_parts();
  /// Records the progress of the streams, so that the DraftTable keeps their transfers, and reports
  /// each OverdueDelta.
  void run_maintenance(TimePoint now);
  /// The block is durable, or is no longer needed. Its deltas still serve other nodes.
  void resolve_block(const BlockId& block_id);

  /// Returns true while a delta is expected to complete the block.
  bool is_supplying_block(TimePoint now, const SignedHeader& header) const;
  /// Appends the parts and deltas that header's block may use.
  void append_segments(const Header& header, const PartUserPtr& user, PoolSnapshot& snapshot);

 private:
  bool has_transfer_capacity(const DraftObject& object) const;
  TransferPtr reserve_transfer(TimePoint now, const DraftObject& object, const Header& header);
  AssemblyContext create_context(const TransferPtr& transfer, const Header& header);
  void handle_update(TimePoint now, const TransferPtr& transfer, const AssemblyUpdate& update);
  void add_part(DraftTransfer& transfer, const BlockPtr& object);
  void add_delta(DraftTransfer& transfer, const BlockPtr& object,
                 const AssemblyStatistics& statistics);
  void discard_invalid_delta(const DraftTransfer& transfer, std::string reason);
  void start_compositions();
  void start_composition(const TransferPtr& transfer, TransactionSequence drafts);
  bool is_arriving(TimePoint now, const DraftTransfer& transfer) const;
  bool is_part_arriving(TimePoint now, const DraftPrefix& prefix) const;
  /// Returns true while the parts of a received delta are expected to arrive.
  bool are_parts_arriving(TimePoint now, const ReceivedDelta& delta) const;

  Dependencies dependencies_;
  /// A producer has one composition at a time.
  std::set<PublicKey> composing_producers_;
};

}  // namespace blockrelay
