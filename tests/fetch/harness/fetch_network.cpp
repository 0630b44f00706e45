#include "tests/fetch/harness/fetch_network.h"

#include "tests/support/packets.h"

namespace blockrelay {
namespace {

testnet::NetworkConfig make_model_config(const FetchNetworkOptions& options) {
  testnet::NetworkConfig config;
  for (std::size_t index = 0; index < options.node_count; ++index) {
    const double rate =
        testnet::from_mbps(options.uplink_mbps[std::min(index, options.uplink_mbps.size() - 1)]);
    config.nodes.push_back({rate, 4 * rate});
  }
  config.nodes.front().queue_capacity = options.client_queue_capacity;
  config.get_path = [options](testnet::NodeIndex, testnet::NodeIndex) {
    return testnet::PathProperties{options.rtt / 2, options.loss_rate};
  };
  return config;
}

}  // namespace

FetchNetwork::FetchNetwork(const FetchNetworkOptions& options)
    : model_(make_model_config(options)) {
  for (std::size_t index = 0; index < options.node_count; ++index) {
    nodes_.emplace_back(*this, index, FetchConfig{index});
    if (index > 0) connect_nodes(options.is_chain ? index - 1 : 0, index);
  }
  advance_time(options.warm_up_duration);
}

FetchNetwork::~FetchNetwork() {
  // The destructor of an assembly submits a job to its node.
  for (FetchNode& node : nodes_) node.assemblies.clear();
}

void FetchNetwork::connect_nodes(LinkId first, LinkId second) {
  for (const auto& [index, link_id] : {std::pair(first, second), std::pair(second, first)}) {
    FetchNode& node = nodes_[index];
    node.peers.insert(link_id);
    node.transport->add_link(now_, link_id);
    node.fetcher.add_peer(now_, link_id, /*network_group=*/link_id);
  }
}

void FetchNetwork::cache_at_peers(const BlockPtr& block) {
  for (std::size_t index = 1; index < nodes_.size(); ++index) {
    nodes_[index].cached_blocks[block->block_id] = block;
  }
}

Duration FetchNetwork::run_until(const std::function<bool()>& is_done, Duration timeout) {
  const TimePoint start_time = now_;
  for (FetchNode& node : nodes_) node.poll_output();
  while (!is_done()) {
    if (events_.empty() || events_.begin()->first > start_time + timeout) {
      now_ = start_time + timeout;
      break;
    }
    const auto event = events_.extract(events_.begin());
    const auto& [node_index, action] = event.mapped();
    now_ = event.key();
    action();
    nodes_[node_index].poll_output();
  }
  return now_ - start_time;
}

Duration FetchNetwork::run_until_complete() {
  return run_until([this] {
    return std::ranges::all_of(nodes_,
                               [](const FetchNode& node) { return node.assemblies.empty(); });
  });
}

void FetchNetwork::advance_time(Duration duration) {
  run_until([] { return false; }, duration);
}

Duration FetchNetwork::measure_rtt() {
  constexpr std::size_t kPayloadBytes = 8;
  const TimePoint start_time = now_;
  for (const auto& [source, destination] : {std::pair(0, 1), std::pair(1, 0)}) {
    const auto arrival_time =
        model_.send_packet(now_, source, destination, kPayloadBytes).arrival_time;
    if (!arrival_time) return Duration::max();
    advance_time(*arrival_time - now_);
    const auto delivery_time = model_.receive_packet(now_, source, destination, kPayloadBytes);
    if (!delivery_time) return Duration::max();
    advance_time(*delivery_time - now_);
  }
  return now_ - start_time;
}

void FetchNetwork::schedule_event(TimePoint time, LinkId node_index, std::function<void()> action) {
  events_.emplace(time, std::pair(node_index, std::move(action)));
}

void FetchNetwork::send_packet(LinkId source, const OutgoingPacket& packet) {
  const auto bytes = std::make_shared<Bytes>(packet.head);
  WireWriter(*bytes).write_bytes(packet.tail.bytes);
  const LinkId destination = packet.link_id;
  const auto deliver_packet = [=, this] {
    FetchNode& node = nodes_[destination];
    if (node.peers.contains(source))
      node.transport->handle_packets(now_, now_, source, make_run(*bytes));
  };
  const auto arrival_time =
      model_.send_packet(now_, source, destination, bytes->size()).arrival_time;
  if (!arrival_time) return;
  schedule_event(*arrival_time, destination, [=, this] {
    if (const auto time = model_.receive_packet(now_, source, destination, bytes->size())) {
      schedule_event(*time, destination, deliver_packet);
    }
  });
}

}  // namespace blockrelay
