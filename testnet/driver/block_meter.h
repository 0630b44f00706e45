// Measures resource usage while blocks spread.
#pragma once

#include "testnet/driver/run_context.h"

namespace blockrelay::testnet {

/// A block's measurement lasts from its publish call until every node without a fault holds it.
/// After kMeasuredPeriod it waits only for eligible nodes, up to the observation timeout.
class BlockMeter {
 public:
  explicit BlockMeter(RunContext& context) : context_(context) {}

  /// Samples the usage, then sets the block's call_time, which is the current time unless another
  /// host has published it.
  void start_measurement(BlockOrdinal block, std::optional<TimePoint> remote_call_time);
  bool is_measuring() const { return active_count_ > 0; }
  /// Returns true from the publish call until is_held_by_all, and for at most kMeasuredPeriod.
  bool is_in_measured_period(BlockOrdinal block) const;
  /// Returns whether every local node without a fault holds block.
  bool is_held_by_all(BlockOrdinal block) const;

 private:
  bool has_spread(BlockOrdinal block) const;
  void finish_measurement(BlockOrdinal block);

  RunContext& context_;
  std::size_t active_count_ = 0;
  /// Sampled when active_count_ last rose from 0.
  std::optional<ResourceUsage> initial_usage_;
};

/// Returns "block 3", or "block 3.1" for a competitor.
std::string format_block_name(const PlannedBlock& block);

}  // namespace blockrelay::testnet
