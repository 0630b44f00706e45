// Finds out whether the peers that are catching up can still supply a block.
#pragma once

#include <map>

#include "sync/catch_up_status.h"
#include "transport/link_id.h"

namespace blockrelay {

/// Exchanges a CatchUpStatus with each peer while the node is catching up.
/// Connected nodes that are all catching up may be a new network, or wiped nodes of which a distant
/// one is downloading. They detect termination with the echo algorithm with extinction: each node
/// adopts the greatest EchoId, which builds a spanning tree; completion travels to the initiator,
/// and readiness travels back. A node that loses its parent initiates the next generation.
/// A peer that sends no status takes no part.
class CatchUpCoordinator {
 public:
  explicit CatchUpCoordinator(const NodeId& node_id) : node_id_(node_id), echo_{{0, node_id}} {}

  void add_peer(LinkId link_id) { peers_[link_id] = {}; }
  void remove_peer(LinkId link_id);
  /// A status takes effect with the next entries, so it never precedes the blocks that it covers.
  void handle_message(LinkId link_id, const LogEntriesMessage& message);

  /// Call while the node is catching up. is_synchronised: it holds all blocks of its peers.
  void update_echo(bool is_synchronised);
  /// Call while the node is not catching up.
  void reset_echo() { echo_ = {{0, node_id_}}; }
  /// Returns true if the node's own echo is complete, or its parent is ready.
  bool has_terminated() const;

  LinkSet get_ready_links() const;
  /// Returns the peers that are neither ready nor redundant.
  LinkSet get_pending_links() const;
  /// Returns the status for each peer. See SyncProgress::complete_holders.
  std::map<LinkId, CatchUpStatus> list_statuses(const LinkSet& complete_holders) const;

 private:
  struct Peer {
    bool is_ready = false;
    /// Empty while is_ready is set.
    std::optional<CatchUpStatus> status;
    std::optional<CatchUpStatus> next_status;
  };

  struct Echo {
    EchoId id;
    /// Empty at the initiator.
    std::optional<LinkId> parent_link;
    bool is_complete = false;
  };

  void initiate_echo() { echo_ = {{echo_.id.generation + 1, node_id_}}; }

  NodeId node_id_;
  Echo echo_;
  std::map<LinkId, Peer> peers_;
};

}  // namespace blockrelay
