// Rebuilds from the node the copies that the relay needs, and that all of its peers have pruned.
#pragma once

#include <set>

#include "bridge/chain_pruner.h"

namespace blockrelay {

/// Pruning keeps a copy's signed header, and the node has its transactions. Relays that have pruned
/// different chains of copies can therefore each deliver the other's, and then choose one.
class GapFiller {
 public:
  /// pruner must outlive this object.
  GapFiller(BridgeContext context, ChainPruner& pruner) : context_(context), pruner_(pruner) {}

  /// Starts a pass over the heights if the relay reports a gap, or continues one for a short time.
  void fill_gaps(const RelayStatus& status);

 private:
  /// Returns false if the pass ends at this height.
  bool fill_height(const RelayStatus& status, std::uint64_t height);

  BridgeContext context_;
  ChainPruner& pruner_;
  /// Set during a pass.
  std::optional<std::uint64_t> next_height_;
  TimePoint next_pass_time_ = kDistantPast;
  /// The blocks of the previous height that remain pending, whose children cannot be imported.
  std::set<std::string> skipped_ids_;
  ConditionLog log_;
};

}  // namespace blockrelay
