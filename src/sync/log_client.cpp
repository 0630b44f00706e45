#include "sync/log_client.h"

#include <algorithm>

namespace blockrelay {
namespace {

/// A peer that has credit gets more only in large steps, so a block costs one message per link.
/// Without credit it gets small ones, which cost more messages but keep a download window full.
constexpr std::size_t kCreditStep = kMaxLogCredit / 2;
constexpr std::size_t kExhaustedCreditStep = 16;
/// So few headers are probably new, and cost less to request than to look up.
constexpr std::size_t kMaxCountWithoutLookup = 4;
constexpr Duration kLookupRetryInterval = 500ms;

}  // namespace

void LogClient::Peer::resolve_entry(const BlockId& block_id) {
  if (const auto entry = entries.extract(block_id))
    queued_requests.erase({entry.mapped().height, entry.key()});
}

std::vector<BlockReference> LogClient::Peer::take_due_queries(
    TimePoint now, const std::set<BlockReference>& blocks, std::size_t max_count) {
  std::erase_if(query_times, [&](const auto& entry) {
    return now - entry.second >= kRequeryInterval || !blocks.contains(entry.first);
  });
  std::vector<BlockReference> due_blocks;
  for (auto block = blocks.begin(); block != blocks.end() && due_blocks.size() < max_count;
       ++block) {
    if (query_times.emplace(*block, now).second) due_blocks.push_back(*block);
  }
  return due_blocks;
}

void LogClient::set_policy_digest(const Hash& policy_digest) {
  if (policy_digest == cursors_.get_policy_digest()) return;
  cursors_ = CursorTable(policy_digest, {});
  for (auto& [link_id, peer] : peers_) {
    end_subscription(peer);
    peer.initial_page_count = UINT64_MAX;
  }
}

void LogClient::end_subscription(Peer& peer) {
  peer.subscription_id += std::exchange(peer.is_subscribed, false);
  peer.is_at_log_end = false;
  peer.query_times.clear();
}

void LogClient::subscribe_to_log(Peer& peer) {
  peer.is_subscribed = true;
  peer.credit = kMaxLogCredit;
  peer.reread_time = kNoDeadline;
  peer.read_cursor = cursors_.get_cursor(peer.node_id);
  for (auto& [block_id, entry] : peer.entries) entry.page_cursor = peer.read_cursor;
  const SubscribeLogMessage message{peer.subscription_id, peer.read_cursor};
  send_message(peer, message, SubscribeHeaderLogMessage{message, min_height_});
}

void LogClient::handle_entries(TimePoint now, LinkId link_id, const LogEntriesMessage& message) {
  Peer& peer = peers_.at(link_id);
  if (!peer.is_subscribed || message.subscription_id != peer.subscription_id) return;
  peer.credit -= check_range("entry_count", message.entries.size(), 0, peer.credit);
  const bool is_new = is_header_log() && message.entries.size() <= kMaxCountWithoutLookup;
  for (const BlockReference& block : message.entries)
    add_entry(now, peer, block, is_new ? Stage::kRequested : Stage::kLookup);
  ++peer.page_count;
  if (message.is_log_end)
    peer.initial_page_count = std::min(peer.initial_page_count, peer.page_count);
  peer.partial_page_count += !message.is_log_end;
  peer.read_cursor = message.cursor;
  peer.is_at_log_end = message.is_log_end;
  peer.sync_depth = message.sync_depth;
}

void LogClient::add_entry(TimePoint now, Peer& peer, const BlockReference& block, Stage min_stage,
                          const std::optional<PublicKey>& producer_key) {
  const auto [entry, is_new] = peer.entries.try_emplace(
      block.block_id, Entry{.height = block.height, .producer_key = producer_key});
  entry->second.page_index = peer.page_count;
  entry->second.page_cursor = peer.read_cursor;
  if (is_new) advance_entry(now, peer, block.block_id, min_stage);
}

void LogClient::advance_entry(TimePoint now, Peer& peer, const BlockId& block_id, Stage min_stage) {
  const auto position = peer.entries.find(block_id);
  if (position == peer.entries.end()) return;
  Entry& entry = position->second;
  const Stage stage = std::max(min_stage, check_entry(now, peer.link_id, block_id, entry));
  if (stage == Stage::kResolved) return peer.resolve_entry(block_id);
  peer.requires_lookup |= stage == Stage::kLookup;
  if (stage <= entry.stage) return;
  entry.stage = stage;
  if (stage == Stage::kRequested) {
    peer.queued_requests.insert({entry.height, block_id});
  } else {
    peer.queued_requests.erase({entry.height, block_id});
  }
}

void LogClient::start_lookup(TimePoint now, Peer& peer) {
  const auto stages = std::make_shared<std::map<BlockId, Stage>>();
  for (const auto& [block_id, entry] : peer.entries) {
    if (entry.stage == Stage::kLookup) stages->emplace(block_id, Stage::kRequested);
  }
  peer.is_lookup_running = true;
  peer.requires_lookup = false;
  const auto run = [stages, is_header_log = is_header_log()](BlockStore& store) {
    for (auto& [block_id, stage] : *stages) {
      const std::optional<StoredBlock> entry = store.find_entry(block_id);
      if (is_header_log ? entry || store.find_header(block_id)
                        : entry && entry->availability != Availability::kAbsent) {
        stage = Stage::kResolved;
      }
    }
  };
  const auto complete = [this, &peer, stages, id = peer.subscription_id](
                            TimePoint time, const StoreResult& result) {
    peer.is_lookup_running = false;
    // An undo, which changes the policy, may have overtaken the lookup.
    const bool is_valid = result.is_success() && id == peer.subscription_id;
    peer.requires_lookup |= !is_valid;
    if (!result.is_success()) peer.lookup_retry_time = time + kLookupRetryInterval;
    if (!is_valid) return;
    for (const auto& [block_id, stage] : *stages) advance_entry(time, peer, block_id, stage);
    push_action(FinishedLookup());
  };
  work_queue_.submit_operation(now, peer.link_id, stages->size() * kIndexRowCost, {run, complete});
}

void LogClient::continue_log(TimePoint now, Peer& peer) {
  // A subscription grants kMaxLogCredit, so it waits while a peer has more entries.
  if (peer.entries.size() <= kRetainedEntryCount + kMaxLogCredit) {
    if (peer.is_at_log_end && now >= peer.reread_time) end_subscription(peer);
    if (!peer.is_subscribed) subscribe_to_log(peer);
  }
  if (peer.requires_lookup && !peer.is_lookup_running && now >= peer.lookup_retry_time)
    start_lookup(now, peer);
  // The lowest blocks go first, and are the likeliest to need a lookup.
  if (!peer.is_lookup_running && peer.sent_requests.empty() &&
      peer.unchecked_header_count <= kMaxRequestedHeaderCount) {
    std::vector<BlockReference> blocks;
    const std::size_t max_count = is_header_log() ? kMaxTreeHeaderCount : kMaxRequestedHeaderCount;
    while (!peer.queued_requests.empty() && blocks.size() < max_count) {
      const BlockReference block = *peer.queued_requests.begin();
      // Another peer may have supplied the header meanwhile.
      if (const auto entry = peer.entries.find(block.block_id);
          entry != peer.entries.end() && entry->second.stage == Stage::kRequested)
        advance_entry(now, peer, block.block_id, Stage::kRequested);
      if (peer.queued_requests.erase(block) > 0) blocks.push_back(block);
    }
    if (!blocks.empty()) send_request(peer, std::move(blocks));
  }
  const std::size_t used_count =
      peer.credit + peer.entries.size() - std::min(peer.entries.size(), peer.retained_count);
  const LogCreditMessage grant{kMaxLogCredit - std::min(kMaxLogCredit, used_count)};
  if (!peer.is_subscribed ||
      grant.entry_count < (peer.credit == 0 ? kExhaustedCreditStep : kCreditStep))
    return;
  peer.credit += grant.entry_count;
  send_message(peer, grant, HeaderLogCreditMessage{grant});
}

void LogClient::send_request(Peer& peer, std::vector<BlockReference> blocks,
                             std::size_t path_length) {
  std::vector<BlockId> block_ids;
  block_ids.reserve(blocks.size());
  for (const BlockReference& block : blocks) block_ids.push_back(block.block_id);
  peer.sent_requests = std::move(blocks);
  peer.path_length = path_length;
  peer.request_page_count = peer.page_count;
  send_message(peer, GetHeadersMessage{block_ids}, GetTreeHeadersMessage{block_ids, path_length});
}

std::vector<BlockReference> LogClient::finish_request(Peer& peer,
                                                      std::vector<SignedHeader> headers) {
  std::vector<BlockReference> blocks = std::exchange(peer.sent_requests, {});
  if (blocks.empty()) throw InputError("a reply with headers answers no request");
  std::set<BlockId> expected_ids;
  for (const BlockReference& block : blocks) expected_ids.insert(block.block_id);
  for (const SignedHeader& header : headers) {
    if (!expected_ids.contains(header.block_id))
      throw InputError("a reply has the unrequested block_id=" + to_hex(header.block_id));
    if (peer.path_length > 1) expected_ids.insert(header.header.parent_id);
    std::erase_if(blocks, [&](const auto& block) { return block.block_id == header.block_id; });
  }
  std::ranges::stable_sort(headers, {}, [](const auto& header) { return header.header.height; });
  peer.unchecked_header_count += headers.size();
  for (SignedHeader& header : headers)
    push_action(HeaderOffer{peer.link_id, std::move(header), source_});
  return blocks;
}

void LogClient::save_cursor(const Peer& peer) {
  if (!peer.is_subscribed || peer.reread_time != kNoDeadline) return;
  const auto first = std::ranges::min_element(
      peer.entries, {}, [](const auto& entry) { return entry.second.page_index; });
  cursors_.set_cursor(peer.node_id,
                      first == peer.entries.end() ? peer.read_cursor : first->second.page_cursor);
}

std::optional<LogProgress> LogClient::find_progress(LinkId link_id) const {
  if (!peers_.contains(link_id)) return std::nullopt;
  const Peer& peer = peers_.at(link_id);
  return LogProgress{peer.is_read(), peer.partial_page_count, peer.sync_depth};
}

void LogClient::send_message(const Peer& peer, const SyncMessage& held_message,
                             const SyncMessage& header_message) {
  transport_.send_message(peer.link_id, Channel::kControl,
                          serialize_sync_message(is_header_log() ? header_message : held_message));
}

}  // namespace blockrelay
