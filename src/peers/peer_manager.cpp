#include "peers/peer_manager.h"

#include <utility>

#include "peers/ban_list.h"
#include "peers/configured_peers.h"
#include "peers/introducer.h"
#include "peers/peer_message.h"
#include "peers/reserve_slots.h"
#include "peers/seed_dialer.h"
#include "peers/tcp_fallback.h"

namespace blockrelay {
namespace {

/// Allows several retransmissions of the refusal, after which the peer closes the link itself.
constexpr Duration kExchangeTimeout = 2s;
/// Leaves link indexes for the peers.
constexpr std::size_t kMaxExchangeLinkCount = kMaxLinkCount / 4;
/// Trades the time to take a freed slot against handshakes with a full node.
constexpr Duration kRedialDelayAfterRefusal = 30s;
/// 8,000 nodes that no longer need their common seed cost it 13 handshakes per second.
constexpr Duration kFullSeedRedialDelay = 10min;
/// A node with this many peers, in several subnets, gets its addresses from those.
constexpr std::size_t kMinPeerCountWithoutSeed = 3;
/// A peer that closes a link this early, and without a refusal, is overloaded. A redial at once
/// would keep it so.
constexpr Duration kMaxOverloadedLinkAge = 1s;
constexpr Duration kOverloadedPeerRedialDelay = 5s;
/// Prevents a dial loop with a discovered peer that closes every link at once.
constexpr Duration kRedialDelayAfterLinkDown = 1s;
/// Trades the time to replace an unusable link, and to audit a peer, against wake-ups.
constexpr Duration kLinkCheckInterval = 1s;
/// A path's MTU seldom changes, and discovery has other addresses.
constexpr Duration kUnusablePathRedialDelay = 10min;
/// By then, a refused node has filled its slots, or has found that it is behind a NAT.
constexpr Duration kRefusedAddressLifetime = 10s;
/// Limits the replies to one peer to 1.6 kB/s.
constexpr Duration kMinAddressReplyInterval = 1s;
/// A peer that does not acknowledge its replies gets no more.
constexpr std::size_t kMaxBacklogForAddressReply = 64 << 10;
/// Trades the addresses that a crash loses against index transactions.
constexpr Duration kAddressBookSaveInterval = 30s;

/// Producers use other nodes' inbound slots. These two trade a producer's latency against the share
/// of slots that all recent producers take: at one block per minute, at most a fifth.
constexpr Duration kProducerSlotDuration = 30min;
constexpr std::size_t kMinEntryCountForProducerSlots = 128;

/// Applies the settings that others imply.
PeerManagerConfig normalize_config(PeerManagerConfig config) {
  config.is_discovery_enabled &= !config.is_private;
  if (!config.is_discovery_enabled && !config.seeds.empty()) {
    throw InputError("seed requires discovery: use peer together with no_discovery or private");
  }
  if (const auto limit = config.max_inbound_peer_count) {
    check_range("max_inbound_peer_count", *limit, 0, kMaxInboundPeerLimit);
    config.max_peer_count =
        std::max(config.max_peer_count, *limit + get_outbound_slot_count(config));
  }
  return config;
}

PeerMessage make_advertisement(const PeerManagerConfig& config) {
  PeerMessage message{PeerMessage::Type::kAdvertisement};
  if (const auto& address = config.advertised_address) {
    const auto ip_address = parse_ip_address(address->host);
    if (!ip_address || address->port == 0) {
      throw InputError("advertised_address=" + format_host_port(address->host, address->port) +
                       " must be an IP address with a port above 0");
    }
    message.records.push_back({config.local_node_id, *ip_address, address->port});
  }
  return message;
}

class DefaultPeerManager final : public PeerManager {
 public:
  DefaultPeerManager(const PeerManagerConfig& config, Transport& transport, Connector& connector)
      : config_(normalize_config(config)),
        transport_(transport),
        tcp_fallback_(connector, peers_),
        book_(config.random_seed) {
    for (const PeerAddress& address : config.configured_peers) {
      // Operators give all their nodes one list of peers.
      if (address.node_id != config.local_node_id) configured_peers_.add_address(address, false);
    }
    if (!config_.is_discovery_enabled) return;
    const auto dial_filter = [this](TimePoint now, const NodeId& node_id) {
      return node_id != config_.local_node_id && !configured_peers_.contains_peer(node_id) &&
             !bans_.is_banned(now, node_id);
    };
    discovery_ = std::make_unique<Discovery>(config_, dial_filter, peers_, book_, slots_, ranker_,
                                             transport, connector_);
    tester_ = std::make_unique<ReachabilityTester>(config_, peers_, walks_, transport, connector_);
    introducer_ = std::make_unique<Introducer>(config_, dial_filter, peers_, slots_, *discovery_,
                                               *tester_, walks_, connector_);
  }

