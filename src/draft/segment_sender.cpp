#include "draft/segment_sender.h"

namespace blockrelay {
namespace {

/// A request that has supplied no segment for this long yields to a new one.
constexpr Duration kSequenceTimeout = 10s;

}  // namespace

std::optional<DraftId> SegmentSender::start_sequence(TimePoint now, SegmentBase base) {
  if (base.origin.height == sealed_height_) return std::nullopt;
  if (sequence_) {
    if (now - sequence_->update_time < kSequenceTimeout) return std::nullopt;
    abandon_sequence(now, sequence_->draft_id);
  }
  const DraftId draft_id = base.origin.compute_draft_id();
  const std::size_t drafted_count = base.transactions.get_transaction_count();
  sequence_ = {std::move(base), draft_id, now, drafted_count};
  return draft_id;
}

void SegmentSender::send_segment(TimePoint now, const DraftId& draft_id, ListSegment segment) {
  if (!sequence_ || sequence_->draft_id != draft_id) return;
  const DraftObject object{.origin = sequence_->origin,
                           .first_index = sequence_->drafted_count + segment.first_index,
                           .segment = segment.position,
                           .drafted_count = sequence_->drafted_count};
  // The request will fail, and the peers would ban the sender of this segment.
  if (object.first_index + segment.body.get_transaction_count() > kMaxTransactionCount)
    return abandon_sequence(now, draft_id);
  const BlockPtr part = make_draft_object(std::move(segment.body), object, *sequence_->key);
  // The table has lost the earlier segments if the draft has expired or was evicted.
  const bool is_intact = !sequence_->first_segment || table_.find_segments(draft_id) != nullptr;
  const TransferPtr transfer =
      is_intact ? table_.reserve_segment(now, object, part->header) : nullptr;
  if (!transfer) return abandon_sequence(now, draft_id);
  if (!sequence_->first_segment) sequence_->first_segment = part;
  sequence_->transactions.append_body(share_body(part));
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

bool SegmentSender::is_sequence_of(const Block& block) const {
  const TransactionSequence& transactions = sequence_->transactions;
  if (!sequence_->first_segment ||
      transactions.get_transaction_count() != block.header.transaction_count ||
      sequence_->origin.authorization.producer_key != block.header.producer_key) {
    return false;
  }
  return sequence_->drafted_count > 0
             ? transactions.has_ids_at(0, block.body.transaction_ids)
             : sequence_->first_segment->body.buffer.data() == block.body.buffer.data();
}

bool SegmentSender::seal_sequence(TimePoint now, const Block& block) {
  if (!sequence_ || !is_sequence_of(block) || table_.find_segments(sequence_->draft_id) == nullptr)
    return false;
  const DraftObject object{.origin = sequence_->origin, .block_id = block.block_id};
  start_stream(*table_.add_transfer(now, object),
               make_draft_object(encode_seal(block, sequence_->draft_id), object, *sequence_->key));
  table_.complete_draft(sequence_->draft_id, block.header);
  sealed_height_ = block.header.height;
  sequence_.reset();
  return true;
}

bool SegmentSender::stream_block(TimePoint now, const BlockPtr& block, SegmentBase base) {
  const BlockBody& body = block->body;
  const std::optional<DraftId> draft_id = start_sequence(now, std::move(base));
  if (!draft_id) return false;
  BlockBody view{PageBuffer::create_view({block, &body.buffer}),
                 {},
                 body.transaction_ids.share_range(0, body.get_transaction_count()),
                 body.chunk_roots};
  SegmentCutter(std::bind_front(&SegmentSender::send_segment, this, now, *draft_id),
                body.get_list().size())
      .cut_segments(view, body.offsets, [](std::size_t) {});
  return seal_sequence(now, *block);
}

void SegmentSender::start_stream(DraftTransfer& transfer, const BlockPtr& object) {
  table_.attach_stream(transfer, object->block_id);
  push_action(StartStream{object, sequence_->key});
}

}  // namespace blockrelay
