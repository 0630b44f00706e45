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
  for (const Member& member : members_) update_precedence(now, member);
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
  producers_.clear();
  shares_.assign(1, {});
  for (Member& member : members_) {
    member.nominal_duration =
        std::max(member.nominal_duration, member.get_state().get_nominal_duration());
    const PublicKey& key = member.get_header().producer_key;
    member.producer_index = std::ranges::find(producers_, key, &Producer::key) - producers_.begin();
    if (member.producer_index == producers_.size()) producers_.push_back({key});
    Producer& producer = producers_[member.producer_index];
    member.successor = nullptr;
    if (producer.last_member != nullptr) producer.last_member->successor = &member;
    producer.last_member = &member;
    producer.nominal_duration += member.nominal_duration;
    const std::int64_t other_producer_count = std::ssize(producers_) - 1;
    if (other_producer_count == 0) continue;
    // The first symbols follow the announcement by about kDataTimeout.
    member.yield_end_time =
        std::max(member.yield_end_time, member.get_state().start_time + kDataTimeout +
                                            other_producer_count * producer.nominal_duration);
    if (now >= member.yield_end_time && producer.share_index == kOrderedShareIndex) {
      producer.share_index = shares_.size();
      shares_.emplace_back();
    }
  }
  for (Member& member : members_) {
    member.share_index = producers_[member.producer_index].share_index;
    shares_[member.share_index].total_rate += member.symbol_rate;
  }
}

bool StreamOrder::should_await_competitor(TimePoint now, const Member& member) const {
  // One segment supplies little of another block's segment.
  if (member.stream->has_block() || is_segment(member.get_header())) return false;
  bool is_competitor_arriving = false;
  for (const Member& other : members_) {
    if (other.get_header().height != member.get_header().height ||
        other.producer_index == member.producer_index)
      continue;
    if (other.stream->has_block()) return false;
    is_competitor_arriving |= &other < &member && other.share_index == member.share_index &&
                              other.stream->get_demand().is_completion_expected(now);
  }
  return is_competitor_arriving;
}

void StreamOrder::update_precedence(TimePoint now, const Member& member) {
  const StreamState& state = member.get_state();
  Share& share = shares_[member.share_index];
  Precedence precedence = state.precedence;
  precedence.turn_time = std::max(precedence.turn_time, std::min(now, share.earliest_turn_time));
  if (!share.first_of_height ||
      share.first_of_height->get_header().height != member.get_header().height)
    share.first_of_height = &member;
  precedence.has_preceding_competitor |=
      share.first_of_height->producer_index != member.producer_index;
  precedence.awaits_competitor =
      precedence.has_preceding_competitor && should_await_competitor(now, member);
  if (member.successor != nullptr) {
    const StreamState& successor = member.successor->get_state();
    precedence.has_successor |=
        successor.precedence.turn_time >= state.start_time &&
        successor.start_time < precedence.turn_time + member.nominal_duration;
  }
  // A trickle does not occupy the links.
  if (share.preceding_rate >
      std::max(share.total_rate - share.preceding_rate,
               kMinRateShare * state.geometry.stripe_count / to_seconds(state.position_interval)))
    precedence.turn_time = now;
  member.stream->set_precedence(precedence);

  if (member.successor != nullptr && is_segment(member.get_header()) &&
      member.successor->get_header().parent_id == member.get_header().parent_id &&
      (precedence.follows_stalled_segment || member.stream->get_demand().has_lacked_symbols())) {
    Precedence successor_precedence = member.successor->get_state().precedence;
    successor_precedence.follows_stalled_segment = true;
    member.successor->stream->set_precedence(successor_precedence);
  }

  share.preceding_rate += member.symbol_rate;
  share.earliest_turn_time =
      std::max(share.earliest_turn_time,
               precedence.turn_time + std::min(member.nominal_duration / 2, kMaxTurnInterval));
}

}  // namespace blockrelay
