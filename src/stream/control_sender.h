// When a node sends a stream's announcement and statuses, and what each status contains.
#pragma once

#include "stream/parent_selector.h"

namespace blockrelay {

/// Holds no messages: a status is built when the pacer can send it, so it is never stale.
class ControlSender {
 public:
  /// The arguments must outlive this object.
  ControlSender(StreamState& state, const DemandTracker& demand, const ParentSelector& parents)
      : state_(state), demand_(demand), parents_(parents) {}

  void schedule_announcement(StreamLink& link) {
    link.is_announcement_pending = has_due_datagram_ = true;
  }
  /// Call when the sample arrives, becomes pending on a link, or a peer's stripes change.
  void schedule_samples() { has_due_datagram_ = true; }
  void schedule_status(StreamLink& link) { link.is_status_pending = has_due_datagram_ = true; }
  /// Schedules the statuses that are due. Returns when the next one is, unless something changes.
  TimePoint schedule_changed_statuses(TimePoint now);
  /// Sets the queue_ms of later statuses.
  void set_queued_symbol_count(std::size_t symbol_count);
  bool poll_datagram(TimePoint now, const LinkSet& writable_links, OutgoingDatagram& datagram);
  /// Writes the link's status if the next tick would send it. Call when it can share a system call.
  bool poll_early_status(TimePoint now, StreamLink& link, OutgoingDatagram& datagram);

 private:
  /// Returns kNoDeadline if the peer knows all that it needs to.
  TimePoint get_status_deadline(TimePoint now, const StreamLink& link) const;
  /// The producer tells only a stripe's roots that it holds the stripe, so that no other peer
  /// subscribes to it.
  StripeMask get_advertised_stripes(const StreamLink& link) const {
    return state_.is_producer ? link.offered : state_.geometry.get_all_stripes();
  }
  bool should_send_sample(const StreamLink& link) const;
  StreamStatus build_status(const StreamLink& link) const;

  /// False only if no datagram is due.
  bool has_due_datagram_ = false;
  std::uint32_t queue_ms_ = 0;
  StreamState& state_;
  const DemandTracker& demand_;
  const ParentSelector& parents_;
};

}  // namespace blockrelay
