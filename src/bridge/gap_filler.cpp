#include "bridge/gap_filler.h"

#include <fmt/core.h>

#include "bridge/copy_check.h"

namespace blockrelay {

void GapFiller::fill_gaps(const RelayStatus& status) {
  // New blocks wait for a step, and a gap that the node cannot fill causes one pass per interval.
  constexpr Duration kMaxStepDuration = 200ms, kPassInterval = 2s;
  const TimePoint start_time = std::chrono::steady_clock::now();
  if (!next_height_) {
    if (!status.has_chain_gap || start_time < next_pass_time_) return;
    next_height_ = std::max<std::uint64_t>(status.prune_height, 1);
  }
  while (fill_height(status, *next_height_)) {
    ++*next_height_;
    if (std::chrono::steady_clock::now() >= start_time + kMaxStepDuration) return;
  }
  next_height_.reset();
  next_pass_time_ = std::chrono::steady_clock::now() + kPassInterval;
}

bool GapFiller::fill_height(const RelayStatus& status, std::uint64_t height) {
  const std::set<std::string> skipped_parent_ids = std::exchange(skipped_ids_, {});
  const std::vector<RelayBlock> blocks = context_.relay.list_pending_blocks(height);
  for (const RelayBlock& block : blocks) {
    skipped_ids_.insert(block.block_id);
    if (skipped_parent_ids.contains(block.parent_id) || !context_.node.has_block(block.native_id))
      continue;
    try {
      context_.relay.import_block(block, read_complete_block(context_.node, block.native_id));
    } catch (const CredentialsError&) {
      throw;
    } catch (const std::runtime_error& error) {
      // The parent is not delivered, because this chain forks below the prune height.
      const auto* response = dynamic_cast<const ApiResponseError*>(&error);
      if (response != nullptr && response->code == "conflict" && height == status.prune_height &&
          pruner_.lower_prune_height(status)) {
        return false;
      }
      log_.report_condition(context_.logger, "cannot repair",
                            fmt::format("block_id={}: {}", block.block_id, error.what()));
      continue;
    }
    skipped_ids_.erase(block.block_id);
    context_.logger.write_log(LogSeverity::kInfo, "imported a pruned copy",
                              {{"block_id", block.block_id}, {"native_id", block.native_id}});
  }
  return height <= status.tip_height || blocks.size() > skipped_ids_.size();
}

}  // namespace blockrelay
