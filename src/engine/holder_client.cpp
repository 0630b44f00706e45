#include "engine/holder_client.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// Further queries are dropped; their callers repeat them.
constexpr std::size_t kMaxQueuedQueryCount = 2 * kMaxLogCredit;

}  // namespace

void HolderClient::add_peer(LinkId link_id, const PeerInfo& peer) {
  LogClient::add_peer(link_id, peer.node_id);
  holders_[link_id] = {peer.wire_version >= kMinHeaderLogWireVersion, {link_id}};
}

void HolderClient::remove_peer(LinkId link_id) {
  LogClient::remove_peer(link_id);
  holders_.erase(link_id);
}

void HolderClient::handle_entries(TimePoint now, LinkId link_id, const LogEntriesMessage& message) {
  if (message.subscription_id != peers_.at(link_id).subscription_id) return;
  Holder& holder = holders_.at(link_id);
  if (message.tip && std::exchange(holder.tip.block, *message.tip) != *message.tip)
    holder.tip.has_advanced = peers_.at(link_id).page_count > 0;
  if (!holder.initial_tip_height && message.sync_depth == kMaxSyncDepth)
    holder.initial_tip_height = holder.tip.block.height;
  LogClient::handle_entries(now, link_id, message);
}

LogClient::Stage HolderClient::check_entry(TimePoint now, LinkId link_id, const BlockId& block_id,
                                           Entry& entry) {
  if (!is_tracked(chain_.tracker.get_progress(block_id))) {
    const Presence presence = chain_.index.get_presence(BlockReference{entry.height, block_id});
    if (presence == Presence::kUnknown) return Stage::kLookup;
    return is_needed(presence) ? Stage::kRequested : Stage::kResolved;
  }
  entry.producer_key = chain_.tracker.find_record(block_id)->get_header().producer_key;
  if (!holders_.at(link_id).has_header_log)
    chain_.tree.add_source(block_id, link_id, now + HeaderTree::kStreamSaveDelay);
  chain_.tracker.add_holder(now, block_id, link_id);
  return Stage::kTracked;
}

void HolderClient::handle_headers(TimePoint now, LinkId link_id, const HeadersMessage& message) {
  Peer& peer = peers_.at(link_id);
  for (const SignedHeader& header : message.headers) {
    // A block that is refused for its height can still connect its descendants.
    const std::uint64_t height = header.header.height;
    if (!holders_.at(link_id).has_header_log &&
        (chain_.index.is_height_obsolete(height) || height <= chain_.index.get_finalized_height()))
      push_action(HeaderOffer{link_id, header, HeaderSource::kHeaderLog});
  }
  for (const BlockReference& block : finish_request(peer, message.headers)) {
    const auto entry = peer.entries.find(block.block_id);
    const bool has_entry = entry != peer.entries.end();
    if (std::ranges::count(message.absent_ids, block.block_id) == 0) {
      if (has_entry) entry->second.stage = Stage::kUnanswered;
      chain_.tracker.remove_holder(block.block_id, link_id);
    } else if (has_entry && entry->second.page_index >= peer.request_page_count &&
               entry->second.page_index < peer.page_count) {
      // The peer listed the block after the request, so the answer may be obsolete.
      peer.queued_requests.insert({entry->second.height, block.block_id});
    } else {
      // A restored log would accept a cursor from before the decision that has deleted the block.
      if (has_entry) drop_entry(now, peer, block.block_id);
      push_action(AbsentBlock{block.block_id});
    }
  }
}

void HolderClient::handle_header_verdict(TimePoint now, LinkId link_id, const BlockId& block_id) {
  Peer& sender = peers_.at(link_id);
  --sender.unchecked_header_count;
  if (!is_tracked(chain_.tracker.get_progress(block_id))) return sender.resolve_entry(block_id);
  // The answer to a query counts against the same limits.
  if (!sender.entries.contains(block_id))
    add_entry(now, sender, chain_.tracker.find_record(block_id)->get_reference(), Stage::kLookup);
  for (auto& [other_id, peer] : peers_) advance_entry(now, peer, block_id, Stage::kLookup);
}

void HolderClient::drop_entry(TimePoint now, Peer& peer, const BlockId& block_id) {
  peer.schedule_reread(now);
  peer.resolve_entry(block_id);
  chain_.tracker.remove_holder(block_id, peer.link_id);
}

void HolderClient::resolve_block(const BlockId& block_id) {
  for (auto& [link_id, peer] : peers_) peer.resolve_entry(block_id);
}

void HolderClient::query_block(const BlockReference& block, const LinkSet& links) {
  for (auto& [link_id, peer] : peers_) {
    if (links[link_id] && peer.queued_requests.size() < kMaxQueuedQueryCount)
      peer.queued_requests.insert(block);
  }
}