  Admission handle_link_up(TimePoint now, LinkId link_id, const PeerInfo& info) override {
    const AddressRecord address{info.node_id, info.ip_address, info.port};
    std::optional<ManagedPeer> peer = take_replaced_peer(now, address);
    if (!peer) peer = admit_peer(now, address, info);
    peer->wire_version = info.wire_version;
    peer->is_tcp = info.is_tcp;
    tcp_fallback_.handle_link_up(info);
    connector_.remove_attempt(address);
    peers_.add_peer(link_id, *peer);
    const PeerRole role = peer->role;
    if (role != PeerRole::kExchangeOnly) configured_peers_.cancel_deferral(now, info.node_id);
    configured_peers_.set_connected(info.node_id, true);
    configured_peers_.set_refused(info.node_id, false);
    update_redial_backoff();
    // The node may have been restarted without discovery.
    book_.set_audience(info.node_id, Audience::kNobody);
    book_.confirm_group(address);
    if (info.is_outbound && !peer->was_introduced) book_.record_dial_success(address);
    if (discovery_) discovery_->remove_lost_peer(info.node_id);
    // The answer to a request for addresses shows whether the other end has accepted the link.
    transport_.set_link_provisional(
        link_id, role == PeerRole::kExchangeOnly ||
                     (discovery_ && !peer->has_inbound_role() && peer->connect_time == now));
    if (role == PeerRole::kExchangeOnly) {
      start_exchange(now, link_id);
      return Admission::kExchangeOnly;
    }
    if (discovery_) send_peer_message(transport_, link_id, advertisement_);
    if (discovery_ && !peer->has_inbound_role()) discovery_->request_addresses(link_id);
    if (tester_) tester_->handle_link_up(now, peers_.get_peer(link_id));
    if (introducer_) introducer_->handle_peer_change(now);
    link_check_time_ = std::min(link_check_time_, now + kLinkCheckInterval);
    return Admission::kAccepted;
  }

  void handle_link_down(TimePoint now, LinkId link_id) override {
    const NodeId node_id = peers_.get_peer(link_id).address.node_id;
    if (discovery_) discovery_->handle_link_down(now, peers_.get_peer(link_id));
    last_removed_peer_ = peers_.get_peer(link_id);
    last_removal_time_ = now;
    connector_.add_contact(last_removed_peer_->address);
    if (introducer_ && last_removed_peer_->has_occupied_slot) introducer_->handle_peer_change(now);
    peers_.remove_peer(link_id);
    configured_peers_.set_connected(node_id, false);
    update_redial_backoff();
    if (last_removed_peer_->is_address_request_pending &&
        now - last_removed_peer_->connect_time < kMaxOverloadedLinkAge) {
      configured_peers_.defer_dial(
          node_id, now + (needs_seed() ? kOverloadedPeerRedialDelay : kRedialDelayAfterRefusal));
    }
    book_.defer_dial(node_id, now + kRedialDelayAfterLinkDown);
    if (last_removed_peer_->redial_role) configured_peers_.cancel_deferral(now, node_id);
    if (transport_.get_link_statistics(link_id).is_unusable) {
      configured_peers_.defer_dial(node_id, now + kRedialDelayAfterRefusal);
      book_.defer_dial(node_id, now + kUnusablePathRedialDelay);
    }
  }

