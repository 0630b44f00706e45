// Decides which peers deserve a node's limited links.
#pragma once

#include "peers/address_book.h"
#include "peers/peer_table.h"

namespace blockrelay {

/// - A newcomer takes a free inbound slot, or else evicts an inbound peer that announces no blocks
///   or whose network group has more than its share. Configured and outbound links are never
///   evicted. Rationale: anybody can be a newcomer, as often as they like.
/// - Peers in dense groups (AddressBook::is_dense_group) jointly get less than half of
///   min_peer_count links. Further ones are kept only while the node has no alternative.
/// journal/discovery.md has the measurements.
class SlotPolicy {
 public:
  /// The arguments must outlive this object.
  SlotPolicy(const PeerManagerConfig& config, ManagedPeerTable& peers, const AddressBook& book)
      : config_(config), peers_(peers), book_(book) {}

  /// dial_count is the number of slots that running dials reserve.
  bool has_inbound_slot(std::uint64_t group, std::size_t dial_count) const;
  /// Returns the peer that a newcomer from group may replace, or null.
  ManagedPeer* find_evictable_peer(TimePoint now, std::uint64_t group) const;

  /// Returns how many more links may go to dense groups; negative if the limit is exceeded.
  std::ptrdiff_t count_free_dense_slots() const;
  bool is_dense_peer(const ManagedPeer& peer) const;

  void record_block_activity(TimePoint now, ManagedPeer& active_peer);
  /// Returns a peer that has announced no block for minutes while others have, or null.
  ManagedPeer* find_inactive_peer(TimePoint now) const;
  /// Returns true between blocks, or if no such pause has occurred since previous_close_time.
  bool may_close_links(TimePoint now, TimePoint previous_close_time) const;

 private:
  std::size_t count_group_peers(std::uint64_t group) const;
  bool admits_group(std::uint64_t group) const;

  const PeerManagerConfig& config_;
  ManagedPeerTable& peers_;
  const AddressBook& book_;
  /// The latest period of block activity.
  TimePoint activity_start_time_ = kDistantPast;
  TimePoint last_activity_time_ = kDistantPast;
};

/// Returns the number of links that discovery always chooses itself.
std::size_t get_outbound_slot_count(const PeerManagerConfig& config);

}  // namespace blockrelay