void HolderClient::send_requests(TimePoint now, const std::set<BlockReference>& gaps,
                                 const std::set<BlockReference>& missing_parents) {
  for (auto& [link_id, peer] : peers_) {
    std::set<BlockReference> blocks = gaps;
    if (!holders_.at(link_id).has_header_log && peer.is_at_log_end &&
        chain_.tree.get_usage(link_id).has_ancestor_quota()) {
      blocks.insert(missing_parents.begin(), missing_parents.end());
    }
    const std::size_t free_count =
        kMaxQueuedQueryCount - std::min(kMaxQueuedQueryCount, peer.queued_requests.size());
    for (const BlockReference& block : peer.take_due_queries(now, blocks, free_count))
      peer.queued_requests.insert(block);
    continue_log(now, peer);
  }
}

void HolderClient::run_maintenance(TimePoint now) {
  query_damaged_blocks();
  for (auto& [link_id, peer] : peers_) {
    Holder& holder = holders_.at(link_id);
    save_cursor(peer);
    skip_blocked_entries(now, peer, holder);
    refill_entries(now, peer, holder);
    auto entry = peer.entries.lower_bound(holder.next_retry_id);
    const auto end = peer.entries.end();
    for (; entry != end && peer.queued_requests.size() < kMaxRequestedHeaderCount; ++entry) {
      if (entry->second.stage == Stage::kUnanswered)
        peer.queued_requests.insert({entry->second.height, entry->first});
    }
    holder.next_retry_id = entry == end ? BlockId() : entry->first;
  }
}

// Repeated calls cover all damaged blocks. The next batch starts when none of this one is making
// progress, which bounds the tracked blocks.
void HolderClient::query_damaged_blocks() {
  const std::set<BlockReference>& blocks = chain_.index.get_damaged_blocks();
  auto block = blocks.lower_bound(next_damaged_block_);
  bool is_any_active = false;
  for (std::size_t count = 0; block != blocks.end() && count < kMaxLogCredit; ++block, ++count) {
    const bool is_active = chain_.tracker.get_progress(block->block_id) == BlockProgress::kActive;
    is_any_active |= is_active;
    if (!is_active) query_block(*block, ~LinkSet());
  }
  if (is_any_active || !std::exchange(is_damaged_batch_queried_, true)) return;
  is_damaged_batch_queried_ = false;
  next_damaged_block_ = block == blocks.end() ? BlockReference() : *block;
}

void HolderClient::skip_blocked_entries(TimePoint now, Peer& peer, Holder& holder) {
  // The unanswered entries count as those of one producer.
  std::map<std::optional<PublicKey>, std::set<BlockReference>> blocks_by_producer;
  std::size_t blocked_count = 0;
  bool has_delayed_block = false;
  for (const auto& [block_id, entry] : peer.entries) {
    const BlockProgress progress = chain_.tracker.get_progress(block_id);
    const bool is_blocked = entry.stage == Stage::kTracked && progress != BlockProgress::kActive;
    if (!is_blocked && entry.stage != Stage::kUnanswered) continue;
    blocks_by_producer[is_blocked ? entry.producer_key : std::nullopt].insert(
        {entry.height, block_id});
    ++blocked_count;
    has_delayed_block |= progress == BlockProgress::kDelayed;
  }
  if (holder.backlogs.empty() && peer.is_at_log_end && peer.entries.size() < kMaxLogCredit)
    holder.tip.has_skipped_delayed_blocks = false;
  holder.tip.has_skipped_delayed_blocks |= has_delayed_block && blocked_count >= kMaxLogCredit;
  peer.retained_count = std::min(blocked_count, kRetainedEntryCount);
  for (; blocked_count > kRetainedEntryCount; --blocked_count) {
    auto& [producer_key, blocks] = *std::ranges::max_element(
        blocks_by_producer, {}, [](const auto& entry) { return entry.second.size(); });
    const BlockReference block = blocks.extract(std::prev(blocks.end())).value();
    drop_entry(now, peer, block.block_id);
    if (!producer_key) continue;
    BlockReference& first_block = holder.backlogs.emplace(*producer_key, block).first->second;
    first_block = std::min(first_block, block);
  }
}

