#include "stream/tree_message.h"

#include "propagation/message_type.h"

namespace blockrelay {
namespace {

constexpr std::string_view kBeaconDomain = "blockrelay/tree/v2";
constexpr std::uint8_t kTreeMessageType =
    static_cast<std::uint8_t>(MessageGroup::kPropagation) << 4 | 0xf;
/// Added to an update's first varint if its beacon has a stream key.
constexpr std::uint64_t kNoticeFlag = 2 * kMaxTreeCount;

auto encode_beacon_height(std::uint64_t height) {
  return std::bit_cast<std::array<std::uint8_t, sizeof(height)>>(height);
}

TreeUpdate read_tree_update(WireReader& reader) {
  const std::uint64_t slot_and_flags = reader.read_varint("tree_slot", 2 * kNoticeFlag - 1);
  TreeUpdate update{.slot = slot_and_flags % kNoticeFlag / 2};
  if (slot_and_flags % 2 != 0) {
    update.beacon = {reader.read_varint("beacon_height"),
                     reader.read_array<sizeof(PublicKey)>("producer_key"),
                     reader.read_array<sizeof(Signature)>("beacon_signature")};
    if (slot_and_flags >= kNoticeFlag)
      update.beacon->stream_key = reader.read_array<sizeof(PublicKey)>("stream_key");
  } else {
    check_range("tree_slot", slot_and_flags, 0, kNoticeFlag - 1);
  }
  update.advertisement.subscribed = reader.read_integer<StripeMask>("subscribed");
  update.advertisement.subscription_count = reader.read_varint("subscription_count", UINT16_MAX);
  update.changed = reader.read_integer<StripeMask>("changed");
  visit_stripes(update.changed, [&](std::uint32_t stripe) {
    TreePath& path = update.advertisement.paths[stripe];
    path.latency_ms = reader.read_varint("latency_ms", TreePath::kUnreachable);
    path.node_filter = reader.read_integer<std::uint32_t>("node_filter");
  });
  return update;
}

}  // namespace

void TreeUpdate::apply_changes(TreeAdvertisement& copy) const {
  copy.subscribed = advertisement.subscribed;
  copy.subscription_count = advertisement.subscription_count;
  visit_stripes(changed,
                [&](std::uint32_t stripe) { copy.paths[stripe] = advertisement.paths[stripe]; });
}

TreeBeacon sign_tree_beacon(std::uint64_t height, const SigningKey& producer_key) {
  return {height, producer_key.get_public_key(),
          producer_key.sign_message(kBeaconDomain, encode_beacon_height(height))};
}

bool verify_tree_beacon(const TreeBeacon& beacon) {
  return verify_signature(beacon.producer_key, kBeaconDomain, encode_beacon_height(beacon.height),
                          beacon.signature);
}

bool is_tree_message(ByteSpan message) {
  return !message.empty() && message[0] == kTreeMessageType;
}

Bytes serialize_tree_message(const TreeMessage& message) {
  Bytes bytes{kTreeMessageType};
  WireWriter writer(bytes);
  writer.write_varint(message.uplink_kilobytes_per_second);
  writer.write_varint(message.mean_uplink_kilobytes_per_second);
  for (const TreeUpdate& update : message.updates) {
    const bool is_notice = update.beacon && update.beacon->stream_key;
    writer.write_varint(2 * update.slot + update.beacon.has_value() + is_notice * kNoticeFlag);
    if (update.beacon) {
      writer.write_varint(update.beacon->height);
      writer.write_bytes(update.beacon->producer_key);
      writer.write_bytes(update.beacon->signature);
      if (is_notice) writer.write_bytes(*update.beacon->stream_key);
    }
    writer.write_integer(update.advertisement.subscribed);
    writer.write_varint(update.advertisement.subscription_count);
    writer.write_integer(update.changed);
    visit_stripes(update.changed, [&](std::uint32_t stripe) {
      writer.write_varint(update.advertisement.paths[stripe].latency_ms);
      writer.write_integer(update.advertisement.paths[stripe].node_filter);
    });
  }
  return bytes;
}

TreeMessage parse_tree_message(ByteSpan bytes) {
  WireReader reader(bytes);
  check_range("message_type", reader.read_integer<std::uint8_t>("message_type"), kTreeMessageType,
              kTreeMessageType);
  TreeMessage message;
  message.uplink_kilobytes_per_second = reader.read_varint("uplink_rate", UINT32_MAX);
  message.mean_uplink_kilobytes_per_second = reader.read_varint("mean_uplink_rate", UINT32_MAX);
  while (!reader.is_empty()) {
    check_range("tree_update_count", message.updates.size() + 1, 1, kMaxTreeCount);
    message.updates.push_back(read_tree_update(reader));
  }
  return message;
}

}  // namespace blockrelay
