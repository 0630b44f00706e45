// One identity of a party that tries to take over the links and address books of a DiscoveryMesh.
#pragma once

#include <algorithm>
#include <random>

#include "tests/peers_support/fake_peer_driver.h"

namespace blockrelay {

/// Dials two correct nodes per second, accepts and keeps every link, and reports only its party.
class SybilPeerManager final : public PeerManager {
 public:
  struct Options {
    NodeId node_id{};
    std::vector<AddressRecord> party, targets;
    std::uint64_t seed = 0;
    /// See MeshOptions::are_sybils_abusive.
    bool is_abusive = false;
    /// See MeshOptions::do_sybils_hide_identities.
    bool hides_identity = false;
  };

  SybilPeerManager(Options options, FakePeerDriver& driver)
      : options_(std::move(options)), driver_(driver), random_(options_.seed) {}

  Admission handle_link_up(TimePoint, LinkId link_id, const PeerInfo& peer) override {
    addresses_[link_id] = {peer.node_id, format_ip_address(peer.ip_address), peer.port};
    if (!peer.is_outbound || !options_.hides_identity)
      send_peer_message(driver_, link_id, {PeerMessage::Type::kAdvertisement});
    return Admission::kAccepted;
  }
  void handle_message(TimePoint, LinkId link_id, ByteSpan message) override {
    using enum PeerMessage::Type;
    const PeerMessage parsed = parse_peer_message(message);
    if (parsed.type == kRefusal && options_.is_abusive)
      send_peer_message(driver_, link_id, {kSlotRequest});
    if (parsed.type == kSlotReply && parsed.count > 0) granted_links_.push_back(link_id);
    if (parsed.type == kIntroduction && options_.is_abusive && !options_.party.empty()) {
      const AddressRecord& identity = options_.party[random_() % options_.party.size()];
      send_peer_message(driver_, link_id, {kOffer, {parsed.records[0], identity}});
    }
    if (parsed.type == kProbe && options_.is_abusive)
      send_peer_message(driver_, link_id, {kProbeReply, parsed.records});
    if (parsed.type == kOffer) driver_.dial_peer(to_peer_address(parsed.records[1]));
    if (parsed.type != kGetAddresses) return;
    PeerMessage reply{PeerMessage::Type::kAddresses};
    std::ranges::sample(options_.party, std::back_inserter(reply.records), kMaxAddressesPerMessage,
                        random_);
    send_peer_message(driver_, link_id, reply);
  }
  void handle_timeout(TimePoint now) override {
    deadline_ = now + 500ms;
    if (options_.is_abusive && !addresses_.empty()) {
      send_peer_message(driver_,
                        std::next(addresses_.begin(), random_() % addresses_.size())->first,
                        {PeerMessage::Type::kIntroduction, {{options_.node_id}}});
    }
    if (options_.targets.empty()) return;
    const AddressRecord& target = options_.targets[random_() % options_.targets.size()];
    driver_.dial_peer(to_peer_address(target));
  }
  TimePoint get_next_deadline() const override { return deadline_; }

  std::optional<DisconnectRequest> poll_disconnect() override {
    if (granted_links_.empty()) return std::nullopt;
    const LinkId link_id = granted_links_.back();
    granted_links_.pop_back();
    driver_.dial_peer(addresses_.at(link_id));
    return DisconnectRequest{link_id};
  }

  void handle_link_down(TimePoint, LinkId link_id) override { addresses_.erase(link_id); }
  void record_block_start(TimePoint) override {}
  void record_verified_block(TimePoint, const BlockPtr&) override {}
  void release_block(const BlockId&) override {}
  void record_delivery(TimePoint, LinkId) override {}
  bool handle_audit_reply(LinkId, ByteSpan) override { return false; }
  void record_local_block(TimePoint) override {}
  void ban_peer(TimePoint, const NodeId&, Duration) override {}
  bool is_banned(TimePoint, const NodeId&) const override { return false; }
  void add_peer(TimePoint, const PeerAddress&) override {}
  bool remove_peer(TimePoint, const NodeId&) override { return false; }
  std::vector<PeerAddress> get_configured_peers() const override { return {}; }
  bool has_known_peers() const override { return true; }
  std::optional<Bytes> poll_address_book(TimePoint) override { return std::nullopt; }
  void load_address_book(ByteSpan) override {}

 private:
  Options options_;
  FakePeerDriver& driver_;
  std::mt19937_64 random_;
  std::map<LinkId, PeerAddress> addresses_;
  std::vector<LinkId> granted_links_;
  TimePoint deadline_ = kDistantPast;
};

}  // namespace blockrelay
