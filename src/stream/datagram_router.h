// The mapping from each peer's stream handles to this node's streams.
#pragma once

#include "stream/block_stream.h"

namespace blockrelay {

/// Defers the datagrams that precede their announcement or descriptor, and queues the refusals of
/// handles. Both are bounded per link, apart from one buffer that the links with a postponed
/// refusal share.
class DatagramRouter {
 public:
  /// counters must be those of the streams, and outlive this object.
  explicit DatagramRouter(PropagationCounters& counters) : counters_(counters) {}

  void add_link(LinkId link_id);
  void remove_link(LinkId link_id);
  void visit_links(auto visit_link) const {
    peers_.visit_entries([&](LinkId link_id, const Peer&) { visit_link(link_id); });
  }

  /// Returns nullptr if the peer's handle is not bound.
  BlockStream* find_stream(LinkId link_id, StreamHandle handle) const;
  /// Returns false if the link has a handle for stream already. stream must remain valid until
  /// remove_stream.
  [[nodiscard]] bool bind_handle(LinkId link_id, StreamHandle handle, BlockStream& stream);
  /// Refuses the handles of incomplete peers, which then move their subscriptions at once.
  void remove_stream(const BlockStream& stream);

  /// Passes run to its stream. Returns false if any part is deferred. Throws the stream's
  /// InputError.
  bool route_datagrams(TimePoint now, LinkId link_id, DatagramRun run);
  /// May hash every deferred symbol, so input that a peer can repeat must not cause a call.
  void retry_deferred_datagrams(TimePoint now, LinkId link_id);
  /// Returns true if any deferred datagram remains.
  bool expire_deferred_datagrams(TimePoint min_arrival_time);

  void queue_refusal(LinkId link_id, StreamHandle handle) { add_refusal({link_id, handle}); }
  /// Lets the peer continue to send for a short time, or until the buffer is full, in case the node
  /// then binds the handle. Rationale: resuming a refused stream takes a round trip.
  void postpone_refusal(TimePoint now, LinkId link_id, StreamHandle handle);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const;
  bool poll_refusal(const LinkSet& writable_links, OutgoingDatagram& datagram);

 private:
  struct Binding {
    StreamHandle handle;
    BlockStream* stream;
  };
  struct DeferredDatagram {
    TimePoint arrival_time;
    DatagramTag tag;
    Bytes payload;
  };
  struct Peer {
    std::vector<Binding> bindings;
    std::list<DeferredDatagram> deferred_datagrams;
  };
  struct Refusal {
    LinkId link_id;
    StreamHandle handle;
    /// Set while the refusal is postponed.
    std::optional<TimePoint> due_time;
  };

  void add_refusal(const Refusal& refusal);
  /// Discards the link's oldest deferred datagram if there is no room for another.
  void make_room_for_datagram(LinkId link_id);

  DatagramResult dispatch_datagrams(TimePoint now, LinkId link_id, DatagramRun run) const;

  PropagationCounters& counters_;
  LinkMap<Peer> peers_;
  std::vector<Refusal> refusals_;
};

}  // namespace blockrelay
