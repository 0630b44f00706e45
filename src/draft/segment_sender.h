// Streams a large block in segments, while its publish request is still being read.
#pragma once

#include "draft/draft_sender.h"

namespace blockrelay {

/// The segments form a draft that starts with the request, and a delta without a remainder seals
/// it. One sequence is open at a time. A block whose sequence fails is streamed like any other.
class SegmentSender : public ActionQueue<StartStream> {
 public:
  explicit SegmentSender(DraftTable& table) : table_(table) {}

  /// Returns nothing if another sequence is in progress, or if the last was sealed at this height,
  /// because the request then probably repeats that block. key outlives this object.
  std::optional<DraftId> start_sequence(TimePoint now, const DraftOrigin& origin,
                                        const SigningKey& key);
  // These two ignore a sequence that has ended.
  void send_segment(TimePoint now, const DraftId& draft_id, ListSegment segment);
  void abandon_sequence(TimePoint now, const DraftId& draft_id);
  /// Streams the block's delta and returns true, if its list is that of the open sequence.
  bool seal_sequence(TimePoint now, const Block& block);

 private:
  struct Sequence {
    DraftOrigin origin;
    DraftId draft_id;
    const SigningKey* key;
    TimePoint update_time;
    /// The first segment, whose address identifies the list.
    BlockPtr first_segment;
    std::size_t transaction_count = 0;
  };

  void start_stream(DraftTransfer& transfer, const BlockPtr& object);

  DraftTable& table_;
  std::optional<Sequence> sequence_;
  std::uint64_t sealed_height_ = 0;
};

}  // namespace blockrelay
