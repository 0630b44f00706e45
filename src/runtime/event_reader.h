// Follows the durable event log with a cursor of its own, so nothing is queued for a slow reader.
#pragma once

#include "base/clock.h"
#include "runtime/event_notifier.h"
#include "storage/index_types.h"

namespace blockrelay {

class NodeRuntime;

/// Created by Relay::open_event_reader. Thread safety: one thread.
class EventReader {
 public:
  EventReader(NodeRuntime& runtime, EventCursor cursor, std::uint64_t from_height);

  /// Returns the next events without waiting. After an empty result, get_descriptor() becomes
  /// readable when there may be more.
  std::vector<LoggedEvent> poll_events();
  int get_descriptor() const { return subscription_.get_descriptor(); }

 private:
  bool is_applied(const EventPage& page);

  NodeRuntime& runtime_;
  EventNotifier::Subscription subscription_;
  EventCursor cursor_;
  std::uint64_t from_height_;
  /// Read from the store, but not yet applied by the engine.
  std::optional<EventPage> pending_page_;
};

}  // namespace blockrelay
