#include "engine/readiness.h"

#include <fmt/core.h>

#include <utility>

namespace blockrelay {
namespace {

/// After the last missing block, the time for an unsynchronised peer to send further headers.
constexpr Duration kNextHeadersTimeout = 1s;

}  // namespace

void ReadinessTracker::handle_link_up(TimePoint now) {
  if (!std::exchange(has_connected_, true)) start_deadline_ = now + kCatchUpTimeout;
}

void ReadinessTracker::update_state(TimePoint now, const SyncProgress& progress) {
  const bool has_fetched = progress.last_fetch_time > progress_.last_fetch_time;
  progress_ = progress;
  const Duration idle_duration = now - progress.last_fetch_time;
  const bool is_stalled = idle_duration >= kCatchUpTimeout;
  const bool are_headers_complete =
      progress.are_connected_peers_synchronised || idle_duration >= kNextHeadersTimeout;

  const bool is_target_far = progress.target_height > progress.tip_height + 1;
  if (is_target_far && has_fetched) is_behind_ = true;
  if (is_stalled || (!is_target_far && are_headers_complete)) is_behind_ = false;

  const bool has_all_blocks = progress.target_height == 0;
  const bool is_synchronised =
      has_all_blocks && progress.are_peers_connected && progress.are_connected_peers_synchronised;
  const bool has_timed_out =
      now >= start_deadline_ && (is_stalled || (has_all_blocks && are_headers_complete));
  if (is_synchronised || has_timed_out) is_starting_ = false;
}

std::string ReadinessTracker::describe_state() const {
  if (progress_.target_height > 0) {
    return fmt::format("catching up: fetching blocks up to height={}, tip_height={}",
                       progress_.target_height, progress_.tip_height);
  }
  return progress_.are_peers_connected ? "catching up: reading the peers' held logs"
                                       : "catching up: connecting to peers";
}

}  // namespace blockrelay
