// The link operations that a driver (the daemon or the simulator) implements.
#pragma once

#include "peers/ip_address.h"
#include "peers/peer_address.h"
#include "transport/transport.h"

namespace blockrelay {

/// The authenticated remote end of an established link.
struct PeerInfo {
  NodeId node_id{};
  IpAddress ip_address{};
  /// Nodes dial from their listening socket, so without NAT this is the peer's listening port.
  std::uint16_t port = 0;
  bool is_outbound = false;
};

/// The driver keeps at most one link per node ID: when a new handshake replaces a link, it reports
/// the old link's end before the new link. Neither function calls back into the engine.
class Connector {
 public:
  virtual ~Connector() = default;

  /// Resolves the host and starts a handshake. Failure is not reported: the caller repeats the
  /// call, at most a few times per second, while it needs the link. A repeated call must resend an
  /// unanswered first flight at once, and must not restart a handshake that is making progress.
  /// The driver abandons a handshake a few seconds after the last call.
  virtual void dial_peer(const PeerAddress& address) = 0;

  /// Notifies the peer and releases link_id. The driver does not report this link's end.
  virtual void close_link(LinkId link_id) = 0;
};

}  // namespace blockrelay
