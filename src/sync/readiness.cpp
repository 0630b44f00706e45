#include "sync/readiness.h"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace blockrelay {
namespace {

/// For peers that are all catching up to obtain their next block, which may be large. It also
/// bounds the effect of one false sync_depth on a whole network that starts.
constexpr Duration kPeerCatchUpTimeout = 60s;
/// For an unreachable peer, if all connected voters are ready.
constexpr Duration kUnreachablePeerTimeout = 2s;
/// After the last missing block, the time for a peer with an unread log to send further headers.
constexpr Duration kNextHeadersTimeout = 1s;
/// A voter gets this time for each page of its log, up to the pages that the node's own tree fills.
constexpr Duration kPageTimeout = 1s;
/// A shorter save cannot cause the timeout for data. If it counted, frequent blocks would keep that
/// timeout from expiring.
constexpr Duration kSlowSaveDuration = ReadinessTracker::kCatchUpTimeout / 2;

}  // namespace

void ReadinessTracker::handle_link_up(TimePoint now) {
  if (std::exchange(has_connected_, true)) return;
  start_time_ = activity_time_ = last_wait_time_ = now;
  is_starting_ = !has_all_headers();
}

void ReadinessTracker::handle_link_down(TimePoint now) {
  if (!is_catching_up()) return;
  // A peer that reconnects repeatedly gets no more time than one that stays.
  const TimePoint max_time = std::max(activity_time_ + kPeerCatchUpTimeout,
                                      progress_.target_height > 0 ? now : kDistantPast);
  lost_peer_deadline_ =
      std::min(std::max(progress_.last_transfer_time, last_wait_time_), max_time) + kCatchUpTimeout;
}

void ReadinessTracker::record_progress(TimePoint now, SyncProgress progress) {
  const bool has_fetched = progress.last_fetch_time > progress_.last_fetch_time;
  const bool is_awaiting_save =
      progress.target_height > 0 && progress.oldest_save_time &&
      (progress.has_disk_failure || now - *progress.oldest_save_time >= kSlowSaveDuration);
  if (is_awaiting_save && is_catching_up()) has_unsaved_catch_up_ = true;
  if (!progress.oldest_save_time) has_unsaved_catch_up_ = false;
  const bool is_awaiting_disk =
      progress.is_target_delayed || (is_awaiting_save && has_unsaved_catch_up_);
  const std::uint64_t next_height = progress.tip_height + 1;
  const bool is_target_far = progress.target_height > next_height;
  is_behind_ |= is_target_far && (has_fetched || is_awaiting_disk);

  const auto is_ready = [](const PeerProgress& peer) {
    return peer.held_log.sync_depth == kMaxSyncDepth;
  };
  const std::uint64_t pending_height = progress.pending_height.value_or(0);
  if (is_awaiting_disk || pending_height > std::max(max_pending_height_, next_height) ||
      (has_fetched && (is_target_far || max_pending_height_ > next_height ||
                       std::ranges::none_of(progress.peers, is_ready)))) {
    activity_time_ = now;
  }
  if (is_awaiting_disk) last_wait_time_ = now;
  max_pending_height_ = std::max(max_pending_height_, pending_height);
  progress_ = std::move(progress);
}

void ReadinessTracker::update_state(TimePoint now, SyncProgress progress) {
  record_progress(now, std::move(progress));
  const bool has_headers = update_header_depth(now);
  held_depth_ = 0;
  if (!is_catching_up()) return;
  const bool is_reading = is_reading_logs(now, &PeerProgress::held_log);
  const std::uint64_t pending_height = progress_.pending_height.value_or(UINT64_MAX);
  const bool is_awaiting_peers =
      is_starting_ && pending_height > 0 && await_voters(now, &PeerProgress::held_log);
  if (progress_.target_height == 0 && (is_reading || is_awaiting_peers)) last_wait_time_ = now;
  const Duration idle_duration = now - std::max(progress_.last_transfer_time, last_wait_time_);
  const bool is_stalled = idle_duration >= kCatchUpTimeout;
  const bool is_peer_lost = now < lost_peer_deadline_;

  const std::uint64_t next_height = progress_.tip_height + 1;
  const bool expects_holder =
      (pending_height > next_height && (is_reading || is_peer_lost)) ||
      (is_reading && now - progress_.last_transfer_time < kNextHeadersTimeout);
  is_behind_ &= !is_stalled && (progress_.target_height > next_height || expects_holder ||
                                !progress_.pending_height);

  const bool has_offered_blocks = (progress_.target_height == 0 || is_stalled) && !is_reading;
  if (has_offered_blocks) held_depth_ = std::min<std::size_t>(header_depth_, 1);
  const bool has_blocks = has_offered_blocks && !is_awaiting_peers && progress_.pending_height &&
                          (pending_height == 0 || !is_peer_lost);
  if (has_blocks && has_headers) is_starting_ = false;
  if (has_blocks && !is_behind_) held_depth_ = std::min(header_depth_, kMaxSyncDepth - 1);
}

