// Decides whether the node is catching up.
#pragma once

#include <cstdint>
#include <string>

#include "base/clock.h"
#include "sync/catch_up_coordinator.h"

namespace blockrelay {

/// What the peers claim in sync_depth. Only the voters are counted.
struct PeerReadiness {
  std::size_t ready_count = 0;
  std::size_t catching_up_count = 0;
  /// Of all peers.
  std::size_t min_sync_depth = 0;
  /// A ready voter holds a block that the node is obtaining.
  bool is_ready_peer_ahead = false;
};

/// What a peer has reported about its held log on one link.
struct PeerLogState {
  /// False if the peer has sent no LogEntries, as on a link that it has refused.
  bool has_answered = false;
  /// See SyncClient::is_synchronised.
  bool is_synchronised = false;
  std::uint64_t tip_height = 0;
};

/// The peers whose tips are higher than the node's, and who may yet supply headers.
struct UnreadLogs {
  LinkSet links;
  /// When the latest LogEntries of any of them arrived.
  TimePoint last_page_time = kDistantPast;
  /// See SyncClient::is_any_synchronised.
  bool is_any_log_read = false;
};

struct SyncProgress {
  /// See LinkTable::are_peers_connected.
  bool are_peers_connected = false;
  bool are_connected_peers_synchronised = false;
  PeerReadiness peers;
  UnreadLogs unread_logs;
  /// The peers that hold a block that the node is obtaining.
  LinkSet active_holders;
  /// The peers that hold all blocks that the node lacks. Empty until it has read every peer's log.
  LinkSet complete_holders;
  std::uint64_t tip_height = 0;
  /// The greatest height of the chain being fetched, or 0 if no block is missing.
  std::uint64_t target_height = 0;
  /// The disk rate delays that chain; see find_delayed_backlog.
  bool is_target_delayed = false;
  /// When the oldest unfinished save began.
  std::optional<TimePoint> oldest_save_time;
  /// The node is not ready because it cannot save.
  bool has_disk_failure = false;
  TimePoint last_fetch_time = kDistantPast;
  /// See BlockTracker::get_last_transfer_time. It prolongs a catch-up, but starts none.
  TimePoint last_transfer_time = kDistantPast;
};

/// A node with known peers is catching up from its start until it holds what they hold, and later
/// while it fetches a chain more than one height beyond its tip. Only the data of blocks with valid
/// headers, or their delay by the disk rate or by slow or failing saves, extends either state, so
/// no claim of a peer can keep a node unready.
/// Peers that are catching up may all lack the same blocks, so the first state also lasts until all
/// voters or two of them are ready, or one peer is ready and the others are redundant, or all nodes
/// that are catching up have synchronised. sync_depth shows that for kMaxSyncDepth hops, including
/// nodes that send no CatchUpStatus, and the CatchUpCoordinator for any distance.
/// One ready voter among others may lie, so it suffices only after a timeout in which the node has
/// fetched nothing that this voter lacks. Following the tip of ready peers restarts no timeout.
class ReadinessTracker {
 public:
  /// For an unreachable peer, and for a block that no peer supplies.
  static constexpr Duration kCatchUpTimeout = 10s;

  ReadinessTracker(TimePoint now, const NodeId& node_id)
      : coordinator_(node_id), start_deadline_(now + kCatchUpTimeout) {}

  /// Called at the start of a node with known peers.
  void await_peers() { is_starting_ = had_known_peers_ = true; }
  /// The first peer starts the catch-up with a full timeout, however late it connects.
  void handle_link_up(TimePoint now, LinkId link_id, const NodeId& node_id);
  /// Blocks whose last holder disconnects stay missing until kCatchUpTimeout after the last data.
  void handle_link_down(LinkId link_id, const PeerLogState& log_state);
  /// The node has discarded all holders, and reads every log again. During a catch-up, the pages of
  /// UnreadLogs then restart the timeouts, as fetched data does, for a limited time.
  void handle_log_restart(TimePoint now);
  void handle_message(LinkId link_id, const LogEntriesMessage& message) {
    coordinator_.handle_message(link_id, message);
  }
  void update_state(TimePoint now, const SyncProgress& progress);

  bool is_catching_up() const { return is_starting_ || is_behind_; }
  /// A catch-up that cannot save makes no progress, so new blocks do not yield to it.
  bool has_catch_up_priority() const { return is_catching_up() && !progress_.has_disk_failure; }
  /// See LogEntriesMessage::sync_depth.
  std::size_t get_sync_depth() const;
  /// Returns the status for each peer while the node is catching up.
  std::map<LinkId, CatchUpStatus> list_statuses() const;
  /// Returns why the node is catching up.
  std::string describe_state() const;

 private:
  /// A peer that disconnected while the node was waiting for its log, blocks or catch-up.
  struct LostPeer {
    TimePoint deadline = kDistantPast;
    /// A rise of target_height to this height ends the wait.
    std::uint64_t height = 0;
    /// The closed link may have been a duplicate, so reading the log on a new link ends the wait.
    bool may_be_duplicate = false;
  };

  /// The period in which log pages restart the timeouts.
  struct RereadPeriod {
    TimePoint start_time;
    TimePoint deadline;
  };

  /// Returns the latest progress of the reread, or kDistantPast if the node awaits none.
  TimePoint get_last_reread_time() const;
  /// Removes the lost peers that the node no longer waits for. Call before progress_ is replaced.
  void update_lost_peers(TimePoint now, const SyncProgress& progress);
  /// Returns kMaxSyncDepth if the node need not wait for the peers that are catching up. Otherwise
  /// returns the lowest claim, limited so that it ends no start before the echo has terminated.
  std::size_t get_peer_sync_depth(TimePoint now) const;
  /// Returns true while the node holds what its peers hold, and they are catching up.
  bool is_awaiting_peers(TimePoint now) const;
  TimePoint get_peer_deadline() const;
  /// Returns true if the node lacks at most the next height, and only ready peers hold that.
  bool is_following_ready_peers() const;

  CatchUpCoordinator coordinator_;
  bool had_known_peers_ = false;
  bool is_starting_ = false;
  bool is_behind_ = false;
  bool has_connected_ = false;
  /// Saves have delayed a catch-up, and some are unfinished. The node may be unable to fetch, so
  /// this resumes the catch-up when a lost holder returns.
  bool has_unsaved_catch_up_ = false;
  std::size_t start_sync_depth_ = 0;
  TimePoint start_deadline_;
  std::map<LinkId, NodeId> node_ids_;
  std::map<NodeId, LostPeer> lost_peers_;
  /// The timeouts for headers and blocks do not run while the node awaits its peers or its disk.
  TimePoint last_wait_time_ = kDistantPast;
  /// The latest update at which the disk rate or a save delayed missing blocks.
  TimePoint last_disk_wait_time_ = kDistantPast;
  /// Ends with the catch-up.
  std::optional<RereadPeriod> reread_period_;
  /// The latest fetch, unless is_following_ready_peers was true.
  TimePoint last_catch_up_fetch_time_ = kDistantPast;
  /// The first connection, or the latest such fetch of a block that no ready voter held.
  TimePoint last_unconfirmed_time_ = kDistantPast;
  SyncProgress progress_;
};

}  // namespace blockrelay
