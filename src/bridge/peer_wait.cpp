#include "bridge/peer_wait.h"

#include <utility>

namespace blockrelay {

PeerWait::PeerWait(const Sample& first_sample) : max_common_height_(first_sample.common_height) {
  restart_timeout(first_sample);
}

bool PeerWait::add_sample(const Sample& sample) {
  if (sample.get_backlog_count() < min_backlog_count_) restart_timeout(sample);
  if (sample.common_height > max_common_height_) {
    max_common_height_ = sample.common_height;
    copy_deadline_ = sample.time + kReconnectTimeout;
  }
  const auto has_expired = [&](TimePoint deadline) {
    return sample.time >= deadline + (sample.has_new_peer ? kSyncTimeout : 0s);
  };
  if (sample.get_backlog_count() <= kMaxEarlyBacklogCount && sample.has_peer_blocks) return true;
  // A synchronising node raises the backlog, which hides the arrival of existing copies.
  return has_expired(backlog_deadline_) &&
         (has_expired(copy_deadline_) || is_relay_current(sample));
}

void PeerWait::restart_timeout(const Sample& sample) {
  backlog_deadline_ = sample.time + kReconnectTimeout;
  min_backlog_count_ = sample.get_backlog_count();
  previous_sample_.reset();
}

// If the relay has the previous sample's blocks and the backlog has not grown, the arriving copies
// are those of new blocks, which would extend the wait indefinitely.
bool PeerWait::is_relay_current(const Sample& sample) {
  // Another publisher's copy of a new block arrives within this time.
  constexpr Duration kSampleInterval = 10s;
  if (previous_sample_ && sample.time < previous_sample_->time + kSampleInterval) return false;
  const std::optional<Sample> previous = std::exchange(previous_sample_, sample);
  return previous && sample.common_height >= previous->best_height &&
         sample.get_backlog_count() <= previous->get_backlog_count();
}

}  // namespace blockrelay
