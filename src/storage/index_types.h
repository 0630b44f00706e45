// The results of index queries.
#pragma once

#include <optional>

#include "index/block_store.h"

namespace blockrelay {

/// A position in the event log: the sequence number of the last event consumed, or 0 at the start.
using EventCursor = std::uint64_t;

struct LoggedEvent : BlockEvent {
  /// Unique among all logs, including the logs that continue a backup of this one.
  std::string event_id;
  Bytes extra;
};

/// A run of consecutive deleted events.
struct PrunedEvents {
  std::uint64_t below_height = 0;
  /// The ID of the last of them, after which a reader can resume.
  std::string event_id;
};

struct EventPage {
  std::vector<LoggedEvent> events;
  EventCursor next_cursor = 0;
  /// Whether the end of the log was reached. A page can be empty before the end.
  bool is_at_end = false;
  /// Set if a prune has deleted events between the cursor and this page's events, and from_height
  /// does not exclude them all.
  std::optional<PrunedEvents> pruned;
};

struct IndexedBlock : StoredBlock {
  /// Set if the block is Availability::kStored.
  std::optional<SignedHeader> signed_header;
};

}  // namespace blockrelay
