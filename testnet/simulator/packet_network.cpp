#include "testnet/simulator/packet_network.h"

#include <algorithm>

namespace blockrelay::testnet {

PacketNetwork::PacketNetwork(const NetworkConfig& config, EventLoop& event_loop)
    : model_(config),
      event_loop_(event_loop),
      inboxes_(config.nodes.size()),
      outboxes_(event_loop.get_shard_count() * event_loop.get_shard_count()) {
  event_loop.set_packet_transfer(std::bind_front(&PacketNetwork::transfer_records, this));
  if (const NatModel* nats = model_.get_nat_model()) {
    get_ip_address = [nats](NodeIndex node) {
      return make_ipv4_address(nats->get_public_address(node, node + 1));
    };
  }
}

void PacketNetwork::send_record(TimePoint now, NodeIndex source, NodeIndex destination,
                                Record&& record, unsigned ttl) {
  if (NatModel* nats = model_.get_nat_model()) {
    const auto port = nats->translate_packet(
        now, source, {destination, record.destination_port, record.is_tcp}, ttl);
    if (!port) return;
    record.source_port = *port;
  }
  record.header_bytes = get_record_header_bytes(
      std::min(get_max_wire_version(source), get_max_wire_version(destination)));
  const auto [arrival_time, duplicate_arrival_time] =
      record.is_tcp ? model_.send_tcp_record(now, source, destination, record.get_payload_bytes())
                    : model_.send_packet(now, source, destination, record.get_payload_bytes());
  std::vector<SentRecord>& records =
      get_outbox(event_loop_.find_shard(source), event_loop_.find_shard(destination)).records;
  if (duplicate_arrival_time)
    records.push_back({*duplicate_arrival_time, source, destination, record});
  if (arrival_time) records.push_back({*arrival_time, source, destination, std::move(record)});
}

void PacketNetwork::transfer_records(std::size_t destination_shard) {
  for (std::size_t shard = 0; shard < event_loop_.get_shard_count(); ++shard) {
    std::vector<SentRecord>& records = get_outbox(shard, destination_shard).records;
    for (auto& [time, source, destination, record] : records) {
      add_arrival(time, source, destination, std::move(record));
    }
    records.clear();
  }
}

void PacketNetwork::add_arrival(TimePoint time, NodeIndex source, NodeIndex destination,
                                Record&& record) {
  Inbox& inbox = inboxes_[destination];
  std::size_t index = std::ranges::find(inbox.sources, source) - inbox.sources.begin();
  // With discovery, hundreds of sources would slow down the search for the next arrival.
  constexpr std::size_t kMaxIdleQueueCount = 32;
  if (index == inbox.sources.size() && index >= kMaxIdleQueueCount) {
    index = std::ranges::find(inbox.first_arrival_times, kNoDeadline) -
            inbox.first_arrival_times.begin();
    if (index < inbox.sources.size()) inbox.sources[index] = source;
  }
  if (index == inbox.sources.size()) {
    inbox.sources.push_back(source);
    inbox.first_arrival_times.push_back(kNoDeadline);
    inbox.queues.emplace_back();
  }
  ArrivalQueue& queue = inbox.queues[index];
  if (queue.empty() || queue.back().time <= time) {
    queue.emplace_back(time, std::move(record));
  } else {
    const auto is_later = [&](const Arrival& arrival) { return arrival.time > time; };
    queue.emplace(std::find_if(queue.begin(), queue.end(), is_later), time, std::move(record));
  }
  inbox.first_arrival_times[index] = std::min(inbox.first_arrival_times[index], time);
  event_loop_.wake_node(destination, time);
}

// The downlink is a FIFO queue, so a record's delivery time can be computed as late as when its
// predecessor has been delivered.
TimePoint PacketNetwork::find_next_delivery_time(NodeIndex node, TimePoint end_time) {
  Inbox& inbox = inboxes_[node];
  Delivery& delivery = inbox.next_delivery;
  while (delivery.time == kNoDeadline && !inbox.sources.empty()) {
    const auto first_time = std::ranges::min_element(inbox.first_arrival_times);
    // A record that has not been sent yet could precede an arrival after the window.
    if (*first_time >= end_time) return *first_time;

    const std::size_t index = first_time - inbox.first_arrival_times.begin();
    ArrivalQueue& queue = inbox.queues[index];
    delivery.source = inbox.sources[index];
    delivery.record = std::move(queue.front().record);
    const std::size_t payload_bytes = delivery.record.get_payload_bytes();
    NatModel* const nats = model_.get_nat_model();
    if (!nats ||
        nats->admit_packet(*first_time,
                           {delivery.source, delivery.record.source_port, delivery.record.is_tcp},
                           {node, delivery.record.destination_port})) {
      delivery.time = model_.receive_packet(*first_time, delivery.source, node, payload_bytes)
                          .value_or(kNoDeadline);
    }
    queue.pop_front();
    *first_time = queue.empty() ? kNoDeadline : queue.front().time;
  }
  return delivery.time;
}

Delivery PacketNetwork::pop_delivery(NodeIndex node) {
  Delivery& delivery = inboxes_[node].next_delivery;
  return {std::exchange(delivery.time, kNoDeadline), delivery.source, std::move(delivery.record)};
}

}  // namespace blockrelay::testnet
