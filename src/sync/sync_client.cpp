#include "sync/sync_client.h"

#include <algorithm>
#include <utility>

namespace blockrelay {
namespace {

/// A peer that has credit gets more only in large steps, so a block costs one message per link.
/// Without credit it gets small ones, which cost more messages but keep a download window full.
constexpr std::size_t kCreditStep = kMaxLogCredit / 2;
constexpr std::size_t kExhaustedCreditStep = 16;
/// Further queries are dropped; their callers repeat them.
constexpr std::size_t kMaxQueuedQueryCount = 2 * kMaxLogCredit;
/// A subscription grants kMaxLogCredit, so it waits while a peer has more unresolved entries.
constexpr std::size_t kMaxEntryCountAtSubscription =
    SyncClient::kRetainedEntryCount + kMaxLogCredit;
constexpr std::size_t kMaxEntryCount = kMaxEntryCountAtSubscription + kMaxLogCredit;

}  // namespace

LogPosition SyncClient::Peer::get_resolved_position() const {
  LogPosition first = resume_position.value_or(read_position);
  for (const auto& [producer, range] : skipped.get_ranges()) first = std::min(first, range.begin);
  for (const auto& [block_id, entry] : unresolved_entries)
    first = std::min(first, entry.page.begin);
  return first;
}

LogPosition SyncClient::Peer::get_saved_position() const {
  const LogPosition position = get_resolved_position();
  if (!absence_range || position.offset > absence_range->end_offset) return position;
  return std::min(position, absence_range->begin);
}

bool SyncClient::Peer::has_pending_headers() const {
  return !is_at_log_end || std::ranges::any_of(unresolved_entries, [](const auto& entry) {
    return entry.second.stage <= Stage::kRequested;
  });
}

void SyncClient::Peer::resolve_entry(const BlockId& block_id) {
  if (const auto entry = unresolved_entries.extract(block_id)) {
    queued_requests.erase({entry.mapped().height, entry.key()});
  }
}

SyncClient::SyncClient(const BlockIndex& index, BlockProgressQuery get_progress,
                       ProducerQuery get_producer, PeerWorkQueue& work_queue, Transport& transport,
                       CursorTable cursors)
    : index_(index),
      get_progress_(std::move(get_progress)),
      get_producer_(std::move(get_producer)),
      work_queue_(work_queue),
      transport_(transport),
      cursors_(std::move(cursors)) {}

void SyncClient::add_peer(LinkId link_id, const NodeId& node_id) {
  restart_log(link_id, peers_[link_id] = {node_id}, cursors_.get_cursor(node_id));
}

void SyncClient::remove_peer(LinkId link_id) {
  const Peer& peer = peers_.at(link_id);
  cursors_.set_cursor(peer.node_id, peer.get_saved_position().cursor);
  peers_.erase(link_id);
}

void SyncClient::set_policy_digest(const Hash& policy_digest) {
  if (policy_digest == cursors_.get_policy_digest()) return;
  cursors_ = CursorTable(policy_digest, {});
  for (auto& [link_id, peer] : peers_) restart_log(link_id, peer, {});
}

void SyncClient::handle_message(TimePoint now, LinkId link_id, const LogEntriesMessage& message) {
  Peer& peer = peers_.at(link_id);
  if (message.subscription_id != peer.subscription_id) return;
  peer.credit -= check_range("entry_count", message.entries.size(), 0, peer.credit);
  const LogPosition end{message.cursor.entry_count & UINT32_MAX, message.cursor};
  for (const BlockReference& block : message.entries) {
    if (index_.is_height_obsolete(block.height)) continue;
    const auto [entry, is_new] = peer.unresolved_entries.emplace(
        block.block_id, UnresolvedEntry{block.height, peer.page_count});
    entry->second.page = {peer.read_position, end.offset};
    if (is_new) advance_entry(link_id, peer, block.block_id, {});
  }
  if (message.tip && (!peer.tip || peer.tip->block != *message.tip)) {
    peer.tip = PeerTip{link_id, *message.tip, peer.page_count > 0};
  }
  if (!peer.initial_tip_height && message.sync_depth == kMaxSyncDepth) {
    peer.initial_tip_height = peer.tip ? peer.tip->block.height : 0;
  }
  ++peer.page_count;
  if (message.is_log_end)
    peer.initial_page_count = std::min(peer.initial_page_count, peer.page_count);
  peer.partial_page_count += !message.is_log_end;
  peer.skipped.remove_page(peer.read_position, end, message.is_log_end);
  if (peer.resume_position && (message.is_log_end || !(end < *peer.resume_position))) {
    peer.resume_position.reset();
  }
  if (peer.absence_range && message.is_log_end) {
    peer.absence_range->end_offset = std::min(peer.absence_range->end_offset, end.offset);
  }
  peer.read_position = end;
  peer.is_subscription_pending = false;
  peer.is_at_log_end = message.is_log_end;
  peer.sync_depth = message.sync_depth;
  if (!message.entries.empty()) start_lookup(now, link_id, peer);
  send_requests(link_id, peer);
}

void SyncClient::handle_message(TimePoint, LinkId link_id, const HeadersMessage& message) {
  Peer& peer = peers_.at(link_id);
  const auto complete_request = [&](const BlockId& block_id) {
    const auto request = std::ranges::find(peer.sent_requests, block_id, &BlockReference::block_id);
    if (request == peer.sent_requests.end()) {
      throw InputError("Headers names the unrequested block_id=" + to_hex(block_id));
    }
    peer.sent_requests.erase(request);
  };
  for (const SignedHeader& header : message.headers) {
    complete_request(header.block_id);
    ++peer.unchecked_header_count;
    push_action(ReceivedHeader{link_id, header});
  }
  for (const BlockId& block_id : message.absent_ids) {
    complete_request(block_id);
    handle_absence(link_id, peer, block_id);
  }
  for (const BlockReference& block : std::exchange(peer.sent_requests, {})) {
    const auto entry = peer.unresolved_entries.find(block.block_id);
    if (entry == peer.unresolved_entries.end()) continue;
    if (entry->second.stage == Stage::kTracked) push_action(LostHolder{link_id, block.block_id});
    entry->second.stage = Stage::kUnanswered;
  }
  send_requests(link_id, peer);
}

void SyncClient::handle_header_verdict(LinkId link_id, const BlockId& block_id) {
  Peer& sender = peers_.at(link_id);
  --sender.unchecked_header_count;
  if (is_tracked(get_progress_(block_id))) {
    for (auto& [holder_id, peer] : peers_) {
      const auto entry = peer.unresolved_entries.find(block_id);
      if (entry == peer.unresolved_entries.end() || entry->second.stage == Stage::kTracked) {
        continue;
      }
      entry->second.stage = Stage::kTracked;
      peer.queued_requests.erase({entry->second.height, block_id});
      push_action(FoundHolder{holder_id, block_id});
    }
  } else {
    sender.resolve_entry(block_id);
  }
  send_requests(link_id, sender);
}

void SyncClient::resolve_block(const BlockId& block_id) {
  for (auto& [link_id, peer] : peers_) {
    peer.resolve_entry(block_id);
    send_requests(link_id, peer);
  }
}

void SyncClient::query_block(const BlockReference& block, const LinkSet& links) {
  for (auto& [link_id, peer] : peers_) {
    if (!links[link_id] || peer.queued_requests.size() >= kMaxQueuedQueryCount) continue;
    peer.queued_requests.insert(block);
    send_requests(link_id, peer);
  }
}

void SyncClient::query_missing_blocks(TimePoint now, LinkId link_id,
                                      const std::set<BlockReference>& blocks) {
  Peer& peer = peers_.at(link_id);
  const std::size_t free_count =
      kMaxQueuedQueryCount - std::min(kMaxQueuedQueryCount, peer.queued_requests.size());
  for (const BlockReference& block : peer.queries.take_due_blocks(now, blocks, free_count))
    peer.queued_requests.insert(block);
  send_requests(link_id, peer);
}

void SyncClient::run_maintenance(TimePoint now) {
  query_damaged_blocks();
  for (auto& [link_id, peer] : peers_) {
    skip_blocked_entries(now, link_id, peer);
    if (peer.skipped.get_ranges().empty()) {
      peer.reread_time = kNoDeadline;
      peer.has_skipped_delayed_blocks &=
          peer.has_pending_headers() || peer.unresolved_entries.size() >= kMaxLogCredit;
    }
    update_subscription(now, link_id, peer);
    retry_unanswered_entries(peer);
    start_lookup(now, link_id, peer);
    send_requests(link_id, peer);
  }
}

bool SyncClient::is_synchronised(LinkId link_id) const {
  const Peer& peer = peers_.at(link_id);
  return peer.is_at_log_end && std::ranges::all_of(peer.unresolved_entries, [](const auto& entry) {
           return entry.second.stage == Stage::kTracked;
         });
}

bool SyncClient::is_any_synchronised() const {
  return std::ranges::any_of(peers_,
                             [this](const auto& entry) { return is_synchronised(entry.first); });
}

bool SyncClient::has_initial_entries() const {
  return std::ranges::any_of(peers_, [](const auto& link) {
    const Peer& peer = link.second;
    return peer.initial_page_count == UINT64_MAX ||
           std::ranges::any_of(peer.unresolved_entries, [&](const auto& entry) {
             return entry.second.page_index < peer.initial_page_count;
           });
  });
}

bool SyncClient::has_skipped_delayed_blocks() const {
  return std::ranges::any_of(
      peers_, [](const auto& entry) { return entry.second.has_skipped_delayed_blocks; });
}

std::uint64_t SyncClient::get_tip_height(LinkId link_id) const {
  const std::optional<PeerTip>& tip = peers_.at(link_id).tip;
  return tip ? tip->block.height : 0;
}

LogProgress SyncClient::get_log_progress(LinkId link_id) const {
  const Peer& peer = peers_.at(link_id);
  const bool is_idle = peer.sent_requests.empty() && peer.unchecked_header_count == 0;
  return {is_idle && !peer.has_pending_headers(), peer.partial_page_count, peer.sync_depth};
}

std::vector<PeerTip> SyncClient::get_peer_tips() const {
  std::vector<PeerTip> tips;
  for (const auto& [link_id, peer] : peers_) {
    if (!peer.tip || peer.sync_depth < kMaxSyncDepth) continue;
    PeerTip& tip = tips.emplace_back(*peer.tip);
    tip.has_pending_headers = peer.has_pending_headers();
    tip.has_skipped_delayed_blocks = peer.has_skipped_delayed_blocks;
  }
  return tips;
}

std::optional<std::uint64_t> SyncClient::find_initial_tip_height(const LinkSet& links) const {
  std::vector<std::uint64_t> heights;
  for (const auto& [link_id, peer] : peers_) {
    if (!links[link_id]) continue;
    if (peer.initial_tip_height || peer.page_count == 0) {
      heights.push_back(peer.initial_tip_height.value_or(UINT64_MAX));
    } else if (peer.tip && peer.tip->block.height > index_.get_tip().height) {
      heights.push_back(peer.tip->block.height);
    }
  }
  if (heights.empty()) return std::nullopt;
  std::ranges::sort(heights);
  return heights[heights.size() / 2];
}

std::optional<Bytes> SyncClient::poll_cursor_record() {
  for (const auto& [link_id, peer] : peers_) {
    cursors_.set_cursor(peer.node_id, peer.get_saved_position().cursor);
  }
  return cursors_.poll_record();
}

void SyncClient::check_invariants() const {
  for (const auto& [link_id, peer] : peers_) {
    BLOCKRELAY_CHECK(peer.credit + peer.unresolved_entries.size() <= kMaxEntryCount);
    BLOCKRELAY_CHECK(peer.queued_requests.size() <= kMaxQueuedQueryCount + kMaxEntryCount);
    BLOCKRELAY_CHECK(peer.unchecked_header_count <= 2 * kMaxRequestedHeaderCount);
    for (const auto& [block_id, entry] : peer.unresolved_entries) {
      BLOCKRELAY_CHECK(entry.stage != Stage::kTracked || is_tracked(get_progress_(block_id)));
    }
  }
}

void SyncClient::restart_log(LinkId link_id, Peer& peer, const LogCursor& cursor) {
  for (const auto& [block_id, entry] : std::exchange(peer.unresolved_entries, {})) {
    if (entry.stage == Stage::kTracked) push_action(LostHolder{link_id, block_id});
  }
  peer.resume_position.reset();
  peer.initial_page_count = UINT64_MAX;
  peer.retained_count = 0;
  peer.skipped = {};
  peer.absence_range.reset();
  peer.queued_requests.clear();
  peer.queries = {};
  subscribe_to_log(link_id, peer, {.cursor = cursor});
}

void SyncClient::subscribe_to_log(LinkId link_id, Peer& peer, const LogPosition& position) {
  peer.read_position = position;
  peer.is_at_log_end = false;
  peer.is_subscription_pending = true;
  peer.credit = kMaxLogCredit;
  const SubscribeLogMessage message{++peer.subscription_id, position.cursor};
  transport_.send_message(link_id, Channel::kControl, serialize_sync_message(message));
}

void SyncClient::advance_entry(LinkId link_id, Peer& peer, const BlockId& block_id,
                               const IndexLookups& lookups) {
  const auto entry = peer.unresolved_entries.find(block_id);
  if (entry == peer.unresolved_entries.end() || entry->second.stage != Stage::kLookup) return;
  const BlockReference block{entry->second.height, block_id};
  if (is_tracked(get_progress_(block_id))) {
    entry->second.stage = Stage::kTracked;
    push_action(FoundHolder{link_id, block_id});
  } else if (const Presence presence = index_.get_presence(block, lookups); is_needed(presence)) {
    entry->second.stage = Stage::kRequested;
    peer.queued_requests.insert(block);
  } else if (presence != Presence::kUnknown) {
    peer.unresolved_entries.erase(entry);
  }
}

void SyncClient::start_lookup(TimePoint now, LinkId link_id, Peer& peer) {
  if (peer.is_lookup_running) return;
  std::vector<BlockId> block_ids;
  for (const auto& [block_id, entry] : peer.unresolved_entries) {
    if (entry.stage == Stage::kLookup) block_ids.push_back(block_id);
  }
  if (block_ids.empty()) return;
  peer.is_lookup_running = true;
  const auto lookups = std::make_shared<IndexLookups>();
  const auto run = [block_ids, lookups](BlockStore& store) {
    for (const BlockId& block_id : block_ids) add_lookup(store, block_id, *lookups);
  };
  const auto complete = [this, &peer, link_id, lookups,
                         generation = index_.get_lookup_generation()](TimePoint time,
                                                                      const StoreResult& result) {
    peer.is_lookup_running = false;
    if (!result.is_success()) return;
    if (generation == index_.get_lookup_generation()) {
      for (const auto& lookup : *lookups) advance_entry(link_id, peer, lookup.first, *lookups);
    }
    push_action(FinishedLookup());
    start_lookup(time, link_id, peer);
    send_requests(link_id, peer);
  };
  work_queue_.submit_operation(now, link_id, block_ids.size() * kIndexRowCost, {run, complete});
}

void SyncClient::handle_absence(LinkId link_id, Peer& peer, const BlockId& block_id) {
  const auto entry = peer.unresolved_entries.find(block_id);
  if (entry != peer.unresolved_entries.end() &&
      entry->second.page_index >= peer.request_page_count) {
    // The peer announced the block after the request, so the answer may be obsolete.
    peer.queued_requests.insert({entry->second.height, block_id});
    return;
  }
  if (entry != peer.unresolved_entries.end()) {
    peer.absence_range = LogRange{peer.get_saved_position(), UINT64_MAX};
  }
  peer.resolve_entry(block_id);
  push_action(LostHolder{link_id, block_id, /*is_absent=*/true});
}

// Repeated calls cover all damaged blocks. The next batch starts when none of this one is making
// progress, which bounds the tracked blocks.
void SyncClient::query_damaged_blocks() {
  const std::set<BlockReference>& blocks = index_.get_damaged_blocks();
  auto block = blocks.lower_bound(next_damaged_block_);
  std::size_t active_count = 0;
  for (std::size_t count = 0; block != blocks.end() && count < kMaxLogCredit; ++block, ++count) {
    if (get_progress_(block->block_id) == BlockProgress::kActive) {
      ++active_count;
      continue;
    }
    for (auto& [link_id, peer] : peers_) {
      if (peer.queued_requests.size() < kMaxQueuedQueryCount) peer.queued_requests.insert(*block);
    }
  }
  if (active_count > 0 || !std::exchange(is_damaged_batch_queried_, true)) return;
  is_damaged_batch_queried_ = false;
  next_damaged_block_ = block == blocks.end() ? BlockReference() : *block;
}

void SyncClient::retry_unanswered_entries(Peer& peer) {
  auto entry = peer.unresolved_entries.lower_bound(peer.next_retry_id);
  const auto end = peer.unresolved_entries.end();
  for (; entry != end && peer.queued_requests.size() < kMaxRequestedHeaderCount; ++entry) {
    if (entry->second.stage != Stage::kUnanswered) continue;
    peer.queued_requests.insert({entry->second.height, entry->first});
  }
  peer.next_retry_id = entry == end ? BlockId() : entry->first;
}

void SyncClient::skip_blocked_entries(TimePoint now, LinkId link_id, Peer& peer) {
  // Each producer's blocks, in the order of their pages.
  std::map<SkippedRanges::Producer, std::set<std::pair<std::uint64_t, BlockReference>>>
      blocks_by_producer;
  std::size_t blocked_count = 0;
  bool has_delayed_block = false;
  for (const auto& [block_id, entry] : peer.unresolved_entries) {
    const bool is_blocked =
        entry.stage == Stage::kTracked && get_progress_(block_id) != BlockProgress::kActive;
    if (!is_blocked && entry.stage != Stage::kUnanswered) continue;
    const auto producer_key = is_blocked ? get_producer_(block_id) : std::nullopt;
    blocks_by_producer[producer_key].insert({entry.page.begin.offset, {entry.height, block_id}});
    ++blocked_count;
    has_delayed_block |= get_progress_(block_id) == BlockProgress::kDelayed;
  }
  peer.has_skipped_delayed_blocks |= has_delayed_block && blocked_count >= kMaxLogCredit;
  peer.retained_count = std::min(blocked_count, kRetainedEntryCount);
  for (; blocked_count > kRetainedEntryCount; --blocked_count) {
    auto& [producer_key, blocks] = *std::ranges::max_element(
        blocks_by_producer, {}, [](const auto& entry) { return entry.second.size(); });
    const BlockReference block = blocks.extract(std::prev(blocks.end())).value().second;
    peer.skipped.add_page(producer_key, peer.unresolved_entries.at(block.block_id).page);
    peer.reread_time = std::min(peer.reread_time, now + kRequeryInterval);
    peer.resolve_entry(block.block_id);
    push_action(LostHolder{link_id, block.block_id});
  }
}

void SyncClient::update_subscription(TimePoint now, LinkId link_id, Peer& peer) {
  if (peer.is_subscription_pending ||
      peer.unresolved_entries.size() > kMaxEntryCountAtSubscription) {
    return;
  }
  const std::optional<LogPosition> refill_position = find_refill_position(peer);
  if (peer.resume_position) {
    if (refill_position) return;
    subscribe_to_log(link_id, peer, *peer.resume_position);
    peer.resume_position.reset();
  } else if (peer.is_at_log_end && now >= peer.reread_time) {
    peer.reread_time = now + kRequeryInterval;
    subscribe_to_log(link_id, peer, peer.get_resolved_position());
  } else if (refill_position) {
    peer.resume_position = peer.read_position;
    subscribe_to_log(link_id, peer, *refill_position);
  }
}

std::optional<LogPosition> SyncClient::find_refill_position(const Peer& peer) const {
  const auto& ranges = peer.skipped.get_ranges();
  if (ranges.empty()) return std::nullopt;
  std::map<SkippedRanges::Producer, std::size_t> preceding_counts;
  for (const auto& [producer, range] : ranges) preceding_counts[producer] = 0;
  for (const auto& [block_id, entry] : peer.unresolved_entries) {
    if (entry.stage <= Stage::kRequested) continue;
    const SkippedRanges::Producer producer =
        entry.stage == Stage::kTracked ? get_producer_(block_id) : std::nullopt;
    const auto range = ranges.find(producer);
    preceding_counts[producer] +=
        range != ranges.end() && !(range->second.begin < entry.page.begin);
  }
  const std::size_t share_count = kRetainedEntryCount / preceding_counts.size();
  std::size_t min_count = peer.resume_position ? share_count : (share_count + 1) / 2;
  std::optional<LogPosition> position;
  for (const auto& [producer, range] : ranges) {
    const bool is_candidate = peer.resume_position ? range.begin.offset == peer.read_position.offset
                                                   : range.begin < peer.read_position;
    if (is_candidate && preceding_counts[producer] < min_count) {
      min_count = preceding_counts[producer];
      position = range.begin;
    }
  }
  return position;
}

void SyncClient::send_requests(LinkId link_id, Peer& peer) {
  if (peer.sent_requests.empty() && !peer.queued_requests.empty() &&
      peer.unchecked_header_count <= kMaxRequestedHeaderCount) {
    GetHeadersMessage message;
    while (!peer.queued_requests.empty() && message.block_ids.size() < kMaxRequestedHeaderCount) {
      peer.sent_requests.push_back(*peer.queued_requests.begin());
      peer.queued_requests.erase(peer.queued_requests.begin());
      message.block_ids.push_back(peer.sent_requests.back().block_id);
    }
    peer.request_page_count = peer.page_count;
    transport_.send_message(link_id, Channel::kControl, serialize_sync_message(std::move(message)));
  }
  const std::size_t entry_count = peer.unresolved_entries.size();
  const std::size_t used_count =
      peer.credit + entry_count - std::min(entry_count, peer.retained_count);
  const std::size_t free_count = kMaxLogCredit - std::min(kMaxLogCredit, used_count);
  if (free_count < (peer.credit == 0 ? kExhaustedCreditStep : kCreditStep)) return;
  peer.credit += free_count;
  transport_.send_message(link_id, Channel::kControl,
                          serialize_sync_message(LogCreditMessage{free_count}));
}

}  // namespace blockrelay
