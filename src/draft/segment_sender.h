// Streams a large block in segments, while its publish request is still being read.
#pragma once

#include "draft/draft_sender.h"

namespace blockrelay {

/// The segments are the last parts of a draft: one of the ledger, or one that starts with the
/// request. A delta without a remainder seals it. One sequence is open at a time. A block whose
/// sequence fails is streamed like any other.
class SegmentSender : public ActionQueue<StartStream> {
 public:
  explicit SegmentSender(DraftTable& table) : table_(table) {}

  /// Returns nothing if another sequence is in progress, or if the last was sealed at this height,
  /// because the request then probably repeats that block. base.key outlives this object.
  std::optional<DraftId> start_sequence(TimePoint now, SegmentBase base);
  // These two ignore a sequence that has ended.
  void send_segment(TimePoint now, const DraftId& draft_id, ListSegment segment);
  void abandon_sequence(TimePoint now, const DraftId& draft_id);
  /// Streams the block's delta and returns true, if its list is that of the open sequence.
  bool seal_sequence(TimePoint now, const Block& block);
  /// Streams a complete block above kMaxWholeListBytes as one sequence, or returns false.
  bool stream_block(TimePoint now, const BlockPtr& block, SegmentBase base);

 private:
  struct Sequence : SegmentBase {
    DraftId draft_id;
    TimePoint update_time;
    std::size_t drafted_count = 0;
    /// Its address identifies the list.
    BlockPtr first_segment;
  };

  bool is_sequence_of(const Block& block) const;
  void start_stream(DraftTransfer& transfer, const BlockPtr& object);

  DraftTable& table_;
  std::optional<Sequence> sequence_;
  std::uint64_t sealed_height_ = 0;
};

}  // namespace blockrelay
