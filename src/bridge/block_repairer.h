// Restores the relay's damaged or missing blocks from the node.
#pragma once

#include "bridge/bridge_options.h"
#include "bridge/conditions.h"

namespace blockrelay {

class BlockRepairer {
 public:
  explicit BlockRepairer(BridgeContext context) : context_(context) {}

  void repair_blocks();

 private:
  struct DamageCounts {
    /// Since the relay's start, and now.
    std::uint64_t detected_count = 0, unrepaired_count = 0;
  };

  DamageCounts read_damage_counts() const;
  /// Visits the held blocks from the tip's height down, and then those above it, while visit_block
  /// returns true.
  void visit_held_blocks(const std::function<bool(const RelayBlock&)>& visit_block) const;
  bool is_damaged(const RelayBlock& block) const;
  /// Returns false if the node lacks the native block.
  bool repair_block(const RelayBlock& block) const;

  BridgeContext context_;
  /// The relay's pool_epoch and detected_count before the last complete search.
  std::pair<std::string, std::uint64_t> searched_state_;
  std::vector<RelayBlock> unrepaired_blocks_;
  TimePoint retry_time_ = kDistantPast;
  ConditionLog log_;
};

}  // namespace blockrelay
