// Peer managers that discover each other in virtual time, from node 0 as their only seed.
#pragma once

#include <deque>
#include <set>

#include "testnet/network/nat_model.h"
#include "tests/peers_support/fake_peer_driver.h"
#include "tests/support/blocks.h"
#include "tests/transport_support/event_queue.h"

namespace blockrelay {

/// The block data that a party's identities supply.
enum class SybilService : std::uint8_t { kNothing, kAuditsOnly, kEverything };

struct MeshOptions {
  std::uint64_t seed = 1;
  std::uint32_t node_count = 100;
  /// Node i has the IPv4 address first_ip_address + i * ip_address_step.
  std::uint32_t first_ip_address = 0x7f000001;
  std::uint32_t ip_address_step = 0;
  /// This many of each ten nodes are behind a NAT, unless they belong to the party.
  std::uint32_t nat_nodes_per_ten = 0;
  /// The share of those NATs that are symmetric, and the kind of the others.
  std::uint32_t symmetric_nat_percent = 100;
  testnet::NatKind other_nat_kind = testnet::NatKind::kCone;
  Duration start_interval{};
  /// If false, node 0 is in PeerManagerConfig::seeds instead.
  bool is_seed_configured_peer = true;
  std::size_t low_latency_slot_count = PeerManagerConfig().low_latency_slot_count;
  /// If positive, three of each ten nodes are identities of one party in this many /16 subnets; see
  /// SybilPeerManager.
  std::uint32_t sybil_subnet_count = 0;
  /// Each correct node sees only one identity of each of those subnets, and none reports others.
  bool uses_one_sybil_per_subnet = false;
  /// The party also claims to have no peer wherever it is refused, answers every probe falsely and
  /// every introduction with an identity of its own, and requests introductions all the time.
  bool are_sybils_abusive = false;
  /// The party dials over TCP.
  bool do_sybils_use_tcp = false;
  /// The party advertises no address on the links that it dials.
  bool do_sybils_hide_identities = false;
  /// If set, every correct node that can receive it verifies a block each minute.
  std::optional<SybilService> sybil_service;
};

/// The nodes form a ring of six regions, with RTTs from 20 to 250 ms.
class DiscoveryMesh : public TestEventQueue {
 public:
  explicit DiscoveryMesh(const MeshOptions& options);

  /// The node's peers close their links after 10 s.
  void kill_node(std::uint32_t index);
  /// Starts a node that is not running, with an empty address book.
  void start_node(std::uint32_t index);
  /// Takes one minute: kills every 30th node from first_index on, and starts it again after 15 s.
  void restart_nodes(std::uint32_t first_index);
  void record_local_block(std::uint32_t index) {
    nodes_[index].manager->record_local_block(get_time());
  }
  std::size_t count_peers(std::uint32_t index, Duration max_rtt) const;
  std::size_t count_running_peers(std::uint32_t index, bool are_sybils) const;
  bool is_sybil(std::uint32_t index) const {
    return options_.sybil_subnet_count > 0 && index % 10 >= 7;
  }
  /// Returns the share of the running correct nodes with more correct peers than other peers.
  double get_correct_majority_share() const;
  /// While enabled, even and odd nodes cannot reach each other.
  void set_partition(bool is_enabled);

  /// Returns each running correct node's number of running peers, in ascending order.
  std::vector<std::size_t> get_peer_counts() const;
  /// Returns the one-way delays from source over and to the running correct nodes in ascending
  /// order, with Duration::max() for an unreachable node.
  std::vector<Duration> compute_path_delays(std::uint32_t source) const;
  testnet::NatKind get_nat_kind(std::uint32_t index) const;
  Reachability get_reachability(std::uint32_t index) const {
    return nodes_[index].manager->get_reachability();
  }
  std::size_t get_handshake_count() const { return handshake_count_; }
  /// Counts the handshakes whose link both ends accepted.
  std::size_t get_accepted_link_count() const { return accepted_link_count_; }
  std::size_t get_seed_handshake_count() const { return seed_handshake_count_; }
  /// Counts the links between correct nodes that one of them closed at an age of at least 5 s.
  std::size_t get_close_count() const { return close_count_; }

 private:
  struct Link {
    std::uint32_t remote_index = 0;
    LinkId remote_link_id = 0;
    /// Distinguishes the links that reuse one ID.
    std::size_t handshake_number = 0;
    bool is_accepted = false;
    TimePoint connect_time;
    std::uint16_t remote_port = 0;
  };

  struct Node {
    FakePeerDriver driver;
    std::unique_ptr<PeerManager> manager;
    std::map<LinkId, Link> links;
    /// The node has this many of blocks_.
    std::size_t block_count = 0;
    TimePoint timer_deadline = kNoDeadline;
    /// The clients of its pending handshakes.
    std::set<std::uint32_t> clients;
  };

  AddressRecord get_address(std::uint32_t index) const;
  bool can_communicate(std::uint32_t first, std::uint32_t second) const;
  std::unique_ptr<PeerManager> create_sybil_manager(std::uint32_t index);
  /// Runs each second: publishes a block if one is due, and passes blocks over the links.
  void spread_blocks();
  /// Returns true if a peer has supplied the latest block.
  bool receive_block(std::uint32_t index);
  void answer_audit(std::uint32_t index, LinkId link_id, const FetchRequest& request);
  void poll_node(std::uint32_t index);
  void send_byte(std::uint32_t index, const AddressRecord& address, unsigned ttl, bool is_probe);
  /// Repeats the flight, flight_count times in all, until it starts a handshake.
  void send_first_flight(std::uint32_t client, testnet::NodePort server, int flight_count);
  void connect_nodes(testnet::NodePort client_port, testnet::NodePort server_port);
  testnet::NodePort find_node_port(const PeerAddress& address) const;
  std::vector<testnet::NatSettings> list_nats() const;
  void close_link(std::uint32_t index, LinkId link_id);
  /// Runs callback and polls the remote node, if its end of link still exists after delay.
  void schedule_remote_event(const Link& link, Duration delay, std::function<void()> callback);
  void schedule_remote_close(const Link& link, Duration delay);

  MeshOptions options_;
  std::deque<Node> nodes_;
  testnet::NatModel nats_{list_nats(), options_.seed};
  TestRandom random_{options_.seed};
  std::vector<BlockPtr> blocks_;
  TimePoint next_block_time_ = get_time() + 25s;
  std::size_t close_count_ = 0;
  bool is_partitioned_ = false;
  std::size_t handshake_count_ = 0;
  std::size_t accepted_link_count_ = 0;
  std::size_t seed_handshake_count_ = 0;
};

}  // namespace blockrelay