  void handle_address_change(LinkId link_id, const IpAddress& ip_address,
                             std::uint16_t port) override {
    ManagedPeer& peer = peers_.get_peer(link_id);
    peer.address = {peer.address.node_id, ip_address, port};
    peer.is_tcp = false;
    tcp_fallback_.record_udp_answer(ip_address);
    if (std::exchange(peer.awaits_udp_address, false) && peer.is_accepted())
      book_.add_address(peer.address, Origin::kInboundLink, peer.group);
  }

  void handle_probe(const IpAddress& ip_address, std::uint16_t port) override {
    if (tester_) tester_->handle_probe(ip_address, port);
  }

  Reachability get_reachability() const override {
    if (tester_) return tester_->get_reachability();
    return peers_.depends_on_tcp() ? Reachability::kTcp : Reachability::kUnknown;
  }

  void handle_message(TimePoint now, LinkId link_id, ByteSpan bytes) override {
    ManagedPeer& peer = peers_.get_peer(link_id);
    const PeerMessage message = parse_peer_message(bytes, peer.wire_version);
    switch (message.type) {
      case PeerMessage::Type::kGetAddresses:
        if (peer.is_accepted()) send_addresses(now, link_id);
        return;
      case PeerMessage::Type::kAdvertisement:
        return add_advertised_address(now, peer, message.records);
      case PeerMessage::Type::kAddresses:
      case PeerMessage::Type::kRefusal:
        return handle_address_list(now, peer, message);
      case PeerMessage::Type::kSlotRequest:
        if (!is_banned(now, peer.address.node_id))
          reserve_.handle_request(now, peer, message.count);
        return;
      case PeerMessage::Type::kSlotReply:
        return reserve_.handle_reply(now, peer, message.count > 0);
      case PeerMessage::Type::kIntroduction:
        if (introducer_) introducer_->handle_introduction(now, peer, message);
        return;
      case PeerMessage::Type::kOffer:
        if (introducer_) introducer_->handle_offer(now, peer, message);
        return;
      case PeerMessage::Type::kProbe:
        if (tester_) tester_->handle_walk(now, peer, message);
        return;
      case PeerMessage::Type::kProbeReply:
        if (tester_) tester_->handle_reply(now, peer, message);
        return;
      case PeerMessage::Type::kUnreachable:
        reserve_.record_unreachable_peer(now, peer.group);
        peer.awaits_udp_address = false;
        return book_.mark_unreachable(peer.address.node_id);
    }
  }

  void handle_timeout(TimePoint now) override {
    if (producer_end_time_ <= now) {
      producer_end_time_ = kNoDeadline;
      config_.low_latency_slot_count -= config_.producer_slot_count;
      config_.max_peer_count -= config_.producer_slot_count;
    }
    connector_.advance_time(now);
    tcp_fallback_.advance_time(now);
    slots_.begin_start(now);
    configured_peers_.dial_due_peers(now, connector_);
    seeds_.dial_due_seed(now, connector_);
    if (discovery_) discovery_->handle_timeout(now);
    if (tester_) tester_->handle_timeout(now);
    if (introducer_) introducer_->handle_timeout(now);
    if (link_check_time_ <= now) check_links(now);
    if (exchange_deadline_ <= now) close_expired_exchanges(now);
  }

  std::optional<DisconnectRequest> poll_disconnect() override { return peers_.poll_disconnect(); }

  TimePoint get_next_deadline() const override {
    return std::min({configured_peers_.get_next_deadline(), exchange_deadline_, link_check_time_,
                     seeds_.get_next_deadline(),
                     discovery_ ? discovery_->get_next_deadline() : kNoDeadline,
                     tester_ ? tester_->get_next_deadline() : kNoDeadline,
                     introducer_ ? introducer_->get_next_deadline() : kNoDeadline});
  }

  void end_start() override { slots_.end_start(); }
  void record_block_start(TimePoint now) override { slots_.record_block_start(now); }

  void record_verified_block(TimePoint now, const BlockPtr& block) override {
    slots_.record_verified_block(now);
    auditor_.add_block(block);
    for (auto& [link_id, peer] : peers_) auditor_.start_audit(now, peer.audit);
  }

  void release_block(const BlockId& block_id) override {
    auditor_.remove_block(block_id);
    if (auditor_.has_samples()) return;
    for (auto& [link_id, peer] : peers_) peer.audit.start_time = kNoDeadline;
  }

