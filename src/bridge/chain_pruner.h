// Prunes the relay, and undoes that when a reorganisation is deeper. Proof of work has no finality,
// so the bridge reports none.
#pragma once

#include "bridge/bridge_options.h"
#include "bridge/conditions.h"

namespace blockrelay {

class ChainPruner {
 public:
  explicit ChainPruner(BridgeContext context) : context_(context) {}

  /// Applies --prune-depth, unless a prune was undone or the head fell by more than that recently.
  void prune_blocks(const RelayStatus& status, std::uint64_t head_height);
  /// status precedes the change. The peers may have pruned the fork, even if this relay has not.
  void handle_head_change(const RelayStatus& status, std::uint64_t head_height);
  /// Call repeatedly while a needed block is pruned. Each step doubles the distance, once the relay
  /// has had time to fetch the previous one. Returns false if the relay can go no lower.
  bool lower_prune_height(const RelayStatus& status);

 private:
  BridgeContext context_;
  std::optional<TimePoint> undo_time_;
  TimePoint suspension_end_ = kDistantPast;
  std::uint64_t undo_distance_ = 0;
  ConditionLog log_;
};

}  // namespace blockrelay
