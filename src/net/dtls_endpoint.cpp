#include "net/dtls_endpoint.h"

#include <algorithm>

#include "net/udp_socket.h"

namespace blockrelay {
namespace {

std::vector<LogField> describe_session(const DtlsSession& session) {
  return {{"address", format_socket_address(session.get_path().remote_address)},
          {"direction", session.is_client() ? "outbound" : "inbound"}};
}

/// Dials the peer of previous_session.
std::unique_ptr<DtlsSession> create_client_session(const DtlsContext& context,
                                                   const DtlsSession& previous_session) {
  return std::make_unique<DtlsSession>(context, previous_session.get_path(),
                                       previous_session.get_peer_node_id());
}

}  // namespace

bool DtlsEndpoint::is_connected(const SocketAddress& address, const NodeId& node_id) const {
  if (node_id != kAnyNodeId) return find_link(node_id).has_value();
  const SocketAddress udp_address{address.ip_address, address.port};
  return std::ranges::any_of(link_ids_, [&](const auto& entry) {
    return entry.first == address || entry.first == udp_address ||
           links_[get_link_index(entry.second)].seed_addresses.contains(udp_address);
  });
}

void DtlsEndpoint::dial_peer(TimePoint now, const SocketAddress& address, const NodeId& node_id) {
  if (is_connected(address, node_id)) return;
  if (const auto entry = handshakes_.find(address); entry != handshakes_.end()) {
    Handshake& handshake = entry->second;
    if (!handshake.session->is_unanswered_dial() || now - handshake.start_time < kDialRenewalAge) {
      handshake.waiting_node_ids.insert(node_id);
      return;
    }
    report_handshake_failure(*handshake.session);
  }
  start_handshake(now, std::make_unique<DtlsSession>(context_, NetworkPath{address}, node_id),
                  /*is_outbound=*/true);
  if (!address.is_tcp()) try_temporary_port(now, *handshakes_.at(address).session);
}

void DtlsEndpoint::close_link(LinkId link_id) {
  if (is_link_open(link_id)) remove_link(link_id)->send_close_notify();
}

void DtlsEndpoint::close_all_links() {
  while (!link_ids_.empty()) close_link(link_ids_.begin()->second);
}

void DtlsEndpoint::handle_connection_close(const SocketAddress& address) {
  if (const auto entry = handshakes_.find(address);
      entry != handshakes_.end() && entry->second.running_step.expired()) {
    handshakes_.erase(entry);
  }
  if (const auto link_id = find_link(address)) end_link(*link_id, "the TCP connection has ended");
}

bool DtlsEndpoint::is_link_open(LinkId link_id) const {
  const Link& link = links_[get_link_index(link_id)];
  return link.session && link.link_id == link_id;
}

const DtlsEndpoint::Link& DtlsEndpoint::get_open_link(LinkId link_id) const {
  BLOCKRELAY_CHECK(is_link_open(link_id));
  return links_[get_link_index(link_id)];
}

void DtlsEndpoint::encrypt_packet(LinkId link_id, MutableByteSpan record) {
  const Link& link = get_open_link(link_id);
  link.session->encrypt_packet(record);
  check_key_use(link);
}

void DtlsEndpoint::check_key_use(const Link& link) {
  if (link.session->get_key_use_count() >= link.renewal_use_count) next_deadline_ = kDistantPast;
}

void DtlsEndpoint::handle_datagrams(TimePoint now, TimePoint arrival_time, const NetworkPath& path,
                                    std::span<const MutableByteSpan> datagrams) {
  // After a pause, the socket holds flights of handshakes that the peers have abandoned.
  if (next_deadline_ < now) handle_timeout(now);
  packets_.clear();  // The listener may have thrown.
  for (const MutableByteSpan datagram : datagrams) {
    if (datagram.size() == 1 && datagram.front() == kProbeByte && !path.remote_address.is_tcp())
      listener_.handle_probe(path.remote_address.ip_address, path.remote_address.port);
    if (is_unknown_session_alert(datagram)) {
      handle_unknown_session_alert(now, path.remote_address, get_record_suffix(datagram));
      continue;
    }
    for (ByteSpan remainder = datagram; const auto record = take_dtls_record(remainder);) {
      if (record->has_exported_key) {
        handle_packet_record(
            now, arrival_time, path,
            datagram.subspan(record->bytes.data() - datagram.data(), record->bytes.size()));
      } else {
        deliver_packets(arrival_time);
        route_ssl_record(now, arrival_time, path, *record);
      }
    }
  }
  deliver_packets(arrival_time);
}

void DtlsEndpoint::handle_unknown_session_alert(TimePoint now, const SocketAddress& address,
                                                const RecordSuffix& suffix) {
  const auto entry = handshakes_.find(address);
  if (entry != handshakes_.end() && entry->second.running_step.expired() &&
      entry->second.session->has_sent_record(suffix)) {
    return restart_dial(entry->second);
  }
  const auto link_id = find_link(address);
  if (!link_id || !links_[get_link_index(*link_id)].session->has_sent_record(suffix)) return;
  TimePoint& redial_time = links_[get_link_index(*link_id)].redial_time;
  redial_time = std::min(redial_time, now + kLostSessionTimeout);
  next_deadline_ = std::min(next_deadline_, redial_time);
}

bool DtlsEndpoint::defer_record(TimePoint arrival_time, const NetworkPath& path, ByteSpan record) {
  const auto entry = handshakes_.find(path.remote_address);
  const auto step = entry == handshakes_.end() ? nullptr : entry->second.running_step.lock();
  if (step && step->waiting_records.size() < kMaxWaitingRecordCount) {
    step->waiting_records.emplace_back(arrival_time, path, Bytes(record.begin(), record.end()));
  }
  return step != nullptr;
}

void DtlsEndpoint::handle_packet_record(TimePoint now, TimePoint arrival_time,
                                        const NetworkPath& path, MutableByteSpan record) {
  // The link ignores the later repetition of a record of its own.
  defer_record(arrival_time, path, record);
  const auto link_id = packets_.empty() ? find_link(path.remote_address) : packet_link_id_;
  if (!link_id) {
    if (handle_moved_record(now, arrival_time, path, record)) return;
    // A packet may overtake the last flight of its handshake.
    if (handshakes_.contains(path.remote_address)) return;
    return context_.send_datagram(path, make_unknown_session_alert(record));
  }
  Link& link = links_[get_link_index(*link_id)];
  const ByteSpan packet = link.session->decrypt_packet(record);
  check_key_use(link);
  if (packet.empty()) return;
  link.last_packet_time = arrival_time;
  link.redial_time = kNoDeadline;
  if (DtlsContentType{record.front()} == DtlsContentType::kPathValidation)
    return handle_path_message(link, path, packet);
  packet_link_id_ = *link_id;
  packets_.push_back(packet);
}

void DtlsEndpoint::deliver_packets(TimePoint arrival_time) {
  if (!packets_.empty()) listener_.handle_packets(arrival_time, packet_link_id_, packets_);
  packets_.clear();
}

void DtlsEndpoint::route_ssl_record(TimePoint now, TimePoint arrival_time, const NetworkPath& path,
                                    const DtlsRecord& record) {
  // An established server also needs encrypted handshake records: a repeated Finished message
  // shows that its last flight was lost.
  if (const auto link_id = find_link(path.remote_address); link_id && record.is_encrypted) {
    DtlsSession& session = *links_[get_link_index(*link_id)].session;
    session.handle_ssl_record(record.bytes);
    if (session.get_state() == DtlsSession::State::kClosed) {
      end_link(*link_id, session.get_close_reason());
    }
  }
  if (record.content_type == DtlsContentType::kApplicationData ||
      defer_record(arrival_time, path, record.bytes))
    return;
  if (record.client_random) return handle_client_hello(now, path, record);
  // A Finished message may belong to a later handshake than the link's, and an established session
  // ignores the alert for it.
  if (!handle_handshake_record(now, path, record) && record.is_encrypted &&
      record.content_type != DtlsContentType::kAlert) {
    context_.send_datagram(path, make_unknown_session_alert(record.bytes));
  }
}

void DtlsEndpoint::handle_client_hello(TimePoint now, const NetworkPath& path,
                                       const DtlsRecord& record) {
  const SocketAddress& address = path.remote_address;
  const auto link_id = find_link(address);
  if (link_id &&
      links_[get_link_index(*link_id)].session->get_client_random() == record.client_random)
    return;
  const auto entry = handshakes_.find(address);
  if (entry != handshakes_.end() &&
      entry->second.session->get_client_random() == record.client_random) {
    return;
  }
  if (std::ranges::count(admitted_client_randoms_, *record.client_random) > 0) return;

  renew_expired_cookie_secrets(now);
  if (!listening_session_) {
    listening_session_ = std::make_unique<DtlsSession>(context_, path, std::nullopt);
  }
  if (!listening_session_->accept_client_hello(path, record.bytes)) return;
  auto session = std::exchange(listening_session_, nullptr);
  if (!admit_handshake(now, address)) return;
  if (!handshake_budget_.try_charge_handshake(now, address.ip_address)) {
    return logger_.write_limited_log(LogSeverity::kWarning, "handshake rate limit reached",
                                     describe_session(*session));
  }
  if (admitted_client_randoms_.size() == kMaxInboundHandshakeCount) {
    admitted_client_randoms_.pop_front();
  }
  admitted_client_randoms_.push_back(*record.client_random);
  start_handshake(now, std::move(session), /*is_outbound=*/false);
  advance_handshake(now, address, {});
}

void DtlsEndpoint::renew_expired_cookie_secrets(TimePoint now) {
  if (now < cookie_renewal_time_) return;
  context_.renew_cookie_secret();
  if (now >= cookie_renewal_time_ + kCookieRenewalInterval) context_.renew_cookie_secret();
  cookie_renewal_time_ = now + kCookieRenewalInterval;
}

bool DtlsEndpoint::admit_handshake(TimePoint now, const SocketAddress& address) {
  if (const auto entry = handshakes_.find(address); entry != handshakes_.end()) {
    Handshake& handshake = entry->second;
    // An unanswered dial has sent no cookie, so the peer cannot have yielded to it.
    if (!handshake.session->is_client() || handshake.session->is_unanswered_dial() ||
        handshake.session->get_peer_node_id() < context_.get_node_id()) {
      return true;
    }
    // If either node dials an outdated node ID, both may consider themselves the client.
    handshake.yield_time = std::min(handshake.yield_time, now + kSimultaneousDialInterval);
    return now >= handshake.yield_time;
  }
  const auto is_delayed = [&](const auto& entry) {
    const auto step = entry.second.running_step.lock();
    return step && now - step->start_time > kMaxStepDelay;
  };
  if (std::ranges::any_of(handshakes_, is_delayed)) return false;
  const auto is_inbound = [](const auto& entry) { return !entry.second.session->is_client(); };
  const std::size_t inbound_count = std::ranges::count_if(handshakes_, is_inbound);
  if (inbound_count < kMaxInboundHandshakeCount / 2) return true;
  return inbound_count < kMaxInboundHandshakeCount &&
         std::ranges::none_of(handshakes_, [&](const auto& entry) {
           return is_inbound(entry) &&
                  get_subnet_id(entry.first.ip_address) == get_subnet_id(address.ip_address);
         });
}

void DtlsEndpoint::start_handshake(TimePoint now, std::unique_ptr<DtlsSession> session,
                                   bool is_outbound) {
  const SocketAddress address = session->get_path().remote_address;
  handshakes_[address] = {std::move(session), now, is_outbound};
  next_deadline_ = std::min(next_deadline_, now);
}

void DtlsEndpoint::restart_dial(Handshake& handshake) {
  handshake.session = create_client_session(context_, *handshake.session);
}

void DtlsEndpoint::start_waiting_dial(TimePoint now, const Handshake& failed_handshake) {
  const DtlsSession& session = *failed_handshake.session;
  const NodeId& node_id = session.get_presented_node_id();
  if (node_id == session.get_peer_node_id() ||
      !failed_handshake.waiting_node_ids.contains(node_id)) {
    return;
  }
  const auto link_id = find_link(node_id);
  if (link_id && link_id != find_link(session.get_path().remote_address)) return;
  start_handshake(now, std::make_unique<DtlsSession>(context_, session.get_path(), node_id),
                  /*is_outbound=*/true);
}

bool DtlsEndpoint::handle_handshake_record(TimePoint now, const NetworkPath& path,
                                           const DtlsRecord& record) {
  const SocketAddress& address = path.remote_address;
  const auto entry = handshakes_.find(address);
  if (entry == handshakes_.end()) return false;
  Handshake& handshake = entry->second;
  if (!handshake.session->is_client() && record.handshake_type == DtlsHandshakeType::kServerHello) {
    handshakes_.erase(entry);  // Both dials have yielded, so neither handshake has a client.
    return false;
  }
  if (path.has_temporary_port != handshake.session->get_path().has_temporary_port) {
    // The first answer selects the port, because its cookie is valid only for that one.
    if (!handshake.session->is_unanswered_dial() ||
        record.handshake_type != DtlsHandshakeType::kHelloVerifyRequest)
      return false;
    handshake.session->set_path(
        {.remote_address = address, .has_temporary_port = path.has_temporary_port});
  }
  if (handshake.session->is_cookie_outdated(record)) restart_dial(handshake);
  if (!handshake.session->is_record_expected(record)) return false;
  // A server with several addresses sees one source address, and would mix two handshakes.
  if (handshake.session->is_client() && !handshake.was_answered &&
      has_answered_dial(now, handshake.session->get_peer_node_id())) {
    return false;
  }
  if (handshake.session->is_client() && !std::exchange(handshake.was_answered, true)) {
    handshake.start_time = now;
    silent_addresses_.erase(address);
  }
  advance_handshake(now, address, record);
  return true;
}

bool DtlsEndpoint::has_answered_dial(TimePoint now, const NodeId& node_id) const {
  return std::ranges::any_of(handshakes_, [&](const auto& entry) {
    const Handshake& handshake = entry.second;
    return handshake.was_answered && now - handshake.start_time < kSimultaneousDialInterval &&
           handshake.session->get_peer_node_id() == node_id;
  });
}

std::vector<NodeId> DtlsEndpoint::find_duplicate_node_ids(TimePoint now,
                                                          const SocketAddress& new_address) const {
  std::vector<NodeId> node_ids;
  for (const auto& [address, link_id] : link_ids_) {
    const Link& link = links_[get_link_index(link_id)];
    if (address != new_address && link.address_change_count >= 2 &&
        now - link.last_packet_time < kLiveLinkTimeout) {
      node_ids.push_back(link.session->get_peer_node_id());
    }
  }
  return node_ids;
}

void DtlsEndpoint::advance_handshake(TimePoint now, const SocketAddress& address,
                                     const DtlsRecord& record) {
  DtlsSession& session = *handshakes_.at(address).session;
  if (!session.is_client()) session.set_duplicate_node_ids(find_duplicate_node_ids(now, address));
  if (record.handshake_type == DtlsHandshakeType::kHelloVerifyRequest) {
    return complete_handshake_step(now, address,
                                   {.flight = session.compute_handshake_step(record)});
  }
  const auto step = std::make_shared<HandshakeStep>();
  step->start_time = now;
  step->record.assign(record.bytes.begin(), record.bytes.end());
  handshakes_.at(address).running_step = step;
  execute_step_(
      [&session, step] {
        ByteSpan bytes = step->record;
        step->flight =
            session.compute_handshake_step(take_dtls_record(bytes).value_or(DtlsRecord{}));
      },
      [this, address, step](TimePoint time) { complete_handshake_step(time, address, *step); });
}

void DtlsEndpoint::complete_handshake_step(TimePoint now, const SocketAddress& address,
                                           const HandshakeStep& step) {
  handshakes_.at(address).running_step.reset();
  DtlsSession& session = *handshakes_.at(address).session;
  for (const Bytes& datagram : step.flight) context_.send_datagram(session.get_path(), datagram);
  next_deadline_ = std::min(next_deadline_, now);
  if (session.get_state() == DtlsSession::State::kClosed) {
    const Handshake handshake = std::move(handshakes_.extract(address).mapped());
    report_handshake_failure(*handshake.session);
    start_waiting_dial(now, handshake);
  } else if (session.get_state() == DtlsSession::State::kEstablished) {
    Handshake handshake = std::move(handshakes_.extract(address).mapped());
    add_link(now, std::move(handshake.session), handshake.is_outbound);
  }
  for (const auto& [arrival_time, path, bytes] : step.waiting_records) {
    handle_datagram(now, arrival_time, path, bytes);
  }
}

void DtlsEndpoint::report_handshake_failure(const DtlsSession& session) {
  std::vector<LogField> fields = describe_session(session);
  if (session.is_unanswered_dial()) {
    logger_.write_limited_log(LogSeverity::kInfo, "peer does not answer", std::move(fields));
    return;
  }
  ++failed_handshake_count_;
  if (session.has_duplicate_key()) {
    ++duplicate_key_count_;
    fields.push_back({"node_id", to_hex(session.is_client() ? context_.get_node_id()
                                                            : session.get_peer_node_id())});
    fields.push_back({"remedy",
                      "on all but one of them, delete node.key, run `blockrelay init "
                      "--new-node-key` and restart"});
    return logger_.write_limited_log(LogSeverity::kWarning, "several nodes use one node.key",
                                     std::move(fields));
  }
  const std::string& reason = session.get_close_reason();
  fields.push_back({"reason", reason.empty() ? "timeout" : reason});
  logger_.write_limited_log(LogSeverity::kWarning, "handshake failed", std::move(fields));
}

void DtlsEndpoint::add_link(TimePoint now, std::unique_ptr<DtlsSession> session, bool is_outbound) {
  const SocketAddress address = session->get_path().remote_address;
  const bool was_any_id_accepted = session->get_peer_node_id() == kAnyNodeId;
  session->pin_peer_node_id();
  if (const auto link_id = find_link(address);
      link_id && link_id == find_link(session->get_peer_node_id())) {
    is_outbound = links_[get_link_index(*link_id)].is_outbound;
  }
  const PeerInfo peer{
      session->get_peer_node_id(), address.ip_address,  address.port,    is_outbound,
      session->get_wire_version(), was_any_id_accepted, address.is_tcp()};
  if (peer.node_id == context_.get_node_id()) return session->send_close_notify();
  std::erase_if(handshakes_, [&](const auto& entry) {
    const DtlsSession& dial = *entry.second.session;
    return dial.is_unanswered_dial() && dial.get_peer_node_id() == peer.node_id;
  });
  int address_change_count = 0;
  if (const auto link_id = find_link(peer.node_id); link_id && link_id != find_link(address)) {
    // Simultaneous dials over different addresses both complete. Each end keeps the same one.
    const Link& link = links_[get_link_index(*link_id)];
    const bool prefers_outbound = context_.get_node_id() < peer.node_id;
    if (now - link.start_time < kSimultaneousDialInterval &&
        link.session->is_client() == prefers_outbound && session->is_client() != prefers_outbound) {
      return session->send_close_notify();
    }
    const bool is_recent = now - link.start_time < kAddressChangeInterval;
    address_change_count = 1 + (is_recent ? link.address_change_count : 0);
  }
  std::set<SocketAddress> seed_addresses;
  if (const auto link_id = find_link(peer.node_id))
    seed_addresses = links_[get_link_index(*link_id)].seed_addresses;
  if (was_any_id_accepted) seed_addresses.insert({address.ip_address, address.port});
  for (const auto link_id : {find_link(peer.node_id), find_link(address)}) {
    if (link_id && links_[get_link_index(*link_id)].session)
      end_link(*link_id, "replaced by a new session");
  }

  const auto link = std::ranges::find_if(links_, [](const Link& link) { return !link.session; });
  if (link == links_.end()) return session->send_close_notify();
  std::vector<LogField> fields = describe_session(*session);
  fields.push_back({"node_id", to_hex(peer.node_id)});
  fields.push_back({"wire_version", std::to_string(peer.wire_version)});
  logger_.write_limited_log(LogSeverity::kInfo, "peer connected", std::move(fields));
  const LinkId link_id = link->link_id | (link - links_.begin());
  link_ids_.emplace_back(address, link_id);  // First, because only this step can fail.
  *link = {std::move(session), now, is_outbound, link_id};
  link->address_change_count = address_change_count;
  link->seed_addresses = std::move(seed_addresses);
  // The end that dialled is first, so that the two ends do not both start a handshake.
  link->renewal_use_count = max_key_use_count_ / 8 * (is_outbound ? 6 : 7);
  listener_.handle_link_up(link_id, peer);
}

std::unique_ptr<DtlsSession> DtlsEndpoint::remove_link(LinkId link_id) {
  Link& link = links_[get_link_index(link_id)];
  std::erase(link_ids_, std::pair(link.session->get_path().remote_address, link_id));
  link.link_id = get_next_generation(link_id);
  return std::move(link.session);
}

void DtlsEndpoint::end_link(LinkId link_id, std::string reason) {
  const auto session = remove_link(link_id);
  std::vector<LogField> fields = describe_session(*session);
  fields.push_back({"reason", std::move(reason)});
  logger_.write_limited_log(LogSeverity::kInfo, "peer disconnected", std::move(fields));
  listener_.handle_link_down(link_id);
}

TimePoint DtlsEndpoint::redial_due_links(TimePoint now) {
  TimePoint deadline = kNoDeadline;
  for (Link& link : links_) {
    if (!link.session) continue;
    deadline = std::min(deadline, try_udp_path(now, link));
    const std::uint64_t use_count = link.session->get_key_use_count();
    if (use_count >= max_key_use_count_) {
      link.session->send_close_notify();
      end_link(link.link_id, "the keys have reached their usage limit");
      continue;
    }
    if (use_count >= link.renewal_use_count) {
      link.renewal_use_count = std::min(use_count + max_key_use_count_ / 32, max_key_use_count_);
    } else if (now < link.redial_time) {
      deadline = std::min(deadline, link.redial_time);
      continue;
    }
    link.redial_time = kNoDeadline;
    if (const auto entry = handshakes_.find(link.session->get_path().remote_address);
        entry != handshakes_.end()) {
      entry->second.waiting_node_ids.insert(link.session->get_peer_node_id());
      continue;
    }
    start_handshake(now, create_client_session(context_, *link.session), link.is_outbound);
  }
  return deadline;
}

void DtlsEndpoint::handle_timeout(TimePoint now) {
  TimePoint deadline = redial_due_links(now);
  std::erase_if(handshakes_, [&](const auto& entry) {
    const Handshake& handshake = entry.second;
    DtlsSession& session = *handshake.session;
    if (!handshake.running_step.expired()) return false;
    const TimePoint expiry_time = handshake.start_time + kHandshakeTimeout;
    if (now < expiry_time) session.retransmit_expired_flight();
    if (now >= expiry_time || session.get_state() != DtlsSession::State::kHandshaking) {
      report_handshake_failure(session);
      return true;
    }
    deadline = std::min({deadline, expiry_time, session.get_retransmission_time(now)});
    return false;
  });
  next_deadline_ = deadline;
}

std::optional<LinkId> DtlsEndpoint::find_link(const SocketAddress& address) const {
  for (const auto& [link_address, link_id] : link_ids_) {
    if (link_address == address) return link_id;
  }
  return std::nullopt;
}

std::optional<LinkId> DtlsEndpoint::find_link(const NodeId& node_id) const {
  for (const auto& [address, link_id] : link_ids_) {
    if (links_[get_link_index(link_id)].session->get_peer_node_id() == node_id) return link_id;
  }
  return std::nullopt;
}

}  // namespace blockrelay
