// The altered stream datagrams, tree messages and acknowledgements of the faults false_claims and
// flood.
#pragma once

#include <map>

#include "stream/announcement.h"
#include "stream/datagram.h"
#include "stream/status.h"
#include "stream/tree_message.h"
#include "testnet/driver/cluster.h"

namespace blockrelay::testnet {

/// Makes the claims that NodeBehavior describes.
class ClaimForger {
 public:
  void remove_link(LinkId link_id) { true_trees_.erase(link_id); }

  /// Call for every datagram of the node's stream. Returns whether it was altered.
  bool alter_datagram(NodeBehavior behavior, OutgoingDatagram& datagram);
  /// Returns whether a node with false claims sends this symbol datagram all the same.
  bool should_deliver_symbol(NodeBehavior behavior, const OutgoingDatagram& datagram) const;
  /// Returns the header of the latest announcement.
  const SignedHeader& get_latest_header() const { return latest_header_; }

  /// Call for every tree message of the node. Returns the message to send instead.
  SharedBytes alter_tree_message(LinkId link_id, const SharedBytes& message);
  /// If behavior starts or ends a lie, returns a message for each link that replaces all earlier
  /// claims. Rationale: converged trees are silent, so there might be no message to alter.
  std::vector<std::pair<LinkId, SharedBytes>> poll_tree_messages(NodeBehavior behavior);

 private:
  /// Returns the stripes whose path latency the node understates.
  StripeMask get_attracted_stripes(NodeBehavior behavior) const;
  void alter_status(NodeBehavior behavior, const StreamGeometry& geometry,
                    StreamStatus& status) const;
  SharedBytes forge_tree_message(TreeMessage message) const;

  std::map<StreamHandle, StreamGeometry> geometries_;
  SignedHeader latest_header_;
  /// The unaltered state of each link, with one update for each slot.
  std::map<LinkId, TreeMessage> true_trees_;
  /// The behavior that the peers' copies of the trees reflect.
  NodeBehavior tree_behavior_ = NodeBehavior::kCorrect;
  /// Selects the stripes of kUnderstateLatency. The node's first tree message determines it.
  std::optional<std::uint8_t> stripe_seed_;
};

/// Overstates the delay of the packet's acknowledgement, which its receiver subtracts from the RTT.
void understate_rtt(OutgoingPacket& packet);

}  // namespace blockrelay::testnet
