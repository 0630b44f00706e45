// When a producer's consecutive whole blocks flow like the segments of one list.
#pragma once

#include "stream/stream_table.h"

namespace blockrelay {

/// A single block spends surplus symbols and uneven loads to save round trips. Blocks that keep the
/// uplinks busy cannot afford either, so they form a series, which shares a SegmentSequence.
/// - Each block of one producer's chain adds its nominal duration to a leaky bucket. A series
///   starts once that has grown over several blocks, and ends when it is empty. Rationale: a series
///   takes longer for one block, and each change between the two costs a pause.
/// - The producer announces a member without precomputed trees. Each relay decides by its own
///   bucket, because the two kinds of stream interoperate.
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
  const StreamTable& streams_;
  /// The latest block in the bucket, and its nominal duration.
  BlockId last_block_id_{};
  Duration last_duration_{};
  bool is_last_block_large_ = false;
  TimePoint drain_time_ = kDistantPast;
  /// The blocks since the bucket was empty.
  std::size_t busy_block_count_ = 0;
};

}  // namespace blockrelay
