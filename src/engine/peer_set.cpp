#include "engine/peer_set.h"

#include "index/records.h"

namespace blockrelay {
namespace {

/// A shorter interval costs an fsync more often, and saves reading a few entries after a restart.
constexpr Duration kCursorSaveInterval = 30s;
/// For a node that always has a block in progress.
constexpr Duration kBusyCursorSaveInterval = 120s;

std::optional<TimePoint> find_oldest_save_time(const BlockTracker& tracker) {
  if (tracker.get_count(BlockRecord::State::kSaving) == 0) return std::nullopt;
  TimePoint oldest_time = kNoDeadline;
  for (const auto& [block, record] : tracker.get_records()) {
    if (record.state != BlockRecord::State::kSaving) continue;
    oldest_time = std::min(oldest_time, record.summary.verified_time);
  }
  return oldest_time;
}

}  // namespace

PeerSet::PeerSet(TimePoint now, const EngineConfig& config, EngineContext& context,
                 LocalChain& chain, Connector& connector, const StoredState& state)
    : manager(create_peer_manager(config.peers, context.transport, connector)),
      links(*manager, context.transport),
      work_queue(chain.store),
      header_checker(chain.index, work_queue),
      sync_server(chain.index, chain.tree, work_queue, context.transport),
      holder_client(chain, work_queue, context.transport,
                    CursorTable(chain.compute_policy_digest(), get_record(state, kCursorsRecord))),
      header_client(
          chain.index, chain.tree, work_queue, context.transport,
          CursorTable(chain.compute_policy_digest(), get_record(state, kHeaderCursorsRecord))),
      readiness(now, /*has_known_peers=*/false),
      chain_monitor(config.chain_id, chain.index, chain.tree,
                    std::bind_front(&BlockTracker::get_progress, &chain.tracker), chain.store),
      target_finder(chain.index, chain.tree, chain.tracker, chain.growth_limiter, chain.store,
                    [this] { context_.request_update(); }),
      context_(context),
      chain_(chain),
      last_cursor_save_time_(now),
      last_connected_time_(now) {
  if (const ByteSpan book = get_record(state, kAddressBookRecord); !book.empty())
    manager->load_address_book(book);
  readiness = ReadinessTracker(now, manager->has_known_peers());
  sync_server.set_depths(now, readiness.get_held_depth(), readiness.get_header_depth());
}

void PeerSet::add_link(TimePoint now, LinkId link_id, const LinkTable::Link& link) {
  work_queue.add_peer(link_id, link.network_group);
  sync_server.add_peer(link_id);
  holder_client.add_peer(link_id, link.peer);
  if (link.peer.wire_version >= kMinHeaderLogWireVersion)
    header_client.add_peer(link_id, link.peer.node_id);
  readiness.handle_link_up(now);
  sync_server.set_depths(now, readiness.get_held_depth(), readiness.get_header_depth());
}

void PeerSet::remove_link(TimePoint now, LinkId link_id) {
  work_queue.remove_peer(now, link_id);
  header_checker.remove_peer(link_id);
  sync_server.remove_peer(link_id);
  readiness.handle_link_down(now);
  header_client.remove_peer(link_id);
  holder_client.remove_peer(link_id);
  chain_.tree.remove_peer(link_id);
  chain_.tracker.remove_peer(link_id);
}

void PeerSet::handle_decision(TimePoint now) {
  const Hash policy_digest = chain_.compute_policy_digest();
  holder_client.set_policy_digest(policy_digest);
  header_client.set_policy_digest(policy_digest);
  sync_server.send_pending_replies(now);
}

void PeerSet::handle_producer_change(const std::optional<ProducerChange>& change) {
  if (unknown_producers.apply_change(change)) return;
  holder_client.relabel_cursors(chain_.compute_policy_digest());
  header_client.relabel_cursors(chain_.compute_policy_digest());
}

void PeerSet::run_update(TimePoint now) {
  const std::set<BlockReference> missing_parents = target_finder.list_missing_parents();
  header_client.send_requests(now, missing_parents);
  holder_client.send_requests(now, target_finder.list_untracked_gaps(), missing_parents);
  update_readiness(now);
}

void PeerSet::retry_requests(TimePoint now) {
  header_checker.retry_failed_checks(now);
  sync_server.send_pending_replies(now);
  holder_client.run_maintenance(now);
}

void PeerSet::check_peers(TimePoint now) {
  if (links.get_active_links().any()) last_connected_time_ = now;
  if (readiness.is_catching_up()) {
    chain_monitor.handle_catch_up();
  } else {
    chain_monitor.update_state(now, holder_client.get_peer_tips(),
                               [this] { return links.get_chosen_links(); });
  }
  if (auto book = manager->poll_address_book(now))
    chain_.save_record(kAddressBookRecord, std::move(*book));
  // An index update in progress would delay the commit of a block.
  const bool is_idle = chain_.tracker.get_count(BlockTracker::State::kAssembling) == 0 &&
                       chain_.tracker.get_count(BlockTracker::State::kSaving) == 0;
  if (!restart_if_elapsed(last_cursor_save_time_, now,
                          is_idle ? kCursorSaveInterval : kBusyCursorSaveInterval)) {
    return;
  }
  if (auto cursors = holder_client.poll_cursor_record())
    chain_.save_record(kCursorsRecord, std::move(*cursors));
  if (auto cursors = header_client.poll_cursor_record())
    chain_.save_record(kHeaderCursorsRecord, std::move(*cursors));
}

bool PeerSet::is_isolated(TimePoint now) const {
  return links.get_active_links().none() && manager->has_known_peers() &&
         now - last_connected_time_ >= ReadinessTracker::kCatchUpTimeout;
}

void PeerSet::handle_sync_message(TimePoint now, LinkId link_id, ByteSpan bytes) {
  const SyncMessage message =
      parse_sync_message(bytes, links.get_links().at(link_id).peer.wire_version);
  if (sync_server.handle_message(now, link_id, message)) return;
  if (const auto* entries = std::get_if<LogEntriesMessage>(&message)) {
    holder_client.handle_entries(now, link_id, *entries);
  } else if (const auto* header_entries = std::get_if<HeaderLogEntriesMessage>(&message)) {
    header_client.handle_entries(now, link_id, *header_entries);
  } else if (const auto* headers = std::get_if<HeadersMessage>(&message)) {
    holder_client.handle_headers(now, link_id, *headers);
  } else {
    header_client.handle_headers(now, link_id, std::get<TreeHeadersMessage>(message));
  }
  // An update visits every record, so a peer beyond its budget waits for the next one.
  if (work_queue.charge_cost(now, link_id, kSignatureCheckCost)) context_.request_update();
}

void PeerSet::ban_peer(TimePoint now, LinkId link_id, std::string_view reason) {
  if (!links.ban_peer(now, link_id)) return;
  ++context_.reporter.get_counters().ban_count;
  context_.reporter.get_observer().handle_ban(now, links.get_links().at(link_id).peer, reason);
  context_.request_update();
}

void PeerSet::credit_peer(TimePoint now, LinkId link_id) {
  if (links.is_active(link_id)) manager->record_delivery(now, link_id);
}

void PeerSet::update_readiness(TimePoint now) {
  const bool has_disk_failure = !chain_.describe_disk_failure().empty();
  sync_server.set_disk_failure(has_disk_failure);
  const bool is_tree_full =
      has_disk_failure && chain_.tree.get_due_ids().size() >= HeaderTree::kMaxUnsavedCountPerPeer;
  if (is_tree_full) readiness.handle_full_tree(now);
  const bool is_starting = readiness.is_starting() || !readiness.has_all_headers();
  const bool is_commit_awaited = has_disk_failure ? is_tree_full : chain_.tree.requires_commit();
  SyncProgress progress{.are_peers_connected = !is_starting || links.are_peers_connected(now),
                        .is_tree_settled = !chain_.tree.requires_lookup() &&
                                           !chain_.tree.has_new_source() && !is_commit_awaited,
                        .header_count = chain_.index.get_totals().header_log_end.entry_count,
                        .oldest_save_time = find_oldest_save_time(chain_.tracker),
                        .has_disk_failure = has_disk_failure,
                        .last_fetch_time = chain_.tracker.get_last_fetch_time(),
                        .last_transfer_time = chain_.tracker.get_last_transfer_time()};
  const bool has_delayed_blocks = chain_.tracker.get_count(BlockTracker::State::kDelayed) > 0;
  target_finder.update_target(
      now, holder_client,
      has_delayed_blocks ? links.get_chosen_links() & links.get_active_links() : LinkSet(),
      is_starting || readiness.is_catching_up(), progress);
  if (is_starting || readiness.is_catching_up() ||
      progress.target_height > progress.tip_height + 1) {
    const LinkSet voter_links = get_voter_links();
    for (const auto& [link_id, link] : links.get_links()) {
      if (!links.is_active(link_id)) continue;
      const LogProgress held_log = holder_client.find_progress(link_id).value();
      // Without a header log, the held log supplies the headers.
      LogProgress header_log = held_log;
      if (held_log.sync_depth == kMaxSyncDepth) header_log.sync_depth = kMaxHeaderDepth;
      progress.peers.push_back({voter_links[link_id], link.connect_time, held_log,
                                header_client.find_progress(link_id).value_or(header_log)});
    }
  }
  const bool are_peers_connected = progress.are_peers_connected;
  readiness.update_state(now, std::move(progress));
  if (!readiness.is_catching_up()) manager->end_start();
  // The first peer to connect may be stale, so the other peers get kCatchUpTimeout to follow.
  const auto is_old_link = [&](const auto& entry) {
    return now - entry.second.connect_time >= ReadinessTracker::kCatchUpTimeout;
  };
  if (!chain_.growth_limiter.has_caught_up() && has_initial_chain() &&
      (are_peers_connected || std::ranges::any_of(links.get_links(), is_old_link))) {
    chain_.growth_limiter.finish_catch_up();
  }
  sync_server.set_depths(now, readiness.get_held_depth(), readiness.get_header_depth());
}

bool PeerSet::has_initial_chain() const {
  const auto is_synchronised = [this](const auto& entry) {
    return links.is_active(entry.first) && holder_client.is_synchronised(entry.first);
  };
  if (!readiness.is_catching_up() && chain_.tracker.get_max_missing_height() == 0 &&
      std::ranges::any_of(links.get_links(), is_synchronised)) {
    return true;
  }
  // A flood can keep blocks missing for ever, but cannot raise the heights reported before it.
  const std::optional<std::uint64_t> height =
      holder_client.find_initial_tip_height(get_voter_links());
  return height && chain_.index.get_tip().height >= *height;
}

LinkSet PeerSet::get_voter_links() const {
  const LinkSet chosen_links = links.get_chosen_links() & links.get_active_links();
  return chosen_links.any() ? chosen_links : links.get_active_links();
}

std::vector<std::uint64_t> PeerSet::list_voter_heights() const {
  std::vector<std::uint64_t> heights;
  const LinkSet voter_links = get_voter_links();
  for (const auto& [link_id, link] : links.get_links()) {
    if (voter_links[link_id]) heights.push_back(holder_client.get_tip_height(link_id));
  }
  return heights;
}

std::vector<PeerStatus> PeerSet::get_connected_peers() const {
  std::vector<PeerStatus> peers;
  for (const auto& [link_id, link] : links.get_links()) {
    if (!links.is_active(link_id)) continue;
    peers.push_back({link.peer, link_id, link.connect_time,
                     context_.transport.get_link_statistics(link_id),
                     holder_client.is_synchronised(link_id)});
  }
  return peers;
}

}  // namespace blockrelay
