// A node's DTLS sessions, with their round trips and sizes but without cryptography.
#pragma once

#include "peers/connector.h"
#include "testnet/simulator/packet_network.h"

namespace blockrelay::testnet {

/// Lives as long as the node's process, so a restarted node discards records of earlier sessions.
class SimulatedEndpoint final : public Connector {
 public:
  /// now references the clock of the node's network thread.
  SimulatedEndpoint(NodeIndex node, const TimePoint& now, PacketNetwork& network,
                    LinkListener& listener)
      : node_(node), now_(now), network_(network), listener_(listener) {}

  void dial_peer(const PeerAddress& address) override { dial_node(address, /*is_tcp=*/false); }
  void dial_tcp_peer(const PeerAddress& address) override { dial_node(address, /*is_tcp=*/true); }
  void punch_hole(const AddressRecord& address, int ttl) override;
  void send_probe(const AddressRecord& address) override;
  void close_link(LinkId link_id) override;

  /// Takes packet.tail without copying its bytes.
  void send_packet(OutgoingPacket& packet);
  void handle_delivery(const Delivery& delivery);

 private:
  struct Session {
    NodePort peer;
    /// 0 if the link ID is unused.
    std::uint32_t session_id = 0;
    LinkId link_id = 0;
    NodeId peer_id{};
    TimePoint next_challenge_time = kDistantPast;
    /// Is kNoDeadline unless this node has dialled over TCP.
    TimePoint udp_attempt_time = kNoDeadline;
    TimePoint start_time;
  };
  struct Handshake {
    std::uint32_t session_id = 0;
    RecordType last_flight = RecordType::kClientHello;
    TimePoint expiry_time;

    bool is_client() const { return last_flight != RecordType::kServerHello; }
  };

  void dial_node(const PeerAddress& address, bool is_tcp);
  std::optional<LinkId> find_link(std::uint32_t session_id) const;
  /// Returns null if there is none or it has expired.
  const Handshake* find_handshake(NodePort peer) const;
  WireVersion get_wire_version(NodeIndex peer) const {
    return std::min(network_.get_max_wire_version(node_), network_.get_max_wire_version(peer));
  }
  /// Handles a record of session from any port. Returns false if nothing else is left to do.
  bool validate_path(Session& session, NodePort source, RecordType type);
  void handle_flight(const Session& session, RecordType flight);
  void advance_handshake(const Session& session, RecordType flight);
  void send_control_record(const Session& session, RecordType type);
  void establish_link(const Session& session, bool is_outbound);
  /// Frees the link's index and returns its session.
  Session remove_link(LinkId link_id);
  void end_link(LinkId link_id);

  NodeIndex node_;
  const TimePoint& now_;
  PacketNetwork& network_;
  LinkListener& listener_;
  /// Indexed by link index. An unused entry has the ID of the next link.
  std::vector<Session> sessions_;
  std::map<NodePort, Handshake> handshakes_;
};

}  // namespace blockrelay::testnet