bool ReadinessTracker::update_header_depth(TimePoint now) {
  if (has_all_headers()) return true;
  const bool has_timed_out = now >= start_time_ + kCatchUpTimeout;
  if (progress_.peers.empty()) return has_timed_out;
  if (!progress_.is_tree_settled || is_reading_logs(now, &PeerProgress::header_log)) return false;
  if (!progress_.are_peers_connected && !has_timed_out) {
    return now >= start_time_ + kUnreachablePeerTimeout &&
           count_votes(&PeerProgress::held_log).incomplete_count == 0;
  }
  const bool is_awaiting = await_voters(now, &PeerProgress::header_log);
  std::size_t depth = count_votes(&PeerProgress::header_log).max_depth;
  // A peer that lists headers but supplies no block may have a full disk, and further headers
  // behind it. Its neighbours must not raise each other's depth.
  const bool is_cut_off = depth < kMaxHeaderDepth &&
                          progress_.pending_height.value_or(UINT64_MAX) > progress_.tip_height;
  for (const PeerProgress& peer : progress_.peers) {
    if (is_awaiting || is_cut_off) depth = std::min(depth, peer.header_log.sync_depth);
  }
  header_depth_ = std::clamp(depth + 1, header_depth_, kMaxHeaderDepth);
  return has_all_headers() || !is_awaiting;
}

ReadinessTracker::Votes ReadinessTracker::count_votes(Log log) const {
  const std::size_t max_depth = log == &PeerProgress::held_log ? kMaxSyncDepth : kMaxHeaderDepth;
  Votes votes;
  for (const PeerProgress& peer : progress_.peers) {
    const std::size_t depth = (peer.*log).sync_depth;
    if (peer.is_voter) ++(depth == max_depth ? votes.complete_count : votes.incomplete_count);
    if (!peer.is_voter && depth < max_depth) continue;
    votes.has_depth |= depth > 0;
    if ((peer.*log).is_read) votes.max_depth = std::max(votes.max_depth, depth);
  }
  return votes;
}

bool ReadinessTracker::is_reading_logs(TimePoint now, Log log) const {
  const auto is_current = [log](const PeerProgress& peer) {
    return peer.is_voter && (peer.*log).is_read && peer.held_log.sync_depth == kMaxSyncDepth;
  };
  // An endless log may be false, and one ready voter may be outdated.
  const bool needs_long_logs = std::ranges::count_if(progress_.peers, is_current) < 2;
  const std::uint64_t max_page_count = progress_.header_count / (kMaxLogCredit / 2);
  return std::ranges::any_of(progress_.peers, [&](const PeerProgress& peer) {
    const auto page_count = static_cast<std::int64_t>(
        peer.is_voter && needs_long_logs ? std::min((peer.*log).page_count, max_page_count) : 0);
    const TimePoint time = std::clamp(std::max(peer.connect_time, voter_wait_time_), activity_time_,
                                      activity_time_ + kPeerCatchUpTimeout);
    return !(peer.*log).is_read && now < time + kCatchUpTimeout + page_count * kPageTimeout;
  });
}

bool ReadinessTracker::await_voters(TimePoint now, Log log) {
  const Votes votes = count_votes(log);
  if (votes.incomplete_count == 0 || votes.complete_count > 1) return false;
  if (!votes.has_depth) activity_time_ = now;
  // Between two voters, the claim of either may be the false one.
  const bool is_tied = votes.complete_count == 1 && votes.incomplete_count == 1;
  if (now >= activity_time_ + kCatchUpTimeout + (is_tied ? 0s : kPeerCatchUpTimeout)) return false;
  if (!is_tied) voter_wait_time_ = now;
  return true;
}

std::string ReadinessTracker::describe_state() const {
  BLOCKRELAY_CHECK(is_catching_up());
  if (progress_.target_height > 0) {
    return fmt::format(
        "catching up: fetching blocks up to height={}, tip_height={}{}",
        std::max(progress_.target_height, progress_.pending_height.value_or(0)),
        progress_.tip_height,
        progress_.is_target_delayed
            ? "; they are delayed, because their producer exceeds max_producer_bytes_per_s"
            : "");
  }
  if (!progress_.are_peers_connected) return "catching up: connecting to peers";
  const auto is_read = [](const PeerProgress& peer) {
    return peer.held_log.is_read && peer.header_log.is_read;
  };
  if (!std::ranges::all_of(progress_.peers, is_read)) return "catching up: reading the peers' logs";
  const Votes votes = count_votes(&PeerProgress::held_log);
  if (votes.incomplete_count == 0) return "catching up: waiting for a disconnected peer";
  return votes.complete_count == 0 ? "catching up: every peer is catching up too"
                                   : "catching up: every peer but one is catching up too";
}

}  // namespace blockrelay
