#include "runtime/event_reader.h"

#include "runtime/node_runtime.h"

namespace blockrelay {

EventReader::EventReader(NodeRuntime& runtime, EventCursor cursor, std::uint64_t from_height)
    : runtime_(runtime),
      subscription_(runtime.get_event_notifier()),
      cursor_(cursor),
      from_height_(from_height) {}

std::vector<LoggedEvent> EventReader::poll_events() {
  subscription_.clear_notification();
  while (true) {
    if (!pending_page_) pending_page_ = runtime_.get_store().read_events(cursor_, from_height_);
    if (!pending_page_->events.empty() && !is_applied(*pending_page_)) return {};
    EventPage page = *std::exchange(pending_page_, std::nullopt);
    cursor_ = page.next_cursor;
    if (!page.events.empty() || page.is_at_end) return std::move(page.events);
  }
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