void HolderClient::refill_entries(TimePoint now, Peer& peer, Holder& holder) {
  if (holder.backlogs.empty() || holder.is_refill_running) return;
  // Each producer's entries below its backlog.
  std::map<std::optional<PublicKey>, std::size_t> counts;
  for (const auto& [key, first_block] : holder.backlogs) counts[key] = 0;
  for (const auto& [block_id, entry] : peer.entries) {
    if (!entry.producer_key) continue;
    const auto backlog = holder.backlogs.find(*entry.producer_key);
    counts[entry.producer_key] += backlog != holder.backlogs.end() &&
                                  BlockReference{entry.height, block_id} < backlog->second;
  }
  const auto [key, first_block] = *std::ranges::min_element(
      holder.backlogs, {}, [&](const auto& backlog) { return counts[backlog.first]; });
  const std::size_t share_count = kRetainedEntryCount / counts.size() + 1;
  if (2 * counts[key] >= share_count || peer.entries.size() > kRetainedEntryCount + kMaxLogCredit)
    return;
  holder.is_refill_running = true;
  // The last of max_count blocks is the new start of the backlog.
  const std::size_t max_count = share_count - counts[key] + 1;
  const auto blocks = std::make_shared<std::vector<BlockReference>>();
  const auto run = [blocks, key = key, first = first_block, max_count](BlockStore& store) {
    *blocks = store.find_pending_blocks(key, first, max_count);
  };
  const auto complete = [this, &peer, &holder, blocks, key = key, first = first_block, max_count](
                            TimePoint time, const StoreResult& result) {
    holder.is_refill_running = false;
    if (!result.is_success() || holder.backlogs.at(key) != first) return;
    holder.backlogs.erase(key);
    if (blocks->size() == max_count) {
      holder.backlogs[key] = blocks->back();
      blocks->pop_back();
    }
    for (const BlockReference& block : *blocks) {
      // An existing entry must keep its cursor.
      if (!peer.entries.contains(block.block_id))
        add_entry(time, peer, block, Stage::kRequested, key);
    }
    push_action(FinishedLookup());
  };
  work_queue_.submit_operation(now, peer.link_id, max_count * kIndexRowCost, {run, complete});
}

bool HolderClient::has_entry_below(const Peer& peer, Stage stage) {
  return !peer.is_at_log_end || std::ranges::any_of(peer.entries, [stage](const auto& entry) {
    return entry.second.stage < stage;
  });
}

bool HolderClient::has_initial_entries() const {
  return std::ranges::any_of(peers_, [](const auto& link) {
    const Peer& peer = link.second;
    return peer.initial_page_count == UINT64_MAX ||
           std::ranges::any_of(peer.entries, [&](const auto& entry) {
             return entry.second.page_index < peer.initial_page_count;
           });
  });
}

bool HolderClient::has_skipped_delayed_blocks() const {
  return std::ranges::any_of(
      holders_, [](const auto& entry) { return entry.second.tip.has_skipped_delayed_blocks; });
}

std::uint64_t HolderClient::get_min_tip_height() const {
  std::uint64_t height = UINT64_MAX;
  for (const auto& [link_id, holder] : holders_) height = std::min(height, holder.tip.block.height);
  return height;
}

std::vector<PeerTip> HolderClient::get_peer_tips() const {
  std::vector<PeerTip> tips;
  for (const auto& [link_id, peer] : peers_) {
    const PeerTip& tip = holders_.at(link_id).tip;
    if (tip.block == BlockReference() || peer.sync_depth < kMaxSyncDepth) continue;
    tips.emplace_back(tip).has_pending_headers = has_entry_below(peer, Stage::kUnanswered);
  }
  return tips;
}

std::optional<std::uint64_t> HolderClient::find_initial_tip_height(const LinkSet& links) const {
  std::vector<std::uint64_t> heights;
  for (const auto& [link_id, holder] : holders_) {
    if (!links[link_id]) continue;
    if (holder.initial_tip_height || peers_.at(link_id).page_count == 0) {
      heights.push_back(holder.initial_tip_height.value_or(UINT64_MAX));
    } else if (holder.tip.block.height > chain_.index.get_tip().height) {
      heights.push_back(holder.tip.block.height);
    }
  }
  if (heights.empty()) return std::nullopt;
  std::ranges::sort(heights);
  return heights[heights.size() / 2];
}

void HolderClient::check_invariants() const {
  // The credit of a subscription and that of the earlier one, a refill, and the answers to queries.
  constexpr std::size_t kMaxEntryCount =
      2 * (kRetainedEntryCount + kMaxLogCredit) + kMaxQueuedQueryCount;
  for (const auto& [link_id, peer] : peers_) {
    BLOCKRELAY_CHECK(peer.credit + peer.entries.size() <= kMaxEntryCount);
    BLOCKRELAY_CHECK(peer.queued_requests.size() <= kMaxQueuedQueryCount + kMaxEntryCount);
    BLOCKRELAY_CHECK(peer.unchecked_header_count <= 2 * kMaxRequestedHeaderCount);
    for (const auto& [block_id, entry] : peer.entries) {
      BLOCKRELAY_CHECK(entry.stage != Stage::kTracked ||
                       is_tracked(chain_.tracker.get_progress(block_id)));
    }
  }
}

}  // namespace blockrelay
