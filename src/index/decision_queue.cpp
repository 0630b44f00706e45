#include "index/decision_queue.h"

#include <fmt/core.h>

#include <utility>

#include "index/records.h"

namespace blockrelay {
namespace {

/// A ledger may finalize in steps of this many heights without causing a warning.
constexpr std::uint64_t kMaxFinalityStep = 64;
/// A finalized height, and the tip's height when it was set.
constexpr std::string_view kFinalityTipRecord = "finality_tip";

/// A ledger that names its head has not accepted the blocks above it.
std::uint64_t get_max_prune_height(const IndexTotals& totals) {
  if (totals.finalized) return totals.finalized->height;
  return totals.head.value_or(BlockIndex::get_tip(totals)).height + 1;
}

/// Returns an error message if below_height exceeds the limit.
std::optional<std::string> find_prune_conflict(const IndexTotals& totals,
                                               std::uint64_t below_height) {
  const std::uint64_t max_height = get_max_prune_height(totals);
  if (below_height <= std::max(max_height, totals.prune_height)) return std::nullopt;
  if (totals.finalized)
    return fmt::format("below_height={} exceeds finalized_height={}", below_height, max_height);
  return fmt::format("below_height={} exceeds {}_height={} by more than 1", below_height,
                     totals.head ? "head" : "tip", max_height - 1);
}

DecisionResult::Status get_decision_status(DecisionError::Reason reason) {
  if (reason == DecisionError::Reason::kNotHeld) return DecisionResult::Status::kNotHeld;
  return reason == DecisionError::Reason::kPruned ? DecisionResult::Status::kPruned
                                                  : DecisionResult::Status::kConflict;
}

}  // namespace

void DecisionQueue::Effects::record_undo(BlockStore& store) {
  Bytes record;
  WireWriter(record).write_varint(undo_count + 1);
  store.write_record(kUndoCountRecord, record);
  // Cursors that were saved under a count that is not durable would survive the next undo.
  ++undo_count;
}

void DecisionQueue::Effects::lower_prune_height(BlockStore& store, std::uint64_t below_height) {
  if (below_height >= store.get_totals().prune_height) return;
  record_undo(store);
  store.set_prune_height(below_height);
}

DecisionQueue::DecisionQueue(BlockIndex& index, StoreClient& store, BlockWriter& writer,
                             const StoredState& state,
                             std::optional<std::uint64_t> retain_height_count,
                             std::function<bool(const BlockId&)> is_being_published)
    : index_(index),
      store_(store),
      writer_(writer),
      retain_height_count_(retain_height_count),
      is_being_published_(std::move(is_being_published)),
      finality_tip_height_(index.get_tip().height),
      producer_record_bytes_(
          std::make_shared<std::size_t>(get_record(state, kProducersRecord).size())),
      has_garbage_(state.totals.held_count > 0) {
  if (WireReader reader(get_record(state, kUndoCountRecord)); !reader.is_empty()) {
    undo_count_ = reader.read_varint("undo_count");
  }
  if (WireReader reader(get_record(state, kFinalityTipRecord));
      !reader.is_empty() &&
      reader.read_varint("finalized_height") == index.get_finalized_height()) {
    saved_finalized_height_ = index.get_finalized_height();
    finality_tip_height_ = reader.read_varint("tip_height");
  }
}

void DecisionQueue::prune_blocks(std::uint64_t below_height, DecisionCallback callback) {
  if (const auto conflict = find_prune_conflict(index_.get_totals(), below_height))
    throw ConflictError(*conflict);
  const auto apply = [below_height](BlockStore& store, Effects&) {
    // An earlier decision may have lowered the limit since the check.
    const IndexTotals totals = store.get_totals();
    if (const auto conflict = find_prune_conflict(totals, below_height)) {
      throw DecisionError(DecisionError::Reason::kConflict, *conflict);
    }
    // An unchanged height is written too, which cancels an earlier write that has failed.
    store.set_prune_height(std::max(below_height, totals.prune_height));
  };
  enqueue_decision({apply, std::move(callback), below_height, below_height});
}

void DecisionQueue::lower_prune_height(std::uint64_t below_height, DecisionCallback callback) {
  if (below_height < get_retention_height()) {
    const std::string message = fmt::format(
        "below_height={} would be pruned again, because retain_height_count={} keeps only the "
        "heights from {}",
        below_height, retain_height_count_.value_or(0), get_retention_height());
    return push_action(
        FinishedDecision{{DecisionResult::Status::kConflict, message}, std::move(callback)});
  }
  const auto apply = [below_height](BlockStore& store, Effects& effects) {
    const std::uint64_t prune_height = store.get_totals().prune_height;
    // As in prune_blocks, an unchanged height is written too.
    if (below_height >= prune_height) return store.set_prune_height(prune_height);
    effects.lower_prune_height(store, below_height);
  };
  enqueue_decision({apply, std::move(callback)});
}

void DecisionQueue::set_head(const BlockId& head_id, const std::optional<BlockId>& finalized_id,
                             DecisionCallback callback) {
  Decision decision{[=](BlockStore& store, Effects&) { store.set_head(head_id, finalized_id); },
                    std::move(callback)};
  if (finalized_id) {
    decision.unaffected_height =
        index_.find_delivered_height(*finalized_id).value_or(index_.get_totals().max_height) + 1;
  }
  enqueue_decision(std::move(decision));
}

void DecisionQueue::reject_block(const BlockId& block_id, DecisionCallback callback) {
  enqueue_decision({.apply = [=](BlockStore& store, Effects&) { store.reject_block(block_id); },
                    .callback = std::move(callback),
                    .unaffected_height = UINT64_MAX,
                    .is_rejection = true});
}

void DecisionQueue::undo_rejection(const BlockId& block_id, DecisionCallback callback) {
  const auto apply = [block_id](BlockStore& store, Effects& effects) {
    const auto is_rejected = [](const std::optional<StoredBlock>& block) {
      return block && block->availability == Availability::kRejected;
    };
    // Below a rejected parent, the undo fails and must change nothing.
    const std::optional<StoredBlock> entry = store.find_entry(block_id);
    if (entry && is_rejected(entry) && !is_rejected(store.find_entry(entry->parent_id))) {
      effects.record_undo(store);
    }
    store.undo_rejection(block_id);
  };
  enqueue_decision({apply, std::move(callback)});
}

void DecisionQueue::save_producers(const ProducerSet& producers,
                                   const std::optional<ProducerChange>& change,
                                   std::function<void()> apply_producers,
                                   DecisionCallback callback) {
  const auto apply = [=, record_bytes = producer_record_bytes_](BlockStore& store, Effects&) {
    // A failed write may have taken effect.
    const std::size_t saved_bytes = std::exchange(*record_bytes, 0);
    // Replacing the record only at twice its entries' size keeps the mean cost that of a change.
    const bool appends = change && saved_bytes > 0 &&
                         saved_bytes < 2 * sizeof(Producer) * producers.get_producers().size();
    const Bytes bytes = appends ? change->serialize_record() : producers.serialize_record();
    appends ? store.append_to_record(kProducersRecord, bytes)
            : store.write_record(kProducersRecord, bytes);
    *record_bytes = (appends ? saved_bytes : 0) + bytes.size();
  };
  enqueue_decision({.apply = apply,
                    .callback = std::move(callback),
                    .unaffected_height = UINT64_MAX,
                    .handle_success = std::move(apply_producers)});
}

void DecisionQueue::await_decisions(DecisionCallback callback) {
  enqueue_decision({[](BlockStore&, Effects&) {}, std::move(callback)});
}

bool DecisionQueue::may_exclude_height(std::uint64_t height) const {
  return std::ranges::any_of(
      decisions_, [&](const Decision& decision) { return height < decision.unaffected_height; });
}

void DecisionQueue::enqueue_decision(Decision decision) {
  decision.preceding_save_count = writer_.get_save_count();
  decisions_.push_back(std::move(decision));
  start_next_decision();
}

void DecisionQueue::start_next_decision() {
  if (is_decision_running_ || decisions_.empty()) return;
  const Decision& decision = decisions_.front();
  const auto is_awaited = [&](const SignedHeader& block) {
    return block.header.height < decision.unaffected_height && is_being_published_(block.block_id);
  };
  if (writer_.has_pending_save(decision.preceding_save_count, is_awaited)) return;
  is_decision_running_ = true;
  const auto effects = std::make_shared<Effects>(Effects{undo_count_});
  // A failed correction would skip handle_success after a commit. run_maintenance repeats it.
  const bool corrects_prune_height = !decision.handle_success;
  const auto run = [effects, corrects_prune_height, apply = decision.apply](BlockStore& store) {
    try {
      apply(store, *effects);
    } catch (const DecisionError& error) {
      effects->result = {get_decision_status(error.reason), error.what()};
    }
    if (!corrects_prune_height) return;
    const IndexTotals totals = store.get_totals();
    effects->lower_prune_height(store, BlockIndex::get_tip(totals).height + 1);
  };
  const auto complete = [this, effects](TimePoint, const StoreResult& result) {
    if (!result.is_success()) {
      effects->result = {DecisionResult::Status::kStorageError, result.error};
    }
    finish_decision(*effects);
  };
  store_.enqueue_update([=] { return StoreOperation{run, complete}; });
}

void DecisionQueue::finish_decision(const Effects& effects) {
  Decision decision = std::move(decisions_.front());
  decisions_.pop_front();
  is_decision_running_ = false;
  const bool is_success = effects.result.status == DecisionResult::Status::kSuccess;
  if (is_success && decision.handle_success) decision.handle_success();
  // A failed write may have taken effect.
  const bool is_rejection =
      decision.is_rejection &&
      (is_success || effects.result.status == DecisionResult::Status::kStorageError);
  const std::uint64_t previous_finalized_height = index_.get_finalized_height();
  index_.apply_decision(store_.get_totals());
  if (index_.get_finalized_height() != previous_finalized_height) {
    finality_tip_height_ = index_.get_tip().height;
    has_finality_moved_ = true;
  }
  const bool is_undo = std::exchange(undo_count_, effects.undo_count) != effects.undo_count;
  if (is_undo || is_rejection) index_.invalidate_entries();
  if (is_undo) writer_.invalidate_written_contents();
  push_action(AppliedDecision{is_rejection, is_undo});

  // The callback may run after later decisions.
  if (decision.callback) {
    const IndexTotals& totals = index_.get_totals();
    const ChainState state{index_.get_tip(), totals.head, totals.finalized, totals.prune_height};
    decision.callback = [state, callback = std::move(decision.callback)](
                            TimePoint now, const DecisionResult& result) {
      callback(now, {result.status, result.message, state});
    };
  }
  const bool has_deleted_blocks = is_rejection || decision.below_height > 0;
  if (is_success && has_deleted_blocks) {
    deletion_callbacks_.push_back(std::move(decision.callback));
  } else {
    push_action(FinishedDecision{effects.result, std::move(decision.callback)});
  }
  if (has_deleted_blocks) request_garbage_collection();
  if (is_success) apply_retention();
  start_next_decision();
}

void DecisionQueue::run_maintenance() {
  // A crash or a failure has separated a decision from its correction of the prune height.
  if (decisions_.empty() && index_.get_prune_height() > index_.get_tip().height + 1) {
    await_decisions({});
  }
  apply_retention();
  save_finality_tip_height();
  collect_garbage();
}

void DecisionQueue::save_finality_tip_height() {
  // A ledger that finalizes regularly causes at most one write per start.
  if (!retain_height_count_ || saved_finalized_height_ == index_.get_finalized_height() ||
      index_.get_tip().height <=
          finality_tip_height_ + (has_finality_moved_ ? kMaxFinalityStep : 0)) {
    return;
  }
  saved_finalized_height_ = index_.get_finalized_height();
  Bytes record;
  WireWriter writer(record);
  writer.write_varint(saved_finalized_height_);
  writer.write_varint(finality_tip_height_);
  const auto run = [record](BlockStore& store) { store.write_record(kFinalityTipRecord, record); };
  const auto complete = [this](TimePoint, const StoreResult& result) {
    if (!result.is_success()) saved_finalized_height_ = 0;
  };
  store_.enqueue_update([=] { return StoreOperation{run, complete}; });
}

std::uint64_t DecisionQueue::get_pending_prune_height() const {
  std::uint64_t height = index_.get_prune_height();
  for (const Decision& decision : decisions_) height = std::max(height, decision.below_height);
  return height;
}

std::uint64_t DecisionQueue::get_retention_height() const {
  const std::uint64_t finalized_height = index_.get_finalized_height();
  return finalized_height - std::min(finalized_height, retain_height_count_.value_or(UINT64_MAX));
}

std::optional<std::uint64_t> DecisionQueue::find_retention_lag() const {
  if (!retain_height_count_) return std::nullopt;
  const bool has_finality = index_.get_finalized_height() > 0;
  const std::uint64_t start_height =
      has_finality ? finality_tip_height_
                   : std::max(index_.get_checkpoint().height, index_.get_prune_height());
  const std::uint64_t lag = std::max(index_.get_tip().height, start_height) - start_height;
  if (lag <= std::max(*retain_height_count_, has_finality ? kMaxFinalityStep : 1))
    return std::nullopt;
  return lag;
}

void DecisionQueue::apply_retention() {
  if (get_retention_height() > get_pending_prune_height()) prune_blocks(get_retention_height(), {});
}

void DecisionQueue::request_garbage_collection() {
  has_garbage_ = true;
  collect_garbage();
}

void DecisionQueue::collect_garbage() {
  if (is_collecting_ || !std::exchange(has_garbage_, false)) return;
  is_collecting_ = true;
  const auto has_more = std::make_shared<bool>(true);
  const auto complete = [this, has_more](TimePoint, const StoreResult& result) {
    is_collecting_ = false;
    has_garbage_ |= *has_more;
    index_.update_counts(store_.get_totals());
    if (result.is_success() && has_garbage_) return collect_garbage();
    DecisionResult outcome;
    if (!result.is_success()) outcome = {DecisionResult::Status::kStorageError, result.error};
    if (deletion_callbacks_.empty()) push_action(FinishedDecision{outcome});
    for (DecisionCallback& callback : std::exchange(deletion_callbacks_, {})) {
      push_action(FinishedDecision{outcome, std::move(callback)});
    }
  };
  store_.submit_operation(
      JobKind::kWriteBlock, 0,
      {[has_more](BlockStore& store) { *has_more = store.collect_garbage(); }, complete});
}

}  // namespace blockrelay
