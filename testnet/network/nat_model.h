// The NATs and firewalls between the nodes and the network.
#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "base/clock.h"
#include "testnet/network/random.h"

namespace blockrelay::testnet {

using NodeIndex = std::uint32_t;

/// Every NAT admits only the addresses and ports to which its node has sent.
enum class NatKind : std::uint8_t {
  kPublic,
  /// Has one external port for all destinations.
  kCone,
  /// The same, but an unsolicited packet reserves that port, so a packet to its sender gets another
  /// one, as do all later flows. A Linux router does this unless its firewall drops the packet.
  kUnfilteredCone,
  /// Has a new external port for each destination.
  kSymmetric,
  /// Passes only TCP, which any NAT admits only from a public node to which its node has sent.
  kUdpBlocked,
};
constexpr std::array<std::string_view, 5> kNatKindNames{"public", "cone", "unfiltered_cone",
                                                        "symmetric", "udp_blocked"};

/// The nodes' external addresses lie in 32.0.0.0/3.
constexpr std::uint32_t kFirstPublicAddress = 0x20000000;
constexpr std::uint32_t kPublicSubnetCount = 8'192;

struct NatSettings {
  NatKind kind = NatKind::kPublic;
  /// The life of an idle mapping.
  Duration timeout = 30s;
  /// The index of the external address's /16.
  std::uint16_t subnet = 0;
};

/// A node and one of its external ports. The ports are numbered from 0, which is the initial one.
struct NodePort {
  NodeIndex node = 0;
  std::uint16_t port = 0;
  bool is_tcp = false;

  auto operator<=>(const NodePort&) const = default;
};

/// Thread safety: any thread.
class NatModel {
 public:
  /// A packet with a lower TTL does not reach its destination's NAT.
  static constexpr unsigned kPathHopCount = 8;
  static constexpr unsigned kDefaultTtl = 64;
  static constexpr std::uint16_t kDefaultPortCount = 4'096;

  NatModel(const std::vector<NatSettings>& nodes, std::uint64_t seed,
           std::uint16_t port_count = kDefaultPortCount);

  /// Returns the packet's external source port, or std::nullopt if it does not reach the
  /// destination's NAT. The source's NAT is its first hop.
  std::optional<std::uint16_t> translate_packet(TimePoint now, NodeIndex source,
                                                NodePort destination, unsigned ttl = kDefaultTtl);
  /// Returns false if the destination's NAT drops the packet.
  bool admit_packet(TimePoint now, NodePort source, NodePort destination);
  /// The node loses its mappings and gets another port.
  void rebind_node(NodeIndex node);
  std::uint64_t get_drop_count() const { return drop_count_; }
  /// Returns the IPv4 address with host_bits in the node's subnet, in host byte order.
  std::uint32_t get_public_address(NodeIndex node, std::uint16_t host_bits) const {
    return kFirstPublicAddress + (nodes_[node].settings.subnet << 16) + host_bits;
  }

 private:
  struct Mapping {
    std::uint16_t port = 0;
    /// Only an unsolicited packet has used it.
    bool is_reserved = false;
    TimePoint expiry_time = kDistantPast;
  };
  struct Node {
    NatSettings settings;
    Random random;
    std::uint16_t port = 0;
    /// By remote node and port.
    std::unordered_map<std::uint64_t, Mapping> mappings;
    TimePoint cleanup_time = kDistantPast;
    std::mutex mutex;
  };

  static std::uint64_t get_key(NodePort remote) {
    return std::uint64_t{remote.node} << 17 | remote.is_tcp << 16 | remote.port;
  }
  std::uint16_t draw_other_port(Node& node) const;

  std::vector<Node> nodes_;
  std::uint16_t port_count_;
  std::atomic<std::uint64_t> drop_count_ = 0;
};

}  // namespace blockrelay::testnet