  void record_delivery(TimePoint now, LinkId link_id) override {
    ManagedPeer& peer = peers_.get_peer(link_id);
    peer.last_delivery_time = now;
    peer.audit.mark_passed();
  }

  bool handle_audit_reply(LinkId link_id, ByteSpan message) override {
    return PeerAuditor::handle_reply(peers_.get_peer(link_id).audit, message);
  }

  void record_local_block(TimePoint now) override {
    if (!discovery_ || book_.get_entry_count() < kMinEntryCountForProducerSlots) return;
    if (std::exchange(producer_end_time_, now + kProducerSlotDuration) != kNoDeadline) return;
    config_.low_latency_slot_count += config_.producer_slot_count;
    config_.max_peer_count += config_.producer_slot_count;
    discovery_->restart_trials();
  }

  void ban_peer(TimePoint now, const NodeId& node_id, Duration duration) override {
    bans_.add_ban(node_id, now + duration);
    configured_peers_.defer_dial(node_id, now + duration);
    book_.remove_address(node_id);
    if (auto* peer = peers_.find_peer(node_id))
      peers_.request_disconnect(*peer, "the peer is banned");
  }

  bool is_banned(TimePoint now, const NodeId& node_id) const override {
    return bans_.is_banned(now, node_id);
  }

  void add_peer(TimePoint, const PeerAddress& address) override {
    if (address.node_id == config_.local_node_id) {
      throw InputError("node_id=" + to_hex(address.node_id) + " is this node's own ID");
    }
    ManagedPeer* const peer = peers_.find_peer(address.node_id);
    configured_peers_.remove_peer(address.node_id);
    configured_peers_.add_address(address, peer != nullptr);
    bans_.remove_ban(address.node_id);
    if (peer && peer->is_accepted()) peer->role = PeerRole::kConfigured;
  }

  bool remove_peer(TimePoint, const NodeId& node_id) override {
    book_.remove_address(node_id);
    if (discovery_) discovery_->remove_lost_peer(node_id);
    ManagedPeer* const peer = peers_.find_peer(node_id);
    if (peer) peers_.request_disconnect(*peer, "the peer was removed");
    return configured_peers_.remove_peer(node_id) || peer != nullptr;
  }

  std::vector<PeerAddress> get_configured_peers() const override {
    return configured_peers_.get_addresses();
  }

  bool has_refused(const NodeId& node_id) const override {
    return discovery_ && configured_peers_.has_refused(node_id);
  }

  bool has_known_peers() const override {
    return !configured_peers_.is_empty() || !seeds_.is_empty() || (discovery_ && !book_.is_empty());
  }

  std::optional<Bytes> poll_address_book(TimePoint now) override {
    if (!discovery_ || now < next_save_time_) return std::nullopt;
    std::optional<Bytes> serialized_book = book_.serialize_changes();
    if (serialized_book) {
      next_save_time_ = now + save_interval_;
      save_interval_ = std::min(2 * save_interval_, kAddressBookSaveInterval);
    }
    return serialized_book;
  }

  void load_address_book(ByteSpan serialized_book) override {
    book_.load_entries(serialized_book);
    has_trusted_addresses_ = !book_.is_empty();
  }

 private:
  using Audience = AddressBook::Audience;
  using Origin = AddressBook::Origin;

  /// A node that discovers its peers needs its seeds urgently only while it has no link.
  void update_redial_backoff() {
    configured_peers_.set_backoff_enabled(discovery_ && !peers_.empty());
    seeds_.set_urgent(peers_.count_accepted_peers() < kMinPeerCountWithoutSeed);
  }

  bool needs_seed() const {
    return peers_.count_accepted_peers() < kMinPeerCountWithoutSeed || slots_.count_groups() < 2;
  }

  /// Returns the accepted peer whose link a new link from address replaces, if there is one.
  std::optional<ManagedPeer> take_replaced_peer(TimePoint now, const AddressRecord& address) {
    auto peer = std::exchange(last_removed_peer_, std::nullopt);
    if (!peer || last_removal_time_ != now || peer->address != address || !peer->is_accepted()) {
      return std::nullopt;
    }
    peer->has_advertised = false;
    peer->audit.requested_sample.reset();
    return peer;
  }

