#include "sync/header_client.h"

#include "index/tree_summary.h"

namespace blockrelay {
namespace {

/// A longer path connects a deep fork in fewer round trips, and wastes more on a shallow one.
constexpr std::size_t kForkPathLength = 16;

}  // namespace

void HeaderClient::handle_headers(TimePoint now, LinkId link_id,
                                  const TreeHeadersMessage& message) {
  Peer& peer = peers_.at(link_id);
  for (const BlockReference& block : finish_request(peer, message.headers)) {
    if (peer.entries.erase(block.block_id) > 0) peer.schedule_reread(now);
  }
}

void HeaderClient::handle_header_verdict(LinkId link_id, const BlockId& block_id) {
  if (!peers_.contains(link_id)) return;
  --peers_.at(link_id).unchecked_header_count;
  peers_.at(link_id).resolve_entry(block_id);
}

LogClient::Stage HeaderClient::check_entry(TimePoint now, LinkId link_id, const BlockId& block_id,
                                           Entry&) {
  const bool is_known = index_.is_held(block_id) ||
                        tree_.add_source(block_id, link_id, now + HeaderTree::kStreamSaveDelay);
  return is_known ? Stage::kResolved : Stage::kLookup;
}

void HeaderClient::send_requests(TimePoint now, const std::set<BlockReference>& missing_parents) {
  min_height_ =
      std::max(get_required_block(index_.get_totals()).height + 1, index_.get_prune_height());
  for (auto& [link_id, peer] : peers_) {
    const HeaderTree::PeerUsage usage = tree_.get_usage(link_id);
    if (usage.has_eviction) peer.schedule_reread(now);
    if (usage.queued_count >= HeaderTree::kMaxUnsavedCountPerPeer) continue;
    if (peer.is_read() && usage.blocked_count + usage.queued_count == 0) save_cursor(peer);
    if (peer.is_read() && usage.has_ancestor_quota()) request_ancestors(now, peer, missing_parents);
    continue_log(now, peer);
  }
}

void HeaderClient::request_ancestors(TimePoint now, Peer& peer,
                                     const std::set<BlockReference>& missing_parents) {
  const std::vector<BlockReference> parents =
      peer.take_due_queries(now, missing_parents, kMaxTreeHeaderCount / kForkPathLength);
  if (parents.empty()) return;
  // A parent just above the tip probably lacks only the headers down to it.
  const std::uint64_t tip_height = index_.get_tip().height;
  const std::uint64_t length =
      parents.front().height > tip_height ? parents.back().height - tip_height : UINT64_MAX;
  send_request(peer, parents, std::min(length, kMaxTreeHeaderCount / parents.size()));
}

}  // namespace blockrelay
