#include "peers/link_ranker.h"

#include <algorithm>

#include "crypto/sha256.h"

namespace blockrelay {
namespace {

/// Trades the chance that a party is the majority against the time to notice a new address.
constexpr std::size_t kMaxObservationCount = 31;

bool is_public_address(const IpAddress& address) {
  return get_address_scope(address) == AddressScope::kPublic;
}

}  // namespace

double compute_link_rank(std::uint64_t dialling_group, std::uint64_t accepting_group) {
  Bytes bytes;
  for (const std::uint64_t group : {dialling_group, accepting_group})
    WireWriter(bytes).write_integer(group);
  const Hash hash = compute_sha256({bytes});
  return WireReader(hash).read_integer<std::uint32_t>("rank") * 0x1p-32;
}

void LinkRanker::add_observation(const AddressRecord& observer, const IpAddress& local_ip_address) {
  if (!is_public_address(observer.ip_address) || !is_public_address(local_ip_address)) return;
  LocalSubnet& subnet = subnets_[is_ipv4_address(observer.ip_address)];
  std::vector<Observation>& observations = subnet.observations;
  const std::uint64_t observer_group = get_network_group(observer);
  std::erase_if(observations,
                [&](const Observation& other) { return other.observer_group == observer_group; });
  if (observations.size() == kMaxObservationCount) observations.erase(observations.begin());
  observations.push_back({observer_group, get_subnet_id(local_ip_address)});
  const auto count_votes = [&](const Observation& observation) {
    return std::ranges::count(observations, observation.local_group, &Observation::local_group);
  };
  subnet.group = std::ranges::max(observations, {}, count_votes).local_group;
}

double LinkRanker::get_outbound_rank(const AddressRecord& peer) const {
  const auto local_group = get_local_group(peer);
  return local_group ? compute_link_rank(*local_group, get_network_group(peer)) : 1;
}

double LinkRanker::get_inbound_rank(const AddressRecord& peer) const {
  const auto local_group = get_local_group(peer);
  return local_group ? compute_link_rank(get_network_group(peer), *local_group) : 1;
}

std::optional<std::uint64_t> LinkRanker::get_local_group(const AddressRecord& peer) const {
  if (is_public_address(peer.ip_address)) return subnets_[is_ipv4_address(peer.ip_address)].group;
  return get_network_group({local_node_id_, peer.ip_address});
}

}  // namespace blockrelay
