#include "runtime/event_reader.h"

#include "runtime/node_runtime.h"

namespace blockrelay {
namespace {

/// The ID of a pruned event is that of the last deleted event, this text, and below_height.
constexpr const char* kPrunedIdInfix = "-pruned-";

}  // namespace

std::optional<EventCursor> EventReader::find_cursor(NodeRuntime& runtime,
                                                    std::string_view event_id) {
  if (event_id.empty()) return 0;
  return runtime.get_store().find_event_cursor(event_id.substr(0, event_id.find(kPrunedIdInfix)));
}

EventReader::EventReader(NodeRuntime& runtime, EventCursor cursor, std::uint64_t from_height)
    : runtime_(runtime),
      subscription_(runtime.get_event_notifier()),
      cursor_(cursor),
      from_height_(from_height),
      initial_totals_(cursor == 0 ? runtime.get_store().get_totals() : IndexTotals{}) {}

EventBatch EventReader::poll_events() {
  subscription_.clear_notification();
  while (true) {
    if (!pending_page_) pending_page_ = runtime_.get_store().read_events(cursor_, from_height_);
    if (!pending_page_->events.empty() && !is_applied(*pending_page_)) return {};
    EventPage page = *std::exchange(pending_page_, std::nullopt);
    EventBatch batch{.events = std::move(page.events)};
    if (page.pruned && is_unreported(*page.pruned)) {
      last_below_height_ = page.pruned->below_height;
      batch.pruned = std::move(page.pruned);
      batch.pruned->event_id += kPrunedIdInfix + std::to_string(batch.pruned->below_height);
    }
    if (!batch.events.empty()) last_below_height_ = 0;
    cursor_ = page.next_cursor;
    if (!batch.is_empty() || page.is_at_end) return batch;
  }
}

bool EventReader::is_unreported(const PrunedEvents& pruned) const {
  const bool precedes_replay = pruned.below_height <= initial_totals_.prune_height &&
                               cursor_ < initial_totals_.event_sequence;
  return !precedes_replay && pruned.below_height != last_below_height_;
}

/// An event is durable shortly before the engine learns of it. If it were returned in that
/// interval, the reader's next call could find the block absent or undelivered.
bool EventReader::is_applied(const EventPage& page) {
  const BlockEvent& last_event = page.events.back();
  if (last_event == runtime_.get_event_notifier().get_last_event()) return true;
  IndexView view;
  runtime_.call_engine(
      [&](Engine& engine, TimePoint) { view = engine.get_block_index().get_view(); });
  return page.next_cursor <= view.event_sequence;
}

}  // namespace blockrelay
