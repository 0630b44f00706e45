#include "sync/header_client.h"

#include <algorithm>

#include "index/tree_summary.h"

namespace blockrelay {
namespace {

/// So few entries are probably new, and cost less to request than to look up.
constexpr std::size_t kMaxCountWithoutLookup = 4;
/// A longer path connects a deep fork in fewer round trips, and wastes more on a shallow one.
constexpr std::size_t kForkPathLength = 16;

}  // namespace

void HeaderClient::add_peer(LinkId link_id, const NodeId& node_id) {
  subscribe_to_log(link_id, peers_[link_id] = {node_id});
}

void HeaderClient::set_policy_digest(const Hash& policy_digest) {
  if (policy_digest == cursors_.get_policy_digest()) return;
  cursors_ = CursorTable(policy_digest, {});
  for (auto& [link_id, peer] : peers_) subscribe_to_log(link_id, peer);
}

void HeaderClient::subscribe_to_log(LinkId link_id, Peer& peer) {
  peer.credit = kMaxLogCredit;
  peer.is_at_log_end = false;
  peer.listed_ids.clear();
  peer.missing_ids.clear();
  peer.reread_time = kNoDeadline;
  peer.ancestor_queries = {};
  const std::uint64_t min_height =
      std::max(get_required_block(index_.get_totals()).height + 1, index_.get_prune_height());
  send_message(link_id,
               SubscribeHeaderLogMessage{
                   {++peer.subscription_id, cursors_.get_cursor(peer.node_id)}, min_height});
}

void HeaderClient::handle_message(TimePoint now, LinkId link_id,
                                  const HeaderLogEntriesMessage& message) {
  Peer& peer = peers_.at(link_id);
  if (message.subscription_id != peer.subscription_id) return;
  peer.credit -= check_range("entry_count", message.entries.size(), 0, peer.credit);
  for (const BlockReference& block : message.entries) {
    if (!add_known_header(now, link_id, block.block_id)) peer.listed_ids.push_back(block.block_id);
  }
  peer.read_cursor = message.cursor;
  peer.is_at_log_end = message.is_log_end;
  peer.sync_depth = message.sync_depth;
  peer.page_count += !message.is_log_end;
}

void HeaderClient::handle_message(TimePoint now, LinkId link_id,
                                  const TreeHeadersMessage& message) {
  Peer& peer = peers_.at(link_id);
  const std::optional<GetTreeHeadersMessage> request = std::exchange(peer.request, std::nullopt);
  if (!request) throw InputError("TreeHeaders answers no request");
  std::set<BlockId> expected_ids(request->block_ids.begin(), request->block_ids.end());
  if (peer.is_request_from_log && message.headers.size() < expected_ids.size())
    peer.schedule_reread(now);
  std::vector<SignedHeader> headers = message.headers;
  for (const SignedHeader& header : headers) {
    if (!expected_ids.contains(header.block_id))
      throw InputError("TreeHeaders names the unrequested block_id=" + to_hex(header.block_id));
    if (request->path_length > 1) expected_ids.insert(header.header.parent_id);
  }
  std::ranges::stable_sort(headers, {}, [](const auto& header) { return header.header.height; });
  peer.unchecked_header_count += headers.size();
  for (SignedHeader& header : headers)
    push_action(HeaderOffer{link_id, std::move(header), HeaderSource::kHeaderLog});
}

void HeaderClient::handle_header_verdict(LinkId link_id) {
  if (peers_.contains(link_id)) --peers_.at(link_id).unchecked_header_count;
}

bool HeaderClient::add_known_header(TimePoint now, LinkId link_id, const BlockId& block_id) {
  return index_.is_held(block_id) ||
         tree_.add_source(block_id, link_id, now + HeaderTree::kStreamSaveDelay);
}

void HeaderClient::send_requests(TimePoint now, const std::set<BlockReference>& missing_parents) {
  for (auto& [link_id, peer] : peers_) {
    const HeaderTree::PeerUsage usage = tree_.get_usage(link_id);
    if (usage.has_eviction) peer.schedule_reread(now);
    if (peer.is_busy() || usage.queued_count >= HeaderTree::kMaxUnsavedCountPerPeer) continue;
    if (peer.is_read() && usage.has_ancestor_quota())
      request_ancestors(now, link_id, peer, missing_parents);
    if (!peer.is_busy()) request_listed_headers(now, link_id, peer);
    if (!peer.is_read()) continue;
    if (now >= peer.reread_time) {
      subscribe_to_log(link_id, peer);
    } else if (const HeaderTree::PeerUsage new_usage = tree_.get_usage(link_id);
               peer.reread_time == kNoDeadline &&
               new_usage.blocked_count + new_usage.queued_count == 0) {
      cursors_.set_cursor(peer.node_id, peer.read_cursor);
    }
  }
}

void HeaderClient::request_listed_headers(TimePoint now, LinkId link_id, Peer& peer) {
  if (peer.missing_ids.empty()) {
    if (peer.listed_ids.size() > kMaxCountWithoutLookup) return start_lookup(now, link_id, peer);
    peer.missing_ids.assign(peer.listed_ids.begin(), peer.listed_ids.end());
    peer.listed_ids.clear();
  }
  GetTreeHeadersMessage request;
  for (; !peer.missing_ids.empty() && request.block_ids.size() < kMaxTreeHeaderCount;
       peer.missing_ids.pop_front()) {
    if (!add_known_header(now, link_id, peer.missing_ids.front()))
      request.block_ids.push_back(peer.missing_ids.front());
  }
  if (!request.block_ids.empty()) {
    send_message(link_id, peer.request.emplace(std::move(request)));
    peer.is_request_from_log = true;
  }
  const std::size_t used_count = peer.credit + peer.listed_ids.size() + peer.missing_ids.size();
  if (used_count > kMaxLogCredit / 2) return;
  peer.credit += kMaxLogCredit - used_count;
  send_message(link_id, HeaderLogCreditMessage{{kMaxLogCredit - used_count}});
}

void HeaderClient::start_lookup(TimePoint now, LinkId link_id, Peer& peer) {
  peer.is_lookup_running = true;
  const auto block_ids = std::make_shared<std::vector<BlockId>>(peer.listed_ids);
  const auto run = [block_ids](BlockStore& store) {
    std::erase_if(*block_ids, [&](const BlockId& block_id) {
      return store.find_header(block_id) || store.find_entry(block_id);
    });
  };
  const auto complete = [this, &peer, link_id, block_ids, count = std::ssize(*block_ids),
                         id = peer.subscription_id](TimePoint time, const StoreResult& result) {
    peer.is_lookup_running = false;
    if (!result.is_success() || id != peer.subscription_id) return;  // The next call repeats it.
    peer.listed_ids.erase(peer.listed_ids.begin(), peer.listed_ids.begin() + count);
    peer.missing_ids.assign(block_ids->begin(), block_ids->end());
    request_listed_headers(time, link_id, peer);
    push_action(FinishedLookup());
  };
  work_queue_.submit_operation(now, link_id, block_ids->size() * kIndexRowCost, {run, complete});
}

void HeaderClient::request_ancestors(TimePoint now, LinkId link_id, Peer& peer,
                                     const std::set<BlockReference>& missing_parents) {
  const std::vector<BlockReference> parents = peer.ancestor_queries.take_due_blocks(
      now, missing_parents, kMaxTreeHeaderCount / kForkPathLength);
  if (parents.empty()) return;
  // A parent just above the tip probably lacks only the headers down to it.
  const std::uint64_t tip_height = index_.get_tip().height;
  const std::uint64_t length =
      parents.front().height > tip_height ? parents.back().height - tip_height : UINT64_MAX;
  GetTreeHeadersMessage request{{}, std::min(length, kMaxTreeHeaderCount / parents.size())};
  for (const BlockReference& parent : parents) request.block_ids.push_back(parent.block_id);
  send_message(link_id, peer.request.emplace(std::move(request)));
  peer.is_request_from_log = false;
}

std::optional<LogProgress> HeaderClient::find_progress(LinkId link_id) const {
  if (!peers_.contains(link_id)) return std::nullopt;
  const Peer& peer = peers_.at(link_id);
  return LogProgress{peer.is_read(), peer.page_count, peer.sync_depth};
}

void HeaderClient::send_message(LinkId link_id, const SyncMessage& message) {
  transport_.send_message(link_id, Channel::kControl, serialize_sync_message(message));
}

}  // namespace blockrelay
