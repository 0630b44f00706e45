#include "testnet/network/network_model.h"

#include <algorithm>
#include <bit>
#include <stdexcept>

#include "testnet/network/single_writer_counter.h"

namespace blockrelay::testnet {

/// A FIFO queue, represented by the time that its contents need to leave. Background traffic is a
/// fluid that enters continuously, so it slows the rate at which that backlog drains.
class DropTailQueue {
 public:
  /// Returns the time at which the packet's last byte leaves, or std::nullopt if the queue is full.
  std::optional<TimePoint> add_packet(TimePoint now, std::size_t wire_bytes,
                                      const NetworkConfig& config) {
    const double current_rate = rate.load(std::memory_order_relaxed);
    if (now > update_time_) {
      const double drain_share = std::max(0.0, 1 - config.background_rate / current_rate);
      backlog_s_ = std::max(0.0, backlog_s_ - drain_share * to_seconds(now - update_time_));
      update_time_ = now;
    }
    const double serialization_s = static_cast<double>(wire_bytes) / current_rate;
    if (backlog_s_ > 0 && backlog_s_ + serialization_s > to_seconds(config.queue_capacity)) {
      drop_count.add_value(1);
      return std::nullopt;
    }
    accepted_bytes.add_value(wire_bytes);
    queue_time_ns.add_value(from_seconds(backlog_s_).count());
    backlog_s_ += serialization_s;
    return update_time_ + from_seconds(backlog_s_);
  }

  std::atomic<double> rate = 0;
  SingleWriterCounter accepted_bytes;
  SingleWriterCounter drop_count;
  SingleWriterCounter queue_time_ns;

 private:
  TimePoint update_time_ = kDistantPast;
  double backlog_s_ = 0;
};

namespace {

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
};

struct alignas(64) NetworkModel::Node {
  void add_counters_to(TrafficCounters& counters) const {
    counters.sent_packet_count += sent_packet_count.get_value();
    counters.sent_bytes += sent_bytes.get_value();
    counters.delivered_bytes += downlink.accepted_bytes.get_value();
    counters.uplink_drop_count += uplink.drop_count.get_value();
    counters.downlink_drop_count += downlink.drop_count.get_value();
    counters.path_loss_count += path_loss_count.get_value();
    counters.uplink_queue_time += Duration(uplink.queue_time_ns.get_value());
  }

  Random random;
  std::vector<Path> paths;
  SingleWriterCounter sent_packet_count;
  SingleWriterCounter sent_bytes;
  SingleWriterCounter path_loss_count;
  DropTailQueue uplink;
  DropTailQueue downlink;
};

NetworkModel::NetworkModel(NetworkConfig config)
    : config_(std::move(config)), nodes_(config_.nodes.size()), membership_masks_(nodes_.size()) {
  for (NodeIndex index = 0; index < nodes_.size(); ++index) {
    nodes_[index].random = Random(derive_seed(config_.seed, "packets", index));
    nodes_[index].uplink.rate = config_.nodes[index].uplink_rate;
    nodes_[index].downlink.rate = config_.nodes[index].downlink_rate;
  }
}

NetworkModel::~NetworkModel() = default;

Transmission NetworkModel::send_packet(TimePoint now, NodeIndex source, NodeIndex destination,
                                       std::size_t payload_bytes) {
  Node& node = nodes_[source];
  const std::size_t wire_bytes = payload_bytes + kPacketHeaderBytes;
  node.sent_packet_count.add_value(1);
  node.sent_bytes.add_value(wire_bytes);
  const std::optional<TimePoint> departure_time = node.uplink.add_packet(now, wire_bytes, config_);
  if (!departure_time || is_partitioned(source, destination)) return {};

  Path& path = get_path_state(source, destination);
  path.was_previous_lost = node.random.draw_boolean(get_loss_probability(
      path.properties.loss_rate, config_.loss_burst_length, path.was_previous_lost));
  if (path.was_previous_lost) {
    node.path_loss_count.add_value(1);
    return {};
  }
  const auto draw_arrival_time = [&] {
    const Duration jitter = from_seconds(to_seconds(config_.jitter) * node.random.draw_fraction());
    return *departure_time + path.properties.one_way_delay + jitter;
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
  return nodes_[destination].downlink.add_packet(arrival_time, payload_bytes + kPacketHeaderBytes,
                                                 config_);
}

void NetworkModel::set_uplink_rate(NodeIndex node, double rate) { nodes_[node].uplink.rate = rate; }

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
  for (Path& path : paths) {
    if (path.destination == destination) return path;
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