  ManagedPeer admit_peer(TimePoint now, const AddressRecord& address, const PeerInfo& info) {
    ManagedPeer peer{.address = address, .is_outbound = info.is_outbound, .connect_time = now};
    peer.is_tcp = info.is_tcp;
    peer.is_slot_borrowed = reserve_.take_received_grant(now, address.node_id);
    peer.was_introduced = introducer_ && introducer_->finish_introduction(address);
    peer.is_seed = seeds_.is_seed_link(info);
    peer.was_group_penalized =
        (!peer.is_outbound || peer.was_introduced) && slots_.is_penalized_group(now, peer.group);
    peer.role = choose_role(now, peer);
    peer.has_occupied_slot = peer.is_accepted();
    auditor_.start_audit(now, peer.audit);
    return peer;
  }

  PeerRole choose_role(TimePoint now, ManagedPeer& peer) {
    const AddressRecord& address = peer.address;
    const bool has_reserve_slot = reserve_.claim_slot(now, peer);
    if (is_banned(now, address.node_id)) return PeerRole::kExchangeOnly;
    if (configured_peers_.contains_peer(address.node_id)) return PeerRole::kConfigured;
    if (discovery_) {
      std::optional<PeerRole> dialled_role = discovery_->finish_dial(peer);
      if (!dialled_role && peer.is_seed) dialled_role = discovery_->choose_seed_role();
      if (dialled_role) {
        const bool has_slot =
            *dialled_role != PeerRole::kExchangeOnly && slots_.make_room_in_group(now, peer.group);
        return has_slot ? *dialled_role : PeerRole::kExchangeOnly;
      }
      if (peer.was_introduced) {
        return introducer_->has_free_slot(now, peer) ? PeerRole::kInbound : PeerRole::kExchangeOnly;
      }
    } else if (config_.is_private || peer.is_outbound) {
      // An outbound link belongs to a peer that was removed during the handshake.
      return PeerRole::kExchangeOnly;
    }
    if (peer.is_tcp && !slots_.admits_tcp_peer(address))
      return has_reserve_slot ? PeerRole::kReserve : PeerRole::kExchangeOnly;
    const std::uint64_t group = get_network_group(address);
    const std::size_t dial_count = discovery_ ? discovery_->count_slot_dials() : 0;
    if (slots_.has_inbound_slot(now, group, dial_count)) {
      if (!slots_.admits_rank(now, address) && !has_reserve_slot) return PeerRole::kExchangeOnly;
    } else {
      if (!slots_.evict_for_newcomer(now, address))
        return has_reserve_slot ? PeerRole::kReserve : PeerRole::kExchangeOnly;
      peer.has_evicted_peer = true;
    }
    return PeerRole::kInbound;
  }

  void start_exchange(TimePoint now, LinkId link_id) {
    ManagedPeer& peer = peers_.get_peer(link_id);
    exchange_deadline_ = std::min(exchange_deadline_, now + kExchangeTimeout);
    if (discovery_ && peer.is_outbound && !is_banned(now, peer.address.node_id)) {
      return discovery_->request_addresses(link_id);
    }
    close_excess_exchange(peer);
    if (peer.role == PeerRole::kClosing) return;
    PeerMessage message{PeerMessage::Type::kRefusal};
    if (!config_.is_private && !is_banned(now, peer.address.node_id)) {
      book_.expire_audiences(now);
      message.records = list_addresses(peer, Audience::kRefusedNodes);
    }
    send_peer_message(transport_, link_id, message);
  }

  /// The oldest link whose refusal has been sent makes room for newcomer, one of its own group
  /// if possible. Rationale: a handshake
  /// that yields no addresses is repeated, which would keep a busy seed overloaded.
  void close_excess_exchange(ManagedPeer& newcomer) {
    if (peers_.count_peers(PeerRole::kExchangeOnly) <= kMaxExchangeLinkCount) return;
    const auto get_priority = [&](const ManagedPeer& peer) {
      return std::tuple(&peer == &newcomer, peer.group != newcomer.group, peer.connect_time);
    };
    ManagedPeer* oldest_peer = &newcomer;
    for (auto& [link_id, peer] : peers_) {
      if (peer.role == PeerRole::kExchangeOnly && !peer.is_outbound &&
          peer.connect_time < newcomer.connect_time &&
          get_priority(peer) < get_priority(*oldest_peer) &&
          transport_.get_unsent_bytes(link_id, Channel::kControl) == 0) {
        oldest_peer = &peer;
      }
    }
    peers_.request_disconnect(*oldest_peer, "too many refused links");
  }

