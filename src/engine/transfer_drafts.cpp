// Connects the drafts to the ledger, the Propagation and the BlockTracker.
#include <fmt/core.h>

#include "engine/block_transfer.h"

namespace blockrelay {

DraftId BlockTransfer::create_draft(TimePoint now, std::uint64_t height,
                                    const std::optional<DraftAuthorization>& authorization) {
  const std::uint64_t tip_height = index_.get_tip().height;
  if (height == 0 || !draft_table.is_height_current(height)) {
    throw ConflictError(fmt::format("height={} is not within {} heights from tip_height={}", height,
                                    kMaxDraftHeightLead, tip_height));
  }
  const DraftOrigin origin = add_nonce(now, publisher.make_draft_origin(height, authorization));
  const DraftId draft_id =
      draft_sender.create_draft(now, origin, *publisher.find_stream_key(origin.stream_key));
  propagation->give_notice(now, {height, origin.authorization.producer_key, origin.stream_key,
                                 origin.authorization.signature});
  context_.cached_deadline.reset();
  return draft_id;
}

DraftOrigin BlockTransfer::add_nonce(TimePoint now, DraftOrigin origin) {
  const std::array<std::uint64_t, 3> nonce_input = {
      random_seed_, static_cast<std::uint64_t>(now.time_since_epoch().count()),
      ++created_draft_count_};
  origin.nonce =
      compute_sha256({std::bit_cast<std::array<std::uint8_t, sizeof(nonce_input)>>(nonce_input)});
  return origin;
}

std::size_t BlockTransfer::append_to_draft(TimePoint now, const DraftId& draft_id,
                                           std::size_t first_index, BodyPtr body) {
  context_.cached_deadline.reset();
  return draft_sender.append_to_draft(now, draft_id, first_index, std::move(body));
}

void BlockTransfer::delete_draft(TimePoint now, const DraftId& draft_id) {
  draft_sender.delete_draft(now, draft_id);
  run_actions(now);
}

TransactionSequence BlockTransfer::read_draft(const DraftId& draft_id) const {
  try {
    return draft_sender.get_draft(draft_id);
  } catch (const UnknownDraftError&) {
    const TransactionSequence* parts = draft_table.find_sequence(draft_id);
    if (parts == nullptr || parts->get_transaction_count() == 0) throw;
    return *parts;
  }
}

std::optional<SegmentBase> BlockTransfer::create_segment_base(
    TimePoint now, std::uint64_t height, const std::optional<SignedHeader>& header) try {
  const DraftOrigin origin =
      add_nonce(now, header ? publisher.make_header_origin(*header, height)
                            : publisher.make_draft_origin(height, std::nullopt));
  return SegmentBase{origin, publisher.find_stream_key(origin.stream_key)};
} catch (const InputError&) {
  return std::nullopt;  // publish_block streams the block whole, or reports its defect.
}

std::optional<DraftId> BlockTransfer::start_sequence(TimePoint now, const SequenceRequest& request,
                                                     const ListSegment& first_segment) {
  // Segments cannot wait for the window, and a block that has to wait gains nothing from them.
  update_publish_window(now);
  if (!waiting_publishes_.empty() ||
      !publish_window_.has_capacity({.transaction_bytes = kMaxBlockBytes}))
    return std::nullopt;
  // A block at or below the tip's height is probably a repeated request.
  const std::uint64_t tip_height = index_.get_tip().height;
  if (!propagation->should_stream_segments() ||
      index_.find_delivered_height(request.parent_id) != tip_height) {
    return std::nullopt;
  }
  const TimePoint connect_time = links_.get_median_connect_time();
  std::optional<SegmentBase> base;
  if (request.draft_id) {
    base = draft_sender.find_segment_base(now, *request.draft_id, tip_height + 1, connect_time);
  } else if (!draft_sender.expects_delta(first_segment, connect_time)) {
    base = create_segment_base(now, tip_height + 1, request.header);
  }
  if (!base) return std::nullopt;
  const std::optional<DraftId> draft_id = segment_sender_.start_sequence(now, std::move(*base));
  if (draft_id && request.draft_id) draft_sender.close_draft(now, *draft_id);
  run_actions(now);
  return draft_id;
}

void BlockTransfer::send_segment(TimePoint now, const DraftId& draft_id, ListSegment segment) {
  segment_sender_.send_segment(now, draft_id, std::move(segment));
  run_actions(now);
}

void BlockTransfer::abandon_sequence(TimePoint now, const DraftId& draft_id) {
  segment_sender_.abandon_sequence(now, draft_id);
  run_actions(now);
}

void BlockTransfer::execute_action(TimePoint now, const StartStream& action) {
  if (is_draft_object(action.object->header))
    reporter_.get_observer().handle_draft_object(action.object);
  propagation->publish_block(now, action.object, *action.stream_key);
  if (action.is_promoted) propagation->promote_stream(action.object->block_id);
}

void BlockTransfer::execute_action(TimePoint now, const UndraftedBlock& action) {
  const Block& block = *action.block;
  if (block.header.get_list_bytes() > kMaxWholeListBytes && !block.body.scattered_list &&
      propagation->should_stream_segments()) {
    std::optional<SegmentBase> base = create_segment_base(now, block.header.height, block);
    if (base && segment_sender_.stream_block(now, action.block, std::move(*base))) return;
  }
  execute_action(now, StartStream{action.block, action.stream_key});
}

void BlockTransfer::admit_draft_object(TimePoint now, const Propagation::AdmitHeader& request) {
  if (!links_.is_active(request.link_id)) return;
  try {
    // Peers retain the drafts of finished heights, which would compete with a catch-up. The
    // delta of a block above their tips may be the only source of its header.
    const bool is_catching_up = peers_.readiness.has_catch_up_priority();
    const auto is_current = [&](const DraftObject& object) {
      const auto is_lower = [&](std::uint64_t height) { return height < object.origin.height; };
      return draft_table.belongs_to_segments(object) ||
             (object.block_id && std::ranges::all_of(peers_.list_voter_heights(), is_lower));
    };
    AdmissionResult result;
    if ((!is_catching_up || is_current(parse_draft_object(request.header.header))) &&
        !is_stream_premature(request.header.header) &&
        peers_.work_queue.charge_cost(now, request.link_id, 2 * kSignatureCheckCost)) {
      result = draft_receiver_.admit_object(now, request.header);
      result.prefers_fetch = is_catching_up;
    }
    propagation->handle_admission(now, request, result);
    if (propagation->has_stream(request.header.block_id)) draft_receiver_.promote_awaited_parts();
  } catch (const InputError& error) {
    peers_.ban_peer(now, request.link_id, error.what());
  }
}

void BlockTransfer::execute_action(TimePoint now, const ComposedBlock& action) {
  ++reporter_.get_counters().composed_block_count;
  draft_table.refund_unsavable_delta(action.block->block_id);
  submit_block(now, action, {});
}

void BlockTransfer::execute_action(TimePoint, const DraftProgress& action) {
  reporter_.get_observer().handle_draft_progress(action);
}

void BlockTransfer::execute_action(TimePoint now, const InvalidDelta& action) {
  ++reporter_.get_counters().invalid_delta_count;
  reporter_.get_observer().handle_invalid_delta(now, action.delta.origin.authorization.producer_key,
                                                *action.delta.block_id, action.reason);
}

// A node forwards no block that it refuses, and therefore no delta of one.
void BlockTransfer::execute_action(TimePoint, const UnadmittedDelta& action) {
  const bool is_served =
      index_.is_held(action.block_id) || served_blocks_.find_cached_block(action.block_id);
  if (!is_served) release_drafted_block(action.block_id);
}

// A peer whose saves fail lists the block in no held log, so only a fetch's Interest finds it.
void BlockTransfer::execute_action(TimePoint now, const OverdueDelta& action) {
  admit_drafted_header(now, action.header, {});
}

void BlockTransfer::admit_drafted_header(TimePoint now, const SignedHeader& header,
                                         const IndexLookups& lookups) {
  if (tracker_.find_record(header.block_id) != nullptr) return;
  // During a catch-up, the download window decides.
  if (peers_.readiness.has_catch_up_priority() && tracker_.has_unfinished_blocks()) return;
  const BlockTracker::Verdict verdict =
      tracker_.admit_header(now, {.header = header,
                                  .lookups = lookups,
                                  .is_signature_valid = verify_header_signature(header)});
  if (verdict.outcome != BlockTracker::Verdict::Outcome::kRequiresLookup) return;
  look_up_block_and_parent(header, [this, header](TimePoint time, const IndexLookups& results) {
    admit_drafted_header(time, header, results);
  });
}

bool BlockTransfer::has_stream(const BlockId& block_id) const {
  const auto is_delta = [&](const DraftTransfer& transfer) {
    return transfer.object.block_id == block_id;
  };
  return propagation->has_stream(block_id) || draft_sender.is_encoding_block(block_id) ||
         !draft_table.find_transfers(is_delta).empty();
}

bool BlockTransfer::is_stream_starting(const BlockId& block_id) const {
  const auto is_starting_delta = [&](const DraftTransfer& transfer) {
    return transfer.object.block_id == block_id &&
           propagation->is_stream_starting(transfer.object_id);
  };
  return propagation->is_stream_starting(block_id) || draft_sender.is_encoding_block(block_id) ||
         !draft_table.find_transfers(is_starting_delta).empty();
}

void BlockTransfer::release_drafted_block(const BlockId& block_id) {
  draft_sender.cancel_block(block_id);
  draft_table.release_block(block_id);
}

void BlockTransfer::execute_action(TimePoint now, const Propagation::SubmitBlock& action) {
  if (const BlockAssembly* assembly = tracker_.find_assembly(action.block->block_id)) {
    return finish_assembly(now, {.block = action.block}, assembly->get_statistics());
  }
  submit_block(now, {action.block, now}, {});
}

void BlockTransfer::submit_block(TimePoint now, const ComposedBlock& submission,
                                 const IndexLookups& lookups) {
  const BlockPtr& block = submission.block;
  if (tracker_.find_assembly(block->block_id) != nullptr) {
    tracker_.set_early_offer(block->block_id, {submission.early_data, submission.extents});
    propagation->handle_verified_block(now, block);
    tracker_.set_start_time(block->block_id, submission.start_time);
    finish_assembly(now, {.block = block}, submission.statistics);
    return fetcher.announce_block(block->block_id);
  }
  const BlockTracker::Verdict verdict = tracker_.submit_block(
      now, {block, {submission.early_data, submission.extents}}, lookups,
      {.start_time = submission.start_time, .assembly = submission.statistics});
  if (verdict.refusal_reason) reporter_.report_refusal(now, *block, *verdict.refusal_reason);
  if (verdict.outcome == BlockTracker::Verdict::Outcome::kTracked) {
    reporter_.get_observer().handle_admitted_header(*block);
    cache.add_block(block);  // Its save may have to wait.
    return fetcher.announce_block(block->block_id);
  }
  if (verdict.outcome != BlockTracker::Verdict::Outcome::kRequiresLookup) {
    return execute_action(now, UnadmittedDelta{block->block_id});
  }
  look_up_block_and_parent(*block, [this, submission](TimePoint time, const IndexLookups& results) {
    submit_block(time, submission, results);
  });
}

void BlockTransfer::look_up_block_and_parent(
    const SignedHeader& header, std::function<void(TimePoint, const IndexLookups&)> callback) {
  const auto results = std::make_shared<IndexLookups>();
  const auto run = [header, results](BlockStore& store) {
    for (const BlockId& id : {header.block_id, header.header.parent_id})
      add_lookup(store, id, *results);
  };
  const auto complete = [this, callback = std::move(callback), results,
                         generation = index_.get_lookup_generation()](TimePoint time,
                                                                      const StoreResult& result) {
    if (generation != index_.get_lookup_generation()) results->clear();
    if (result.is_success()) callback(time, *results);
  };
  chain_.store.submit_operation(JobKind::kReadBlock, sizeof(StoredBlock), {run, complete});
}

}  // namespace blockrelay
