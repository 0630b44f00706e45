#include "sync/readiness.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "sync/sync_messages.h"

namespace blockrelay {
namespace {

/// After the last missing block, the time for an unsynchronised peer to send further headers.
constexpr Duration kNextHeadersTimeout = 1s;
/// For peers that are all catching up to obtain their next block, which may be large. Correct peers
/// end that state by their own timeouts, so this one bounds only a false claim or a very slow link.
constexpr Duration kPeerCatchUpTimeout = 60s;
/// After the first connection, the time in which duplicate links routinely close.
constexpr Duration kLinkSetupDuration = 3s;
/// A shorter save cannot cause the timeout for data. If it counted, frequent blocks would keep that
/// timeout from expiring.
constexpr Duration kSlowSaveDuration = ReadinessTracker::kCatchUpTimeout / 2;

}  // namespace

void ReadinessTracker::handle_link_up(TimePoint now, LinkId link_id, const NodeId& node_id) {
  coordinator_.add_peer(link_id);
  node_ids_[link_id] = node_id;
  progress_.complete_holders = {};
  if (std::exchange(has_connected_, true)) return;
  start_deadline_ = now + kCatchUpTimeout;
  last_unconfirmed_time_ = now;
  start_sync_depth_ = 0;
  is_starting_ = had_known_peers_;
}

void ReadinessTracker::handle_link_down(LinkId link_id, const PeerLogState& log_state) {
  const TimePoint first_link_time = start_deadline_ - kCatchUpTimeout;
  const TimePoint activity_time =
      std::max({first_link_time, progress_.last_transfer_time, last_wait_time_});
  const LinkSet link = LinkSet().set(link_id);
  const bool is_needed_holder =
      progress_.active_holders[link_id] && (progress_.complete_holders & ~link).none();
  const bool is_sole_holder =
      is_needed_holder && (progress_.active_holders == link || progress_.complete_holders == link);
  const bool is_being_reread = reread_period_ && progress_.unread_logs.links[link_id];
  const bool is_awaited = is_needed_holder || is_being_reread ||
                          (coordinator_.get_pending_links()[link_id] &&
                           get_peer_sync_depth(activity_time) < kMaxSyncDepth);
  // The loss of an awaited peer is no evidence that the node is current. get_peer_deadline bounds
  // the wait for a peer that reconnects repeatedly.
  if (is_catching_up() && log_state.has_answered && (is_awaited || !log_state.is_synchronised)) {
    // A download from the sole holder may outlast that deadline.
    const TimePoint latest_time =
        std::max(get_peer_deadline(), is_sole_holder ? progress_.last_transfer_time : kDistantPast);
    // An unread log may be a false claim, so it gets only the timeout of the start.
    const TimePoint deadline =
        is_awaited ? std::min(activity_time, latest_time) + kCatchUpTimeout : start_deadline_;
    LostPeer& peer = lost_peers_[node_ids_.at(link_id)];
    peer.deadline = std::max(peer.deadline, deadline);
    peer.height = std::max({peer.height, log_state.tip_height, progress_.target_height});
    peer.may_be_duplicate = activity_time < first_link_time + kLinkSetupDuration;
  }
  node_ids_.erase(link_id);
  coordinator_.remove_peer(link_id);
  progress_.active_holders.reset(link_id);
  progress_.complete_holders.reset(link_id);
  progress_.unread_logs.links.reset(link_id);
}

void ReadinessTracker::handle_log_restart(TimePoint now) {
  if (!is_catching_up()) return;
  // Pages are only claims, so neither they nor a further restart move the deadline.
  reread_period_ = {now, std::max(get_peer_deadline(), last_disk_wait_time_ + kPeerCatchUpTimeout)};
}

TimePoint ReadinessTracker::get_last_reread_time() const {
  const UnreadLogs& logs = progress_.unread_logs;
  if (logs.links.none()) return kDistantPast;
  if (reread_period_) {
    return std::min(std::max(reread_period_->start_time, logs.last_page_time),
                    reread_period_->deadline);
  }
  // A start without a saved cursor also passes the entries of held blocks.
  return is_starting_ && !logs.is_any_log_read ? std::min(logs.last_page_time, get_peer_deadline())
                                               : kDistantPast;
}

void ReadinessTracker::update_lost_peers(TimePoint now, const SyncProgress& progress) {
  const bool has_target_risen =
      progress.active_holders.any() && progress.target_height > progress_.target_height;
  std::erase_if(lost_peers_, [&](const auto& entry) {
    const LostPeer& peer = entry.second;
    const auto is_same_node = [&](const auto& link) { return link.second == entry.first; };
    return now >= peer.deadline || (has_target_risen && progress.target_height >= peer.height) ||
           (peer.may_be_duplicate && progress.are_connected_peers_synchronised &&
            std::ranges::any_of(node_ids_, is_same_node));
  });
}

void ReadinessTracker::update_state(TimePoint now, const SyncProgress& progress) {
  const bool has_fetched = progress.last_fetch_time > progress_.last_fetch_time;
  const bool is_awaiting_save =
      progress.target_height > 0 && progress.oldest_save_time &&
      (progress.has_disk_failure || now - *progress.oldest_save_time >= kSlowSaveDuration);
  if (is_awaiting_save && is_catching_up()) has_unsaved_catch_up_ = true;
  if (!progress.oldest_save_time) has_unsaved_catch_up_ = false;
  const bool is_awaiting_disk =
      progress.is_target_delayed || (is_awaiting_save && has_unsaved_catch_up_);
  if (is_awaiting_peers(now) || is_awaiting_disk) last_wait_time_ = now;
  if (is_awaiting_disk) last_disk_wait_time_ = now;
  // A block that was fetched since the last update may be saved already.
  const bool was_following = is_following_ready_peers();
  update_lost_peers(now, progress);
  progress_ = progress;
  if (has_fetched && !(was_following && is_following_ready_peers())) {
    last_catch_up_fetch_time_ = now;
    if (!progress.peers.is_ready_peer_ahead) last_unconfirmed_time_ = now;
  }
  const TimePoint last_reread_time = get_last_reread_time();
  last_wait_time_ = std::max(last_wait_time_, last_reread_time);
  const bool is_rereading = now < last_reread_time + kCatchUpTimeout;
  const Duration idle_duration = now - std::max(progress.last_transfer_time, last_wait_time_);
  const bool is_stalled = idle_duration >= kCatchUpTimeout;
  const bool are_headers_complete = progress.are_connected_peers_synchronised ||
                                    (idle_duration >= kNextHeadersTimeout && !is_rereading);

  const bool is_target_far = progress.target_height > progress.tip_height + 1;
  if (is_target_far && (has_fetched || is_awaiting_disk)) is_behind_ = true;
  const bool is_lost_peer_far = std::ranges::any_of(lost_peers_, [&](const auto& entry) {
    return entry.second.height > progress.tip_height + 1;
  });
  if (is_stalled || (!is_target_far && !is_lost_peer_far && are_headers_complete)) {
    is_behind_ = false;
  }

  const bool is_awaiting_holder = !lost_peers_.empty();
  if (is_awaiting_holder) progress_.complete_holders = {};
  const bool has_all_blocks = progress.target_height == 0 && !is_awaiting_holder;
  const bool has_timed_out = now >= start_deadline_;
  const bool are_logs_read =
      has_timed_out ? are_headers_complete
                    : progress.are_peers_connected && progress.are_connected_peers_synchronised;
  if (is_catching_up()) coordinator_.update_echo(has_all_blocks && are_logs_read);
  if (has_all_blocks && are_logs_read) {
    start_sync_depth_ = std::max(start_sync_depth_, get_peer_sync_depth(now) + 1);
  }
  if (start_sync_depth_ >= kMaxSyncDepth || (has_timed_out && is_stalled)) is_starting_ = false;
  if (is_catching_up()) return;
  coordinator_.reset_echo();
  reread_period_.reset();
}

std::size_t ReadinessTracker::get_peer_sync_depth(TimePoint now) const {
  const PeerReadiness& peers = progress_.peers;
  // If only one voter is catching up, its claim may be the false one.
  const Duration timeout = peers.catching_up_count > 1 ? kPeerCatchUpTimeout : kCatchUpTimeout;
  const bool is_trusted = peers.catching_up_count == 0 || peers.ready_count > 1 ||
                          (peers.ready_count == 1 && now >= last_unconfirmed_time_ + timeout);
  const bool are_others_redundant =
      coordinator_.get_ready_links().any() && coordinator_.get_pending_links().none();
  if (is_trusted || are_others_redundant || now >= get_peer_deadline() + kCatchUpTimeout) {
    return kMaxSyncDepth;
  }
  const bool has_terminated = peers.ready_count > 0 || coordinator_.has_terminated();
  return has_terminated ? peers.min_sync_depth : std::min(peers.min_sync_depth, kMaxSyncDepth - 2);
}

bool ReadinessTracker::is_awaiting_peers(TimePoint now) const {
  return is_starting_ && progress_.target_height == 0 &&
         progress_.are_connected_peers_synchronised && get_peer_sync_depth(now) < kMaxSyncDepth &&
         now < get_peer_deadline();
}

TimePoint ReadinessTracker::get_peer_deadline() const {
  return std::max(start_deadline_, last_catch_up_fetch_time_) + kPeerCatchUpTimeout;
}

bool ReadinessTracker::is_following_ready_peers() const {
  return progress_.target_height <= progress_.tip_height + 1 &&
         (progress_.active_holders & ~coordinator_.get_ready_links()).none();
}

std::map<LinkId, CatchUpStatus> ReadinessTracker::list_statuses() const {
  if (!is_catching_up()) return {};
  return coordinator_.list_statuses(progress_.complete_holders);
}

std::size_t ReadinessTracker::get_sync_depth() const {
  if (is_behind_) return 0;
  return is_starting_ ? start_sync_depth_ : kMaxSyncDepth;
}

std::string ReadinessTracker::describe_state() const {
  BLOCKRELAY_CHECK(is_catching_up());
  if (progress_.target_height > 0) {
    return fmt::format(
        "catching up: fetching blocks up to height={}, tip_height={}{}", progress_.target_height,
        progress_.tip_height,
        progress_.is_target_delayed
            ? "; they are delayed, because their producer exceeds max_producer_bytes_per_s"
            : "");
  }
  if (!progress_.are_peers_connected) return "catching up: connecting to peers";
  if (!progress_.are_connected_peers_synchronised)
    return "catching up: reading the peers' held logs";
  if (!lost_peers_.empty()) return "catching up: waiting for a disconnected peer";
  return progress_.peers.ready_count == 0 ? "catching up: every peer is catching up too"
                                          : "catching up: every peer but one is catching up too";
}

}  // namespace blockrelay
