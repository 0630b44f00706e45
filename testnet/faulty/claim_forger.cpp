#include "testnet/faulty/claim_forger.h"

#include "stream/status.h"
#include "stream/tree_message.h"
#include "transport/packet_format.h"

namespace blockrelay::testnet {
namespace {

void alter_status(NodeBehavior behavior, const StreamGeometry& geometry, StreamStatus& status) {
  const StripeMask all_stripes = geometry.get_all_stripes();
  status.is_complete = false;
  status.routed = status.subscribed = all_stripes;
  visit_substreams(all_stripes, [&](std::uint32_t substream) {
    const std::uint32_t position_count = geometry.get_position_count(get_object(substream));
    status.subscriptions[substream] = {0, position_count};
    if (behavior == NodeBehavior::kFalseClaims) status.held_counts[substream] = position_count;
  });
  status.retry_count = std::min(status.sequence_number, StreamStatus::kMaxRetryCount);
  if (behavior != NodeBehavior::kFalseClaims) return;
  status.offered = all_stripes;
  status.uplink_kilobytes_per_second = UINT32_MAX;
  status.subscription_count = status.queue_ms = 0;
}

}  // namespace

bool ClaimForger::alter_datagram(NodeBehavior behavior, OutgoingDatagram& datagram) {
  WireReader reader(datagram.head);
  const DatagramTag tag = read_datagram_prefix(reader);
  if (tag.type == DatagramType::kAnnouncement && !geometries_.contains(tag.handle)) {
    const Announcement announcement = read_announcement(reader);
    geometries_[tag.handle] = compute_geometry(announcement);
    latest_header_ = announcement.signed_header;
  }
  if (behavior != NodeBehavior::kFalseClaims && behavior != NodeBehavior::kFlood) return false;
  if (tag.type != DatagramType::kStatus) return false;
  const StreamGeometry& geometry = geometries_.at(tag.handle);
  StreamStatus status = read_status(reader, geometry);
  alter_status(behavior, geometry, status);
  datagram.head.clear();
  WireWriter writer = begin_datagram(datagram, datagram.link_id, tag);
  write_status(writer, status);
  return true;
}

SharedBytes forge_tree_message(ByteSpan message) {
  TreeMessage forged = parse_tree_message(message);
  forged.uplink_kilobytes_per_second = UINT32_MAX;
  for (TreeUpdate& update : forged.updates) {
    update.changed = update.advertisement.subscribed = UINT16_MAX;
    update.advertisement.subscription_count = 0;
    update.advertisement.paths.fill({.latency_ms = 1});
  }
  return share_bytes(serialize_tree_message(forged));
}

void understate_rtt(OutgoingPacket& packet) {
  constexpr Duration kFalseAckDelay = 1s;
  WireReader reader(packet.head);
  const PacketHeader header = read_packet_header(reader);
  if (!header.has_ack) return;
  Acknowledgement ack = read_acknowledgement(reader);
  ack.timestamp += kFalseAckDelay;
  for (PacketArrival& arrival : ack.arrivals) arrival.age += kFalseAckDelay;
  Bytes head;
  WireWriter writer(head);
  write_packet_header(writer, header);
  write_acknowledgement(writer, ack);
  writer.write_bytes(reader.get_remainder());
  if (head.size() + packet.tail.bytes.size() <= kMaxPacketBytes) packet.head = std::move(head);
}

}  // namespace blockrelay::testnet
