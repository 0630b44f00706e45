// The sans-I/O link model of the emulator, the simulator and the transport's tests.
#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "base/clock.h"
#include "testnet/network/nat_model.h"

namespace blockrelay::testnet {

/// The IPv4 and UDP headers, which the model charges in addition to each payload.
constexpr std::size_t kPacketHeaderBytes = 28;

/// Converts Mbit/s to bytes per second, the unit of every rate below.
constexpr double from_mbps(double mbps) { return mbps * 1e6 / 8; }

/// One node's connection to the network.
struct AccessLink {
  double uplink_rate = 0;
  double downlink_rate = 0;
  /// Upper limit of the uniform extra one-way delay of the packets that the node sends.
  Duration jitter{};
  /// If false, a packet never overtakes an earlier one to the same destination.
  bool jitter_reorders = true;
  /// The uplink's token bucket: this many bytes pass at once after an idle period.
  double burst_bytes = 0;
  /// Endless CUBIC uploads that share the uplink's queue.
  unsigned tcp_flow_count = 0;
  /// The uplink serves its flows (each destination and each TCP flow) equally, instead of in order.
  bool has_fair_queueing = false;
  /// The node receives a packet this long after its arrival, together with all that arrived since.
  Duration wakeup_delay{};
  /// Replaces NetworkConfig::queue_capacity.
  std::optional<Duration> queue_capacity;
};

struct PathProperties {
  Duration one_way_delay{};
  double loss_rate = 0;
  /// Larger packets, including kPacketHeaderBytes, are dropped.
  std::size_t mtu_bytes = SIZE_MAX;
};

struct NetworkConfig {
  std::uint64_t seed = 1;
  std::vector<AccessLink> nodes;
  /// Called on the first packet of each ordered pair, by the thread that calls send_packet.
  std::function<PathProperties(NodeIndex source, NodeIndex destination)> get_path;
  /// The drop-tail capacity of each uplink and downlink. An empty queue accepts any packet.
  Duration queue_capacity = 100ms;
  /// Mean number of consecutive packets that a path loses.
  double loss_burst_length = 1;
  /// Constant traffic that shares every uplink and downlink queue.
  double background_rate = 0;
  /// The round-trip time of the TCP flows through an empty queue. Must be positive.
  Duration tcp_rtt = 40ms;
  double duplication_rate = 0;
  /// Empty, or one element per node.
  std::vector<NatSettings> nats;
  std::uint16_t nat_port_count = NatModel::kDefaultPortCount;
};

/// The times at which a packet reaches its destination's downlink queue.
struct Transmission {
  /// Absent if the packet was dropped.
  std::optional<TimePoint> arrival_time;
  std::optional<TimePoint> duplicate_arrival_time;
};

/// Which packets a partition drops, seen from its selected nodes.
enum class PartitionDirection { kBoth, kOutbound, kInbound };
using PartitionId = unsigned;

/// Byte counts include kPacketHeaderBytes.
struct TrafficCounters {
  std::uint64_t sent_packet_count = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t delivered_bytes = 0;
  std::uint64_t uplink_drop_count = 0;
  std::uint64_t downlink_drop_count = 0;
  std::uint64_t path_loss_count = 0;
  /// Sum over the packets that an uplink accepted of their time behind other traffic.
  Duration uplink_queue_time{};
  /// What the TCP flows had sent through the uplink at the time of its node's last packet.
  std::uint64_t tcp_bytes = 0;
};

/// A packet passes its source's uplink queue, a path and its destination's downlink queue. Call
/// send_packet when it leaves the source, and receive_packet at each arrival time.
///
/// Thread safety: calls may be concurrent if each node is the source of send_packet on one thread
/// at most, and the destination of receive_packet on one thread at most. One further thread may
/// call the other methods.
class NetworkModel {
 public:
  static constexpr unsigned kMaxPartitionCount = 64;

  explicit NetworkModel(NetworkConfig config);
  ~NetworkModel();

  Transmission send_packet(TimePoint now, NodeIndex source, NodeIndex destination,
                           std::size_t payload_bytes);
  /// The same for a record on a TCP connection, which arrives in order despite loss (TcpFlow). Only
  /// a partition, or a full queue at the sender or at the downlink, drops it.
  Transmission send_tcp_record(TimePoint now, NodeIndex source, NodeIndex destination,
                               std::size_t payload_bytes);
  /// Returns the time at which destination has the whole packet, or std::nullopt for a drop. The
  /// results for one destination never decrease.
  std::optional<TimePoint> receive_packet(TimePoint arrival_time, NodeIndex source,
                                          NodeIndex destination, std::size_t payload_bytes);

  /// Returns null without NetworkConfig::nats. A packet must pass its source's NAT before
  /// send_packet, and its destination's before receive_packet.
  NatModel* get_nat_model() { return config_.nats.empty() ? nullptr : &nat_model_; }

  /// Applies to later packets; queued packets keep their departure times.
  void set_uplink_rate(NodeIndex node, double rate);
  /// Drops packets between nodes and all other nodes, including packets in flight. Throws
  /// std::length_error if kMaxPartitionCount partitions are active.
  PartitionId add_partition(std::span<const NodeIndex> nodes,
                            PartitionDirection direction = PartitionDirection::kBoth);
  void remove_partition(PartitionId partition_id);

  /// Returns what node has sent and what has been delivered to it.
  TrafficCounters get_node_counters(NodeIndex node) const;
  TrafficCounters get_total_counters() const;

 private:
  struct Node;
  struct Path;

  /// Returns the departure time, or std::nullopt for a drop.
  std::optional<TimePoint> pass_uplink(TimePoint now, NodeIndex source, NodeIndex destination,
                                       std::size_t wire_bytes);
  bool draw_path_loss(NodeIndex source, Path& path);
  Path& get_path_state(NodeIndex source, NodeIndex destination);
  bool is_partitioned(NodeIndex source, NodeIndex destination) const;

  NetworkConfig config_;
  NatModel nat_model_{config_.nats, config_.seed, config_.nat_port_count};
  std::vector<Node> nodes_;
  /// Bit i of each mask belongs to the partition with ID i.
  std::vector<std::atomic<std::uint64_t>> membership_masks_;
  std::atomic<std::uint64_t> outbound_mask_ = 0;
  std::atomic<std::uint64_t> inbound_mask_ = 0;
};

}  // namespace blockrelay::testnet
