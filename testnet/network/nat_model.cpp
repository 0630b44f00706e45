#include "testnet/network/nat_model.h"

namespace blockrelay::testnet {
namespace {

/// The default of Linux for a flow without a reply.
constexpr Duration kReservedPortTimeout = 30s;

}  // namespace

NatModel::NatModel(const std::vector<NatSettings>& nodes, std::uint64_t seed,
                   std::uint16_t port_count)
    : port_count_(port_count) {
  for (const NatSettings& settings : nodes)
    nodes_.push_back({settings, Random(derive_seed(seed, "nat ports", nodes_.size()))});
}

std::optional<std::uint16_t> NatModel::translate_packet(TimePoint now, NodeIndex source,
                                                        NodePort destination, unsigned ttl) {
  const std::lock_guard lock(mutex_);
  Node& node = nodes_[source];
  const NatKind kind = node.settings.kind;
  drop_count_ += kind == NatKind::kUdpBlocked;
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
    } else if (!is_new) {
      port = mapping.port;
    }
    mapping = {.port = port, .expiry_time = now + node.settings.timeout};
  }
  return ttl < kPathHopCount ? std::nullopt : std::optional(port);
}

bool NatModel::admit_packet(TimePoint now, NodePort source, NodePort destination) {
  const std::lock_guard lock(mutex_);
  Node& node = nodes_[destination.node];
  if (node.settings.kind == NatKind::kPublic) return destination.port == node.port;
  const auto entry = node.mappings.find(get_key(source));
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
  const std::lock_guard lock(mutex_);
  nodes_[node].mappings.clear();
  nodes_[node].port = draw_other_port(nodes_[node]);
}

std::uint64_t NatModel::get_drop_count() const {
  const std::lock_guard lock(mutex_);
  return drop_count_;
}

std::uint16_t NatModel::draw_other_port(Node& node) const {
  return (node.port + 1 + node.random.draw_index(port_count_ - 1)) % port_count_;
}

}  // namespace blockrelay::testnet
