// Which faults a plan gives to a node at any time.
#pragma once

#include <algorithm>

#include "testnet/scenario/plan.h"

namespace blockrelay::testnet {

inline bool has_planned_fault(const Plan& plan, NodeIndex node, FaultKind kind) {
  return std::ranges::any_of(plan.faults, [&](const PlannedFault& fault) {
    return fault.kind == kind && fault.has_node(node);
  });
}

inline bool has_planned_misbehavior(const Plan& plan, NodeIndex node) {
  return has_planned_fault(plan, node, FaultKind::kCorruptSymbols) ||
         has_planned_fault(plan, node, FaultKind::kWithhold);
}

/// Only corruption proves that a peer is faulty. Withholding is indistinguishable from packet loss.
inline bool may_be_banned(const Plan& plan, NodeIndex node) {
  return has_planned_fault(plan, node, FaultKind::kCorruptSymbols);
}

}  // namespace blockrelay::testnet
