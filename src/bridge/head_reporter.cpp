#include "bridge/head_reporter.h"

#include <fmt/core.h>

namespace blockrelay {

HeadReporter::Result HeadReporter::report_head(const RelayStatus& status,
                                               std::uint64_t best_height) {
  const RelayClient& relay = context_.relay;
  const std::uint64_t top_height =
      std::min(best_height, std::max(status.tip_height, submitter_.get_max_height()));
  // An earlier version of the bridge, or the operator, may have finalized a block.
  if (top_height < status.finalized_height) return {};
  std::optional<bool> has_checkpoint;
  Level level{.height = top_height + 1, .blocks = relay.list_delivered_blocks(top_height + 1)};
  while (level.height-- > status.finalized_height) {
    level.native_id = context_.node.get_block_id(context_.options.base_height + level.height);
    if (level.height == 0) return {CommonBlock{status.chain_id, 0, level.native_id}};
    level.children = std::exchange(level.blocks, relay.list_delivered_blocks(level.height));
    if (const auto head = choose_copy(status, level)) return {head_ = head};
    if (level.height > status.tip_height) continue;
    if (const auto root = find_root(status, level)) return {root};
    if (!level.blocks.empty()) continue;
    // A height that an undo has emptied is published again, unless a checkpoint is in the way.
    if (level.height >= status.prune_height && !has_checkpoint)
      has_checkpoint = !relay.try_undo_prune(std::max<std::uint64_t>(status.prune_height, 1));
    if (level.height >= status.prune_height && !*has_checkpoint) continue;
    if (level.height == best_height) return {};
    break;
  }
  check_base_height(relay.find_block(status.tip_id, status.tip_height), kNewDirectoryRemedy);
  return {.has_no_common_block = true};
}

// Several bridges may have published the native block. All prefer the lowest ID.
std::optional<CommonBlock> HeadReporter::choose_copy(const RelayStatus& status,
                                                     const Level& level) {
  std::vector<RelayBlock> blocks = level.blocks;
  std::ranges::sort(blocks, {}, &RelayBlock::block_id);
  for (const RelayBlock& block : blocks) {
    if (block.native_id == level.native_id && submitter_.submit_chain(block) &&
        (block.block_id == status.head_id || context_.relay.try_set_head(block.block_id))) {
      return CommonBlock{block.block_id, level.height, level.native_id};
    }
  }
  return std::nullopt;
}

// The headers of a root's children decide whether it is the node's block, if the node has any.
std::optional<CommonBlock> HeadReporter::find_root(const RelayStatus& status,
                                                   const Level& level) const {
  std::set<std::string> root_ids, confirmed_ids;
  for (const RelayBlock& child : level.children) root_ids.insert(child.parent_id);
  if (level.height == status.tip_height) root_ids = {status.tip_id};
  for (const RelayBlock& block : level.blocks) root_ids.erase(block.block_id);
  for (const RelayBlock& child : level.children) {
    if (!root_ids.contains(child.parent_id)) continue;
    const nlohmann::json header = context_.node.find_header(child.native_id);
    if (header.is_null()) continue;
    if (header.value("previousblockhash", "") == level.native_id) {
      confirmed_ids.insert(child.parent_id);
    } else {
      root_ids.erase(child.parent_id);
    }
  }
  for (const std::string& root_id : root_ids) {
    if (confirmed_ids.contains(root_id) || is_known_root(root_id, level))
      return CommonBlock{root_id, level.height, level.native_id};
  }
  return std::nullopt;
}

// A checkpoint is trusted. A pruned block may be a copy of any native block at its height.
bool HeadReporter::is_known_root(const std::string& root_id, const Level& level) const {
  if (head_ && head_->block_id == root_id) return head_->native_id == level.native_id;
  // Only a checkpoint makes the relay refuse an undo for a block that is not pruned.
  return context_.relay.find_read_error(root_id) != "block_pruned" &&
         !context_.relay.try_undo_prune(level.height);
}

void HeadReporter::check_first_blocks() const {
  const std::string remedy =
      fmt::format("with --base-height={} if that chain is wrong", context_.options.base_height);
  for (const RelayBlock& block : context_.relay.list_delivered_blocks(1))
    check_base_height(block, remedy);
}

std::optional<std::string> HeadReporter::describe_other_chain() const {
  for (const RelayBlock& block : context_.relay.list_delivered_blocks(1)) {
    if (const auto base_height = find_other_base_height(block)) {
      return fmt::format(
          "ignoring a relay chain with base_height={}; give all bridges the same --base-height, "
          "and if {} is correct, run `blockrelay reject {}`",
          *base_height, context_.options.base_height, block.block_id);
    }
  }
  return std::nullopt;
}

std::optional<std::uint64_t> HeadReporter::find_other_base_height(
    const std::optional<RelayBlock>& block) const {
  if (!block) return std::nullopt;
  const nlohmann::json header = context_.node.find_header(block->native_id);
  if (header.is_null() || header.at("confirmations") <= 0) return std::nullopt;
  const std::uint64_t height = header.at("height");
  if (height < block->height || height - block->height == context_.options.base_height)
    return std::nullopt;
  return height - block->height;
}

void HeadReporter::check_base_height(const std::optional<RelayBlock>& block,
                                     std::string_view other_remedy) const {
  if (const auto base_height = find_other_base_height(block)) {
    throw ChainBlockedError(
        fmt::format("--base-height={} contradicts the relay's chain; restart the bridge with "
                    "--base-height={}, or {}",
                    context_.options.base_height, *base_height, other_remedy));
  }
}

}  // namespace blockrelay
