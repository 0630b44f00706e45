#include "stream/stream_order.h"

#include <algorithm>
#include <cmath>

#include "stream/segment_parameters.h"

namespace blockrelay {

std::size_t StreamOrder::find_generation(const Member& member) const {
  const auto is_whole_block = [](const Member& candidate) {
    const StreamState& state = candidate.get_state();
    return !state.segment && !state.is_background &&
           candidate.get_header().chain_id != kDraftDeltaChainId;
  };
  std::size_t generation = 0;
  for (const Member& other : members_) {
    if (other.get_header().height != member.get_header().height || !is_whole_block(member) ||
        !is_whole_block(other))
      continue;
    const DemandTracker& demand = other.stream->get_demand();
    const bool is_matched = !other.get_state().is_producer && !demand.needs_manifest() &&
                            !other.get_state().precedence.awaits_competitor;
    generation = std::max(generation, other.generation + is_matched);
  }
  return generation;
}

void StreamOrder::add_stream(BlockStream& stream) {
  Member member{&stream};
  const Header& header = member.get_header();
  const auto height_bytes = std::bit_cast<std::array<std::uint8_t, 8>>(header.height);
  const std::optional<SegmentSchedule>& segment = stream.get_state().segment;
  member.generation = find_generation(member);
  member.order_key = {header.height, member.generation,
                      compute_sha256({height_bytes, header.producer_key}),
                      segment ? segment->first_index + 1 : 0, stream.get_state().handle};
  members_.insert(std::ranges::upper_bound(members_, member.order_key, {}, &Member::order_key),
                  member);
  for (Member& seal : members_) {
    seal.is_seal |= std::ranges::any_of(members_, [&](const Member& other) {
      return seal.get_state().is_seal_of(other.get_state());
    });
  }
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
    const StreamState& state = member.get_state();
    member.nominal_duration = std::max(member.nominal_duration, state.get_nominal_duration());
    const PublicKey& key = member.get_header().producer_key;
    member.producer_index = std::ranges::find(producers_, key, &Producer::key) - producers_.begin();
    if (member.producer_index == producers_.size()) producers_.push_back({key});
    Producer& producer = producers_[member.producer_index];
    member.successor = nullptr;
    Member* predecessor = std::exchange(producer.last_member, &member);
    if (predecessor != nullptr) predecessor->successor = &member;
    if (!state.segment) {
      producer.nominal_duration += member.nominal_duration;
    } else if (predecessor == nullptr || !state.is_segment_of_same_list(predecessor->get_state())) {
      producer.nominal_duration += from_seconds(
          kListYieldFactor * to_seconds(member.nominal_duration) / state.segment->list_share);
    }
    const std::int64_t other_producer_count = std::ssize(producers_) - 1;
    if (other_producer_count == 0 || member.is_seal) continue;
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
  if (member.stream->has_block()) return false;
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

void StreamOrder::update_first_block(TimePoint now, const Member& member) {
  Share& share = shares_[member.share_index];
  if (!share.first_of_height ||
      share.first_of_height->get_header().height != member.get_header().height) {
    share.first_of_height = &member;
    share.first_block_symbol_count = 0;
    share.is_first_block_arriving = false;
  }
  if (share.first_of_height->producer_index != member.producer_index) return;
  share.first_block_symbol_count += member.transferred_symbol_count;
  share.is_first_block_arriving |=
      !member.stream->has_block() &&
      now < member.stream->get_demand().get_last_progress_time() + kFetchDuration;
}

// The rate is the mean since the start, so that a short stall does not start the competitor. That
// start and the nominal rate are the segment's, because the first block's producer chooses its own.
bool StreamOrder::Share::is_first_block_flowing(TimePoint now, const StreamState& segment) const {
  const double nominal_count = segment.geometry.stripe_count *
                               to_seconds(now - segment.segment->tick_origin - kFetchDuration) /
                               to_seconds(segment.position_interval);
  return is_first_block_arriving && first_block_symbol_count >= kMinRateShare * nominal_count;
}

void StreamOrder::update_precedence(TimePoint now, const Member& member) {
  const StreamState& state = member.get_state();
  Share& share = shares_[member.share_index];
  Precedence precedence = state.precedence;
  precedence.turn_time = std::max(precedence.turn_time, std::min(now, share.earliest_turn_time));
  update_first_block(now, member);
  precedence.has_preceding_competitor |=
      share.first_of_height->producer_index != member.producer_index;
  precedence.awaits_competitor = precedence.has_preceding_competitor &&
                                 (state.segment ? share.is_first_block_flowing(now, state)
                                                : should_await_competitor(now, member));
  if (precedence.awaits_competitor && state.segment) precedence.turn_time = now;
  const bool is_list_continued =
      member.successor != nullptr && state.is_segment_of_same_list(member.successor->get_state());
  if (member.successor != nullptr && !is_list_continued) {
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

  // The segments of a list do not wait for each other.
  share.list_rate += member.symbol_rate;
  if (is_list_continued) return;
  share.preceding_rate += std::exchange(share.list_rate, 0);
  share.earliest_turn_time =
      std::max(share.earliest_turn_time,
               precedence.turn_time + std::min(member.nominal_duration / 2, kMaxTurnInterval));
}

}  // namespace blockrelay
