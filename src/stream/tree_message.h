// The reliable message with which neighbours build the precomputed trees.
#pragma once

#include <optional>

#include "stream/geometry.h"
#include "transport/wire_version.h"

namespace blockrelay {

/// The producers for which a node keeps trees. Each costs idle traffic whenever a link changes.
constexpr std::size_t kMaxTreeCount = 16;
constexpr WireVersion kMinNoticeWireVersion = 3;

/// A producer's signed request for trees. Those with the greatest heights are kept.
struct TreeBeacon {
  /// The height of the producer's latest or next block, or 0 if it knows of none.
  std::uint64_t height = 0;
  PublicKey producer_key{};
  Signature signature{};
  /// If set, the beacon is a TurnNotice, and signature authorizes this key.
  std::optional<PublicKey> stream_key{};

  auto get_priority() const { return std::tie(height, producer_key); }
};

TreeBeacon sign_tree_beacon(std::uint64_t height, const SigningKey& producer_key);
/// beacon has no stream_key.
[[nodiscard]] bool verify_tree_beacon(const TreeBeacon& beacon);

/// How one stripe gets from the producer to a node.
struct TreePath {
  static constexpr std::uint16_t kUnreachable = 2'000;

  std::uint16_t latency_ms = kUnreachable;
  /// A Bloom filter of the nodes on the path.
  std::uint32_t node_filter = 0;

  bool is_reachable() const { return latency_ms < kUnreachable; }
  bool operator==(const TreePath&) const = default;
};

/// What a node tells one peer about one producer's trees.
struct TreeAdvertisement {
  /// The stripes for which the receiver is the sender's parent.
  StripeMask subscribed = 0;
  /// The subscriptions that the sender serves on its other links.
  std::uint16_t subscription_count = 0;
  std::array<TreePath, kMaxStripeCount> paths;

  bool operator==(const TreeAdvertisement&) const = default;
};

struct TreeUpdate {
  /// The sender's name for the producer, below kMaxTreeCount. A beacon binds it.
  std::size_t slot = 0;
  std::optional<TreeBeacon> beacon;
  /// The paths of advertisement that are transmitted. The others are unchanged.
  StripeMask changed = 0;
  TreeAdvertisement advertisement;

  /// Brings the receiver's copy of the slot's advertisement up to date.
  void apply_changes(TreeAdvertisement& copy) const;
};

struct TreeMessage {
  std::uint32_t uplink_kilobytes_per_second = 0;
  /// The mean uplink of the sender and its peers.
  std::uint32_t mean_uplink_kilobytes_per_second = 0;
  std::vector<TreeUpdate> updates;
};

/// Accepts a message of any group.
bool is_tree_message(ByteSpan message);
Bytes serialize_tree_message(const TreeMessage& message);
/// Checks no signature. Throws InputError.
TreeMessage parse_tree_message(ByteSpan bytes);

}  // namespace blockrelay
