// How a node that holds a block becomes a source of body symbols that it never received.
#pragma once

#include "base/jobs.h"
#include "compact/block_encoder.h"
#include "stream/stream_state.h"

namespace blockrelay {

/// Encoding is deterministic and one signature covers a whole round, so any descriptor of a round
/// lets a holder serve all of its stripes. A pass reads the whole block, so it runs only for a
/// needier peer that the stream will not complete within about a round trip. Destruction cancels
/// the callback.
class SymbolRegenerator {
 public:
  /// Bounds the work that a producer causes by signing one round at a time.
  static constexpr int kMaxPassCount = 3;

  using Batches = std::vector<std::shared_ptr<Batch>>;
  /// Receives consecutive whole rounds, each of which equals the one that the producer has signed.
  using BatchHandler =
      std::function<void(TimePoint now, std::uint32_t first_batch_index, const Batches& batches)>;

  /// The references must outlive this object. It does nothing once block has been freed.
  /// own_need is the number of body symbols that this node needed.
  SymbolRegenerator(const StreamState& state, JobRunner& job_runner,
                    std::weak_ptr<const Block> block, std::uint32_t own_need,
                    BatchHandler handle_batches);

  /// Starts a pass over the further rounds whose signatures are known, if a peer needs them
  /// and the node is not overloaded.
  void start_pass_if_needed(TimePoint now);

 private:
  struct Pass;

  /// Returns a batch of the body's round whose descriptor is known, or nullptr.
  const Batch* find_signed_batch(std::uint32_t round) const;
  void hash_rounds(std::shared_ptr<Pass> pass);

  const StreamState& state_;
  JobRunner& job_runner_;
  std::weak_ptr<const Block> block_;
  const std::uint32_t own_need_;
  /// Jobs hold a weak reference, which tells their completions whether this object exists.
  std::shared_ptr<BatchHandler> handle_batches_;
  std::uint32_t started_round_count_ = 0;
  int remaining_pass_count_ = kMaxPassCount;
  bool is_pass_running_ = false;
};

}  // namespace blockrelay
