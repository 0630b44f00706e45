// Follows the durable event log with a cursor of its own, so nothing is queued for a slow reader.
#pragma once

#include <atomic>
#include <memory>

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

/// The state of the log when a replay from its start began, which determines the deleted events
/// that the replay omits without a report.
struct ReplayStart {
  std::uint64_t prune_height = 0;
  EventCursor event_sequence = 0;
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

  /// Zero for a reader that resumes after an event ID.
  const ReplayStart& get_replay_start() const { return replay_start_; }
  /// Precedes poll_events, in a reader that replaces one with this replay_start. The two together
  /// then report the same prunes as one reader, even if the first returned no event.
  void set_replay_start(const ReplayStart& replay_start) { replay_start_ = replay_start; }

 private:
  bool precedes_replay(const PrunedEvents& pruned) const;
  bool is_applied(const EventPage& page);
  bool is_prune_applied(std::uint64_t below_height);

  NodeRuntime& runtime_;
  EventNotifier::Subscription subscription_;
  EventCursor cursor_;
  std::uint64_t from_height_;
  ReplayStart replay_start_;
  /// The deleted events since the last returned event, which may continue in the next page.
  std::optional<PrunedEvents> pending_pruned_;
  /// Read from the store, but not yet applied by the engine.
  std::optional<EventPage> pending_page_;
  /// Null unless pending_page_ has waited for decisions. The engine sets it when they have ended.
  std::shared_ptr<std::atomic<bool>> are_decisions_applied_;
};

}  // namespace blockrelay
