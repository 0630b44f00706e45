#include "engine/sync_client.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// A peer that has credit gets more only in large steps, so a block costs one message per link.
constexpr std::size_t kCreditStep = kMaxLogCredit / 2;
constexpr std::size_t kExhaustedCreditStep = 16;
/// Further queries are dropped; their callers repeat them.
constexpr std::size_t kMaxQueuedQueryCount = 2 * kMaxLogCredit;
/// No further damaged block is queried while this many blocks are missing.
constexpr std::size_t kMaxRepairBacklog = 16 * kMaxLogCredit;

}  // namespace

LogCursor SyncClient::Peer::get_resolved_cursor() const {
  LogCursor cursor = read_cursor;
  // Cursors are not comparable, because a log restarts after a cursor that it does not know.
  std::uint64_t first_page_index = page_count;
  for (const auto& [block_id, entry] : unresolved_entries) {
    if (entry.page_index >= first_page_index) continue;
    first_page_index = entry.page_index;
    cursor = entry.preceding_cursor;
  }
  return cursor;
}

void SyncClient::Peer::resolve_entry(const BlockId& block_id) {
  if (const auto entry = unresolved_entries.extract(block_id)) {
    queued_requests.erase({entry.mapped().height, entry.key()});
    pending_lookups.erase(entry.key());
  }
}

SyncClient::SyncClient(SyncHost& host, const BlockIndex& index, BlockReader& reader,
                       MissingBlocks& missing_blocks, Transport& transport, CursorTable cursors)
    : host_(host),
      index_(index),
      reader_(reader),
      missing_blocks_(missing_blocks),
      transport_(transport),
      cursors_(std::move(cursors)) {}

void SyncClient::add_peer(LinkId link_id, const NodeId& node_id) {
  subscribe_to_log(link_id, peers_[link_id] = {node_id});
}

void SyncClient::remove_peer(LinkId link_id) {
  const Peer& peer = peers_.at(link_id);
  cursors_.set_cursor(peer.node_id, peer.get_resolved_cursor());
  peers_.erase(link_id);
  missing_blocks_.remove_peer(link_id);
}

void SyncClient::replace_cursors(CursorTable cursors) {
  cursors_ = std::move(cursors);
  for (auto& [link_id, peer] : peers_) {
    missing_blocks_.remove_peer(link_id);
    subscribe_to_log(link_id, peer);
  }
}

void SyncClient::handle_message(TimePoint now, LinkId link_id, const LogEntriesMessage& message) {
  Peer& peer = peers_.at(link_id);
  if (message.subscription_id != peer.subscription_id) return;
  peer.credit -= check_range("entry_count", message.entries.size(), 0, peer.credit);
  for (const BlockReference& block : message.entries) {
    if (!index_.needs_block(block)) continue;
    const UnresolvedEntry entry{block.height, peer.page_count, peer.read_cursor};
    if (!peer.unresolved_entries.emplace(block.block_id, entry).second) continue;
    if (index_.requires_lookup(block) && !is_being_obtained(block.block_id)) {
      peer.pending_lookups.insert(block.block_id);
    } else {
      obtain_header(now, link_id, peer, block);
    }
  }
  ++peer.page_count;
  peer.read_cursor = message.cursor;
  peer.is_at_log_end = message.is_log_end;
  peer.sync_depth = message.sync_depth;
  start_lookup(link_id, peer);
  send_header_request(link_id, peer);
  send_credit(link_id, peer);
}

void SyncClient::handle_message(TimePoint now, LinkId link_id, const HeadersMessage& message) {
  Peer& peer = peers_.at(link_id);
  const auto complete_request = [&](const BlockId& block_id) {
    const auto has_id = [&](const BlockReference& block) { return block.block_id == block_id; };
    const auto request = std::find_if(peer.sent_requests.begin(), peer.sent_requests.end(), has_id);
    if (request == peer.sent_requests.end()) {
      throw InputError("Headers names the unrequested block_id=" + to_hex(block_id));
    }
    peer.sent_requests.erase(request);
  };
  for (const SignedHeader& header : message.headers) {
    complete_request(header.block_id);
    handle_header(now, link_id, header);
  }
  for (const BlockId& block_id : message.absent_ids) {
    complete_request(block_id);
    handle_absence(link_id, peer, block_id);
  }
  for (const BlockReference& block : std::exchange(peer.sent_requests, {})) {
    if (peer.unresolved_entries.contains(block.block_id)) peer.queued_requests.insert(block);
  }
  // After a reply without results, the retry waits for send_pending_requests.
  if (!message.headers.empty() || !message.absent_ids.empty()) send_header_request(link_id, peer);
  send_credit(link_id, peer);
}

void SyncClient::resolve_block(const BlockId& block_id) {
  for (auto& [link_id, peer] : peers_) {
    peer.resolve_entry(block_id);
    send_credit(link_id, peer);
  }
  missing_blocks_.remove_block(block_id);
}

