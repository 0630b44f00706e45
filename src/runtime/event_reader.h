// Follows the durable event log with a cursor of its own, so nothing is queued for a slow reader.
#pragma once

#include "base/clock.h"
#include "runtime/event_notifier.h"
#include "storage/index_types.h"

namespace blockrelay {

class NodeRuntime;

struct EventBatch {
  /// Replaces unread events that a prune has deleted, and precedes events. It has an ID of its own.
  /// A replay from the start does not report what was pruned before it began.
  std::optional<PrunedEvents> pruned;
  std::vector<LoggedEvent> events;

  bool is_empty() const { return !pruned && events.empty(); }
};

/// Created by Relay::open_event_reader. Thread safety: one thread.
class EventReader {
 public:
  /// Returns the position after event_id, which is 0 if event_id is empty.
  static std::optional<EventCursor> find_cursor(NodeRuntime& runtime, std::string_view event_id);

  EventReader(NodeRuntime& runtime, EventCursor cursor, std::uint64_t from_height);

  /// Returns the next events without waiting. After an empty result, get_descriptor() becomes
  /// readable when there may be more.
  EventBatch poll_events();
  int get_descriptor() const { return subscription_.get_descriptor(); }

 private:
  bool is_unreported(const PrunedEvents& pruned) const;
  bool is_applied(const EventPage& page);

  NodeRuntime& runtime_;
  EventNotifier::Subscription subscription_;
  EventCursor cursor_;
  std::uint64_t from_height_;
  /// The log when a replay from its start began. Zero for a reader that resumes.
  IndexTotals initial_totals_;
  /// Zero unless the last returned event was a pruned event.
  std::uint64_t last_below_height_ = 0;
  /// Read from the store, but not yet applied by the engine.
  std::optional<EventPage> pending_page_;
};

}  // namespace blockrelay
