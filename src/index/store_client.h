// Asynchronous access to the blocking BlockStore.
#pragma once

#include <list>

#include "base/jobs.h"
#include "index/block_store.h"

namespace blockrelay {

struct StoreResult {
  /// Empty on success.
  std::string error;

  bool is_success() const { return error.empty(); }
};

struct StoreOperation {
  /// Runs on a worker thread, and may throw.
  std::function<void(BlockStore& store)> run;
  std::function<void(TimePoint now, const StoreResult& result)> complete;
};

class StoreClient {
 public:
  /// Runs after all earlier updates have completed, so it sees their effects.
  using UpdateFactory = std::function<StoreOperation()>;

  StoreClient(BlockStore& store, JobRunner& job_runner) : store_(store), job_runner_(job_runner) {}

  /// Runs concurrently with every other operation.
  void submit_operation(JobKind kind, std::size_t byte_count, StoreOperation operation);
  /// Index updates run one at a time, in the order of the calls.
  void enqueue_update(UpdateFactory create_update);
  /// These do not block.
  std::shared_ptr<EarlyWrite> begin_early_write() { return store_.begin_early_write(); }
  PoolLog* get_pool_log() const { return store_.get_pool_log(); }
  IndexTotals get_totals() const { return store_.get_totals(); }
  ProducerUsage get_producer_usage(const PublicKey& producer_key) const {
    return store_.get_producer_usage(producer_key);
  }

 private:
  void start_next_update();

  BlockStore& store_;
  JobRunner& job_runner_;
  /// The first one is running.
  std::list<UpdateFactory> updates_;
};

}  // namespace blockrelay
