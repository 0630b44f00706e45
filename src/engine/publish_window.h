// Flow control between a producer and its peers.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "base/clock.h"
#include "block/header.h"

namespace blockrelay {

/// Has the blocks that this node has streamed and that half of its peers have yet to deliver. A
/// further block waits while the window is full. Rationale: the uplink can send it no sooner, and
/// every receiver would keep it in memory meanwhile.
/// - Peers' tips release the blocks. Rationale: they reflect the links, the CPU and the disk, and
///   do not depend on the path that a block takes.
/// - The oldest block also leaves after a timeout, and the peers that lack it then count only once
///   they have it. Rationale: stopped or lying peers must not stop a producer.
class PublishWindow {
 public:
  /// One block is being sent while one is being hashed and one is being saved by the peers.
  static constexpr std::size_t kMinBlockCount = 3;
  /// Three quarters of the streams that a node retains, so that the producer drops none too early.
  static constexpr std::size_t kMaxBlockCount = 24;
  /// Three quarters of the receivers' ProducerBudget, because distant nodes lag behind the peers.
  static constexpr std::size_t kMaxBytes = 192 << 20;

  /// Peers whose tips are below tip_height do not count until they have caught up.
  explicit PublishWindow(std::uint64_t tip_height) : min_peer_height_(tip_height) {}

  bool has_capacity(const Header& header) const;
  bool is_empty() const { return blocks_.empty(); }
  void add_block(TimePoint now, const Header& header);
  /// uplink_rate is in bytes per second.
  void release_blocks(TimePoint now, std::vector<std::uint64_t> peer_heights, double uplink_rate);

 private:
  struct Entry {
    std::uint64_t height = 0;
    std::size_t list_bytes = 0;
  };

  /// Oldest first.
  std::deque<Entry> blocks_;
  /// When the first of blocks_ became the oldest.
  TimePoint progress_time_;
  std::uint64_t min_peer_height_;
};

}  // namespace blockrelay
