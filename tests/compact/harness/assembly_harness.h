// Drives one BlockAssembly, with jobs that run only on request.
#pragma once

#include <deque>

#include "compact/block_assembly.h"
#include "compact/manifest.h"
#include "tests/support/blocks.h"

namespace blockrelay {

/// Returns a pool that lacks each transaction of block with probability miss_rate, and also has
/// extra_transactions. Its order is random.
PoolSnapshot make_partial_pool(TestRandom& random, const Block& block, double miss_rate,
                               std::span<const Bytes> extra_transactions = {});

/// Returns a manifest with the chunk roots of block and the short IDs and lengths of transactions.
Bytes forge_manifest(const Block& block, std::span<const Bytes> transactions);

class AssemblyHarness final : public JobRunner {
 public:
  AssemblyHarness(BlockPtr source_block, PoolSnapshot initial_pool, SegmentContext segment = {});

  void submit_job(Job job) override { jobs.push_back(std::move(job)); }
  /// Runs and completes jobs until none is left.
  void run_jobs(std::size_t max_job_count = SIZE_MAX);
  /// Adds the next symbols of streamed_list.
  void queue_body_symbols(std::size_t symbol_count);

  // Each function below also runs the jobs.
  /// An empty manifest selects the correct one.
  void send_manifest(Bytes manifest = {});
  void send_body_symbols(std::size_t symbol_count);
  /// Sends body symbols for as long as the assembly demands them.
  void satisfy_demand();
  /// Supplies what a chunk lacks from the same chunk of reply_block.
  void send_reply(std::size_t chunk_index, SourceId source_id, const BlockPtr& reply_block);
  /// Acts as one correct peer, with source ID 0, until nothing is missing.
  void fetch_remainder();

  /// Returns whether the result equals the source block in every field.
  bool has_source_block() const;

  const BlockPtr source_block;
  PoolSnapshot pool;
  /// Initially the source block's list.
  ByteSpan streamed_list;
  std::size_t sent_symbol_count = 0;
  std::deque<Job> jobs;
  std::vector<JobKind> completed_job_kinds;
  /// The union of all updates.
  AssemblyUpdate result;
  /// Advances with each job.
  TimePoint now;
  std::unique_ptr<BlockAssembly> assembly;

 private:
  void add_symbols(StreamObject object, ByteSpan bytes, std::size_t first_index, std::size_t count);
};

}  // namespace blockrelay
