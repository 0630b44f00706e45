// Decides whether the node is catching up, and whether it may deny that a block exists.
#pragma once

#include <string>

#include "base/clock.h"
#include "sync/sync_messages.h"

namespace blockrelay {

/// How far the node has read one log of one peer.
struct LogProgress {
  /// The log is at its end, and its needed headers are checked.
  bool is_read = false;
  /// The messages that did not end the log.
  std::size_t page_count = 0;
  std::size_t sync_depth = 0;
};

struct PeerProgress {
  /// The peer is configured or outbound, or no peer is.
  bool is_voter = false;
  TimePoint connect_time;
  LogProgress held_log;
  LogProgress header_log;
};

struct SyncProgress {
  /// See LinkTable::are_peers_connected.
  bool are_peers_connected = false;
  std::vector<PeerProgress> peers;
  /// The header log lists every header that the node has read.
  bool is_tree_settled = false;
  std::uint64_t header_count = 0;
  std::uint64_t tip_height = 0;
  /// The greatest height of the chain being fetched, or 0 if no peer holds a missing block.
  std::uint64_t target_height = 0;
  /// The storage rate limit delays that chain.
  bool is_target_delayed = false;
  /// The greatest height of the pending headers that are above the tip or new since the start, or
  /// 0. Empty while that, or the target_height, awaits a TreeSummary.
  std::optional<std::uint64_t> pending_height;
  /// When the oldest unfinished save began.
  std::optional<TimePoint> oldest_save_time;
  /// The node is not ready because it cannot save.
  bool has_disk_failure = false;
  TimePoint last_fetch_time = kDistantPast;
  /// See BlockTracker::get_last_transfer_time. It prolongs a catch-up, but starts none.
  TimePoint last_transfer_time = kDistantPast;
};

/// A node with known peers first obtains their headers, and then their blocks.
/// - It has all headers once it has read every header log, and its peers have read theirs, to a
///   depth of kMaxHeaderDepth. Headers need no download, so that takes only round trips.
/// - It is catching up from its start until it also holds what its peers hold, and later while it
///   fetches a chain more than one height beyond its tip. While the tree has a pending header, it
///   also waits for a peer that is catching up or has disconnected.
/// Only valid headers, their blocks' data, and delays by the disk extend these waits, so no claim
/// of a peer can keep a node unready, unless every voter reports that it lacks data: those could as
/// well disconnect. No timeout gives a node all headers; only the depth of a peer does.
class ReadinessTracker {
 public:
  /// For an unreachable or silent peer, and for a block that no peer supplies.
  static constexpr Duration kCatchUpTimeout = 10s;

  ReadinessTracker(TimePoint now, bool has_known_peers)
      : header_depth_(has_known_peers ? 0 : kMaxHeaderDepth),
        is_starting_(has_known_peers),
        start_time_(now) {}

  /// The first peer starts the catch-up with a full timeout, however late it connects.
  void handle_link_up(TimePoint now);
  void handle_link_down(TimePoint now);
  /// Call before each update_state while a failing disk keeps the node from reading more headers.
  void handle_full_tree(TimePoint now) {
    header_depth_ = 0;
    activity_time_ = now;
  }
  void update_state(TimePoint now, SyncProgress progress);

  bool has_all_headers() const { return header_depth_ == kMaxHeaderDepth; }
  bool is_starting() const { return is_starting_; }
  bool is_catching_up() const { return is_starting_ || is_behind_; }
  /// A catch-up that cannot save makes no progress, so new blocks do not yield to it.
  bool has_catch_up_priority() const { return is_catching_up() && !progress_.has_disk_failure; }
  /// The sync_depth of each log.
  std::size_t get_header_depth() const { return header_depth_; }
  std::size_t get_held_depth() const { return is_catching_up() ? held_depth_ : kMaxSyncDepth; }
  /// Returns why the node is catching up.
  std::string describe_state() const;

 private:
  using Log = LogProgress PeerProgress::*;

  struct Votes {
    std::size_t complete_count = 0;
    std::size_t incomplete_count = 0;
    /// These cover the voters and the other complete peers, and max_depth only the logs that are
    /// read.
    bool has_depth = false;
    std::size_t max_depth = 0;
  };

  void record_progress(TimePoint now, SyncProgress progress);
  /// Returns true if the start need not wait for further headers.
  bool update_header_depth(TimePoint now);
  /// A voter is complete if its sync_depth is the greatest.
  Votes count_votes(Log log) const;
  /// Returns true if the log of some peer is unread, and has not timed out.
  bool is_reading_logs(TimePoint now, Log log) const;
  /// Returns true if too few voters are complete, and the others have not timed out.
  bool await_voters(TimePoint now, Log log);

  std::size_t header_depth_;
  std::size_t held_depth_ = 0;
  bool is_starting_;
  bool is_behind_ = false;
  bool has_connected_ = false;
  /// Saves have delayed a catch-up, and some are unfinished. The node may be unable to fetch, so
  /// this resumes the catch-up when a lost holder returns.
  bool has_unsaved_catch_up_ = false;
  /// The first connection, or the start until then.
  TimePoint start_time_;
  /// The first connection, or the latest header, data or disk delay of a chain far beyond the tip.
  TimePoint activity_time_ = start_time_;
  /// The timeout for data does not run while the node awaits its peers or its disk.
  TimePoint last_wait_time_ = start_time_;
  /// The timeout for a log does not run while the node awaits its voters.
  TimePoint voter_wait_time_ = start_time_;
  TimePoint lost_peer_deadline_ = kDistantPast;
  std::uint64_t max_pending_height_ = 0;
  SyncProgress progress_;
};

}  // namespace blockrelay
