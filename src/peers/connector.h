// The link operations that a driver (the daemon or the simulator) implements.
#pragma once

#include <algorithm>

#include "peers/address_record.h"
#include "transport/transport.h"

namespace blockrelay {

/// The authenticated remote end of an established link.
struct PeerInfo {
  NodeId node_id{};
  IpAddress ip_address{};
  /// Nodes dial from their listening socket, so without NAT this is the peer's listening port.
  std::uint16_t port = 0;
  bool is_outbound = false;
  WireVersion wire_version = kMaxWireVersion;
  /// This node has dialled kAnyNodeId.
  bool was_any_id_accepted = false;
  /// The dialling node's port is then a temporary one.
  bool is_tcp = false;
};

/// Returns the time between two attempts to move a link from TCP to UDP. The upper limit exceeds
/// the 120 s for which an attempt keeps a stale connection-tracking entry alive.
constexpr Duration get_udp_attempt_interval(Duration link_age) {
  return std::clamp<Duration>(link_age / 2, 1s, 150s);
}

/// The driver keeps at most one link per node ID: when a new handshake replaces a link, it reports
/// the old link's end and then the new link, with the same time. No function calls back into
/// the engine.
class Connector {
 public:
  virtual ~Connector() = default;

  /// Resolves the host and starts a handshake. Failure is not reported: the caller repeats the
  /// call, one to three times per second, while it needs the link. The driver then sends several
  /// first flights per second, and does not restart a handshake that is making progress. It
  /// abandons a handshake a few seconds after the last call.
  virtual void dial_peer(const PeerAddress& address) = 0;

  /// The same over TCP. The link moves to UDP once that works.
  virtual void dial_tcp_peer(const PeerAddress& /*address*/) {}

  /// Sends one byte with this IP TTL, which the receiver ignores. A NAT on its way then admits
  /// packets from address.
  virtual void punch_hole(const AddressRecord& /*address*/, int /*ttl*/) {}

  /// Sends one byte, which the receiver reports as LinkListener::handle_probe.
  virtual void send_probe(const AddressRecord& /*address*/) {}

  /// Notifies the peer and releases link_id. The driver does not report this link's end.
  virtual void close_link(LinkId link_id) = 0;
};

/// Receives the events of a driver's sessions.
/// A callback may call dial_peer and close_link.
class LinkListener {
 public:
  virtual ~LinkListener() = default;
  virtual void handle_link_up(LinkId link_id, const PeerInfo& peer) = 0;
  /// Not called for close_link.
  virtual void handle_link_down(LinkId link_id) = 0;
  /// The peer has proved that it now receives the link's packets at this UDP address.
  virtual void handle_address_change(LinkId, const IpAddress&, std::uint16_t /*port*/) {}
  /// Takes the source of a probe, which is not authenticated.
  virtual void handle_probe(const IpAddress&, std::uint16_t /*port*/) {}
  virtual void handle_packets(TimePoint arrival_time, LinkId link_id,
                              std::span<const ByteSpan> packets) = 0;
};

}  // namespace blockrelay
