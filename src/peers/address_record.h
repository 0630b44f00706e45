// The addresses that peers exchange and that a node saves.
#pragma once

#include "base/wire.h"
#include "peers/ip_address.h"
#include "peers/peer_address.h"

namespace blockrelay {

/// Has no DNS name, because a name could resolve to an address that is_address_permitted refuses.
struct AddressRecord {
  NodeId node_id{};
  IpAddress ip_address{};
  std::uint16_t port = 0;

  bool operator==(const AddressRecord&) const = default;
};

PeerAddress to_peer_address(const AddressRecord& record);

/// Returns true if record may be accepted from, or sent to, a peer at peer_ip_address: its scope
/// must be at least as wide. A public peer therefore cannot make a node dial its own network.
bool is_address_permitted(const AddressRecord& record, const IpAddress& peer_ip_address);

/// Identifies the subnet of a public node. Every other node is a group of its own, so that limits
/// per group do not prevent a mesh within one private network.
std::uint64_t get_network_group(const AddressRecord& record);

void write_address_records(WireWriter& writer, std::span<const AddressRecord> records);
/// Throws InputError.
std::vector<AddressRecord> read_address_records(WireReader& reader, std::size_t max_count);

}  // namespace blockrelay
