// When a node sends a stream's announcement and statuses, and what each status contains.
#pragma once

#include "stream/distributor.h"
#include "stream/parent_selector.h"

namespace blockrelay {

/// Holds no messages: a status is built when the pacer can send it, so it is never stale.
class ControlSender {
 public:
  /// The arguments must outlive this object.
  ControlSender(StreamState& state, const DemandTracker& demand, const ParentSelector& parents,
                const Distributor& distributor)
      : state_(state), demand_(demand), parents_(parents), distributor_(distributor) {}

  void schedule_announcement(StreamLink& link);
  /// Call when the sample arrives, or becomes pending on a link.
  void schedule_samples() { has_due_datagram_ = true; }
  /// Makes the link's status due at once.
  void advance_status(TimePoint now, StreamLink& link) {
    link.status_deadline = now;
    has_due_datagram_ = true;
  }
  /// Schedules the statuses that are due. Returns true if a change remains unreported.
  bool schedule_changed_statuses(TimePoint now);
  /// Sets the queue_ms of later statuses.
  void set_queued_symbol_count(std::size_t symbol_count);
  void handle_timeout(TimePoint now);
  bool poll_datagram(TimePoint now, const LinkSet& writable_links, OutgoingDatagram& datagram);

 private:
  bool poll_sample(const LinkSet& writable_links, OutgoingDatagram& datagram);
  StreamStatus build_status(const StreamLink& link) const;

  /// False only if no datagram is due.
  bool has_due_datagram_ = false;
  std::uint32_t queue_ms_ = 0;
  StreamState& state_;
  const DemandTracker& demand_;
  const ParentSelector& parents_;
  const Distributor& distributor_;
};

}  // namespace blockrelay
