// The producer's source of signed batches.
#pragma once

#include "base/jobs.h"
#include "compact/block_encoder.h"
#include "stream/batch.h"

namespace blockrelay {

/// Encodes and signs further rounds of one object on demand, in jobs, one range at a time.
/// Destroying it cancels the remaining callbacks.
class BatchGenerator {
 public:
  /// Receives consecutive batches in ascending order.
  using BatchHandler = std::function<void(TimePoint now, std::uint32_t first_batch_index,
                                          std::span<const std::shared_ptr<Batch>> batches)>;

  BatchGenerator(JobRunner& job_runner, std::shared_ptr<const BlockEncoder> encoder,
                 StreamObject object, const Announcement& announcement,
                 const SigningKey& stream_key, BatchHandler handle_batches);

  /// Makes sure that at least the positions below position_count are or will be generated.
  void request_positions(std::uint32_t position_count);

 private:
  struct Inputs;

  void encode_rounds();
  void sign_rounds(std::shared_ptr<const PageBuffer> symbols, std::uint32_t end_round);

  JobRunner& job_runner_;
  std::shared_ptr<const Inputs> inputs_;
  /// Jobs hold a weak reference, which tells their completions whether this object exists.
  std::shared_ptr<BatchHandler> handle_batches_;
  /// Each pass reads the whole object, so it multiplies the rounds by at least this. A segment's
  /// first pass already covers the expected need.
  double growth_factor_;
  std::uint32_t generated_round_count_ = 0;
  std::uint32_t requested_round_count_ = 0;
  bool is_generating_ = false;
};

}  // namespace blockrelay
