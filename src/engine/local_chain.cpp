#include "engine/local_chain.h"

#include <fmt/core.h>

#include "index/records.h"

namespace blockrelay {
namespace {

bool is_checkpoint_waiting(BlockStore& store, const StoredState& state) {
  const std::optional<StoredBlock> entry = store.find_entry(state.totals.checkpoint.block_id);
  return entry && entry->state == BlockState::kHeld &&
         entry->height == state.totals.checkpoint.height;
}

ProducerSet load_producers(const EngineConfig& config, const StoredState& state) {
  const ByteSpan record = get_record(state, kProducersRecord);
  return record.empty() ? ProducerSet(config.producers) : ProducerSet::parse_record(record);
}

}  // namespace

LocalChain::LocalChain(TimePoint now, const EngineConfig& config, EngineContext& context,
                       BlockStore& block_store, const StoredState& state, Callbacks callbacks)
    : store(block_store, context.job_runner),
      index(state, config.working_set_size, is_checkpoint_waiting(block_store, state)),
      growth_limiter(config.growth_limit,
                     std::bind_front(&StoreClient::get_producer_usage, &store)),
      tree(index, growth_limiter,
           [this] {
             has_tree_changed_ = true;
             context_.request_update();
           }),
      writer(index, tree, store, std::move(callbacks.is_stream_starting)),
      reader(index, store),
      decisions(index, store, writer, state, config.retain_height_count,
                std::move(callbacks.is_being_published)),
      validator(config.chain_id, load_producers(config, state), index),
      tracker(index, tree, validator, growth_limiter),
      context_(context),
      has_ledger_producers_(!get_record(state, kProducersRecord).empty()),
      last_repair_time_(now) {
  growth_limiter.load_record(now, get_record(state, kGrowthLevelsRecord));
}

void LocalChain::start_jobs() {
  writer.commit_due_deliveries();
  if (!growth_limiter.is_idle()) read_available_bytes();
}

void LocalChain::run_update(TimePoint now) {
  finish_delivery_waits(now);
  if (std::exchange(has_tree_changed_, false)) tracker.apply_decisions();
}

void LocalChain::update_tree(TimePoint now, bool is_urgent) {
  tree.update_headers(
      now, is_urgent ? kNoDeadline : now, store,
      [this](const BlockReference& block) { return tracker.get_records().contains(block); });
  if (tree.requires_commit()) writer.commit_due_headers();
}

void LocalChain::run_maintenance(TimePoint now) {
  if (index.get_damaged_blocks().empty() || tracker.is_repairing()) last_repair_time_ = now;
  writer.retry_failed_saves(std::bind_front(&BlockTracker::is_discarded, &tracker));
  decisions.run_maintenance();
  reader.recheck_damaged_blocks(
      [this](const BlockId& block_id) { return tracker.find_record(block_id) != nullptr; });
  if (std::exchange(has_rejection_lookup_failed_, false)) clear_rejected_damage();
  if (!growth_limiter.is_idle()) read_available_bytes();
  if (auto levels = growth_limiter.poll_record()) {
    save_record(kGrowthLevelsRecord, std::move(*levels),
                [this](TimePoint, const std::string& error) {
                  if (!error.empty()) growth_limiter.handle_failed_record();
                });
  }
}

void LocalChain::handle_commit(TimePoint now, const CommittedEvents& commit) {
  context_.request_update();
  if (commit.has_rejected_blocks) {
    decisions.request_garbage_collection();
    invalidate_connections(/*is_undo=*/false);
  }
  if (commit.events.empty()) return;
  context_.reporter.report_events(now, commit.events);
  read_available_bytes();
  decisions.save_finality_tip_height();
}

void LocalChain::handle_decision(const AppliedDecision& decision) {
  if (decision.is_undo || decision.is_rejection) invalidate_connections(decision.is_undo);
  tracker.apply_decisions();
  writer.commit_due_deliveries();
}

void LocalChain::set_producers(const ProducerSet& producers) {
  has_ledger_producers_ = true;
  validator.set_producers(producers);
}

void LocalChain::await_due_deliveries(TimePoint now, WriteCallback callback) {
  delivery_callbacks_.push_back(std::move(callback));
  finish_delivery_waits(now);
}

void LocalChain::finish_delivery_waits(TimePoint now) {
  const std::string error = index.are_deliveries_due() ? writer.get_storage_error() : "";
  if (index.are_deliveries_due() && error.empty()) return;
  for (const WriteCallback& callback : std::exchange(delivery_callbacks_, {})) callback(now, error);
}

void LocalChain::lower_prune_height(TimePoint now, std::uint64_t below_height,
                                    DecisionCallback callback) {
  if (const BlockReference& checkpoint = index.get_checkpoint();
      checkpoint.height > 0 && below_height <= checkpoint.height) {
    return callback(
        now,
        {DecisionResult::Status::kConflict,
         fmt::format(
             "from_height={} must be above checkpoint={}, because the node neither fetches nor "
             "imports lower blocks; to accept them, run `blockrelay wipe --keep-blocks`, and start "
             "with a lower checkpoint or none",
             below_height, format_checkpoint(checkpoint))});
  }
  decisions.lower_prune_height(below_height, std::move(callback));
}

void LocalChain::invalidate_connections(bool is_undo) {
  tree.invalidate_connections(is_undo);
  clear_rejected_damage();
}

void LocalChain::clear_rejected_damage() {
  if (index.get_damaged_blocks().empty()) return;
  const auto block_ids = std::make_shared<std::vector<BlockId>>();
  for (const BlockReference& block : index.get_damaged_blocks())
    block_ids->push_back(block.block_id);
  const auto run = [block_ids](BlockStore& block_store) {
    std::erase_if(*block_ids, [&](const BlockId& block_id) {
      const std::optional<StoredBlock> entry = block_store.find_entry(block_id);
      return !entry || entry->availability != Availability::kRejected;
    });
  };
  const auto complete = [this, block_ids, generation = index.get_lookup_generation()](
                            TimePoint, const StoreResult& result) {
    has_rejection_lookup_failed_ |= !result.is_success();
    if (!result.is_success() || generation != index.get_lookup_generation()) return;
    for (const BlockId& block_id : *block_ids) index.clear_damage(block_id);
  };
  store.submit_operation(JobKind::kReadBlock, block_ids->size() * sizeof(StoredBlock),
                         {run, complete});
}

void LocalChain::save_record(std::string_view name, Bytes value, WriteCallback callback) {
  const StoreOperation update{
      [name, value = std::move(value)](BlockStore& block_store) {
        block_store.write_record(name, value);
      },
      [this, callback = std::move(callback)](TimePoint now, const StoreResult& result) {
        if (!result.is_success()) context_.reporter.report_save_failure(now, result.error);
        if (callback) callback(now, result.error);
      }};
  store.enqueue_update([update] { return update; });
}

void LocalChain::read_available_bytes() {
  if (std::exchange(is_reading_available_bytes_, true)) return;
  const auto byte_count = std::make_shared<std::uint64_t>(UINT64_MAX);
  const auto run = [byte_count](BlockStore& block_store) {
    *byte_count = block_store.read_available_bytes();
  };
  const auto complete = [this, byte_count](TimePoint, const StoreResult&) {
    is_reading_available_bytes_ = false;
    growth_limiter.set_available_bytes(*byte_count);
  };
  store.submit_operation(JobKind::kReadBlock, 0, {run, complete});
}

Hash LocalChain::compute_policy_digest() const {
  Bytes policy = serialize_checkpoint(index.get_checkpoint());
  if (decisions.get_undo_count() > 0) WireWriter(policy).write_varint(decisions.get_undo_count());
  return compute_sha256({validator.get_producers().get_digest(), policy});
}

std::string LocalChain::describe_disk_failure() const {
  const auto duration = context_.job_runner.find_stall_duration(/*uses_disk=*/true);
  if (!duration) return writer.get_storage_error();
  return fmt::format(
      "a disk operation has not returned for {:.0f} s, so the file system is frozen or overloaded",
      to_seconds(*duration));
}

}  // namespace blockrelay
