// In which order concurrent blocks get a node's links.
#pragma once

#include "stream/block_stream.h"

namespace blockrelay {

/// Advances index cyclically until poll returns true for its item. Returns false if none does.
bool poll_in_turn(auto& items, std::size_t& index, auto poll) {
  for (std::size_t attempt = 0; attempt < items.size(); ++attempt) {
    if (++index >= items.size()) index = 0;
    if (poll(items[index])) return true;
  }
  return false;
}

/// - Streams are sent by height, then by a hash of the height and the producer's key, then by
///   the position of a segment, then by arrival. Rationale: all nodes agree, so the first is as
///   fast as a single block, delivery waits for the lowest, and a later competitor is matched
///   against the first. A producer cannot choose the hash, and does not have the lowest at every
///   height.
/// - A block does not overtake a competitor that the node has already matched. Rationale: only the
///   unmatched one can still reuse the other's transactions.
/// - A producer's streams yield to each other producer for as long as they will take themselves,
///   and then get an equal share. Rationale: equal shares from the start would cost them as much,
///   so no number, size or height of blocks confines another producer.
/// - A stream waits while the streams to which it yields transfer most of the node's symbols.
///   Its timeouts start afterwards.
/// - While it yields, a later competitor is not matched before the node has some block of its
///   height. Rationale: its manifest can arrive first, and it would then need the common
///   transactions again. A later list of segments requests no symbols until then.
/// Complexity: O(n p) per update for n streams of p producers that are not stale, and O(n) more for
/// each competitor.
class StreamOrder {
 public:
  /// stream stays a member until it is stale or removed.
  void add_stream(BlockStream& stream);
  void remove_stream(const BlockStream& stream);
  /// Sets each member's Precedence.
  void update_streams(TimePoint now);

  /// Calls poll with the members in the order of their claims to the next run, until it returns
  /// true. Returns false if it never does.
  bool poll_streams(auto poll) {
    return poll_in_turn(shares_, polled_share_index_, [&](const Share& share) {
      return std::ranges::any_of(members_, [&](const Member& member) {
        return &shares_[member.share_index] == &share && poll(*member.stream);
      });
    });
  }

 private:
  /// The share of the uplink for all producers that still yield, or have nobody to yield to.
  static constexpr std::size_t kOrderedShareIndex = 0;

  struct Member {
    BlockStream* stream;
    std::tuple<std::uint64_t, std::size_t, Hash, std::size_t, StreamHandle> order_key;
    /// Exceeds that of each competitor that was already matched when this stream began.
    std::size_t generation = 0;
    /// Into producers_ and shares_.
    std::size_t producer_index = 0, share_index = kOrderedShareIndex;
    /// The producer's next member. Like the other pointers to members, valid only in an update.
    const Member* successor = nullptr;
    /// The highest value so far, so that a competitor's lower need does not shorten the yielding.
    Duration nominal_duration{};
    TimePoint yield_end_time = kDistantPast;
    /// It seals the segments that follow it, and yields for as long as they do.
    bool is_seal = false;
    /// Symbols per second, averaged over kDataTimeout.
    double symbol_rate = 0;
    std::uint64_t transferred_symbol_count = 0;

    const StreamState& get_state() const { return stream->get_state(); }
    const Header& get_header() const { return get_state().announcement.signed_header.header; }
  };

  /// The sums over a producer's members up to last_member.
  struct Producer {
    PublicKey key;
    Member* last_member = nullptr;
    Duration nominal_duration{};
    std::size_t share_index = kOrderedShareIndex;
  };

  /// Except for total_rate, the fields cover the members whose Precedence has been updated.
  struct Share {
    double total_rate = 0, preceding_rate = 0;
    /// Of the segments that precede the next member in its own list.
    double list_rate = 0;
    TimePoint earliest_turn_time = kDistantPast;
    /// The first member at the greatest height.
    const Member* first_of_height = nullptr;
    /// Of that member's producer at that height: the symbols that have arrived, and whether
    /// further ones are needed and still arriving.
    std::uint64_t first_block_symbol_count = 0;
    bool is_first_block_arriving = false;

    bool is_first_block_flowing(TimePoint now, const StreamState& segment) const;
  };

  std::size_t find_generation(const Member& member) const;
  void update_symbol_rates(TimePoint now);
  void assign_shares(TimePoint now);
  bool should_await_competitor(TimePoint now, const Member& member) const;
  // These two require a call for each member, in their order.
  void update_first_block(TimePoint now, const Member& member);
  void update_precedence(TimePoint now, const Member& member);

  /// In ascending order of order_key.
  std::vector<Member> members_;
  std::vector<Producer> producers_;
  std::vector<Share> shares_ = std::vector<Share>(1);
  std::size_t polled_share_index_ = 0;
  TimePoint rate_sample_time_ = kDistantPast;
};

}  // namespace blockrelay
