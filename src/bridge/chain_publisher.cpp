#include "bridge/chain_publisher.h"

#include "bridge/copy_check.h"
#include "crypto/random.h"

namespace blockrelay {

void ChainPublisher::postpone_publication() {
  constexpr Duration kRefetchTimeout = 5s;
  refetch_deadline_ = std::chrono::steady_clock::now() + kRefetchTimeout;
}

bool ChainPublisher::publish_chain(const RelayStatus& status, const CommonBlock& parent,
                                   const std::string& best_id, std::uint64_t best_height) {
  // Deliveries are processed between batches.
  constexpr std::uint64_t kBatchBlockCount = 100;
  if (status.pool_epoch != pool_epoch_) {
    peer_wait_.reset();
    if (parent.height < best_height) {
      peer_wait_.emplace(sample_peers(parent.height, best_height));
      context_.logger.write_log(LogSeverity::kInfo, "waiting for the blocks of the relay's peers");
    }
    pool_epoch_ = status.pool_epoch;
  }
  if (peer_wait_) {
    if (peer_wait_->add_sample(sample_peers(parent.height, best_height))) peer_wait_.reset();
    return false;  // parent may predate those blocks.
  }
  const std::uint64_t due_height = find_due_height(parent.height, best_id, best_height);
  if (due_height == parent.height) return parent.height == best_height;
  if (best_height > parent.height + 1 && std::chrono::steady_clock::now() < refetch_deadline_)
    return false;
  if (!status.is_ready)
    throw ChainBlockedError("publication waits until the relay is ready; see its status");
  if (const RelayStatus current = context_.relay.get_status();
      current.is_ready && current.pool_epoch == pool_epoch_) {
    publish_blocks(parent, std::min(due_height, parent.height + kBatchBlockCount));
  }
  return false;
}

PeerWait::Sample ChainPublisher::sample_peers(std::uint64_t common_height,
                                              std::uint64_t best_height) const {
  const nlohmann::json peers = context_.relay.request_json({.target = "/v1/peers"}).at("peers");
  const RelayStatus status = context_.relay.get_status();
  PeerWait::Sample sample{std::chrono::steady_clock::now(), common_height, best_height};
  // A peer may be wiped too, and other relays may have pruned the copies of a longer backlog.
  const bool is_duplication_safe =
      sample.get_backlog_count() <= context_.options.prune_depth.value_or(UINT64_MAX);
  for (const nlohmann::json& peer : peers) {
    // An undelivered block may have ancestors that the relay refuses, and so does not count.
    sample.has_peer_blocks |= is_duplication_safe && peer.at("synchronised") == true &&
                              status.is_ready &&
                              status.missing_count + status.undelivered_count == 0;
    sample.has_new_peer |= peer.at("connected_s") < to_seconds(PeerWait::kSyncTimeout);
  }
  return sample;
}

// A new best block does not postpone the blocks below it.
std::uint64_t ChainPublisher::find_due_height(std::uint64_t parent_height,
                                              const std::string& best_id,
                                              std::uint64_t best_height) {
  // Another miner's block waits for a copy from the relay. The delay is random, so that usually
  // only one bridge publishes it.
  constexpr Duration kMinForeignDelay = 2s, kForeignDelayRange = 8s;
  const TimePoint now = std::chrono::steady_clock::now();
  std::erase_if(due_times_, [&](const auto& entry) {
    return entry.first <= parent_height || entry.first > best_height;
  });
  if (best_height > parent_height && (best_id != best_id_ || !due_times_.contains(best_height))) {
    const Bytes& tag = context_.options.coinbase_tag;
    TimePoint due_time = now;
    if (!tag.empty() &&
        !parse_native_block(context_.node.read_block(best_id)).has_coinbase_tag(tag))
      due_time +=
          kMinForeignDelay + Duration(generate_random_integer() % kForeignDelayRange.count());
    TimePoint& entry = due_times_.emplace(best_height, due_time).first->second;
    entry = std::min(entry, due_time);
    best_id_ = best_id;
  }
  std::uint64_t due_height = parent_height;
  for (const auto& [height, due_time] : due_times_) {
    if (due_time <= now) due_height = height;
  }
  return due_height;
}

bool ChainPublisher::record_new_copies(std::uint64_t height, const std::string& native_id) {
  std::set<std::string> copy_ids;
  for (const RelayBlock& block : context_.relay.list_blocks(height)) {
    if (block.native_id == native_id) copy_ids.insert(block.block_id);
  }
  if (std::ranges::includes(known_copy_ids_, copy_ids)) return false;
  known_copy_ids_ = std::move(copy_ids);
  return true;
}

void ChainPublisher::publish_blocks(CommonBlock parent, std::uint64_t last_height) {
  for (std::uint64_t height = parent.height + 1; height <= last_height; ++height) {
    const std::string native_id = context_.node.get_block_id(context_.options.base_height + height);
    const NativeBlock native_block = read_complete_block(context_.node, native_id);
    if (get_native_parent_id(native_block.header) != parent.native_id) return;  // A new best chain.
    if (record_new_copies(height, native_id)) return;
    const RelayBlock block = context_.relay.publish_block(parent.block_id, native_block);
    submitter_.mark_checked(block);
    parent = {block.block_id, height, native_id};
    context_.logger.write_log(LogSeverity::kInfo, "published",
                              {{"native_id", native_id}, {"height", height}});
  }
}

}  // namespace blockrelay
