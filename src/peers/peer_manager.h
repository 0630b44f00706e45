// Decides which peers a node dials, accepts and disconnects.
#pragma once

#include "block/block.h"
#include "peers/connector.h"

namespace blockrelay {

constexpr std::size_t kMaxInboundPeerLimit = kMaxLinkCount / 2;

struct PeerManagerConfig {
  NodeId local_node_id{};
  /// Redialled for ever, and exempt from the limits below.
  std::vector<PeerAddress> configured_peers;
  /// Asked for addresses, and otherwise treated like any discovered node. Requires discovery.
  std::vector<PeerAddress> seeds;
  /// If false, only configured peers are dialled. Inbound peers are still accepted, and do not
  /// pass this node's address on.
  bool is_discovery_enabled = true;
  /// Disables discovery, and refuses every peer that is not configured.
  bool is_private = false;
  /// The address that peers pass on instead of the one that they observe. The host must be an IP
  /// literal, and the port must not be 0. Unused without discovery.
  std::optional<HostPort> advertised_address;
  /// The limit of inbound peers that are not configured, at most kMaxInboundPeerLimit. The default
  /// is kMaxInboundPeerLimit without discovery, and else what the outbound slots leave of
  /// max_peer_count. A larger value raises max_peer_count accordingly.
  std::optional<std::size_t> max_inbound_peer_count;
  /// Discovery dials until the node has this many links.
  std::size_t min_peer_count = 8;
  /// With discovery, further inbound peers only receive addresses.
  std::size_t max_peer_count = 12;
  /// Outbound links that are chosen for their RTT instead of at random (journal/discovery.md).
  std::size_t low_latency_slot_count = 2;
  /// Further such links, beyond max_peer_count, of a recent producer in a large network.
  std::size_t producer_slot_count = 6;
  std::uint64_t random_seed = 0;
  /// See PeerManager::end_start.
  bool waits_for_start = false;
};

/// kNat includes a firewall. Behind kSymmetricNat, and with kTcp, a node can connect only to public
/// nodes.
enum class Reachability : std::uint8_t { kUnknown, kPublic, kNat, kSymmetricNat, kTcp };
inline constexpr std::array kReachabilityNames{"unknown", "public", "nat", "symmetric_nat", "tcp"};

/// A link that the owner must now close in its usual way, including handle_link_down.
struct DisconnectRequest {
  LinkId link_id = 0;
  /// A string literal.
  std::string_view reason;
};

/// Sans-I/O. After each call, the owner calls poll_disconnect until it returns std::nullopt, and
/// sets a timer for get_next_deadline(). The first deadline has already expired.
class PeerManager {
 public:
  /// kExchangeOnly: the peer is refused, or was dialled only for addresses. The link carries only
  /// kPeers messages, the owner ignores all its other input, and poll_disconnect returns it within
  /// a few seconds.
  enum class Admission : std::uint8_t { kAccepted, kExchangeOnly };

  virtual ~PeerManager() = default;

  /// Call after Transport::add_link. A link that replaces one with the same node ID and address, as
  /// a key renewal does, keeps that link's slot and history.
  [[nodiscard]] virtual Admission handle_link_up(TimePoint now, LinkId link_id,
                                                 const PeerInfo& peer) = 0;
  /// Call for every link's end, whichever side closed it.
  virtual void handle_link_down(TimePoint now, LinkId link_id) = 0;
  /// The link keeps the network group of its handshake.
  virtual void handle_address_change(LinkId, const IpAddress&, std::uint16_t /*port*/) {}
  virtual void handle_probe(const IpAddress&, std::uint16_t /*port*/) {}
  virtual Reachability get_reachability() const { return Reachability::kUnknown; }
  /// Takes a whole message of MessageGroup::kPeers. Throws InputError if it is malformed.
  virtual void handle_message(TimePoint now, LinkId link_id, ByteSpan message) = 0;
  virtual void handle_timeout(TimePoint now) = 0;
  [[nodiscard]] virtual std::optional<DisconnectRequest> poll_disconnect() = 0;
  virtual TimePoint get_next_deadline() const = 0;

  /// Call once the node has caught up. Until then, at most for 90 s, a node with waits_for_start
  /// closes no link by choice. Rationale: each closed link prolongs the start at both ends.
  virtual void end_start() {}
  /// Call when this node starts to assemble a block, so that links stay open during its transfer.
  virtual void record_block_start(TimePoint now) = 0;
  /// Call for each received or local block. Every peer must then supply data of a recent block, or
  /// lose its slot unless it is configured.
  virtual void record_verified_block(TimePoint now, const BlockPtr& block) = 0;
  /// Call when the node stops serving the block from memory. No audit asks for it any more.
  virtual void release_block(const BlockId& block_id) = 0;
  /// Call when the peer has supplied authenticated data that this node lacked.
  virtual void record_delivery(TimePoint now, LinkId link_id) = 0;
  /// Takes a whole message of MessageGroup::kFetch. Returns false unless it answers a request of
  /// this object. Throws InputError if it is malformed.
  [[nodiscard]] virtual bool handle_audit_reply(LinkId link_id, ByteSpan message) = 0;
  /// Call when this node streams a block of its own.
  virtual void record_local_block(TimePoint now) = 0;
  /// Disconnects the node, and neither dials nor accepts it for duration, even if it is configured.
  virtual void ban_peer(TimePoint now, const NodeId& node_id, Duration duration) = 0;
  virtual bool is_banned(TimePoint now, const NodeId& node_id) const = 0;

  /// Adds a configured peer or replaces its addresses, and ends its ban. Throws InputError for the
  /// local node ID or if there are too many configured peers.
  virtual void add_peer(TimePoint now, const PeerAddress& address) = 0;
  /// Disconnects and forgets the node. Returns false if it was neither configured nor connected.
  virtual bool remove_peer(TimePoint now, const NodeId& node_id) = 0;
  virtual std::vector<PeerAddress> get_configured_peers() const = 0;
  /// Returns true if the node is a configured peer that has refused this one, which has discovery.
  virtual bool has_refused(const NodeId& /*node_id*/) const { return false; }
  /// Returns true if there is any address to dial.
  virtual bool has_known_peers() const = 0;

  /// Returns the serialized address book if it has changed and a save is due. The owner saves it.
  [[nodiscard]] virtual std::optional<Bytes> poll_address_book(TimePoint now) = 0;
  /// Restores a saved address book. Throws InputError, and changes nothing, if it is malformed.
  virtual void load_address_book(ByteSpan serialized_book) = 0;
};

/// transport and connector must outlive the result.
std::unique_ptr<PeerManager> create_peer_manager(const PeerManagerConfig& config,
                                                 Transport& transport, Connector& connector);

}  // namespace blockrelay