void SyncClient::resolve_pruned_blocks() {
  // An entry without a header is resolved when the reply arrives.
  while (!missing_blocks_.get_blocks().empty()) {
    const BlockReference lowest_block = missing_blocks_.get_blocks().begin()->first;
    if (index_.needs_block(lowest_block)) break;
    resolve_block(lowest_block.block_id);
  }
}

void SyncClient::query_block(const BlockReference& block, const LinkSet& links) {
  enqueue_query(block, links);
  send_pending_requests();
}

void SyncClient::query_damaged_blocks() {
  const std::set<BlockReference>& blocks = index_.get_damaged_blocks();
  auto block = blocks.lower_bound(next_damaged_block_);
  for (std::size_t count = 0; block != blocks.end() && count < kMaxLogCredit; ++block, ++count) {
    if (const MissingBlock* missing = missing_blocks_.find_block(block->block_id)) {
      enqueue_query(*block, ~missing->holders);
    } else if (missing_blocks_.get_blocks().size() < kMaxRepairBacklog) {
      enqueue_query(*block, ~LinkSet());
    }
  }
  next_damaged_block_ = block == blocks.end() ? BlockReference() : *block;
}

void SyncClient::enqueue_query(const BlockReference& block, const LinkSet& links) {
  for (auto& [link_id, peer] : peers_) {
    if (!links[link_id] || peer.queued_requests.size() >= kMaxQueuedQueryCount) continue;
    peer.queued_requests.insert(block);
  }
}

void SyncClient::send_pending_requests() {
  for (auto& [link_id, peer] : peers_) {
    start_lookup(link_id, peer);
    send_header_request(link_id, peer);
    send_credit(link_id, peer);
  }
}

bool SyncClient::is_synchronised(LinkId link_id) const {
  const Peer& peer = peers_.at(link_id);
  return peer.is_at_log_end &&
         std::all_of(peer.unresolved_entries.begin(), peer.unresolved_entries.end(),
                     [](const auto& entry) { return entry.second.has_header; });
}

bool SyncClient::are_all_synchronised() const {
  return std::all_of(peers_.begin(), peers_.end(),
                     [this](const auto& entry) { return is_synchronised(entry.first); });
}

std::size_t SyncClient::get_peer_sync_depth() const {
  std::size_t min_depth = kMaxSyncDepth;
  for (const auto& [link_id, peer] : peers_) {
    if (peer.sync_depth == kMaxSyncDepth) return kMaxSyncDepth;
    min_depth = std::min(min_depth, peer.sync_depth);
  }
  return min_depth;
}

std::optional<Bytes> SyncClient::poll_cursor_record() {
  for (const auto& [link_id, peer] : peers_) {
    cursors_.set_cursor(peer.node_id, peer.get_resolved_cursor());
  }
  return cursors_.poll_record();
}

void SyncClient::check_invariants() const {
  for (const auto& [link_id, peer] : peers_) {
    if (peer.credit + peer.unresolved_entries.size() > kMaxLogCredit ||
        peer.pending_lookups.size() > peer.unresolved_entries.size() ||
        peer.queued_requests.size() >
            kMaxQueuedQueryCount + kMaxLogCredit + kMaxRequestedHeaderCount) {
      throw std::logic_error("link_id=" + std::to_string(link_id) + " exceeds its log window");
    }
    for (const auto& [block_id, entry] : peer.unresolved_entries) {
      const MissingBlock* missing = missing_blocks_.find_block(block_id);
      if (entry.has_header && (missing == nullptr || !missing->holders[link_id])) {
        throw std::logic_error("unresolved block_id=" + to_hex(block_id) + " is not missing");
      }
    }
  }
}

void SyncClient::subscribe_to_log(LinkId link_id, Peer& peer) {
  peer.read_cursor = cursors_.get_cursor(peer.node_id);
  peer.is_at_log_end = false;
  peer.credit = kMaxLogCredit;
  peer.unresolved_entries.clear();
  peer.pending_lookups.clear();
  peer.queued_requests.clear();
  const SubscribeLogMessage message{++peer.subscription_id, peer.read_cursor};
  transport_.send_message(link_id, Channel::kControl, serialize_sync_message(message));
}

bool SyncClient::is_being_obtained(const BlockId& block_id) const {
  return missing_blocks_.find_block(block_id) != nullptr || host_.is_block_in_progress(block_id);
}

void SyncClient::obtain_header(TimePoint now, LinkId link_id, Peer& peer,
                               const BlockReference& block) {
  if (const SignedHeader* header = find_checked_header(block.block_id)) {
    add_holder(now, link_id, peer, *header);
  } else {
    peer.queued_requests.insert(block);
  }
}

