#include "stream/publish_queue.h"

#include "block/list_segment.h"

namespace blockrelay {
namespace {

/// From 2 to 5, the delivery time is equal.
constexpr std::size_t kMaxUnsentSegmentCount = 3;
/// A segment that has had its turn and has sent nothing for this long no longer delays others.
constexpr Duration kSegmentSendTimeout = 500ms;

}  // namespace

void PublishQueue::add_object(const BlockPtr& object, const SigningKey& stream_key) {
  if (find_object(object->block_id) == nullptr) objects_.push_back({object, stream_key});
}

void PublishQueue::remove_object(const BlockId& object_id) {
  objects_.remove_if([&](const Publish& publish) { return publish.object->block_id == object_id; });
}

PublishQueue::Publish* PublishQueue::find_object(const BlockId& object_id) {
  for (Publish& publish : objects_) {
    if (publish.object->block_id == object_id) return &publish;
  }
  return nullptr;
}

std::optional<PublishQueue::Publish> PublishQueue::poll_object(TimePoint now) {
  std::vector<Hash> waiting_nonces;
  for (auto position = objects_.begin(); position != objects_.end(); ++position) {
    const Header& header = position->object->header;
    const bool is_due =
        is_segment(header)
            ? waiting_nonces.empty() && count_unsent_segments(now) < kMaxUnsentSegmentCount
            : header.parent_id == started_nonce_ ||
                  std::ranges::count(waiting_nonces, header.parent_id) == 0;
    if (is_due && position->encoder) {
      if (is_segment(header)) started_nonce_ = header.parent_id;
      Publish publish = std::move(*position);
      objects_.erase(position);
      return publish;
    }
    if (is_segment(header)) waiting_nonces.push_back(header.parent_id);
  }
  poll_deadline_ = waiting_nonces.empty() ? kNoDeadline : now + kMinTickInterval;
  return std::nullopt;
}

std::size_t PublishQueue::count_unsent_segments(TimePoint now) const {
  return std::ranges::count_if(streams_.get_entries(), [&](const StreamEntry& entry) {
    const BlockStream& stream = *entry.stream;
    const StreamState& state = stream.get_state();
    // The expected count includes a margin, and may be far too high.
    const std::uint64_t expected_count =
        state.expected_position_counts.get_sum() * state.geometry.stripe_count;
    const TimePoint active_time =
        std::max({state.start_time, state.precedence.turn_time, stream.get_last_send_time()});
    return state.is_producer && is_segment(state.announcement.signed_header.header) &&
           2 * stream.get_transferred_symbol_count() < expected_count &&
           !state.are_most_peers_complete() && now < active_time + kSegmentSendTimeout;
  });
}

}  // namespace blockrelay