  void close_expired_exchanges(TimePoint now) {
    exchange_deadline_ = kNoDeadline;
    for (auto& [link_id, peer] : peers_) {
      if (peer.role != PeerRole::kExchangeOnly) continue;
      const TimePoint deadline = peer.connect_time + kExchangeTimeout;
      if (deadline <= now) {
        peers_.request_disconnect(peer, "the link was refused");
      } else {
        exchange_deadline_ = std::min(exchange_deadline_, deadline);
      }
    }
  }

  /// The last record tells the recipient its own address, which its link ranks depend on.
  std::vector<AddressRecord> list_addresses(const ManagedPeer& recipient, Audience audience) {
    std::vector<AddressRecord> records = book_.sample_addresses(recipient.address, audience);
    if (get_address_scope(recipient.address.ip_address) == AddressScope::kPublic)
      records.push_back(recipient.address);
    return records;
  }

  void send_addresses(TimePoint now, LinkId link_id) {
    ManagedPeer& peer = peers_.get_peer(link_id);
    if (now - peer.last_address_reply_time < kMinAddressReplyInterval ||
        transport_.get_queued_bytes(link_id, Channel::kControl) > kMaxBacklogForAddressReply) {
      return;
    }
    peer.last_address_reply_time = now;
    send_peer_message(transport_, link_id,
                      {PeerMessage::Type::kAddresses, list_addresses(peer, Audience::kPeers)});
  }

  /// A refused link costs its sender nothing, so its address is not gossiped. Only other refused
  /// nodes learn it, because they need a node with free slots (journal/discovery.md).
  void add_advertised_address(TimePoint now, ManagedPeer& peer,
                              std::span<const AddressRecord> records) {
    if (std::exchange(peer.has_advertised, true) || is_banned(now, peer.address.node_id)) return;
    const AddressRecord record = records.empty() ? peer.address : records.front();
    if (record.node_id != peer.address.node_id ||
        !is_address_permitted(record, peer.address.ip_address)) {
      return;
    }
    const Origin origin =
        peer.is_outbound && record == peer.address ? Origin::kOutboundLink : Origin::kInboundLink;
    book_.add_address(record, peer.is_accepted() ? origin : Origin::kReported, peer.group);
    book_.confirm_group(peer.address);
    if (!peer.is_accepted())
      book_.set_audience(record.node_id, Audience::kRefusedNodes, now + kRefusedAddressLifetime);
    peer.awaits_udp_address = peer.is_tcp && !peer.is_outbound && records.empty();
    if (peer.was_introduced || peer.awaits_udp_address) book_.mark_unreachable(record.node_id);
  }

  void handle_address_list(TimePoint now, ManagedPeer& peer, const PeerMessage& message) {
    if (std::exchange(peer.is_address_request_pending, false)) {
      const bool has_other_nodes = add_reported_addresses(now, peer, message.records);
      if (peer.is_trial)
        discovery_->finish_trial(now, peer, message.type == PeerMessage::Type::kRefusal);
      if (peer.is_seed) seeds_.record_answer(now);
      // Until now, every address came from nodes that dialled this one, and they may be one party.
      if ((peer.role == PeerRole::kConfigured || peer.is_seed) && has_other_nodes &&
          !std::exchange(has_trusted_addresses_, true) &&
          peers_.count_accepted_peers() > config_.min_peer_count) {
        discovery_->replace_outbound_links(now);
      }
      if (peer.is_accepted()) {
        transport_.set_link_provisional(peer.link_id, message.type == PeerMessage::Type::kRefusal);
        discovery_->schedule_update(now);
      } else {
        if (peer.is_seed) discovery_->schedule_update(now);
        peers_.request_disconnect(peer, "the address exchange is complete");
      }
    }
    if (message.type == PeerMessage::Type::kRefusal && peer.is_accepted()) {
      if (discovery_) discovery_->record_refusal(peer.role);
      Duration delay = kRedialDelayAfterRefusal;
      if (discovery_ && book_.is_empty()) delay = kRedialDelayAfterLinkDown;
      if (reserve_.request_slot(now, peer)) {
        peer.role = PeerRole::kExchangeOnly;
        exchange_deadline_ = std::min(exchange_deadline_, peer.connect_time + kExchangeTimeout);
      } else {
        peers_.request_disconnect(peer, "the peer refused the link");
      }
      if (discovery_ && !needs_seed()) delay = kFullSeedRedialDelay;
      configured_peers_.defer_dial(peer.address.node_id, now + delay);
      configured_peers_.set_refused(peer.address.node_id, true);
      book_.defer_dial(peer.address.node_id, now + kRedialDelayAfterRefusal);
    }
  }

