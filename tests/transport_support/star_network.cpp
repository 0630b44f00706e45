#include "tests/transport_support/star_network.h"

#include <algorithm>

#include "tests/support/packets.h"

namespace blockrelay {
namespace {

using testnet::from_mbps;
using testnet::NodeIndex;

constexpr std::size_t kDtlsRecordBytes = 37;
/// With a packet header and a frame header of usual size.
constexpr double kDatagramWireBytes =
    kMaxDatagramBytes + 5 + kDtlsRecordBytes + testnet::kPacketHeaderBytes;
constexpr Duration kStallPeriod = 250ms;
constexpr Duration kCompetitorRtt = 50ms;
constexpr std::size_t kCompetitorPacketBytes = 1'500;

testnet::NetworkConfig make_network_config(const StarOptions& options) {
  const double rate = from_mbps(options.uplink_mbps);
  testnet::NetworkConfig config{.seed = options.seed,
                                .queue_capacity = options.queue_capacity,
                                .loss_burst_length = options.loss_burst_length,
                                .tcp_rtt = options.tcp_rtt,
                                .duplication_rate = options.duplication_rate};
  // The last node is the competing flow's destination.
  config.nodes.assign(options.rtts.size() + 2, {.uplink_rate = rate,
                                                .downlink_rate = 4 * rate,
                                                .jitter = options.jitter,
                                                .jitter_reorders = options.jitter_reorders,
                                                .wakeup_delay = options.peer_wakeup_delay});
  testnet::AccessLink& sender_link = config.nodes.front();
  sender_link.burst_bytes = options.burst_bytes;
  sender_link.tcp_flow_count = options.tcp_flow_count;
  sender_link.has_fair_queueing = options.has_fair_queueing;
  if (options.has_policer) sender_link.queue_capacity = 0ms;
  sender_link.wakeup_delay = {};
  for (std::size_t index = 0; index < options.downlink_mbps.size(); ++index) {
    config.nodes[index + 1].downlink_rate = from_mbps(options.downlink_mbps[index]);
  }
  config.get_path = [options](NodeIndex source, NodeIndex destination) {
    const std::size_t peer_index = std::max(source, destination) - 1;
    if (peer_index == options.rtts.size()) return testnet::PathProperties{};
    return testnet::PathProperties{options.rtts[peer_index] / 2, options.loss_rate,
                                   destination == 1 ? options.mtu_bytes : SIZE_MAX};
  };
  return config;
}

TimePoint scale_time(TimePoint time, double factor) {
  return TimePoint(std::chrono::ceil<Duration>(time.time_since_epoch() * factor));
}

/// Leaves the packet unchanged if the result would be too long.
void alter_acknowledgement(Bytes& packet, const std::function<void(Acknowledgement&)>& alter) {
  WireReader reader(packet);
  const PacketHeader header = read_packet_header(reader);
  if (!header.has_ack) return;
  Acknowledgement ack = read_acknowledgement(reader);
  alter(ack);
  Bytes altered_packet;
  WireWriter writer(altered_packet);
  write_packet_header(writer, header);
  write_acknowledgement(writer, ack);
  writer.write_bytes(reader.get_remainder());
  if (altered_packet.size() <= kMaxPacketBytes) packet = altered_packet;
}

}  // namespace

StarNetwork::StarNetwork(StarOptions options)
    : options_(std::move(options)), model_(make_network_config(options_)), random_(options_.seed) {
  packet_policer_.set_config({.burst_bytes = options_.max_packet_rate / 20});
  packet_policer_.set_rate(options_.max_packet_rate);
  nodes_.emplace_back(options_.sender_config);
  for (std::size_t index = 0; index < options_.rtts.size(); ++index) {
    Node& peer = nodes_.emplace_back(TransportConfig{});
    if (index < options_.clock_speeds.size()) peer.clock_speed = options_.clock_speeds[index];
    schedule_event(get_time() + 3 * options_.rtts[index], [this, index, &peer] {
      const auto& subnet_ids = options_.subnet_ids;
      get_sender().transport->add_link(get_time(), static_cast<LinkId>(index),
                                       index < subnet_ids.size() ? subnet_ids[index] : 0,
                                       options_.wire_version);
      peer.endpoint.transport->add_link(scale_time(get_time(), peer.clock_speed), 0,
                                        /*subnet_id=*/0, options_.wire_version);
      poll_endpoints();
    });
  }
}

double StarNetwork::get_estimated_mbps() const {
  return nodes_.front().endpoint.transport->get_uplink_rate() / from_mbps(1);
}

LinkSet StarNetwork::get_all_links() const {
  return LinkSet(~(~std::bitset<kMaxLinkCount>() << options_.rtts.size()));
}

void StarNetwork::poll_endpoints() {
  for (NodeIndex index = 0; index < nodes_.size(); ++index) poll_node(index);
}

void StarNetwork::send_due_packets(NodeIndex index) {
  Node& node = nodes_[index];
  if (get_time() < node.resume_time) return;
  const Duration phase = get_time().time_since_epoch() % options_.sender_wakeup_interval;
  if (index == 0 && phase > 0s) {
    node.resume_time = get_time() - phase + options_.sender_wakeup_interval;
    return schedule_event(node.resume_time, [this] { poll_node(0); });
  }
  const double stall_share =
      index == 0 && sender_stall_ > 0s ? 1.5 * random_.draw_fraction() - 0.5 : 0;
  for (OutgoingPacket& packet :
       poll_packets(scale_time(get_time(), node.clock_speed), *node.endpoint.transport)) {
    if (stall_share <= 0) {
      send_packet(index, packet);
      continue;
    }
    node.resume_time = get_time() + from_seconds(stall_share * to_seconds(sender_stall_));
    schedule_event(node.resume_time,
                   [this, index, packet]() mutable { send_packet(index, packet); });
  }
  if (get_time() >= node.resume_time) return;
  schedule_event(node.resume_time,
                 [this, index, delay = node.resume_time - get_time()] { wake_node(index, delay); });
}

void StarNetwork::wake_node(NodeIndex index, Duration delay) {
  nodes_[index].endpoint.transport->add_scheduling_delay(
      scale_time(get_time(), nodes_[index].clock_speed), delay);
  poll_node(index);
}

void StarNetwork::poll_node(NodeIndex index) {
  send_due_packets(index);
  Node& node = nodes_[index];
  if (get_time() < node.resume_time) return;
  const TimePoint deadline = node.endpoint.transport->get_next_deadline();
  if (deadline == node.timer_deadline || deadline == kNoDeadline) return;
  node.timer_deadline = deadline;
  const Duration lateness =
      from_seconds(to_seconds(options_.timer_lateness) * random_.draw_fraction());
  schedule_event(scale_time(deadline, 1 / node.clock_speed) + lateness, [=, this] {
    if (nodes_[index].timer_deadline != deadline) return;
    nodes_[index].timer_deadline = kNoDeadline;
    wake_node(index, lateness);
  });
}

void StarNetwork::send_packet(NodeIndex source, OutgoingPacket& packet) {
  const NodeIndex destination = source == 0 ? packet.link_id + 1 : 0;
  if (packet.head.size() > kMaxPacketBytes)
    throw std::length_error("packet exceeds kMaxPacketBytes");
  if (source != 0 && options_.falsify_ack) {
    alter_acknowledgement(packet.head, std::bind_front(options_.falsify_ack, source - 1));
  }
  const std::size_t record_bytes = packet.head.size() + kDtlsRecordBytes;
  const auto deliver_packet = [=, this, plaintext = share_bytes(packet.head)] {
    const TimePoint now = scale_time(get_time(), nodes_[destination].clock_speed);
    const auto link_id = static_cast<LinkId>(source == 0 ? 0 : source - 1);
    nodes_[destination].endpoint.transport->handle_packets(now, now, link_id,
                                                           make_run(plaintext.bytes));
    poll_node(destination);
  };
  const auto transmission = model_.send_packet(get_time(), source, destination, record_bytes);
  for (const auto& time : {transmission.arrival_time, transmission.duplicate_arrival_time}) {
    if (!time) continue;
    schedule_event(*time, [=, this] {
      if (destination == 1 && options_.max_packet_rate > 0 &&
          !packet_policer_.add_packet(get_time(), 0, 1)) {
        return;
      }
      const auto delivery_time =
          model_.receive_packet(get_time(), source, destination, record_bytes);
      if (delivery_time) schedule_event(delay_delivery(*delivery_time), deliver_packet);
    });
  }
}

TimePoint StarNetwork::delay_delivery(TimePoint time) const {
  const auto period_index = time.time_since_epoch() / kStallPeriod;
  testnet::Random random(testnet::derive_seed(options_.seed, "stall", period_index));
  const Duration offset =
      from_seconds(to_seconds(kStallPeriod - options_.stall_duration) * random.draw_fraction());
  const TimePoint stall_start(period_index * kStallPeriod + offset);
  if (time >= stall_start) time = std::max(time, stall_start + options_.stall_duration);
  return time + options_.batch_interval - time.time_since_epoch() % options_.batch_interval;
}

void StarNetwork::start_competing_flow(const CompetingFlow& flow) {
  competitor_ = flow;
  competitor_window_bytes_ = from_mbps(flow.mbps) * to_seconds(kCompetitorRtt);
  send_competing_packet();
}

void StarNetwork::send_competing_packet() {
  constexpr double kPacketBytes = kCompetitorPacketBytes;
  const auto departure_time = model_
                                  .send_packet(get_time(), 0, nodes_.size(),
                                               kCompetitorPacketBytes - testnet::kPacketHeaderBytes)
                                  .arrival_time;
  if (departure_time) {
    competitor_delivered_bytes_ += kPacketBytes;
    competitor_window_bytes_ += kPacketBytes * kPacketBytes / competitor_window_bytes_;
    const double rtt_s = to_seconds(kCompetitorRtt + (*departure_time - get_time()));
    if (competitor_.is_adaptive) competitor_.mbps = competitor_window_bytes_ / rtt_s / from_mbps(1);
  } else if (get_time() >= competitor_recovery_end_) {
    competitor_recovery_end_ = get_time() + kCompetitorRtt + options_.queue_capacity;
    competitor_window_bytes_ = std::max(competitor_window_bytes_ / 2, 2 * kPacketBytes);
  }
  schedule_event(get_time() + from_seconds(kPacketBytes / from_mbps(competitor_.mbps)),
                 [this] { send_competing_packet(); });
}

void StarNetwork::start_transfer(const LinkSet& links, std::size_t datagram_count) {
  for (Node& node : nodes_) node.endpoint.received_datagrams.clear();
  competitor_delivered_bytes_ = 0;
  get_sender().lost_datagrams.clear();
  get_sender().target_links = links;
  get_sender().unsent_data_count = datagram_count;
  poll_node(0);
  initial_tcp_bytes_ = model_.get_node_counters(0).tcp_bytes;
}

TransferResult StarNetwork::send_burst(const LinkSet& links, Duration duration) {
  const TimePoint start_time = get_time();
  start_transfer(links,
                 from_mbps(options_.uplink_mbps) * to_seconds(duration) / kDatagramWireBytes);
  run_until([&] { return get_sender().unsent_data_count == 0; }, 1000 * duration);
  advance_time(1s);
  TimePoint end_time = start_time;
  for (std::size_t index = 0; index < options_.rtts.size(); ++index) {
    for (const auto& datagram : get_peer(index).received_datagrams) {
      end_time = std::max(end_time, datagram.time - options_.rtts[index] / 2);
    }
  }
  return summarize_transfer(end_time - start_time - options_.jitter - options_.peer_wakeup_delay);
}

TransferResult StarNetwork::send_continuously(const LinkSet& links, Duration duration) {
  start_transfer(links, SIZE_MAX);
  advance_time(duration);
  return summarize_transfer(duration);
}

TransferResult StarNetwork::summarize_transfer(Duration duration) {
  const double bytes_per_mbps = from_mbps(1) * to_seconds(duration);
  const double tcp_bytes = model_.get_node_counters(0).tcp_bytes - initial_tcp_bytes_;
  TransferResult result{.competitor_mbps =
                            (competitor_delivered_bytes_ + tcp_bytes) / bytes_per_mbps};
  double received_count = 0;
  for (std::size_t index = 0; index < options_.rtts.size(); ++index) {
    const auto& datagrams = get_peer(index).received_datagrams;
    for (const auto& datagram : datagrams) {
      result.queue_delay_ms +=
          to_milliseconds(datagram.time - datagram.send_time - options_.rtts[index] / 2);
    }
    received_count += datagrams.size();
    result.peer_mbps.push_back(datagrams.size() * kDatagramWireBytes / bytes_per_mbps);
    result.delivered_mbps += result.peer_mbps.back();
  }
  const double lost_count = get_sender().lost_datagrams.size();
  result.lost_share = lost_count / (lost_count + received_count);
  result.queue_delay_ms /= received_count;
  return result;
}

}  // namespace blockrelay
