// The byte counts of a pool log, its reference files and its deferred block files.
#pragma once

#include <deque>

#include "testnet/simulator/node_disk.h"

namespace blockrelay::testnet {

/// The real scheduler turns them into jobs. The log never fills, and restores no pool.
class ModelledPoolLog final : public PoolLog {
 public:
  /// store must outlive this object.
  explicit ModelledPoolLog(BlockStore& store) : store_(store) {}

  /// Keeps only the deferred blocks, whose files start anew.
  void restart(const PoolLogSettings& settings);

  PoolLogStatus get_status() override;
  std::size_t estimate_unlogged_bytes() override { return get_backlog().count_unlogged_bytes(); }
  std::shared_ptr<ReferenceWrite> begin_reference_write() override;
  void append_transactions(std::size_t max_bytes) override;
  void write_deferred_part(std::size_t max_bytes) override;
  void remove_unused_files(bool keeps_log) override;
  void restore_transactions() override {}
  void remove_restored_transactions() override {}

 private:
  class ModelledReferences;

  LogBacklog& get_backlog() const { return *settings_.pool->get_log_backlog(); }

  BlockStore& store_;
  PoolLogSettings settings_;
  std::uint64_t log_bytes_ = 0;
  /// The list sizes, oldest first, and how much of the first is written.
  std::deque<std::size_t> deferred_list_bytes_;
  std::size_t written_bytes_ = 0;
};

}  // namespace blockrelay::testnet
