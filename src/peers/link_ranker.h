// The rank of a link, which both of its ends can compute and neither can choose.
#pragma once

#include "peers/address_record.h"

namespace blockrelay {

/// Only links below this rank may displace a contributing peer. A higher limit helps smaller
/// networks, and lets more trials and samples cause an eviction.
constexpr double kPreferredRankLimit = 1.0 / 8;

/// A rank is a hash, uniform in [0, 1), of the dialling and the accepting node's network groups.
/// A node that seeks a slot can therefore pick the nodes that will prefer it, while a party that
/// dials every node has only one draw per subnet at each.
///
/// The local public subnet of each IP version is the one that most of the dialled groups observe.
/// Until one has reported it, links of that version have rank 1.
class LinkRanker {
 public:
  explicit LinkRanker(const NodeId& local_node_id) : local_node_id_(local_node_id) {}

  /// observer, which this node has dialled, reports that the dial came from local_ip_address.
  void add_observation(const AddressRecord& observer, const IpAddress& local_ip_address);
  double get_outbound_rank(const AddressRecord& peer) const;
  double get_inbound_rank(const AddressRecord& peer) const;

 private:
  struct Observation {
    std::uint64_t observer_group = 0, local_group = 0;
  };
  struct LocalSubnet {
    /// The oldest is first.
    std::vector<Observation> observations;
    std::optional<std::uint64_t> group;
  };

  std::optional<std::uint64_t> get_local_group(const AddressRecord& peer) const;

  NodeId local_node_id_;
  /// IPv6, then IPv4.
  std::array<LocalSubnet, 2> subnets_;
};

/// Part of the protocol; see docs/peers.md.
double compute_link_rank(std::uint64_t dialling_group, std::uint64_t accepting_group);

}  // namespace blockrelay
