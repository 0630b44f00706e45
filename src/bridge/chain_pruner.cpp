#include "bridge/chain_pruner.h"

namespace blockrelay {
namespace {

/// The peers need this time to notice the same fork, undo their own prunes and fetch the branch.
constexpr Duration kPruneSuspension = 10min;
constexpr Duration kUndoInterval = 2s;
constexpr std::uint64_t kFirstUndoDistance = 16;

}  // namespace

void ChainPruner::prune_blocks(const RelayStatus& status, std::uint64_t head_height) {
  if (std::chrono::steady_clock::now() < suspension_end_) return;
  undo_distance_ = 0;
  const std::uint64_t depth = context_.options.prune_depth.value_or(head_height);
  if (depth >= head_height ||
      head_height - depth <= std::max<std::uint64_t>(status.prune_height, 1))
    return;
  std::optional<std::string> reason;
  if (!context_.relay.try_prune(head_height - depth) && !status.finalized_id.empty()) {
    reason =
        "the relay prunes nothing above its finalized block; start it with a new data directory";
  }
  log_.report_condition(context_.logger, "cannot prune", reason);
}

void ChainPruner::handle_head_change(const RelayStatus& status, std::uint64_t head_height) {
  const std::uint64_t depth = status.head_height - std::min(status.head_height, head_height);
  if (depth > context_.options.prune_depth.value_or(UINT64_MAX))
    suspension_end_ = std::chrono::steady_clock::now() + kPruneSuspension;
}

bool ChainPruner::lower_prune_height(const RelayStatus& status) {
  if (status.prune_height <= std::max<std::uint64_t>(status.finalized_height, 1)) return false;
  const TimePoint now = std::chrono::steady_clock::now();
  if (undo_time_ && now < *undo_time_ + kUndoInterval) return true;
  undo_distance_ =
      std::min(std::max(2 * undo_distance_, kFirstUndoDistance), status.prune_height - 1);
  // The relay refuses the heights up to its checkpoint.
  for (; undo_distance_ > 0; undo_distance_ /= 2) {
    const std::uint64_t from_height = status.prune_height - undo_distance_;
    if (!context_.relay.try_undo_prune(from_height)) continue;
    context_.logger.write_log(LogSeverity::kInfo, "undid a prune for another branch",
                              {{"from_height", from_height}});
    undo_time_ = now;
    suspension_end_ = now + kPruneSuspension;
    return true;
  }
  return false;
}

}  // namespace blockrelay
