// A node's streams, partitioned by producer.
#pragma once

#include "stream/segment_sequence.h"
#include "stream/stream_order.h"

namespace blockrelay {

struct StreamEntry {
  std::unique_ptr<BlockStream> stream;
  /// When the node came to have the block.
  std::optional<TimePoint> finish_time;
  /// The PeerHistory has this stream's outcome.
  bool is_recorded = false;
  /// See Propagation::promote_stream.
  bool is_promoted = false;
  /// The node has begun to fetch the block from its peers' pools.
  bool uses_pools = false;
};

/// - Current blocks get the uplink in the StreamOrder.
/// - A limit on finished streams is enforced on the producer that has most of them.
/// - Stale streams get only the uplink that current ones leave idle.
/// - Background streams get only idle uplink, and have limits of their own.
/// Rationale: no number of blocks from one producer may starve or evict those of another.
class StreamTable {
 public:
  /// A finished stream serves late peers and healed partitions within these limits. The durations
  /// count from its last use, or from its turn. Until kMinRetention it is exempt from the byte
  /// limit.
  static constexpr Duration kMaxRetention = 20s;
  static constexpr Duration kMinRetention = 2s;
  static constexpr std::size_t kMaxRetainedStreamCount = 32;
  /// Halved while a block is arriving, so that its stream reuses the memory of older ones.
  static constexpr std::size_t kMaxRetainedBytes = 12 << 20;

  /// This node's own streams that no peer has completed are a backlog, such as that of a partition,
  /// and have these limits instead. Without its stream, each peer would fetch a block separately.
  static constexpr std::size_t kMaxUnsentStreamCount = 64;
  static constexpr std::size_t kMaxUnsentBytes = 192 << 20;

  StreamEntry& add_stream(std::unique_ptr<BlockStream> stream);
  /// Sends a background stream in the order of the blocks, before the segments of its height.
  void promote_entry(StreamEntry& entry);
  void remove_entry(const StreamEntry& entry);

  /// Oldest first.
  std::list<StreamEntry>& get_entries() { return entries_; }
  const std::list<StreamEntry>& get_entries() const { return entries_; }
  /// The find functions return nullptr if there is no such stream.
  const StreamEntry* find_entry(const BlockId& block_id) const;
  StreamEntry* find_entry(const BlockId& block_id) {
    return const_cast<StreamEntry*>(std::as_const(*this).find_entry(block_id));
  }
  BlockStream* find_stream(StreamHandle handle) const;
  /// Finds a finished stream that exceeds a retention limit.
  const StreamEntry* find_expired_entry(TimePoint now) const;

  /// Call before the streams' handle_timeout.
  void update_order(TimePoint now);
  /// Returns when update_order or a stream's handle_timeout is due.
  TimePoint get_next_deadline() const;

  // See TransportListener::poll_datagrams.
  bool poll_control(TimePoint now, const LinkSet& links, OutgoingDatagram& datagram);
  std::size_t poll_data(TimePoint now, DatagramClass datagram_class, const LinkSet& links,
                        std::span<OutgoingDatagram> run);
  bool poll_trailing(TimePoint now, const LinkSet& links, OutgoingDatagram& datagram) {
    return last_run_stream_ != nullptr && links[last_run_link_id_] &&
           last_run_stream_->poll_trailing(now, last_run_link_id_, datagram);
  }

 private:
  struct Partition {
    PublicKey producer_key;
    /// Oldest first; not empty.
    std::vector<StreamEntry*> entries;
    std::size_t poll_index = 0;
  };

  struct PriorityClass {
    std::vector<Partition> partitions;
    std::size_t control_poll_index = 0;

    const StreamEntry* find_expired_entry(TimePoint now) const;
  };

  std::list<StreamEntry> entries_;
  StreamOrder order_;
  /// Each has at least one of the entries' streams.
  std::list<SegmentSequence> sequences_;
  /// Indexed by is_background_stream.
  std::array<PriorityClass, 2> classes_;
  std::size_t background_poll_index_ = 0;
  /// nullptr unless the last poll_data call has returned a run.
  BlockStream* last_run_stream_ = nullptr;
  LinkId last_run_link_id_ = 0;
};

}  // namespace blockrelay
