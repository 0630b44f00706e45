#include "draft/segment_sender.h"

namespace blockrelay {
namespace {

/// A request that has supplied no segment for this long yields to a new one.
constexpr Duration kSequenceTimeout = 10s;

}  // namespace

std::optional<DraftId> SegmentSender::start_sequence(TimePoint now, const DraftOrigin& origin,
                                                     const SigningKey& key) {
  if (origin.height == sealed_height_) return std::nullopt;
  if (sequence_) {
    if (now - sequence_->update_time < kSequenceTimeout) return std::nullopt;
    abandon_sequence(now, sequence_->draft_id);
  }
  return sequence_.emplace(Sequence{origin, origin.compute_draft_id(), &key, now}).draft_id;
}

void SegmentSender::send_segment(TimePoint now, const DraftId& draft_id, ListSegment segment) {
  if (!sequence_ || sequence_->draft_id != draft_id) return;
  const DraftObject object{
      .origin = sequence_->origin, .first_index = segment.first_index, .segment = segment.position};
  const BlockPtr part = make_draft_object(std::move(segment.body), object, *sequence_->key);
  // The table has lost the earlier segments if the draft has expired or was evicted.
  const bool is_intact = !sequence_->first_segment || table_.find_segments(draft_id) != nullptr;
  const TransferPtr transfer =
      is_intact ? table_.reserve_segment(now, object, part->header) : nullptr;
  if (!transfer) return abandon_sequence(now, draft_id);
  if (!sequence_->first_segment) sequence_->first_segment = part;
  sequence_->transaction_count += part->header.transaction_count;
  sequence_->update_time = now;
  start_stream(*transfer, part);
}

void SegmentSender::abandon_sequence(TimePoint now, const DraftId& draft_id) {
  if (!sequence_ || sequence_->draft_id != draft_id) return;
  if (sequence_->first_segment) {
    table_.erase_draft(draft_id);
    // At the limit of the part rate, the receivers keep the segments until they expire.
    if (const TransferPtr transfer = table_.abandon_draft(now, sequence_->origin)) {
      start_stream(*transfer, make_draft_object({}, {sequence_->origin}, *sequence_->key));
    }
  }
  sequence_.reset();
}

bool SegmentSender::seal_sequence(TimePoint now, const Block& block) {
  if (!sequence_ || !sequence_->first_segment ||
      sequence_->first_segment->body.buffer.data() != block.body.buffer.data() ||
      sequence_->transaction_count != block.header.transaction_count ||
      sequence_->origin.authorization.producer_key != block.header.producer_key ||
      table_.find_segments(sequence_->draft_id) == nullptr) {
    return false;
  }
  const DraftObject object{.origin = sequence_->origin, .block_id = block.block_id};
  start_stream(*table_.add_transfer(now, object),
               make_draft_object(encode_seal(block, sequence_->draft_id), object, *sequence_->key));
  table_.complete_segments(sequence_->draft_id, block.header.get_list_bytes());
  sealed_height_ = block.header.height;
  sequence_.reset();
  return true;
}

void SegmentSender::start_stream(DraftTransfer& transfer, const BlockPtr& object) {
  table_.attach_stream(transfer, object->block_id);
  push_action(StartStream{object, sequence_->key});
}

}  // namespace blockrelay
