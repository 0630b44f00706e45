// Decides how long a backlog waits for the copies that the relay's peers may have.
//
// A relay that dials no peers is ready at once after a restart or a wipe, although its former peers
// may have the blocks that it lacks. A second chain of copies would cost every relay a download.
#pragma once

#include <cstdint>
#include <optional>

#include "base/clock.h"

namespace blockrelay {

class PeerWait {
 public:
  /// The former peers reconnect within this time.
  static constexpr Duration kReconnectTimeout = 20s;
  /// Within this time after a peer connects, the relay has that peer's blocks or is unready.
  static constexpr Duration kSyncTimeout = 10s;
  /// The most unpublished blocks with which a peer can end the wait early. It may be wiped too.
  static constexpr std::uint64_t kMaxEarlyBacklogCount = 100;

  struct Sample {
    TimePoint time;
    /// Of the highest block that the relay and the node share, and of the node's best one.
    std::uint64_t common_height = 0;
    std::uint64_t best_height = 0;
    /// The relay has delivered all blocks of some peer, and the backlog is within --prune-depth.
    bool has_peer_blocks = false;
    /// A peer has connected within kSyncTimeout.
    bool has_new_peer = false;

    std::uint64_t get_backlog_count() const { return best_height - common_height; }
  };

  explicit PeerWait(const Sample& first_sample);

  /// Returns true if the wait has ended.
  bool add_sample(const Sample& sample);

 private:
  void restart_timeout(const Sample& sample);
  bool is_relay_current(const Sample& sample);

  /// kReconnectTimeout after the smallest backlog, and after the highest common block.
  TimePoint backlog_deadline_, copy_deadline_ = kDistantPast;
  std::uint64_t min_backlog_count_ = 0, max_common_height_;
  std::optional<Sample> previous_sample_;
};

}  // namespace blockrelay
