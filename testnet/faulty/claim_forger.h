// The altered stream datagrams and acknowledgements of the faults false_claims and flood.
#pragma once

#include <map>

#include "stream/announcement.h"
#include "stream/datagram.h"
#include "testnet/driver/cluster.h"

namespace blockrelay::testnet {

/// - kFlood subscribes to every symbol on every link.
/// - kFalseClaims does so too, and claims to hold and offer every symbol on an idle, unlimited
///   uplink.
class ClaimForger {
 public:
  /// Call for every datagram of the node's stream. Returns whether it was altered.
  bool alter_datagram(NodeBehavior behavior, OutgoingDatagram& datagram);
  /// Returns the header of the latest announcement.
  const SignedHeader& get_latest_header() const { return latest_header_; }

 private:
  std::map<StreamHandle, StreamGeometry> geometries_;
  SignedHeader latest_header_;
};

/// Returns the tree message with paths of no latency, no load, and a subscription to every stripe.
SharedBytes forge_tree_message(ByteSpan message);

/// Overstates the delay of the packet's acknowledgement, which its receiver subtracts from the RTT.
void understate_rtt(OutgoingPacket& packet);

}  // namespace blockrelay::testnet
