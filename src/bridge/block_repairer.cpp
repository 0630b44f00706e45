#include "bridge/block_repairer.h"

#include <fmt/core.h>

#include <set>
#include <thread>

#include "bridge/copy_check.h"

namespace blockrelay {

void BlockRepairer::repair_blocks() {
  // A search reads for a quarter of the time.
  constexpr int kPauseFactor = 3;
  constexpr Duration kMaxPause = 5s, kRepairRetryInterval = 5s;
  const std::pair state{context_.relay.get_status().pool_epoch,
                        read_damage_counts().detected_count};
  const bool is_searched = state == searched_state_;
  if (is_searched && std::chrono::steady_clock::now() < retry_time_) return;
  std::vector<RelayBlock> unrepaired_blocks;
  std::optional<std::string> reason;
  const auto visit_block = [&](const RelayBlock& block) {
    if (read_damage_counts().unrepaired_count <= unrepaired_blocks.size()) return false;
    const TimePoint start_time = std::chrono::steady_clock::now();
    if (is_damaged(block)) {
      try {
        if (!repair_block(block)) unrepaired_blocks.push_back(block);
      } catch (const std::runtime_error& error) {
        reason = fmt::format("block_id={}: {}", block.block_id, error.what());
        unrepaired_blocks.push_back(block);
      }
    }
    std::this_thread::sleep_for(
        std::min(kPauseFactor * (std::chrono::steady_clock::now() - start_time), kMaxPause));
    return true;
  };
  if (is_searched) {
    std::ranges::find_if_not(unrepaired_blocks_, visit_block);
  } else if (read_damage_counts().unrepaired_count > 0) {
    visit_held_blocks(visit_block);
  }
  log_.report_condition(context_.logger, "cannot repair", reason);
  searched_state_ = state;
  unrepaired_blocks_ = std::move(unrepaired_blocks);
  retry_time_ = std::chrono::steady_clock::now() + kRepairRetryInterval;
}

BlockRepairer::DamageCounts BlockRepairer::read_damage_counts() const {
  const std::string metrics = context_.relay.request_bytes({.target = "/metrics"});
  const auto read_metric = [&](std::string_view name) {
    const std::string prefix = fmt::format("\nblockrelay_{} ", name);
    const std::size_t offset = metrics.find(prefix);
    if (offset == metrics.npos) throw InputError(fmt::format("the metrics lack {}", name));
    return std::strtoull(&metrics[offset + prefix.size()], nullptr, 10);
  };
  return {read_metric("damaged_blocks_total"), read_metric("unrepaired_blocks")};
}

void BlockRepairer::visit_held_blocks(
    const std::function<bool(const RelayBlock&)>& visit_block) const {
  const auto visit_height = [&](std::uint64_t height) {
    return std::ranges::all_of(context_.relay.list_blocks(height), visit_block);
  };
  const RelayStatus status = context_.relay.get_status();
  std::set<std::uint64_t> side_heights;
  for (const RelayBlock& block : context_.relay.list_side_blocks())
    side_heights.insert(block.height);
  for (std::uint64_t height = status.tip_height; height > 0 && height >= status.prune_height;
       --height) {
    side_heights.erase(height);
    if (!visit_height(height)) return;
  }
  std::ranges::find_if_not(side_heights, visit_height);
}

bool BlockRepairer::is_damaged(const RelayBlock& block) const {
  try {
    context_.relay.stream_response({.target = "/v1/blocks/" + block.block_id + "/transactions"},
                                   [](std::string_view) {});
    return false;
  } catch (const ApiResponseError& error) {
    if (error.code == "block_damaged") return true;
    // storage_failure is a read error of this block's file, which no import replaces.
    if (error.http_status >= 500 && error.code != "storage_failure") throw;
    return false;
  }
}

bool BlockRepairer::repair_block(const RelayBlock& block) const {
  if (!context_.node.has_block(block.native_id)) return false;
  context_.relay.import_block(block, read_complete_block(context_.node, block.native_id));
  context_.logger.write_log(LogSeverity::kInfo, "repaired",
                            {{"block_id", block.block_id}, {"native_id", block.native_id}});
  return true;
}

}  // namespace blockrelay
