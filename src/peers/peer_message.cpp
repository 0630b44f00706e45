#include "peers/peer_message.h"

#include "propagation/message_type.h"

namespace blockrelay {
namespace {

constexpr auto kMaxPeerMessageType = static_cast<std::uint8_t>(PeerMessage::Type::kAdvertisement);
static_assert(get_message_group(kMaxPeerMessageType) == MessageGroup::kPeers);

}  // namespace

Bytes serialize_peer_message(const PeerMessage& message) {
  Bytes bytes{static_cast<std::uint8_t>(message.type)};
  WireWriter writer(bytes);
  if (message.type != PeerMessage::Type::kGetAddresses)
    write_address_records(writer, message.records);
  return bytes;
}

void send_peer_message(Transport& transport, LinkId link_id, const PeerMessage& message) {
  transport.send_message(link_id, Channel::kControl, share_bytes(serialize_peer_message(message)));
}

PeerMessage parse_peer_message(ByteSpan bytes) {
  WireReader reader(bytes);
  const auto type = reader.read_integer<std::uint8_t>("peer_message_type");
  PeerMessage message{static_cast<PeerMessage::Type>(
      check_range("peer_message_type", type, 0, kMaxPeerMessageType))};
  if (message.type != PeerMessage::Type::kGetAddresses) {
    message.records = read_address_records(reader, kMaxAddressesPerMessage);
  }
  reader.expect_end();
  return message;
}

}  // namespace blockrelay
