// Which faults a plan gives to a node at any time.
#pragma once

#include <algorithm>

#include "testnet/scenario/plan.h"

namespace blockrelay::testnet {

inline bool has_planned_fault(const Plan& plan, NodeIndex node, bool (*is_matching)(FaultKind)) {
  return std::ranges::any_of(plan.faults, [&](const PlannedFault& fault) {
    return is_matching(fault.kind) && fault.has_node(node);
  });
}

inline bool has_planned_misbehavior(const Plan& plan, NodeIndex node) {
  return has_planned_fault(plan, node, is_misbehavior);
}

inline bool may_be_banned(const Plan& plan, NodeIndex node) {
  return has_planned_fault(plan, node, can_cause_ban);
}

}  // namespace blockrelay::testnet
