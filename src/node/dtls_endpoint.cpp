#include "node/dtls_endpoint.h"

#include <algorithm>

#include "node/log.h"
#include "node/udp_socket.h"

namespace blockrelay {
namespace {

std::vector<LogField> describe_session(const DtlsSession& session) {
  return {{"address", format_socket_address(session.get_path().remote_address)},
          {"direction", session.is_client() ? "outbound" : "inbound"}};
}

}  // namespace

void DtlsEndpoint::dial_peer(TimePoint now, const SocketAddress& address, const NodeId& node_id) {
  if (handshakes_.contains(address) || find_link(node_id)) return;
  start_handshake(now, std::make_unique<DtlsSession>(context_, NetworkPath{address}, node_id));
}

void DtlsEndpoint::close_link(LinkId link_id) {
  if (links_[link_id].session) remove_link(link_id)->send_close_notify();
}

void DtlsEndpoint::send_packet(LinkId link_id, ByteSpan packet) {
  if (links_[link_id].session) links_[link_id].session->send_packet(packet);
}

void DtlsEndpoint::handle_datagram(TimePoint arrival_time, const NetworkPath& path,
                                   ByteSpan datagram) {
  if (is_unknown_session_alert(datagram)) {
    const auto link_id = find_link(path.remote_address);
    if (!link_id || !links_[*link_id].session->has_sent_record(get_record_suffix(datagram))) return;
    TimePoint& redial_time = links_[*link_id].redial_time;
    redial_time = std::min(redial_time, arrival_time + kLostSessionTimeout);
    next_deadline_ = std::min(next_deadline_, redial_time);
    return;
  }
  while (const auto record = take_dtls_record(datagram)) route_record(arrival_time, path, *record);
}

void DtlsEndpoint::route_record(TimePoint now, const NetworkPath& path, const DtlsRecord& record) {
  if (record.client_random) return handle_client_hello(now, path, record);
  const auto link_id = find_link(path.remote_address);
  // An established server also needs encrypted handshake records: a repeated Finished message
  // shows that its last flight was lost.
  if (link_id && record.is_encrypted) handle_link_record(now, *link_id, record.bytes);
  if (record.content_type != DtlsContentType::kApplicationData) {
    advance_handshake(now, path.remote_address, record);
  } else if (!link_id && record.is_encrypted && !handshakes_.contains(path.remote_address)) {
    context_.send_datagram(path, make_unknown_session_alert(record.bytes));
  }
}

void DtlsEndpoint::handle_link_record(TimePoint now, LinkId link_id, ByteSpan record) {
  Link& link = links_[link_id];
  std::array<std::uint8_t, kMaxUdpPayloadBytes> buffer;
  const ByteSpan packet = link.session->receive_record(record, buffer);
  if (!packet.empty()) {
    link.redial_time = kNoDeadline;
    listener_.handle_packet(now, link_id, packet);
  } else if (link.session->get_state() == DtlsSession::State::kClosed) {
    end_link(link_id, link.session->get_close_reason());
  }
}

void DtlsEndpoint::handle_client_hello(TimePoint now, const NetworkPath& path,
                                       const DtlsRecord& record) {
  const SocketAddress& address = path.remote_address;
  const auto link_id = find_link(address);
  const auto handshake = handshakes_.find(address);
  const bool is_duplicate =
      (link_id && links_[*link_id].session->get_client_random() == record.client_random) ||
      (handshake != handshakes_.end() &&
       handshake->second.session->get_client_random() == record.client_random);
  if (is_duplicate) return;

  if (!listening_session_) {
    listening_session_ = std::make_unique<DtlsSession>(context_, path, std::nullopt);
  }
  if (!listening_session_->accept_client_hello(path, record.bytes)) return;
  auto session = std::exchange(listening_session_, nullptr);
  if (!admit_handshake(now, address)) return;
  start_handshake(now, std::move(session));
  advance_handshake(now, address, {});
}

bool DtlsEndpoint::admit_handshake(TimePoint now, const SocketAddress& address) {
  if (const auto entry = handshakes_.find(address); entry != handshakes_.end()) {
    Handshake& handshake = entry->second;
    if (!handshake.session->is_client() ||
        handshake.session->get_peer_node_id() < context_.get_node_id()) {
      return true;
    }
    // If either node dials an outdated node ID, both may consider themselves the client.
    handshake.yield_time = std::min(handshake.yield_time, now + kSimultaneousDialInterval);
    return now >= handshake.yield_time;
  }
  if (handshakes_.size() < kMaxInboundHandshakeCount / 2) return true;
  const auto first_entry = handshakes_.lower_bound({address.ip_address, 0});
  return handshakes_.size() < kMaxInboundHandshakeCount &&
         (first_entry == handshakes_.end() || first_entry->first.ip_address != address.ip_address);
}

void DtlsEndpoint::start_handshake(TimePoint now, std::unique_ptr<DtlsSession> session) {
  const SocketAddress address = session->get_path().remote_address;
  handshakes_[address] = {std::move(session), now + kHandshakeTimeout};
  next_deadline_ = kDistantPast;
}

void DtlsEndpoint::advance_handshake(TimePoint now, const SocketAddress& address,
                                     const DtlsRecord& record) {
  const auto entry = handshakes_.find(address);
  if (entry == handshakes_.end()) return;
  // A HelloVerifyRequest repeats its ClientHello's sequence number. Further ones would mark the
  // numbers of the server's next flight as replayed.
  if (record.is_hello_verify_request && entry->second.session->has_received_record()) return;
  entry->second.session->receive_record(record.bytes);
  if (entry->second.session->get_state() == DtlsSession::State::kHandshaking) return;
  auto session = std::move(entry->second.session);
  handshakes_.erase(entry);
  if (session->get_state() == DtlsSession::State::kClosed) {
    report_handshake_failure(*session);
  } else {
    add_link(now, std::move(session));
  }
}

void DtlsEndpoint::report_handshake_failure(const DtlsSession& session) {
  std::vector<LogField> fields = describe_session(session);
  if (!session.has_received_record()) {
    write_limited_log(LogSeverity::kInfo, "peer does not answer", std::move(fields));
    return;
  }
  ++failed_handshake_count_;
  const std::string& reason = session.get_close_reason();
  fields.push_back({"reason", reason.empty() ? "timeout" : reason});
  write_limited_log(LogSeverity::kWarning, "handshake failed", std::move(fields));
}

void DtlsEndpoint::add_link(TimePoint now, std::unique_ptr<DtlsSession> session) {
  const SocketAddress address = session->get_path().remote_address;
  const PeerInfo peer{session->get_peer_node_id(), address.ip_address, address.port,
                      session->is_client()};
  if (peer.node_id == context_.get_node_id()) return session->send_close_notify();
  if (const auto link_id = find_link(peer.node_id); link_id && link_id != find_link(address)) {
    // Simultaneous dials over different addresses both complete. Each end keeps the same one.
    const Link& link = links_[*link_id];
    const bool prefers_outbound = context_.get_node_id() < peer.node_id;
    if (now - link.start_time < kSimultaneousDialInterval &&
        link.session->is_client() == prefers_outbound && peer.is_outbound != prefers_outbound) {
      return session->send_close_notify();
    }
  }
  for (const auto link_id : {find_link(peer.node_id), find_link(address)}) {
    if (link_id && links_[*link_id].session) end_link(*link_id, "replaced by a new session");
  }

  const auto link = std::ranges::find_if(links_, [](const Link& link) { return !link.session; });
  if (link == links_.end()) return session->send_close_notify();
  std::vector<LogField> fields = describe_session(*session);
  fields.push_back({"node_id", to_hex(peer.node_id)});
  write_limited_log(LogSeverity::kInfo, "peer connected", std::move(fields));
  *link = {std::move(session), now};
  const LinkId link_id = link - links_.begin();
  link_ids_[address] = link_id;
  listener_.handle_link_up(link_id, peer);
}

std::unique_ptr<DtlsSession> DtlsEndpoint::remove_link(LinkId link_id) {
  link_ids_.erase(links_[link_id].session->get_path().remote_address);
  return std::move(links_[link_id].session);
}

void DtlsEndpoint::end_link(LinkId link_id, std::string reason) {
  const auto session = remove_link(link_id);
  std::vector<LogField> fields = describe_session(*session);
  fields.push_back({"reason", std::move(reason)});
  write_limited_log(LogSeverity::kInfo, "peer disconnected", std::move(fields));
  listener_.handle_link_down(link_id);
}

void DtlsEndpoint::handle_timeout(TimePoint now) {
  TimePoint deadline = kNoDeadline;
  for (const auto& [address, link_id] : link_ids_) {
    Link& link = links_[link_id];
    if (now < link.redial_time) {
      deadline = std::min(deadline, link.redial_time);
      continue;
    }
    link.redial_time = kNoDeadline;
    if (handshakes_.contains(address)) continue;
    start_handshake(now, std::make_unique<DtlsSession>(context_, link.session->get_path(),
                                                       link.session->get_peer_node_id()));
  }
  std::erase_if(handshakes_, [&](const auto& entry) {
    const Handshake& handshake = entry.second;
    DtlsSession& session = *handshake.session;
    session.retransmit_expired_flight();
    if (now >= handshake.expiry_time || session.get_state() == DtlsSession::State::kClosed) {
      report_handshake_failure(session);
      return true;
    }
    deadline = std::min({deadline, handshake.expiry_time, session.get_retransmission_time(now)});
    return false;
  });
  next_deadline_ = deadline;
}

std::optional<LinkId> DtlsEndpoint::find_link(const SocketAddress& address) const {
  const auto entry = link_ids_.find(address);
  return entry == link_ids_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<LinkId> DtlsEndpoint::find_link(const NodeId& node_id) const {
  for (const auto& [address, link_id] : link_ids_) {
    if (links_[link_id].session->get_peer_node_id() == node_id) return link_id;
  }
  return std::nullopt;
}

}  // namespace blockrelay