  void check_links(TimePoint now) {
    link_check_time_ = peers_.empty() ? kNoDeadline : now + kLinkCheckInterval;
    for (auto& [link_id, peer] : peers_) {
      if (peer.is_accepted() && transport_.get_link_statistics(link_id).is_unusable) {
        peers_.request_disconnect(peer,
                                  "the path drops full-size packets; it needs an MTU of 1,280 B");
      }
      if (peer.is_replaceable()) auditor_.advance_audit(now, link_id, peer.audit);
    }
  }

  /// Returns true if any record is a permitted address of another node.
  bool add_reported_addresses(TimePoint now, const ManagedPeer& source,
                              std::span<const AddressRecord> records) {
    const bool is_new_link = now - source.connect_time < kExchangeTimeout;
    bool has_other_nodes = false;
    for (const AddressRecord& record : records) {
      if (record.node_id == config_.local_node_id) {
        if (!source.is_outbound && source.role != PeerRole::kConfigured) continue;
        ranker_.add_observation(source.address, record.ip_address);
        if (is_new_link && !source.is_tcp) tester_->add_observation(now, source.address, record);
      } else if (is_address_permitted(record, source.address.ip_address)) {
        book_.add_address(record, Origin::kReported, source.group);
        has_other_nodes = true;
      }
    }
    return has_other_nodes;
  }

  PeerManagerConfig config_;
  Transport& transport_;
  ManagedPeerTable peers_;
  TcpFallback tcp_fallback_;
  ContactLog connector_{tcp_fallback_};
  std::optional<ManagedPeer> last_removed_peer_;
  TimePoint last_removal_time_ = kDistantPast;
  ConfiguredPeers configured_peers_;
  SeedDialer seeds_{config_.seeds, config_.local_node_id, config_.random_seed + 2};
  BanList bans_;
  WalkRouter walks_{config_, peers_, transport_};
  /// These three are null if discovery is disabled.
  std::unique_ptr<Discovery> discovery_;
  std::unique_ptr<ReachabilityTester> tester_;
  std::unique_ptr<Introducer> introducer_;
  TimePoint exchange_deadline_ = kNoDeadline;
  TimePoint link_check_time_ = kNoDeadline;
  TimePoint producer_end_time_ = kNoDeadline;
  /// The book has entries from a configured peer, a seed or an earlier run.
  bool has_trusted_addresses_ = false;
  TimePoint next_save_time_ = kDistantPast;
  /// Short at first, when the book grows fastest.
  Duration save_interval_ = 1s;
  AddressBook book_;
  LinkRanker ranker_{config_.local_node_id};
  SlotPolicy slots_{config_, peers_, book_, ranker_};
  ReserveSlots reserve_{config_, peers_, slots_, book_, ranker_, transport_};
  PeerAuditor auditor_{transport_, config_.random_seed + 1};
  PeerMessage advertisement_ = make_advertisement(config_);
};

}  // namespace

std::unique_ptr<PeerManager> create_peer_manager(const PeerManagerConfig& config,
                                                 Transport& transport, Connector& connector) {
  return std::make_unique<DefaultPeerManager>(config, transport, connector);
}

}  // namespace blockrelay
