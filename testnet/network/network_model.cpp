#include "testnet/network/network_model.h"

#include <algorithm>
#include <bit>
#include <map>
#include <stdexcept>

#include "testnet/network/cubic_flow.h"
#include "testnet/network/packet_queue.h"
#include "testnet/network/single_writer_counter.h"
#include "testnet/network/tcp_flow.h"

namespace blockrelay::testnet {
namespace {

/// A TCP flow has run for this long before its node's first packet, so it has left slow start.
constexpr Duration kTcpWarmUpTime = 3s;
/// The IPv4 and TCP headers with timestamps, and the record's length.
constexpr std::size_t kTcpRecordHeaderBytes = 52 + 2;

/// The Gilbert model: returns the loss probability that gives bursts their mean length and keeps
/// the overall loss_rate. Bursts are never shorter than those of independent losses.
double get_loss_probability(double loss_rate, double burst_length, bool was_previous_lost) {
  const double continuation_probability = 1 - 1 / burst_length;
  if (continuation_probability <= loss_rate) return loss_rate;
  return was_previous_lost ? continuation_probability
                           : loss_rate / (burst_length * (1 - loss_rate));
}

}  // namespace

struct NetworkModel::Path {
  NodeIndex destination = 0;
  bool was_previous_lost = false;
  PathProperties properties;
  TimePoint last_arrival_time = kDistantPast, last_tcp_arrival_time = kDistantPast;
};

struct alignas(64) NetworkModel::Node {
  void add_counters_to(TrafficCounters& counters) const {
    counters.sent_packet_count += sent_packet_count.get_value();
    counters.sent_bytes += sent_bytes.get_value();
    counters.delivered_bytes += delivered_bytes.get_value();
    counters.uplink_drop_count += uplink_drop_count.get_value();
    counters.downlink_drop_count += downlink_drop_count.get_value();
    counters.path_loss_count += path_loss_count.get_value();
    counters.uplink_queue_time += Duration(uplink_queue_time_ns.get_value());
    counters.tcp_bytes += tcp_bytes.get_value();
  }

  /// Offers the uplink the packets that the TCP flows have sent until now, in order of time.
  void run_tcp_flows(TimePoint now) {
    // Flows take turns in steps this short, which bounds the error in the order of their packets.
    const Duration step = tcp_flows.size() > 1 ? Duration(100us) : now - tcp_time;
    while (tcp_time < now) {
      tcp_time = std::min(now, tcp_time + step);
      std::uint64_t flow_id = std::uint64_t{1} << 32;  // Above every NodeIndex.
      for (CubicFlow& flow : tcp_flows) {
        while (const auto send_time = flow.poll_send_time(tcp_time)) {
          const auto departure_time =
              uplink.add_packet(*send_time, flow_id, CubicFlow::kPacketBytes);
          flow.add_packet(departure_time);
          if (departure_time) tcp_bytes.add_value(CubicFlow::kPacketBytes);
        }
        ++flow_id;
      }
    }
  }

  // The state of send_packet.
  Random random;
  std::vector<Path> paths;
  /// By destination.
  std::map<NodeIndex, TcpFlow> record_flows;
  std::vector<CubicFlow> tcp_flows;
  TimePoint tcp_time;
  SingleWriterCounter sent_packet_count;
  SingleWriterCounter sent_bytes;
  SingleWriterCounter path_loss_count;
  SingleWriterCounter uplink_drop_count;
  SingleWriterCounter uplink_queue_time_ns;
  SingleWriterCounter tcp_bytes;
  PacketQueue uplink;

