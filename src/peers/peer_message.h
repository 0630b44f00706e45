// The messages of MessageGroup::kPeers.
#pragma once

#include "peers/address_record.h"
#include "transport/transport.h"

namespace blockrelay {

constexpr std::size_t kMaxAddressesPerMessage = 32;
constexpr std::size_t kMaxExcludedNodeCount = 16;

struct PeerMessage {
  enum class Type : std::uint8_t {
    kGetAddresses,
    kAddresses,
    /// The sender does not accept this link, and suggests other nodes.
    kRefusal,
    /// The sender's address may be passed on. It is the first record, or without a record the
    /// address that the receiver observes.
    kAdvertisement,
    // The following types require wire version 3.
    /// Answers kRefusal: the sender has only count peers.
    kSlotRequest,
    /// If count is not 0, the sender will accept the receiver's next dial.
    kSlotReply,
    /// The node of the first record seeks a peer, and the message has passed count earlier links.
    /// The node IDs of further records must not answer.
    kIntroduction,
    /// Answers kIntroduction: the node of the second record expects a dial from that of the first.
    kOffer,
    /// Travels like kIntroduction. Its last node sends a probe to the node of the record.
    kProbe,
    kProbeReply,
    /// No node can dial the sender, whatever it has advertised.
    kUnreachable,
  };

  Type type = Type::kGetAddresses;
  std::vector<AddressRecord> records;
  std::uint8_t count = 0;
};

constexpr bool is_message_supported(PeerMessage::Type type, WireVersion wire_version) {
  return type < PeerMessage::Type::kSlotRequest || wire_version >= 3;
}

Bytes serialize_peer_message(const PeerMessage& message);
void send_peer_message(Transport& transport, LinkId link_id, const PeerMessage& message);
/// Throws InputError.
PeerMessage parse_peer_message(ByteSpan bytes, WireVersion wire_version = kMaxWireVersion);

}  // namespace blockrelay
