// A node's streams, partitioned by producer.
#pragma once

#include "stream/block_stream.h"

namespace blockrelay {

struct StreamEntry {
  std::unique_ptr<BlockStream> stream;
  /// When the node came to have the block.
  std::optional<TimePoint> finish_time;
  TimePoint last_send_time = kDistantPast;
  /// The PeerHistory has this stream's outcome.
  bool is_recorded = false;
};

/// - Producers take turns on the uplink, and a producer's streams share its turn.
/// - A limit on finished streams is enforced on the producer that has most of them.
/// Rationale: no number of blocks from one producer may slow or evict those of another.
class StreamTable {
 public:
  /// A finished stream serves late peers and healed partitions within these limits. The durations
  /// count from its last use. Until kMinRetention it is exempt from the byte limit.
  static constexpr Duration kMaxRetention = 20s;
  static constexpr Duration kMinRetention = 2s;
  static constexpr std::size_t kMaxRetainedStreamCount = 32;
  static constexpr std::size_t kMaxRetainedBytes = 12 << 20;

  StreamEntry& add_stream(std::unique_ptr<BlockStream> stream);
  void remove_entry(const StreamEntry& entry);

  /// Oldest first.
  std::list<StreamEntry>& get_entries() { return entries_; }
  const std::list<StreamEntry>& get_entries() const { return entries_; }
  /// The find functions return nullptr if there is no such stream.
  StreamEntry* find_entry(const BlockId& block_id) const;
  BlockStream* find_stream(StreamHandle handle) const;
  /// Finds a finished stream that exceeds a retention limit.
  const StreamEntry* find_expired_entry(TimePoint now) const;

  bool poll_datagram(TimePoint now, DatagramClass datagram_class, const LinkSet& writable_links,
                     OutgoingDatagram& datagram);

 private:
  struct Partition {
    PublicKey producer_key;
    /// Oldest first; not empty.
    std::vector<StreamEntry*> entries;
    std::size_t poll_index = 0;
  };

  std::list<StreamEntry> entries_;
  std::vector<Partition> partitions_;
  /// Indexed by DatagramClass.
  std::array<std::size_t, 2> poll_indexes_{};
};

}  // namespace blockrelay
