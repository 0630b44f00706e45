#include "testnet/faulty/claim_forger.h"

#include <algorithm>

#include "transport/packet_format.h"

namespace blockrelay::testnet {
namespace {

/// kTrickleSymbols sends the first of this many positions.
constexpr std::uint32_t kTricklePositionCount = 8;

}  // namespace

StripeMask ClaimForger::get_attracted_stripes(NodeBehavior behavior) const {
  if (behavior == NodeBehavior::kAttractLowStripes) return 0x00ff;
  if (behavior == NodeBehavior::kAttractHighStripes) return 0xff00;
  if (behavior == NodeBehavior::kUnderstateLatency) return 0x1111 << stripe_seed_.value_or(0) % 4;
  return makes_false_claims(behavior) ? UINT16_MAX : 0;
}

void ClaimForger::alter_status(NodeBehavior behavior, const StreamGeometry& geometry,
                               StreamStatus& status) const {
  const StripeMask all_stripes = geometry.get_all_stripes();
  if (makes_false_claims(behavior)) status.subscription_count = status.queue_ms = 0;
  if (behavior == NodeBehavior::kUnderstateLatency) {
    const StripeMask denied = get_attracted_stripes(behavior);
    status.offered &= ~denied;
    visit_substreams(denied, [&](std::uint32_t substream) { status.held_counts[substream] = 0; });
  }
  if (behavior != NodeBehavior::kClaimEverything && behavior != NodeBehavior::kFlood) return;
  status.is_complete = false;
  status.routed = status.subscribed = all_stripes;
  visit_substreams(all_stripes, [&](std::uint32_t substream) {
    const std::uint32_t position_count = geometry.get_position_count(get_object(substream));
    status.subscriptions[substream] = {0, position_count};
    if (behavior == NodeBehavior::kClaimEverything) status.held_counts[substream] = position_count;
  });
  status.retry_count = std::min(status.sequence_number, StreamStatus::kMaxRetryCount);
  if (behavior != NodeBehavior::kClaimEverything) return;
  status.offered = all_stripes;
  status.uplink_kilobytes_per_second = UINT32_MAX;
}

bool ClaimForger::alter_datagram(NodeBehavior behavior, OutgoingDatagram& datagram) {
  WireReader reader(datagram.head);
  DatagramTag tag = read_datagram_prefix(reader);
  if (tag.type == DatagramType::kAnnouncement && !geometries_.contains(tag.handle)) {
    WireReader announcement_reader = reader;
    const Announcement announcement = read_announcement(announcement_reader);
    geometries_[tag.handle] = compute_geometry(announcement);
    latest_header_ = announcement.signed_header;
  }
  if (!makes_false_claims(behavior) && behavior != NodeBehavior::kFlood) return false;
  OutgoingDatagram forged;
  if (tag.type == DatagramType::kStatus) {
    const StreamGeometry& geometry = geometries_.at(tag.handle);
    StreamStatus status = read_status(reader, geometry);
    alter_status(behavior, geometry, status);
    WireWriter writer = begin_datagram(forged, datagram.link_id, tag);
    write_status(writer, status);
  } else if (tag.type == DatagramType::kAnnouncement &&
             (behavior == NodeBehavior::kUnderstateLatency ||
              behavior == NodeBehavior::kTrickleSymbols)) {
    tag.index = AnnouncementIndex{}.encode_index();
    begin_datagram(forged, datagram.link_id, tag).write_bytes(reader.get_remainder());
  } else {
    return false;
  }
  datagram.head = std::move(forged.head);
  return true;
}

bool ClaimForger::should_deliver_symbol(NodeBehavior behavior,
                                        const OutgoingDatagram& datagram) const {
  if (!makes_false_claims(behavior)) return false;
  WireReader reader(datagram.head);
  const DatagramTag tag = read_datagram_prefix(reader);
  const SymbolAddress address = geometries_.at(tag.handle).get_address(tag.index);
  return behavior == NodeBehavior::kTrickleSymbols
             ? address.position % kTricklePositionCount == 0
             : !has_stripe(get_attracted_stripes(behavior), get_stripe(address.substream));
}

SharedBytes ClaimForger::alter_tree_message(LinkId link_id, const SharedBytes& message) {
  if (!stripe_seed_) stripe_seed_ = compute_sha256({message.bytes}).front();
  const TreeMessage parsed = parse_tree_message(message.bytes);
  TreeMessage& state = true_trees_[link_id];
  state.uplink_kilobytes_per_second = parsed.uplink_kilobytes_per_second;
  state.mean_uplink_kilobytes_per_second = parsed.mean_uplink_kilobytes_per_second;
  for (const TreeUpdate& update : parsed.updates) {
    while (update.slot >= state.updates.size()) {
      state.updates.push_back({.slot = state.updates.size(), .changed = UINT16_MAX});
    }
    TreeUpdate& slot = state.updates[update.slot];
    if (update.beacon) slot.beacon = update.beacon;
    update.apply_changes(slot.advertisement);
  }
  return makes_false_claims(tree_behavior_) ? forge_tree_message(parsed) : message;
}

std::vector<std::pair<LinkId, SharedBytes>> ClaimForger::poll_tree_messages(NodeBehavior behavior) {
  std::vector<std::pair<LinkId, SharedBytes>> messages;
  if (!makes_false_claims(behavior)) behavior = NodeBehavior::kCorrect;
  if (std::exchange(tree_behavior_, behavior) == behavior) return messages;
  messages.reserve(true_trees_.size());
  for (const auto& [link_id, state] : true_trees_) {
    messages.emplace_back(link_id, forge_tree_message(state));
  }
  return messages;
}

SharedBytes ClaimForger::forge_tree_message(TreeMessage message) const {
  const StripeMask attracted = get_attracted_stripes(tree_behavior_);
  const bool claims_everything = tree_behavior_ == NodeBehavior::kClaimEverything;
  if (claims_everything) message.uplink_kilobytes_per_second = UINT32_MAX;
  for (TreeUpdate& update : message.updates) {
    TreeAdvertisement& advertisement = update.advertisement;
    update.changed |= attracted;
    if (attracted != 0) advertisement.subscription_count = 0;
    const std::uint16_t min_latency_ms =
        std::ranges::min(advertisement.paths, {}, &TreePath::latency_ms).latency_ms;
    visit_stripes(attracted, [&](std::uint32_t stripe) {
      TreePath& path = advertisement.paths[stripe];
      if (claims_everything) {
        advertisement.subscribed |= 1U << stripe;
        path = {.latency_ms = 1};
      } else if (tree_behavior_ == NodeBehavior::kUnderstateLatency) {
        if (path.is_reachable()) path.latency_ms /= 2;
      } else if (tree_behavior_ == NodeBehavior::kTrickleSymbols) {
        if (path.is_reachable()) path.latency_ms = min_latency_ms;
      } else {
        advertisement.subscribed &= ~(1U << stripe);
        path = {.latency_ms = 0};
      }
    });
  }
  return share_bytes(serialize_tree_message(message));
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
