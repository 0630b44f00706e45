#include "testnet/simulator/simulated_endpoint.h"

#include <algorithm>

#include "base/input_error.h"
#include "testnet/simulator/identity.h"

namespace blockrelay::testnet {
namespace {

/// Corresponds to DtlsEndpoint::kHandshakeTimeout.
constexpr Duration kFlightTimeout = 3'800ms;
constexpr Duration kChallengeInterval = 100ms;

/// With P-256 certificates on both sides, the six flights total about 1,800 B.
constexpr std::size_t get_control_record_bytes(RecordType type) {
  switch (type) {
    case RecordType::kClientHello:
    case RecordType::kClientHelloWithCookie:
      return 130;
    case RecordType::kServerHello:
    case RecordType::kClientFinished:
      return 630;
    default:
      return 30;
  }
}

NodePort find_node_port(const NodeId& node_id, std::uint16_t port) {
  return {get_simulated_node_index(node_id), static_cast<std::uint16_t>(port - kSimulatedPort)};
}

}  // namespace

void SimulatedEndpoint::punch_hole(const AddressRecord& address, int ttl) {
  const NodePort peer = find_node_port(address.node_id, address.port);
  network_.send_record(now_, node_, peer.node,
                       {.type = RecordType::kHolePunch, .destination_port = peer.port}, ttl);
}

void SimulatedEndpoint::send_probe(const AddressRecord& address) {
  const NodePort peer = find_node_port(address.node_id, address.port);
  network_.send_record(now_, node_, peer.node,
                       {.type = RecordType::kProbe, .destination_port = peer.port});
}

void SimulatedEndpoint::dial_node(const PeerAddress& address, bool is_tcp) {
  const auto is_linked = [&](const Session& session) {
    return session.session_id != 0 && session.peer_id == address.node_id;
  };
  if (std::ranges::any_of(sessions_, is_linked)) return;
  NodePort peer = find_node_port(address.node_id, address.port);
  peer.is_tcp = is_tcp;
  if (is_tcp && get_wire_version(peer.node) < 3) return;
  const Handshake* handshake = find_handshake(peer);
  if (!handshake) {
    advance_handshake({peer, network_.allocate_session_id(node_)}, RecordType::kClientHello);
  } else if (handshake->is_client()) {
    send_control_record({peer, handshake->session_id}, handshake->last_flight);
  }
}

void SimulatedEndpoint::close_link(LinkId link_id) {
  send_control_record(remove_link(link_id), RecordType::kCloseNotify);
}

void SimulatedEndpoint::send_packet(OutgoingPacket& packet) {
  check_range("packet_bytes", packet.head.size() + packet.tail.bytes.size(), 1, kMaxPacketBytes);
  Session& session = sessions_.at(get_link_index(packet.link_id));
  if (session.session_id == 0 || session.link_id != packet.link_id)
    throw std::logic_error("a packet was sent on a closed link");
  if (session.peer.is_tcp && session.udp_attempt_time <= now_) {
    session.udp_attempt_time = now_ + get_udp_attempt_interval(now_ - session.start_time);
    send_control_record({{session.peer.node, session.peer.port}, session.session_id},
                        RecordType::kPathChallenge);
  }
  network_.send_record(now_, node_, session.peer.node,
                       {.is_tcp = session.peer.is_tcp,
                        .destination_port = session.peer.port,
                        .session_id = session.session_id,
                        .head = {packet.head.data(), packet.head.data() + packet.head.size()},
                        .tail = std::exchange(packet.tail, {})});
}

void SimulatedEndpoint::handle_delivery(const Delivery& delivery) {
  const Record& record = delivery.record;
  const std::optional<LinkId> link_id = find_link(record.session_id);
  const NodePort source{delivery.source, record.source_port, record.is_tcp};
  if (record.type == RecordType::kHolePunch) return;
  if (record.type == RecordType::kProbe) {
    const AddressRecord address = network_.get_address(source);
    return listener_.handle_probe(address.ip_address, address.port);
  }
  if (link_id && !validate_path(sessions_[get_link_index(*link_id)], source, record.type)) return;
  if (!link_id) {
    handle_flight({source, record.session_id}, record.type);
  } else if (record.type == RecordType::kData) {
    std::array<std::uint8_t, kMaxPacketBytes> packet;
    std::uint8_t* end = std::copy_n(record.head.data(), record.head.size(), packet.data());
    end = std::copy_n(record.tail.bytes.data(), record.tail.bytes.size(), end);
    const ByteSpan bytes(packet.data(), end);
    listener_.handle_packets(delivery.time, *link_id, {&bytes, 1});
  } else if (record.type == RecordType::kCloseNotify) {
    end_link(*link_id);
  } else if (record.type == RecordType::kClientFinished) {
    send_control_record(sessions_[get_link_index(*link_id)], RecordType::kServerFinished);
  }
}

bool SimulatedEndpoint::validate_path(Session& session, NodePort source, RecordType type) {
  if (type == RecordType::kPathChallenge) {
    send_control_record({source, session.session_id}, RecordType::kPathResponse);
    return false;
  }
  if (source == session.peer) return true;
  if (get_wire_version(source.node) < 3) return false;
  // A connection does not survive a change of its port, and no link moves to TCP.
  if (source.is_tcp) return !session.peer.is_tcp && type == RecordType::kData;
  if (type == RecordType::kPathResponse) {
    session.peer = source;
    const AddressRecord address = network_.get_address(source);
    listener_.handle_address_change(session.link_id, address.ip_address, address.port);
  } else if (type == RecordType::kData && session.next_challenge_time <= now_) {
    session.next_challenge_time = now_ + kChallengeInterval;
    send_control_record({source, session.session_id}, RecordType::kPathChallenge);
  }
  return type == RecordType::kData;
}

std::optional<LinkId> SimulatedEndpoint::find_link(std::uint32_t session_id) const {
  const auto session = std::ranges::find(sessions_, session_id, &Session::session_id);
  if (session == sessions_.end()) return std::nullopt;
  return session->link_id;
}

const SimulatedEndpoint::Handshake* SimulatedEndpoint::find_handshake(NodePort peer) const {
  const auto entry = handshakes_.find(peer);
  return entry != handshakes_.end() && now_ < entry->second.expiry_time ? &entry->second : nullptr;
}

void SimulatedEndpoint::handle_flight(const Session& session, RecordType flight) {
  using enum RecordType;
  if (flight == kClientHello) return send_control_record(session, kHelloVerifyRequest);

  const Handshake* handshake = find_handshake(session.peer);
  if (flight == kClientHelloWithCookie) {
    // If both sides dial, the lower node ID remains the client once it has an answer.
    const bool remains_client =
        handshake && handshake->is_client() && handshake->last_flight != kClientHello &&
        network_.get_node_id(node_) < network_.get_node_id(session.peer.node);
    if (!remains_client) advance_handshake(session, kServerHello);
    return;
  }

  // Here, kCloseNotify stands for the unknown-session alert.
  if (!handshake || handshake->session_id != session.session_id) {
    if (flight == kClientFinished) send_control_record(session, kCloseNotify);
    return;
  }
  if (flight == kCloseNotify && handshake->last_flight == kClientFinished) {
    return advance_handshake({session.peer, network_.allocate_session_id(node_)}, kClientHello);
  }
  if (static_cast<int>(flight) != static_cast<int>(handshake->last_flight) + 1) return;
  if (flight == kHelloVerifyRequest) {
    // Only the first of two dials to be answered continues.
    const Handshake* other =
        find_handshake({session.peer.node, session.peer.port, !session.peer.is_tcp});
    if (other && other->last_flight != kClientHello) return;
  }
  if (flight == kHelloVerifyRequest) return advance_handshake(session, kClientHelloWithCookie);
  if (flight == kServerHello) return advance_handshake(session, kClientFinished);
  if (flight == kClientFinished) send_control_record(session, kServerFinished);
  establish_link(session, /*is_outbound=*/flight == kServerFinished);
}

void SimulatedEndpoint::advance_handshake(const Session& session, RecordType flight) {
  if (flight == RecordType::kClientHello)
    std::erase_if(handshakes_, [&](const auto& entry) { return entry.second.expiry_time <= now_; });
  handshakes_[session.peer] = {session.session_id, flight, now_ + kFlightTimeout};
  send_control_record(session, flight);
}

void SimulatedEndpoint::send_control_record(const Session& session, RecordType type) {
  Record record{.type = type,
                .is_tcp = session.peer.is_tcp,
                .destination_port = session.peer.port,
                .session_id = session.session_id};
  record.head.resize(get_control_record_bytes(type));
  network_.send_record(now_, node_, session.peer.node, std::move(record));
}

void SimulatedEndpoint::establish_link(const Session& session, bool is_outbound) {
  for (const bool is_tcp : {false, true})
    handshakes_.erase({session.peer.node, session.peer.port, is_tcp});
  const AddressRecord address = network_.get_address(session.peer);
  for (std::size_t index = 0; index < sessions_.size(); ++index) {
    if (sessions_[index].session_id != 0 && sessions_[index].peer_id == address.node_id) {
      end_link(sessions_[index].link_id);
    }
  }
  if (!find_link(0)) {
    if (sessions_.size() == kMaxLinkCount)
      return send_control_record(session, RecordType::kCloseNotify);
    sessions_.push_back({.link_id = static_cast<LinkId>(sessions_.size())});
  }
  const LinkId link_id = *find_link(0);
  sessions_[get_link_index(link_id)] = {session.peer, session.session_id,
                                        link_id,      address.node_id,
                                        kDistantPast, is_outbound ? now_ : kNoDeadline,
                                        now_};
  const PeerInfo peer{address.node_id,
                      address.ip_address,
                      address.port,
                      is_outbound,
                      get_wire_version(session.peer.node),
                      /*was_any_id_accepted=*/false,
                      session.peer.is_tcp};
  listener_.handle_link_up(link_id, peer);
}

SimulatedEndpoint::Session SimulatedEndpoint::remove_link(LinkId link_id) {
  Session& session = sessions_.at(get_link_index(link_id));
  BLOCKRELAY_CHECK(session.link_id == link_id);
  return std::exchange(session, {.link_id = get_next_generation(link_id)});
}

void SimulatedEndpoint::end_link(LinkId link_id) {
  remove_link(link_id);
  listener_.handle_link_down(link_id);
}

}  // namespace blockrelay::testnet