  // The state of receive_packet.
  PacketQueue downlink;
  TimePoint wakeup_time = kDistantPast;
  SingleWriterCounter delivered_bytes;
  SingleWriterCounter downlink_drop_count;
};

NetworkModel::NetworkModel(NetworkConfig config)
    : config_(std::move(config)), nodes_(config_.nodes.size()), membership_masks_(nodes_.size()) {
  for (NodeIndex index = 0; index < nodes_.size(); ++index) {
    Node& node = nodes_[index];
    const AccessLink& link = config_.nodes[index];
    node.random = Random(derive_seed(config_.seed, "packets", index));
    const Duration capacity = link.queue_capacity.value_or(config_.queue_capacity);
    node.uplink.set_config(
        {capacity, config_.background_rate, link.burst_bytes, link.has_fair_queueing});
    node.uplink.set_rate(link.uplink_rate);
    node.downlink.set_config({capacity, config_.background_rate});
    node.downlink.set_rate(link.downlink_rate);
  }
}

NetworkModel::~NetworkModel() = default;

std::optional<TimePoint> NetworkModel::pass_uplink(TimePoint now, NodeIndex source,
                                                   NodeIndex destination, std::size_t wire_bytes) {
  Node& node = nodes_[source];
  node.sent_packet_count.add_value(1);
  node.sent_bytes.add_value(wire_bytes);
  const AccessLink& link = config_.nodes[source];
  if (link.tcp_flow_count > 0) {
    if (node.tcp_flows.empty()) {
      node.tcp_time = now - kTcpWarmUpTime;
      node.tcp_flows.assign(link.tcp_flow_count, CubicFlow(node.tcp_time, config_.tcp_rtt));
    }
    node.run_tcp_flows(now);
  }
  const auto departure_time = node.uplink.add_packet(now, destination, wire_bytes);
  if (!departure_time) {
    node.uplink_drop_count.add_value(1);
    return {};
  }
  node.uplink_queue_time_ns.add_value(node.uplink.get_last_wait_time().count());
  return departure_time;
}

bool NetworkModel::draw_path_loss(NodeIndex source, Path& path) {
  Node& node = nodes_[source];
  path.was_previous_lost = node.random.draw_boolean(get_loss_probability(
      path.properties.loss_rate, config_.loss_burst_length, path.was_previous_lost));
  if (path.was_previous_lost) node.path_loss_count.add_value(1);
  return path.was_previous_lost;
}

Transmission NetworkModel::send_tcp_record(TimePoint now, NodeIndex source, NodeIndex destination,
                                           std::size_t payload_bytes) {
  const std::size_t wire_bytes = payload_bytes + kTcpRecordHeaderBytes;
  // The uplink needs its packets in order of time, so the record passes it before it waits.
  const auto departure_time = pass_uplink(now, source, destination, wire_bytes);
  if (is_partitioned(source, destination)) return {};
  Path& path = get_path_state(source, destination);
  const Duration one_way_delay = path.properties.one_way_delay;
  const bool is_client = !config_.nats.empty() && config_.nats[source].kind != NatKind::kPublic;
  const auto delay = nodes_[source].record_flows[destination].add_record(
      now, std::max<Duration>(2 * one_way_delay, 1ms), wire_bytes,
      /*is_lost=*/!departure_time || draw_path_loss(source, path), is_client);
  if (!delay) return {};
  path.last_tcp_arrival_time =
      std::max(path.last_tcp_arrival_time,
               std::max(departure_time.value_or(now), now + *delay) + one_way_delay);
  return {.arrival_time = path.last_tcp_arrival_time};
}

Transmission NetworkModel::send_packet(TimePoint now, NodeIndex source, NodeIndex destination,
                                       std::size_t payload_bytes) {
  const std::size_t wire_bytes = payload_bytes + kPacketHeaderBytes;
  const auto departure_time = pass_uplink(now, source, destination, wire_bytes);
  if (!departure_time || is_partitioned(source, destination)) return {};
  Path& path = get_path_state(source, destination);
  if (wire_bytes > path.properties.mtu_bytes || draw_path_loss(source, path)) return {};
  Node& node = nodes_[source];
  const AccessLink& link = config_.nodes[source];
  const auto draw_arrival_time = [&] {
    const Duration jitter = from_seconds(to_seconds(link.jitter) * node.random.draw_fraction());
    const TimePoint time = *departure_time + path.properties.one_way_delay + jitter;
    path.last_arrival_time = std::max(path.last_arrival_time, time);
    return link.jitter_reorders ? time : path.last_arrival_time;
  };
  Transmission transmission{.arrival_time = draw_arrival_time()};
  if (node.random.draw_boolean(config_.duplication_rate)) {
    transmission.duplicate_arrival_time = draw_arrival_time();
  }
  return transmission;
}

std::optional<TimePoint> NetworkModel::receive_packet(TimePoint arrival_time, NodeIndex source,
                                                      NodeIndex destination,
                                                      std::size_t payload_bytes) {
  if (is_partitioned(source, destination)) return std::nullopt;
  Node& node = nodes_[destination];
  const std::size_t wire_bytes = payload_bytes + kPacketHeaderBytes;
  const auto delivery_time = node.downlink.add_packet(arrival_time, source, wire_bytes);
  if (!delivery_time) {
    node.downlink_drop_count.add_value(1);
    return std::nullopt;
  }
  node.delivered_bytes.add_value(wire_bytes);
  if (*delivery_time > node.wakeup_time) {
    node.wakeup_time = *delivery_time + config_.nodes[destination].wakeup_delay;
  }
  return node.wakeup_time;
}

void NetworkModel::set_uplink_rate(NodeIndex node, double rate) {
  nodes_[node].uplink.set_rate(rate);
}

PartitionId NetworkModel::add_partition(std::span<const NodeIndex> nodes,
                                        PartitionDirection direction) {
  const PartitionId partition_id = std::countr_one(outbound_mask_ | inbound_mask_);
  if (partition_id == kMaxPartitionCount) {
    throw std::length_error("more than 64 partitions are active at once");
  }
  const std::uint64_t bit = std::uint64_t{1} << partition_id;
  for (const NodeIndex node : nodes) membership_masks_[node] |= bit;
  if (direction != PartitionDirection::kInbound) outbound_mask_ |= bit;
  if (direction != PartitionDirection::kOutbound) inbound_mask_ |= bit;
  return partition_id;
}

void NetworkModel::remove_partition(PartitionId partition_id) {
  const std::uint64_t other_bits = ~(std::uint64_t{1} << partition_id);
  outbound_mask_ &= other_bits;
  inbound_mask_ &= other_bits;
  for (auto& mask : membership_masks_) mask &= other_bits;
}

TrafficCounters NetworkModel::get_node_counters(NodeIndex node) const {
  TrafficCounters counters;
  nodes_[node].add_counters_to(counters);
  return counters;
}

TrafficCounters NetworkModel::get_total_counters() const {
  TrafficCounters counters;
  for (const Node& node : nodes_) node.add_counters_to(counters);
  return counters;
}

NetworkModel::Path& NetworkModel::get_path_state(NodeIndex source, NodeIndex destination) {
  std::vector<Path>& paths = nodes_[source].paths;
  // With discovery, a node sends to hundreds of others, so the busy paths move to the front.
  constexpr std::size_t kFrontPathCount = 32;
  for (std::size_t index = 0; index < paths.size(); ++index) {
    if (paths[index].destination != destination) continue;
    if (index < kFrontPathCount) return paths[index];
    Path& front_path = paths[nodes_[source].sent_packet_count.get_value() % kFrontPathCount];
    std::swap(front_path, paths[index]);
    return front_path;
  }
  return paths.emplace_back(
      Path{.destination = destination, .properties = config_.get_path(source, destination)});
}

bool NetworkModel::is_partitioned(NodeIndex source, NodeIndex destination) const {
  const std::uint64_t source_mask = membership_masks_[source];
  const std::uint64_t destination_mask = membership_masks_[destination];
  return ((source_mask & ~destination_mask & outbound_mask_) |
          (~source_mask & destination_mask & inbound_mask_)) != 0;
}

}  // namespace blockrelay::testnet