void SyncClient::start_lookup(LinkId link_id, Peer& peer) {
  if (peer.lookup_id != 0 || peer.pending_lookups.empty()) return;
  peer.lookup_id = ++lookup_count_;
  const std::vector<BlockId> block_ids(peer.pending_lookups.begin(), peer.pending_lookups.end());
  auto handle_result = [this, link_id, block_ids, lookup_id = peer.lookup_id](
                           TimePoint now, const std::optional<std::set<BlockId>>& stored_ids) {
    const auto entry = peers_.find(link_id);
    if (entry == peers_.end() || entry->second.lookup_id != lookup_id) return;
    entry->second.lookup_id = 0;
    if (stored_ids) handle_lookup_result(now, link_id, block_ids, *stored_ids);
  };
  reader_.find_stored_ids(block_ids, std::move(handle_result));
}

void SyncClient::handle_lookup_result(TimePoint now, LinkId link_id,
                                      std::span<const BlockId> block_ids,
                                      const std::set<BlockId>& stored_ids) {
  Peer& peer = peers_.at(link_id);
  for (const BlockId& block_id : block_ids) {
    // A commit during the lookup has resolved its blocks' entries.
    if (peer.pending_lookups.erase(block_id) == 0) continue;
    const BlockReference block{peer.unresolved_entries.at(block_id).height, block_id};
    const bool is_held = stored_ids.contains(block_id) && !is_being_obtained(block_id);
    if (is_held || !index_.needs_block(block)) {
      peer.resolve_entry(block_id);
    } else {
      obtain_header(now, link_id, peer, block);
    }
  }
  start_lookup(link_id, peer);
  send_header_request(link_id, peer);
  send_credit(link_id, peer);
  host_.handle_resolved_entries(now);
}

void SyncClient::handle_header(TimePoint now, LinkId link_id, const SignedHeader& header) {
  const SignedHeader* checked_header = find_checked_header(header.block_id);
  if (checked_header == nullptr && !host_.check_header(now, link_id, header)) {
    peers_.at(link_id).resolve_entry(header.block_id);
    return;
  }
  for (auto& [other_link_id, peer] : peers_) {
    const auto entry = peer.unresolved_entries.find(header.block_id);
    const bool is_waiting = entry != peer.unresolved_entries.end() && !entry->second.has_header;
    if (is_waiting || other_link_id == link_id) {
      add_holder(now, other_link_id, peer, checked_header != nullptr ? *checked_header : header);
    }
  }
}

void SyncClient::handle_absence(LinkId link_id, Peer& peer, const BlockId& block_id) {
  const auto entry = peer.unresolved_entries.find(block_id);
  if (entry != peer.unresolved_entries.end() &&
      entry->second.page_index >= peer.request_page_count) {
    // The peer announced the block after the request, so the answer may be obsolete.
    peer.queued_requests.insert({entry->second.height, block_id});
    return;
  }
  peer.resolve_entry(block_id);
  missing_blocks_.remove_holder(block_id, link_id);
  host_.handle_absent_block(block_id);
}

const SignedHeader* SyncClient::find_checked_header(const BlockId& block_id) {
  const MissingBlock* missing = missing_blocks_.find_block(block_id);
  return missing != nullptr ? &missing->header : host_.find_checked_header(block_id);
}

void SyncClient::add_holder(TimePoint now, LinkId link_id, Peer& peer, const SignedHeader& header) {
  if (!index_.needs_block(get_block_reference(header))) {
    peer.resolve_entry(header.block_id);
    return;
  }
  // The lookup's result continues the entry.
  if (peer.pending_lookups.contains(header.block_id)) return;
  const auto entry = peer.unresolved_entries.find(header.block_id);
  // Only an entry with the true height shows that the store lacks the block.
  const bool is_known_absent =
      entry != peer.unresolved_entries.end() && entry->second.height == header.header.height;
  if (!is_known_absent && index_.requires_lookup(header) && !is_being_obtained(header.block_id)) {
    peer.resolve_entry(header.block_id);
    return;
  }
  if (entry != peer.unresolved_entries.end()) {
    entry->second.has_header = true;
    peer.queued_requests.erase({entry->second.height, header.block_id});
  }
  missing_blocks_.add_holder(header, link_id);
  host_.handle_holder(now, link_id, header);
}

void SyncClient::send_header_request(LinkId link_id, Peer& peer) {
  if (!peer.sent_requests.empty() || peer.queued_requests.empty()) return;
  GetHeadersMessage message;
  while (!peer.queued_requests.empty() && message.block_ids.size() < kMaxRequestedHeaderCount) {
    peer.sent_requests.push_back(*peer.queued_requests.begin());
    peer.queued_requests.erase(peer.queued_requests.begin());
    message.block_ids.push_back(peer.sent_requests.back().block_id);
  }
  peer.request_page_count = peer.page_count;
  transport_.send_message(link_id, Channel::kControl, serialize_sync_message(std::move(message)));
}

void SyncClient::send_credit(LinkId link_id, Peer& peer) {
  const std::size_t free_count = kMaxLogCredit - peer.credit - peer.unresolved_entries.size();
  if (free_count < (peer.credit == 0 ? kExhaustedCreditStep : kCreditStep)) return;
  peer.credit += free_count;
  transport_.send_message(link_id, Channel::kControl,
                          serialize_sync_message(LogCreditMessage{free_count}));
}

}  // namespace blockrelay
