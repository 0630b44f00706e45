// What a node that is catching up tells a peer in addition to its sync_depth.
#pragma once

#include "peers/peer_address.h"
#include "sync/sync_messages.h"

namespace blockrelay {

/// A LogEntriesMessage with this subscription_id carries a CatchUpStatus. Subscriptions count
/// from 1, so version 0.4.0 ignores it, whereas it bans the sender of an unknown message type.
constexpr std::uint64_t kStatusSubscriptionId = 0;

/// Identifies a run of the echo algorithm; see CatchUpCoordinator. The greatest one wins.
struct EchoId {
  std::uint64_t generation = 0;
  NodeId initiator_id{};

  auto operator<=>(const EchoId&) const = default;
};

struct CatchUpStatus {
  EchoId echo_id;
  /// The sender has adopted echo_id from the receiver.
  bool is_child = false;
  /// The sender is a child, and it and its descendants have synchronised with their peers.
  bool is_complete = false;
  /// The receiver holds every block that the sender's catch-up can still obtain.
  bool is_redundant = false;

  bool operator==(const CatchUpStatus&) const = default;
};

inline LogEntriesMessage encode_catch_up_status(const CatchUpStatus& status) {
  return {.subscription_id = kStatusSubscriptionId,
          .cursor = {status.is_child + 2u * status.is_complete + 4u * status.is_redundant},
          .sync_depth = 0,
          .tip = BlockReference{status.echo_id.generation, status.echo_id.initiator_id}};
}

/// Ignores unknown flags, and returns nothing for a message without a tip.
inline std::optional<CatchUpStatus> decode_catch_up_status(const LogEntriesMessage& message) {
  if (!message.tip) return std::nullopt;
  const std::uint64_t flags = message.cursor.entry_count;
  return CatchUpStatus{.echo_id = {message.tip->height, message.tip->block_id},
                       .is_child = (flags & 1) != 0,
                       .is_complete = (flags & 2) != 0,
                       .is_redundant = (flags & 4) != 0};
}

}  // namespace blockrelay
