#include "stream/publish_queue.h"

#include "block/list_segment.h"
#include "stream/segment_parameters.h"

namespace blockrelay {
namespace {

/// Further segments would only wait for the producer's processors.
constexpr std::size_t kMaxUnencodedSegmentCount = 3;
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
    const bool is_due = is_segment(header)
                            ? waiting_nonces.empty() && is_next_segment_due(now)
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

bool PublishQueue::is_next_segment_due(TimePoint now) const {
  Duration duration{};
  std::size_t unencoded_count = 0;
  for (const StreamEntry& entry : streams_.get_entries()) {
    const StreamState& state = entry.stream->get_state();
    if (!state.is_producer || !state.segment || state.are_most_peers_complete()) continue;
    const SegmentSchedule& schedule = *state.segment;
    const TimePoint active_time =
        std::max({state.start_time, state.precedence.turn_time,
                  schedule.due_time == kNoDeadline ? schedule.progress_time : schedule.due_time});
    if (now >= active_time + kSegmentSendTimeout) continue;
    unencoded_count += state.symbols.get_object_counts().body == 0;
    const double unsent_count =
        1.0 * state.count_expected_symbols() - entry.stream->get_transferred_symbol_count();
    duration += from_seconds(std::max(0.0, unsent_count) * kSymbolWireBytes / state.uplink_rate);
  }
  return duration < kSegmentLead && unencoded_count < kMaxUnencodedSegmentCount;
}

}  // namespace blockrelay
