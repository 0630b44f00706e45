// How a node that holds a block becomes a source of symbols that it never received.
#pragma once

#include "base/jobs.h"
#include "compact/block_encoder.h"
#include "stream/stream_state.h"

namespace blockrelay {

/// Encoding is deterministic and a signature covers a whole round, so one descriptor of a round
/// lets a holder of the block serve all of its stripes. A pass reads the whole object, so it runs
/// only for a subscriber that the node's parents have stopped supplying. Destruction cancels the
/// callback.
class SymbolRegenerator {
 public:
  /// Receives each batch of which a symbol has become held.
  using BatchHandler = std::function<void(TimePoint now, std::uint32_t batch_index)>;

  /// The references must outlive this object. It does nothing once block has been freed.
  SymbolRegenerator(StreamState& state, BatchCache& batch_cache, JobRunner& job_runner,
                    std::weak_ptr<const Block> block, BatchHandler handle_batch);

  /// Starts a pass if one is due. Returns the time at which to call again.
  TimePoint serve_subscribers(TimePoint now);

 private:
  struct Pass;

  /// Returns when a pass over object is due.
  TimePoint find_pass_deadline(StreamObject object) const;
  void start_pass(StreamObject object);
  void store_batch(TimePoint now, std::uint32_t batch_index, const Batch& regenerated);

  StreamState& state_;
  BatchCache& batch_cache_;
  JobRunner& job_runner_;
  std::weak_ptr<const Block> block_;
  /// Jobs hold a weak reference, which tells their completions whether this object exists.
  std::shared_ptr<BatchHandler> handle_batch_;
  /// The rounds of each object below these counts have had their pass.
  ObjectCounts finished_round_counts_;
  int pass_count_ = 0;
};

}  // namespace blockrelay
