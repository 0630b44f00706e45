#include "peers/peer_message.h"

#include <fmt/core.h>

#include "propagation/message_type.h"

namespace blockrelay {
namespace {

struct PeerMessageFormat {
  bool has_count = false;
  /// If max_record_count is 0, the message has no address list.
  std::size_t min_record_count = 0, max_record_count = 0;
};

/// Indexed by PeerMessage::Type.
constexpr PeerMessageFormat kPeerMessageFormats[] = {{},
                                                     {false, 0, kMaxAddressesPerMessage},
                                                     {false, 0, kMaxAddressesPerMessage},
                                                     {false, 0, kMaxAddressesPerMessage},
                                                     {true},
                                                     {true},
                                                     {true, 1, 1 + kMaxExcludedNodeCount},
                                                     {false, 2, 2},
                                                     {true, 1, 1},
                                                     {false, 1, 1},
                                                     {}};
constexpr std::uint8_t kMaxPeerMessageType = std::size(kPeerMessageFormats) - 1;
static_assert(get_message_group(kMaxPeerMessageType) == MessageGroup::kPeers);

}  // namespace

Bytes serialize_peer_message(const PeerMessage& message) {
  Bytes bytes{static_cast<std::uint8_t>(message.type)};
  const PeerMessageFormat& format = kPeerMessageFormats[bytes[0]];
  WireWriter writer(bytes);
  if (format.has_count) writer.write_integer(message.count);
  if (format.max_record_count > 0) write_address_records(writer, message.records);
  return bytes;
}

void send_peer_message(Transport& transport, LinkId link_id, const PeerMessage& message) {
  transport.send_message(link_id, Channel::kControl, share_bytes(serialize_peer_message(message)));
}

PeerMessage parse_peer_message(ByteSpan bytes, WireVersion wire_version) {
  WireReader reader(bytes);
  const auto type = reader.read_integer<std::uint8_t>("peer_message_type");
  PeerMessage message{static_cast<PeerMessage::Type>(
      check_range("peer_message_type", type, 0, kMaxPeerMessageType))};
  if (!is_message_supported(message.type, wire_version)) {
    throw InputError(
        fmt::format("peer_message_type={} is not in wire_version={}", type, wire_version));
  }
  const PeerMessageFormat& format = kPeerMessageFormats[type];
  if (format.has_count) message.count = reader.read_integer<std::uint8_t>("count");
  if (format.max_record_count > 0) {
    message.records = read_address_records(reader, format.max_record_count);
    check_range("address_count", message.records.size(), format.min_record_count,
                format.max_record_count);
  }
  reader.expect_end();
  return message;
}

}  // namespace blockrelay
