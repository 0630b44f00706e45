#include "bridge/chain_exchange.h"

#include <fmt/core.h>

namespace blockrelay {

void ChainExchange::notify_delivery(RelayBlock block) {
  const std::lock_guard lock(mutex_);
  deliveries_.push_back(std::move(block));
  is_notified_ = true;
  notified_.notify_one();
}

void ChainExchange::notify_best_block() {
  const std::lock_guard lock(mutex_);
  is_notified_ = true;
  notified_.notify_one();
}

void ChainExchange::wait_for_notifications() {
  constexpr Duration kMaxUpdateInterval = 500ms;
  std::unique_lock lock(mutex_);
  notified_.wait_for(lock, kMaxUpdateInterval, [&] { return is_notified_; });
  is_notified_ = false;
  for (const RelayBlock& block : std::exchange(deliveries_, {})) {
    submitter_.add_delivery(block);
    rejections_.add_delivery(block);
  }
}

void ChainExchange::exchange_blocks() {
  // Finds the changes without an event, such as an undo or a side branch that the node has lost.
  constexpr Duration kRescanInterval = 5s;
  wait_for_notifications();
  RelayStatus status = context_.relay.get_status();
  submitter_.submit_blocks(status);
  if (const TimePoint now = std::chrono::steady_clock::now(); now >= rescan_time_) {
    rescan_time_ = now + kRescanInterval;
    settled_state_.reset();
    rejections_.remove_deliveries(get_replay_height(status.head_height));
    submitter_.add_side_blocks(status);
  }

  status = context_.relay.get_status();
  const std::string best_id = context_.node.get_best_id();
  if (peer_ != nullptr && context_.options.is_publishing) peer_->report_best_block(best_id);
  if (status.has_excessive_prune) pruner_.lower_prune_height(status);
  gap_filler_.fill_gaps(status);
  if (settled_state_ == std::pair(status, best_id)) return;
  settled_state_.reset();
  bool is_settled = true;
  std::optional<std::string> reason;
  try {
    is_settled = update_chain(status, best_id);
    reason = head_reporter_.describe_other_chain();
  } catch (const ChainBlockedError& error) {
    reason = error.what();
  }
  log_.report_condition(context_.logger, "operator action may be required", reason);
  if (is_settled) settled_state_.emplace(status, best_id);
}

bool ChainExchange::update_chain(const RelayStatus& status, const std::string& best_id) {
  const BridgeOptions& options = context_.options;
  const std::uint64_t native_height =
      context_.node.call_method("getblockheader", best_id).at("height");
  if (native_height < options.base_height) return true;
  const std::uint64_t best_height = native_height - options.base_height;
  const auto [head, has_no_common_block] = head_reporter_.report_head(status, best_height);
  if (has_no_common_block) {
    publisher_.postpone_publication();
    // The blocks that are arriving may have the common one.
    if (status.missing_count > 0 || pruner_.lower_prune_height(status)) return false;
    throw ChainBlockedError(fmt::format(
        "the node's best chain contains no block that the relay can use as its head; unless the "
        "node returns to the relay's chain, {}",
        kNewDirectoryRemedy));
  }
  if (!head) return true;
  if (head->height == 0 && !options.has_explicit_base_height) head_reporter_.check_first_blocks();
  if (head->height < best_height && rejections_.undo_rejections(head->height + 1))
    publisher_.postpone_publication();
  pruner_.handle_head_change(status, head->height);
  if (head->block_id == status.head_id) pruner_.prune_blocks(status, head->height);
  if (!options.is_publishing) return true;
  const bool is_current = publisher_.publish_chain(status, *head, best_id, best_height);
  if (peer_ != nullptr && is_current)
    early_publisher_.set_parent(status.is_ready && !has_extension_blocks() ? head : std::nullopt);
  return is_current;
}

// Litecoin omits the extension block from the compact blocks of this protocol version.
bool ChainExchange::has_extension_blocks() {
  const nlohmann::json::json_pointer status_path("/softforks/mweb/bip8/status"),
      activity_path("/softforks/mweb/active");
  const nlohmann::json chain = context_.node.call_method("getblockchaininfo");
  return chain.value(activity_path, false) || chain.value(status_path, "") == "locked_in";
}

}  // namespace blockrelay
