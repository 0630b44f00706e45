// When a producer's consecutive whole blocks flow like the segments of one list.
#pragma once

#include "stream/stream_table.h"

namespace blockrelay {

/// A single block spends surplus symbols and uneven loads to save round trips. Blocks that keep the
/// uplinks busy cannot afford either, so they form a series, which shares a SegmentSequence.
/// - Each block of one producer's chain adds its nominal duration to two leaky buckets. The chain
///   is dense while the slower one is not empty, or most peers lack the previous block. The faster
///   one is the producer's backlog.
/// - A dense chain becomes a series once that backlog has grown over several blocks, and until it
///   is empty. Rationale: a series takes longer for one block, and each change between the two
///   costs a pause.
/// - It also does, for a fixed time, once a single stream is late at the producer's peers.
///   Rationale: the nominal duration omits surplus symbols, further roots, uneven trees and faults.
/// - The producer announces a member without precomputed trees. A relay takes any such block of a
///   dense chain for a member, because the two kinds of stream interoperate.
/// - A block with a known competitor joins no series. Rationale: all members would wait for it.
class BlockSeries {
 public:
  /// streams must outlive this object.
  explicit BlockSeries(const StreamTable& streams) : streams_(streams) {}

  /// Returns true if the announced block should be a member.
  bool is_member(TimePoint now, const Announcement& announcement, bool is_producer) const;
  /// Call for each new stream, before it has links or is in the StreamTable. need_fraction is the
  /// share of the body's rows that a node is expected to need.
  void add_stream(StreamState& state, double need_fraction, bool is_member);

 private:
  /// Returns true if a child of the latest block would continue a dense chain.
  bool is_dense(TimePoint now) const;
  bool should_start(TimePoint now) const;
  /// Considers only this node's own single streams.
  bool has_late_stream(TimePoint now) const;

  const StreamTable& streams_;
  /// The latest block in the buckets, and its nominal duration.
  BlockId last_block_id_{};
  Duration last_duration_{};
  bool is_last_block_large_ = false;
  /// When each bucket will be empty.
  TimePoint dense_drain_time_ = kDistantPast, backlog_drain_time_ = kDistantPast;
  /// No series of a dense chain ends sooner.
  TimePoint min_end_time_ = kDistantPast;
  /// The blocks since the chain became dense.
  std::size_t dense_block_count_ = 0;
};

}  // namespace blockrelay
