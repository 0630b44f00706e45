#include "tests/peers_support/discovery_mesh.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "tests/peers_support/sybil_peer_manager.h"

namespace blockrelay {
namespace {

constexpr Duration kSilenceTimeout = 10s;
/// These three correspond to DtlsEndpoint, which sends further flights for each dial_peer call.
constexpr Duration kFlightInterval = 300ms;
constexpr int kFlightCountPerDial = 4;
constexpr std::size_t kMaxPendingHandshakeCount = 256;

Duration get_one_way_delay(std::uint32_t first, std::uint32_t second) {
  const std::uint32_t offset = (first % 6 + 6 - second % 6) % 6;
  return 10ms + Duration(115ms) * std::min(offset, 6 - offset) / 3;
}

/// Numbers the party's identities consecutively.
std::uint32_t get_sybil_number(std::uint32_t index) { return index / 10 * 3 + index % 10 - 7; }

}  // namespace

DiscoveryMesh::DiscoveryMesh(const MeshOptions& options)
    : options_(options), nodes_(options.node_count) {
  for (std::uint32_t index = 0; index < options.node_count; ++index) {
    // The party joins a running network.
    schedule_event(get_time() + index * options.start_interval + (is_sybil(index) ? 60s : 0s),
                   [this, index] { start_node(index); });
  }
  if (options.sybil_service) spread_blocks();
}

AddressRecord DiscoveryMesh::get_address(std::uint32_t index) const {
  const std::uint32_t step_count =
      is_sybil(index) ? options_.node_count + get_sybil_number(index) % options_.sybil_subnet_count
                      : index;
  return {make_test_node_id(index),
          make_ipv4_address(options_.first_ip_address + step_count * options_.ip_address_step),
          static_cast<std::uint16_t>(10'000 + index)};
}

testnet::NatKind DiscoveryMesh::get_nat_kind(std::uint32_t index) const {
  using testnet::NatKind;
  if (is_sybil(index) || index % 10 < 10 - options_.nat_nodes_per_ten) return NatKind::kPublic;
  return testnet::mix_bits(index) % 100 < options_.symmetric_nat_percent ? NatKind::kSymmetric
                                                                         : options_.other_nat_kind;
}

std::vector<testnet::NatSettings> DiscoveryMesh::list_nats() const {
  std::vector<testnet::NatSettings> nats;
  while (nats.size() < options_.node_count) nats.push_back({get_nat_kind(nats.size())});
  return nats;
}

testnet::NodePort DiscoveryMesh::find_node_port(const PeerAddress& address) const {
  const auto index = WireReader(address.node_id).read_integer<std::uint32_t>("index");
  return {index, static_cast<std::uint16_t>(address.port - get_address(index).port)};
}

bool DiscoveryMesh::can_communicate(std::uint32_t first, std::uint32_t second) const {
  return nodes_[first].manager && nodes_[second].manager &&
         (!is_partitioned_ || first % 2 == second % 2);
}

void DiscoveryMesh::start_node(std::uint32_t index) {
  const AddressRecord seed = get_address(0);
  Node& node = nodes_[index];
  node.block_count = 0;
  PeerManagerConfig config{.local_node_id = make_test_node_id(index),
                           .low_latency_slot_count = options_.low_latency_slot_count,
                           .random_seed = options_.seed << 32 | index};
  (options_.is_seed_configured_peer ? config.configured_peers : config.seeds) = {
      {seed.node_id, format_ip_address(seed.ip_address), seed.port}};
  node.manager = is_sybil(index) ? create_sybil_manager(index)
                                 : create_peer_manager(config, node.driver, node.driver);
  poll_node(index);
}

std::unique_ptr<PeerManager> DiscoveryMesh::create_sybil_manager(std::uint32_t index) {
  const std::uint32_t subnet_count = options_.sybil_subnet_count;
  const std::uint32_t count_per_subnet = options_.node_count * 3 / 10 / subnet_count;
  SybilPeerManager::Options options{.node_id = make_test_node_id(index),
                                    .seed = options_.seed << 32 | index,
                                    .is_abusive = options_.are_sybils_abusive,
                                    .hides_identity = options_.do_sybils_hide_identities};
  for (std::uint32_t other = 0; other < options_.node_count; ++other) {
    if (is_sybil(other)) {
      if (!options_.uses_one_sybil_per_subnet) options.party.push_back(get_address(other));
    } else if (!options_.uses_one_sybil_per_subnet ||
               other % count_per_subnet == get_sybil_number(index) / subnet_count) {
      options.targets.push_back(get_address(other));
    }
  }
  return std::make_unique<SybilPeerManager>(std::move(options), nodes_[index].driver);
}

void DiscoveryMesh::spread_blocks() {
  if (get_time() >= next_block_time_) {
    next_block_time_ += 1min;
    blocks_.push_back(make_random_block(
        random_, 1, {.parent = blocks_.empty() ? nullptr : blocks_.back().get()}));
    nodes_[0].block_count = blocks_.size();
    nodes_[0].manager->record_verified_block(get_time(), blocks_.back());
  }
  std::vector<std::uint32_t> indexes(nodes_.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  std::ranges::shuffle(indexes, random_);
  while (std::erase_if(indexes, std::bind_front(&DiscoveryMesh::receive_block, this)) > 0) {
  }
  schedule_event(get_time() + 1s, [this] { spread_blocks(); });
}

bool DiscoveryMesh::receive_block(std::uint32_t index) {
  Node& node = nodes_[index];
  if (!node.manager || is_sybil(index) || node.block_count == blocks_.size()) return false;
  for (const auto& [link_id, link] : node.links) {
    const bool is_supplier = is_sybil(link.remote_index)
                                 ? options_.sybil_service == SybilService::kEverything
                                 : nodes_[link.remote_index].block_count == blocks_.size();
    if (!is_supplier || !link.is_accepted || !can_communicate(index, link.remote_index)) continue;
    if (std::exchange(node.block_count, blocks_.size()) < blocks_.size()) {
      node.manager->record_verified_block(get_time(), blocks_.back());
    }
    // The random order makes about half of the correct peers suppliers; the party gets that share.
    if (!is_sybil(link.remote_index) || random_() % 2 == 0)
      node.manager->record_delivery(get_time(), link_id);
  }
  return node.block_count == blocks_.size();
}

void DiscoveryMesh::answer_audit(std::uint32_t index, LinkId link_id, const FetchRequest& request) {
  const Link& link = nodes_[index].links.at(link_id);
  const std::uint32_t server = link.remote_index;
  if (!link.is_accepted || !can_communicate(index, server) ||
      (is_sybil(server) && options_.sybil_service == SybilService::kNothing)) {
    return;
  }
  const BlockPtr& block = *std::ranges::find(blocks_, request.block_id, &Block::block_id);
  const bool is_held = is_sybil(server) || block->header.height <= nodes_[server].block_count;
  const SharedBytes reply = make_audit_reply(request, is_held ? block : nullptr);
  schedule_remote_event(
      {index, link_id, link.handshake_number}, 2 * get_one_way_delay(index, server), [=, this] {
        BLOCKRELAY_CHECK(nodes_[index].manager->handle_audit_reply(link_id, reply.bytes));
      });
}

void DiscoveryMesh::poll_node(std::uint32_t index) {
  Node& node = nodes_[index];
  if (!node.manager) return;
  if (node.manager->get_next_deadline() <= get_time()) node.manager->handle_timeout(get_time());
  for (const auto& [address, ttl] : std::exchange(node.driver.punches, {}))
    send_byte(index, address, ttl, /*is_probe=*/false);
  for (const AddressRecord& address : std::exchange(node.driver.probes, {}))
    send_byte(index, address, testnet::NatModel::kDefaultTtl, /*is_probe=*/true);
  for (const PeerAddress& address : std::exchange(node.driver.dials, {})) {
    send_first_flight(index, find_node_port(address), kFlightCountPerDial);
  }
  for (const auto& [link_id, message] : std::exchange(node.driver.messages, {})) {
    const Link link = node.links.at(link_id);
    if (!can_communicate(index, link.remote_index)) continue;
    const auto deliver_message = [=, this, bytes = serialize_peer_message(message)] {
      nodes_[link.remote_index].manager->handle_message(get_time(), link.remote_link_id, bytes);
    };
    schedule_remote_event(link, get_one_way_delay(index, link.remote_index), deliver_message);
  }
  for (const auto& [link_id, request] : std::exchange(node.driver.audit_requests, {})) {
    answer_audit(index, link_id, request);
  }
  while (const auto request = node.manager->poll_disconnect()) {
    const Link& link = node.links.at(request->link_id);
    close_count_ +=
        !is_sybil(index) && !is_sybil(link.remote_index) && get_time() - link.connect_time >= 5s;
    schedule_remote_close(link, get_one_way_delay(index, link.remote_index));
    close_link(index, request->link_id);
  }
  const TimePoint deadline = node.manager->get_next_deadline();
  if (std::exchange(node.timer_deadline, deadline) != deadline || deadline <= get_time()) {
    schedule_event(deadline, [=, this] { poll_node(index); });
  }
}

void DiscoveryMesh::send_byte(std::uint32_t index, const AddressRecord& address, unsigned ttl,
                              bool is_probe) {
  const testnet::NodePort target = find_node_port(to_peer_address(address));
  const auto port = nats_.translate_packet(get_time(), index, target, ttl);
  if (!port) return;
  schedule_event(get_time() + get_one_way_delay(index, target.node), [=, this] {
    if (nats_.admit_packet(get_time(), {index, *port}, target) && is_probe &&
        can_communicate(index, target.node)) {
      const AddressRecord source = get_address(index);
      nodes_[target.node].manager->handle_probe(source.ip_address, source.port + *port);
    }
  });
}

void DiscoveryMesh::send_first_flight(std::uint32_t client, testnet::NodePort server,
                                      int flight_count) {
  const testnet::NodePort source{client, *nats_.translate_packet(get_time(), client, server)};
  const Duration delay = get_one_way_delay(client, server.node);
  schedule_event(get_time() + delay, [=, this] {
    std::set<std::uint32_t>& clients = nodes_[server.node].clients;
    if (nats_.admit_packet(get_time(), source, server) &&
        clients.size() < kMaxPendingHandshakeCount) {
      if (!clients.insert(client).second) return;
      schedule_event(get_time() + 5 * delay, [=, this, &clients] {
        clients.erase(client);
        connect_nodes(source, server);
      });
    } else if (flight_count > 1) {
      schedule_event(get_time() + kFlightInterval - delay,
                     [=, this] { send_first_flight(client, server, flight_count - 1); });
    }
  });
}

void DiscoveryMesh::connect_nodes(testnet::NodePort client_port, testnet::NodePort server_port) {
  const std::uint32_t client = client_port.node, server = server_port.node;
  const auto has_link = [&](std::uint32_t index, std::uint32_t remote_index) {
    return std::any_of(
        nodes_[index].links.begin(), nodes_[index].links.end(),
        [&](const auto& entry) { return entry.second.remote_index == remote_index; });
  };
  if (!can_communicate(client, server) || has_link(client, server) || has_link(server, client)) {
    return;
  }
  const auto add_link = [&](std::uint32_t index, std::uint32_t remote_index) {
    Node& node = nodes_[index];
    LinkId link_id = 0;
    while (node.links.contains(link_id)) ++link_id;
    node.driver.statistics[link_id].min_rtt = 2 * get_one_way_delay(client, server);
    AddressRecord address = get_address(remote_index);
    address.port += (index == client ? server_port : client_port).port;
    const auto admission = node.manager->handle_link_up(
        get_time(), link_id,
        {address.node_id, address.ip_address, address.port, index == client, kMaxWireVersion,
         /*was_any_id_accepted=*/false, /*is_tcp=*/options_.do_sybils_use_tcp && is_sybil(client)});
    return std::pair(link_id, admission == PeerManager::Admission::kAccepted);
  };
  const auto [client_link_id, has_client_accepted] = add_link(client, server);
  const auto [server_link_id, has_server_accepted] = add_link(server, client);
  const bool is_accepted = has_client_accepted && has_server_accepted;
  ++handshake_count_;
  accepted_link_count_ += is_accepted;
  seed_handshake_count_ += server == 0;
  nodes_[client].links[client_link_id] = {server,      server_link_id, handshake_count_,
                                          is_accepted, get_time(),     server_port.port};
  nodes_[server].links[server_link_id] = {client,      client_link_id, handshake_count_,
                                          is_accepted, get_time(),     client_port.port};
  poll_node(client);
  poll_node(server);
}

void DiscoveryMesh::close_link(std::uint32_t index, LinkId link_id) {
  const Link link = nodes_[index].links.extract(link_id).mapped();
  // Stands for the link's packets.
  nats_.translate_packet(get_time(), index, {link.remote_index, link.remote_port});
  nodes_[index].manager->handle_link_down(get_time(), link_id);
}

void DiscoveryMesh::schedule_remote_event(const Link& link, Duration delay,
                                          std::function<void()> callback) {
  schedule_event(get_time() + delay, [this, link, callback = std::move(callback)] {
    const auto& links = nodes_[link.remote_index].links;
    const auto entry = links.find(link.remote_link_id);
    if (entry == links.end() || entry->second.handshake_number != link.handshake_number) return;
    callback();
    poll_node(link.remote_index);
  });
}

void DiscoveryMesh::schedule_remote_close(const Link& link, Duration delay) {
  schedule_remote_event(link, delay, [this, link, last_receive_time = get_time()] {
    nodes_[link.remote_index].driver.statistics[link.remote_link_id].last_receive_time =
        last_receive_time;
    close_link(link.remote_index, link.remote_link_id);
  });
}

void DiscoveryMesh::kill_node(std::uint32_t index) {
  nodes_[index].manager.reset();
  for (const auto& [link_id, link] : std::exchange(nodes_[index].links, {})) {
    schedule_remote_close(link, kSilenceTimeout);
  }
}

void DiscoveryMesh::restart_nodes(std::uint32_t first_index) {
  for (auto index = first_index; index < options_.node_count; index += 30) kill_node(index);
  advance_time(15s);
  for (auto index = first_index; index < options_.node_count; index += 30) start_node(index);
  advance_time(45s);
}

void DiscoveryMesh::set_partition(bool is_enabled) {
  is_partitioned_ = is_enabled;
  for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
    for (const auto& [link_id, link] : nodes_[index].links) {
      if (!can_communicate(index, link.remote_index)) schedule_remote_close(link, kSilenceTimeout);
    }
  }
}

std::vector<std::size_t> DiscoveryMesh::get_peer_counts() const {
  std::vector<std::size_t> peer_counts;
  for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
    const Node& node = nodes_[index];
    if (!node.manager || is_sybil(index)) continue;
    peer_counts.push_back(
        std::count_if(node.links.begin(), node.links.end(), [&](const auto& entry) {
          return entry.second.is_accepted && nodes_[entry.second.remote_index].manager;
        }));
  }
  std::sort(peer_counts.begin(), peer_counts.end());
  return peer_counts;
}

std::size_t DiscoveryMesh::count_peers(std::uint32_t index, Duration max_rtt) const {
  return std::ranges::count_if(nodes_[index].links, [&](const auto& entry) {
    return entry.second.is_accepted &&
           2 * get_one_way_delay(index, entry.second.remote_index) <= max_rtt;
  });
}

std::size_t DiscoveryMesh::count_running_peers(std::uint32_t index, bool are_sybils) const {
  return std::ranges::count_if(nodes_[index].links, [&](const auto& entry) {
    const Link& link = entry.second;
    return link.is_accepted && nodes_[link.remote_index].manager &&
           is_sybil(link.remote_index) == are_sybils;
  });
}

double DiscoveryMesh::get_correct_majority_share() const {
  double majority_count = 0;
  for (std::uint32_t index = 0; index < nodes_.size(); ++index) {
    majority_count += !is_sybil(index) && count_running_peers(index, /*are_sybils=*/false) >
                                              count_running_peers(index, /*are_sybils=*/true);
  }
  return majority_count / get_peer_counts().size();
}

std::vector<Duration> DiscoveryMesh::compute_path_delays(std::uint32_t source) const {
  std::vector<Duration> delays;
  std::vector<bool> is_visited(nodes_.size());
  for (std::multimap<Duration, std::uint32_t> frontier{{0s, source}}; !frontier.empty();) {
    const auto [delay, index] = *frontier.begin();
    frontier.erase(frontier.begin());
    if (is_visited[index] || !nodes_[index].manager || is_sybil(index)) continue;
    is_visited[index] = true;
    delays.push_back(delay);
    for (const auto& [link_id, link] : nodes_[index].links) {
      if (!link.is_accepted) continue;
      frontier.emplace(delay + get_one_way_delay(index, link.remote_index), link.remote_index);
    }
  }
  delays.resize(get_peer_counts().size(), Duration::max());
  return delays;
}

}  // namespace blockrelay
