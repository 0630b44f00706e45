// The messages of MessageGroup::kPeers.
#pragma once

#include "peers/address_record.h"
#include "transport/transport.h"

namespace blockrelay {

constexpr std::size_t kMaxAddressesPerMessage = 32;

struct PeerMessage {
  /// kRefusal: the sender does not accept this link, and suggests other nodes.
  /// kAdvertisement: the sender's address may be passed on. It is the first
  /// record, or without a record the address that the receiver observes.
  enum class Type : std::uint8_t { kGetAddresses, kAddresses, kRefusal, kAdvertisement };

  Type type = Type::kGetAddresses;
  std::vector<AddressRecord> records;
};

Bytes serialize_peer_message(const PeerMessage& message);
void send_peer_message(Transport& transport, LinkId link_id, const PeerMessage& message);
/// Throws InputError.
PeerMessage parse_peer_message(ByteSpan bytes);

}  // namespace blockrelay
