#include "testnet/network/nat_model.h"

namespace blockrelay::testnet {
namespace {

/// The default of Linux for a flow without a reply.
constexpr Duration kReservedPortTimeout = 30s;

}  // namespace

NatModel::NatModel(const std::vector<NatSettings>& nodes, std::uint64_t seed,
                   std::uint16_t port_count)
    : nodes_(nodes.size()), port_count_(port_count) {
  for (NodeIndex node = 0; node < nodes.size(); ++node) {
    nodes_[node].settings = nodes[node];
    nodes_[node].random = Random(derive_seed(seed, "nat ports", node));
  }
}

std::optional<std::uint16_t> NatModel::translate_packet(TimePoint now, NodeIndex source,
                                                        NodePort destination, unsigned ttl) {
  Node& node = nodes_[source];
  const std::lock_guard lock(node.mutex);
  const NatKind kind = destination.is_tcp && node.settings.kind != NatKind::kPublic
                           ? NatKind::kCone
                           : node.settings.kind;
  if (kind == NatKind::kUdpBlocked) ++drop_count_;
  if (kind == NatKind::kUdpBlocked || ttl < 2) return std::nullopt;
  std::uint16_t port = node.port;
  if (kind != NatKind::kPublic) {
    if (node.cleanup_time <= now) {
      std::erase_if(node.mappings, [&](auto& entry) { return entry.second.expiry_time <= now; });
      node.cleanup_time = now + node.settings.timeout;
    }
    Mapping& mapping = node.mappings[get_key(destination)];
    const bool is_new = mapping.expiry_time <= now;
    if (is_new ? kind == NatKind::kSymmetric : mapping.is_reserved) {
      port = draw_other_port(node);
      if (kind == NatKind::kUnfilteredCone) node.port = port;
    } else if (!is_new) {
      port = mapping.port;
    }
    mapping = {.port = port, .expiry_time = now + node.settings.timeout};
  }
  return ttl < kPathHopCount ? std::nullopt : std::optional(port);
}

bool NatModel::admit_packet(TimePoint now, NodePort source, NodePort destination) {
  Node& node = nodes_[destination.node];
  const std::lock_guard lock(node.mutex);
  if (node.settings.kind == NatKind::kPublic) return destination.port == node.port;
  const auto entry = node.mappings.find(get_key(source));
  if (source.is_tcp) {
    return entry != node.mappings.end() && entry->second.port == destination.port &&
           nodes_[source.node].settings.kind == NatKind::kPublic;
  }
  if (entry != node.mappings.end() && now < entry->second.expiry_time &&
      !entry->second.is_reserved) {
    if (entry->second.port == destination.port) return true;
  } else if (node.settings.kind == NatKind::kUnfilteredCone && destination.port == node.port) {
    node.mappings[get_key(source)] = {.is_reserved = true,
                                      .expiry_time = now + kReservedPortTimeout};
  }
  ++drop_count_;
  return false;
}

void NatModel::rebind_node(NodeIndex node) {
  const std::lock_guard lock(nodes_[node].mutex);
  nodes_[node].mappings.clear();
  nodes_[node].port = draw_other_port(nodes_[node]);
}

std::uint16_t NatModel::draw_other_port(Node& node) const {
  return (node.port + 1 + node.random.draw_index(port_count_ - 1)) % port_count_;
}

}  // namespace blockrelay::testnet
