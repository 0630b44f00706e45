#include "stream/stream_order.h"

#include <algorithm>
#include <cmath>

#include "block/list_segment.h"

namespace blockrelay {

void StreamOrder::add_stream(BlockStream& stream) {
  Member member{&stream};
  const Header& header = member.get_header();
  const auto height_bytes = std::bit_cast<std::array<std::uint8_t, 8>>(header.height);
  member.order_key = {header.height, compute_sha256({height_bytes, header.producer_key}),
                      get_first_segment_index(header), stream.get_state().handle};
  members_.insert(std::ranges::upper_bound(members_, member.order_key, {}, &Member::order_key),
                  member);
}

void StreamOrder::remove_stream(const BlockStream& stream) {
  std::erase_if(members_, [&](const Member& member) { return member.stream == &stream; });
}

void StreamOrder::update_streams(TimePoint now) {
  std::erase_if(members_, [&](const Member& member) { return member.stream->is_stale(now); });
  update_symbol_rates(now);
  assign_shares(now);
  for (std::size_t index = 0; index < members_.size(); ++index)
    members_[index].stream->set_precedence(compute_precedence(now, index));
}

void StreamOrder::update_symbol_rates(TimePoint now) {
  const double time_constant = to_seconds(kDataTimeout);
  const double retained_share =
      std::exp(-to_seconds(now - std::exchange(rate_sample_time_, now)) / time_constant);
  for (Member& member : members_) {
    const std::uint64_t count = member.stream->get_transferred_symbol_count();
    member.symbol_rate =
        member.symbol_rate * retained_share +
        (count - std::exchange(member.transferred_symbol_count, count)) / time_constant;
  }
}

void StreamOrder::assign_shares(TimePoint now) {
  share_ids_.assign(1, kOrderedShareId);
  for (std::size_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    member.nominal_duration =
        std::max(member.nominal_duration, member.get_state().get_nominal_duration());
    member.producer_index = index;
    Duration own_duration = member.nominal_duration;
    int other_producer_count = 0;
    for (std::size_t other_index = 0; other_index < index; ++other_index) {
      const Member& other = members_[other_index];
      if (other.get_header().producer_key == member.get_header().producer_key) {
        member.producer_index = other.producer_index;
        own_duration += other.nominal_duration;
      } else {
        other_producer_count += other.producer_index == other_index;
      }
    }
    if (other_producer_count == 0) continue;
    // The first symbols follow the announcement by about kDataTimeout.
    member.yield_end_time =
        std::max(member.yield_end_time, member.get_state().start_time + kDataTimeout +
                                            other_producer_count * own_duration);
    if (now >= member.yield_end_time && std::ranges::count(share_ids_, member.producer_index) == 0)
      share_ids_.push_back(member.producer_index);
  }
  for (Member& member : members_) {
    const bool has_share = std::ranges::count(share_ids_, member.producer_index) > 0;
    member.share_id = has_share ? member.producer_index : kOrderedShareId;
  }
}

Precedence StreamOrder::compute_precedence(TimePoint now, std::size_t index) const {
  const Member& member = members_[index];
  const StreamState& state = member.get_state();
  Precedence precedence = state.precedence;
  double preceding_rate = 0, own_and_following_rate = member.symbol_rate;
  for (std::size_t other_index = 0; other_index < members_.size(); ++other_index) {
    const Member& other = members_[other_index];
    if (other_index == index || other.share_id != member.share_id) continue;
    if (other_index > index) {
      own_and_following_rate += other.symbol_rate;
      precedence.has_successor |=
          other.producer_index == member.producer_index &&
          other.get_state().precedence.turn_time >= state.start_time &&
          other.get_state().start_time < precedence.turn_time + member.nominal_duration;
      continue;
    }
    preceding_rate += other.symbol_rate;
    const TimePoint earliest_turn_time = other.get_state().precedence.turn_time +
                                         std::min(other.nominal_duration / 2, kMaxTurnInterval);
    precedence.turn_time = std::max(precedence.turn_time, std::min(now, earliest_turn_time));
    precedence.has_preceding_competitor |= other.producer_index != member.producer_index &&
                                           other.get_header().height == member.get_header().height;
  }
  // A trickle does not occupy the links.
  if (preceding_rate >
      std::max(own_and_following_rate,
               kMinRateShare * state.geometry.stripe_count / to_seconds(state.position_interval)))
    precedence.turn_time = now;
  return precedence;
}

}  // namespace blockrelay
