#include "bridge/block_submitter.h"

#include <fmt/core.h>

#include "block/transaction_list.h"
#include "bridge/copy_check.h"

namespace blockrelay {
namespace {

/// The results of submitblock that depend on the node's state, each with the event that ends it.
const std::map<std::string, std::string_view> kTemporaryResults{
    {"time-too-new", "the node's clock advances"},
    {"prev-blk-not-found", "the node gets the parent, which the relay lacks, from its own peers"},
    {"duplicate-invalid", "reconsiderblock, if invalidateblock marked the block"},
    {"bad-prevblk", "reconsiderblock, if invalidateblock marked an ancestor"}};
/// "inconclusive" means stored on a side branch.
const std::set<std::string> kStoredResults{"accepted", "inconclusive", "duplicate"};
/// The results of a getblocktemplate proposal that are no verdict. A proposal must extend the
/// node's best block and, unlike submitblock's argument, must have the coinbase witness.
const std::set<std::string> kInconclusiveProposalResults{
    "accepted", "inconclusive-not-best-prevblk", "duplicate", "duplicate-inconclusive",
    "bad-witness-nonce-size"};

std::string get_result_name(const nlohmann::json& result) {
  return result.is_null() ? "accepted" : result.get<std::string>();
}

/// Returns why a block that starts with header is no copy of what block and parent claim.
std::optional<std::string> find_link_defect(ByteSpan header, const RelayBlock& block,
                                            const std::optional<RelayBlock>& parent) {
  if (const std::string native_id = compute_native_id(header); native_id != block.native_id)
    return "extra is not the native ID " + native_id;
  if (!parent || get_native_parent_id(header) == parent->native_id) return std::nullopt;
  return "the native parent is not " + parent->native_id;
}

}  // namespace

void BlockSubmitter::mark_checked(const RelayBlock& block) {
  checked_ids_.insert(block.block_id);
  max_height_ = std::max(max_height_, block.height);
}

void BlockSubmitter::add_side_blocks(const RelayStatus& status) {
  std::vector<RelayBlock> blocks = context_.relay.list_side_blocks();
  std::erase_if(blocks, [](const RelayBlock& block) { return !block.is_delivered; });
  std::set<std::string> parent_ids;
  for (const RelayBlock& block : blocks) parent_ids.insert(block.parent_id);
  for (const RelayBlock& block : blocks) {
    if (block.height <= status.finalized_height || parent_ids.contains(block.block_id)) continue;
    max_height_ = std::max(max_height_, block.height);
    if (block.height >= get_replay_height(status.head_height) ||
        !context_.node.has_block(block.native_id)) {
      add_chain(block);
    }
  }
}

void BlockSubmitter::submit_blocks(const RelayStatus& status) {
  chain_state_ = context_.node.get_best_id() + status.tip_id;
  add_chain(context_.relay.find_block(status.tip_id, status.tip_height));
  for (; !unread_deliveries_.empty(); unread_deliveries_.pop_back()) {
    const RelayBlock& block = unread_deliveries_.back();
    if (!pending_blocks_.contains(block.block_id) && !checked_ids_.contains(block.block_id))
      add_chain(context_.relay.find_block(block.block_id, block.height));
  }
  submit_pending_blocks();
}

bool BlockSubmitter::submit_chain(const RelayBlock& block) {
  add_chain(block);
  if (auto entry = pending_blocks_.find(block.block_id); entry != pending_blocks_.end()) {
    while (pending_blocks_.contains(entry->second.block.parent_id))
      entry = pending_blocks_.find(entry->second.block.parent_id);
    // The node has this chain now, so the cause of any deferral has ended.
    if (entry->second.attempt_time) entry->second.attempt_time = kDistantPast;
    submit_pending_blocks();
  }
  return checked_ids_.contains(block.block_id);
}

bool BlockSubmitter::add_chain(std::optional<RelayBlock> block) {
  const std::size_t pending_count = pending_blocks_.size();
  for (; block && !pending_blocks_.contains(block->block_id);
       block = context_.relay.find_parent(*block)) {
    max_height_ = std::max(max_height_, block->height);
    if (is_checked(*block) && context_.node.has_block(block->native_id)) break;
    pending_blocks_[block->block_id].block = *block;
  }
  return pending_blocks_.size() > pending_count;
}

bool BlockSubmitter::is_checked(const RelayBlock& block) {
  if (!has_read_head_) {
    const RelayStatus status = context_.relay.get_status();
    head_ancestor_ = context_.relay.find_block(status.head_id, status.head_height);
    has_read_head_ = true;
  }
  for (; head_ancestor_ && head_ancestor_->height >= block.height;
       head_ancestor_ = context_.relay.find_parent(*head_ancestor_)) {
    checked_ids_.insert(head_ancestor_->block_id);
  }
  return checked_ids_.contains(block.block_id);
}

// While neither chain changes, a retry waits for a quarter of the deferral's age.
bool BlockSubmitter::is_due(const PendingBlock& pending) const {
  constexpr Duration kMinRetryInterval = 500ms, kMaxRetryInterval = 30s;
  if (pending.attempt_time.value_or(kDistantPast) < pending.start_time) return true;
  const Duration interval =
      pending.chain_state == chain_state_ ? (*pending.attempt_time - pending.start_time) / 4 : 0s;
  return std::chrono::steady_clock::now() >=
         *pending.attempt_time + std::clamp(interval, kMinRetryInterval, kMaxRetryInterval);
}

void BlockSubmitter::submit_pending_blocks() {
  std::multimap<std::uint64_t, PendingBlock*> ordered_blocks;
  for (auto& [block_id, pending] : pending_blocks_)
    ordered_blocks.emplace(pending.block.height, &pending);
  std::map<std::string, RelayBlock> processed_blocks;
  for (const auto& [height, pending] : ordered_blocks) {
    const RelayBlock block = pending->block;
    if (pending_blocks_.contains(block.parent_id) || !is_due(*pending)) continue;
    const auto parent = processed_blocks.find(block.parent_id);
    bool is_done = false;
    try {
      is_done =
          process_block(*pending, parent == processed_blocks.end() ? std::nullopt
                                                                   : std::optional(parent->second));
    } catch (const CredentialsError&) {
      throw;
    } catch (const std::exception& error) {
      const auto* response = dynamic_cast<const ApiResponseError*>(&error);
      is_done = response != nullptr && response->http_status == 410;
      if (!is_done) {
        pending->log.report_condition(context_.logger, "deferred",
                                      fmt::format("block_id={}: {}", block.block_id, error.what()));
      }
    }
    pending->attempt_time = std::chrono::steady_clock::now();
    pending->chain_state = chain_state_;
    if (!is_done) continue;
    pending_blocks_.erase(block.block_id);
    processed_blocks.emplace(block.block_id, block);
  }
}

bool BlockSubmitter::process_block(PendingBlock& pending, std::optional<RelayBlock> parent) {
  const RelayBlock& block = pending.block;
  if (pending.attempt_time && !context_.relay.find_block(block.block_id, block.height)) return true;
  if (!parent) {
    parent = context_.relay.find_parent(block);
    if (add_chain(parent)) return false;
  }
  if (is_header_still_refused(pending)) return false;
  if (!try_compact_block(block, parent)) return submit_serialized_block(pending, parent);
  mark_checked(block);
  return true;
}

bool BlockSubmitter::try_compact_block(const RelayBlock& block,
                                       const std::optional<RelayBlock>& parent) {
  const bool has_block = context_.node.has_block(block.native_id);
  // The node would request the missing ancestors of the relay's lowest block from this peer.
  if (!has_block && (peer_ == nullptr || !peer_->is_connected() || (!parent && block.height > 1)))
    return false;
  const TimePoint start_time = std::chrono::steady_clock::now();
  std::optional<NativeBlock> contents = mirror_.read_block(block.block_id);
  if (!contents || find_link_defect(contents->header, block, parent)) return false;
  const auto native_block = std::make_shared<const NativeBlock>(std::move(*contents));
  const TimePoint send_time = has_block ? start_time : peer_->submit_block(native_block);
  const nlohmann::json header = context_.node.find_header(block.native_id);
  if (header.is_null() || header.at("nTx") == 0) return false;
  // The node announces a block before it has connected it.
  const bool is_accepted = header.at("confirmations") > 0 ||
                           (has_block && peer_ != nullptr && peer_->was_announced(block.native_id));
  if (!is_accepted || !is_plain_copy(*native_block, header)) return false;
  if (has_block) return true;
  context_.logger.write_log(
      LogSeverity::kInfo, "submitted as a compact block",
      {{"native_id", block.native_id}, {"bridge_ms", to_milliseconds(send_time - start_time)}});
  return true;
}

bool BlockSubmitter::submit_serialized_block(PendingBlock& pending,
                                             const std::optional<RelayBlock>& parent) {
  const RelayBlock& block = pending.block;
  const Bytes data = join_entries(
      parse_transaction_list(to_byte_span(context_.relay.read_transaction_list(block.block_id))));
  if (const auto defect = find_link_defect(data, block, parent))
    return reject_block(block, *defect);
  std::string result;
  try {
    result = get_result_name(context_.node.call_method("submitblock", to_hex(data)));
  } catch (const RpcError& error) {
    // A node's limit on a request admits its largest valid block.
    if (error.code != RpcError::kDecodeFailed && error.code != RpcError::kRequestTooLarge) throw;
    return reject_block(block, error.what());
  }
  if (result == "duplicate-invalid") result = find_consensus_failure(data).value_or(result);
  if (const auto temporary = kTemporaryResults.find(result); temporary != kTemporaryResults.end()) {
    pending.header.assign(data.begin(), data.begin() + std::min(data.size(), kNativeHeaderBytes));
    pending.log.report_condition(
        context_.logger, "deferred",
        fmt::format("native_id={} at height={} has result={}, so it and its descendants wait until "
                    "{}",
                    block.native_id, block.height, result, temporary->second));
    return false;
  }
  if (result != "duplicate") {
    context_.logger.write_log(LogSeverity::kInfo, "submitted",
                              {{"native_id", block.native_id}, {"result", result}});
  }
  if (!kStoredResults.contains(result)) return reject_block(block, result, block.native_id);
  // This runs after every result, so the verdict is independent of which copy came first.
  if (const auto defect = find_copy_defect(context_.node, data))
    return reject_block(block, *defect);
  mark_checked(block);
  return true;
}

// With another nonce, the node has no cached verdict. A proposal needs no proof of work.
std::optional<std::string> BlockSubmitter::find_consensus_failure(Bytes data) {
  data.at(kNativeHeaderBytes - 1) ^= 0xff;
  const std::string result = get_result_name(context_.node.call_method(
      "getblocktemplate", nlohmann::json{{"mode", "proposal"}, {"data", to_hex(data)}}));
  return kInconclusiveProposalResults.contains(result) ? std::nullopt : std::optional(result);
}

bool BlockSubmitter::is_header_still_refused(PendingBlock& pending) {
  if (pending.header.empty()) return false;
  try {
    context_.node.call_method("submitheader", to_hex(pending.header));
  } catch (const RpcError& error) {
    if (error.code == RpcError::kVerifyFailed && error.what() == pending.header_error) return true;
    pending.header_error = error.what();
  }
  pending.header.clear();
  return false;
}

bool BlockSubmitter::reject_block(const RelayBlock& block, const std::string& reason,
                                  const std::string& refused_id) {
  // The head cannot be rejected. Once it is unchecked, it is replaced, and a retry succeeds.
  checked_ids_.erase(block.block_id);
  rejections_.reject_block(block, reason, refused_id);
  return true;
}

}  // namespace blockrelay
