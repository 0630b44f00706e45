// The requests of the ledger and of the operator.
#include <fmt/core.h>

#include "engine/node_engine.h"
#include "index/records.h"

namespace blockrelay {
namespace {

/// Bounds the memory of callers that do not wait for their saves. A higher limit permits more
/// concurrent publish calls: 16 nominal blocks.
constexpr std::size_t kMaxUnsavedBytesForPublish = 512 << 20;
/// Bound the memory of the publish calls that wait for the PublishWindow, and the wait of each.
constexpr std::size_t kMaxWaitingPublishBytes = 512 << 20;
constexpr Duration kMaxPublishWait = 20s;

}  // namespace

SignedHeader NodeEngine::complete_header(Header header, const IndexLookups& lookups) const {
  return publisher_.complete_header(std::move(header), lookups);
}

void NodeEngine::publish_block(TimePoint now, BlockPtr block, const IndexLookups& lookups,
                               PublishCallback callback) {
  const BlockId& block_id = block->block_id;
  const Presence presence = publisher_.check_header(*block, lookups);
  if (presence == Presence::kStored) {
    draft_sender_.mark_published_drafts(*block);
    const BlockState state = index_.get_stored_state(block_id, lookups);
    if (state != BlockState::kHeld || !index_.are_deliveries_due())
      return callback(now, {.state = state});
    // A start recovers a block as held, and the ledger's next request needs it delivered.
    return await_due_deliveries(now, [=, this](TimePoint time, const std::string& error) {
      const bool is_delivered = index_.find_delivered_height(block_id).has_value();
      callback(time, {error, false, is_delivered ? BlockState::kDelivered : BlockState::kHeld});
    });
  }
  if (block->header.height < decisions_.get_pending_prune_height()) {
    throw ConflictError(fmt::format("height={} is being pruned", block->header.height));
  }
  const BlockTracker::Record* record = tracker_.find_record(block_id);
  const bool is_being_saved = record != nullptr && record->state == BlockTracker::State::kSaving;
  if (!is_being_saved && !tracker_.has_save_capacity(block->header)) {
    std::string error = describe_disk_failure();
    if (error.empty() && tracker_.get_unsaved_bytes() >= kMaxUnsavedBytesForPublish) {
      error = fmt::format("the disk is too slow: unsaved_bytes={}; repeat the request later",
                          tracker_.get_unsaved_bytes());
    }
    if (!error.empty()) return callback(now, {error});
  }

  const bool is_new = !is_being_saved && !index_.is_damaged(block_id);
  const SigningKey* stream_key = publisher_.find_stream_key(block->header.stream_key);
  const bool is_streamed = is_new && presence == Presence::kNew && stream_key != nullptr;
  update_publish_window(now);
  if (is_streamed && !publish_window_.has_capacity(block->header)) {
    return postpone_publish_call(
        {std::move(block), lookups, index_.get_lookup_generation(), std::move(callback), now});
  }
  provenances_.add_block(block_id, {BlockAge{block->publish_time.value_or(now)}});
  pending_publishes_.emplace(block_id, PendingPublish{std::move(callback), is_new});
  if (tracker_.find_assembly(block_id) != nullptr) propagation_->handle_verified_block(now, block);
  tracker_.publish_block(now, block);
  run_actions(now);
  if (is_new) ++reporter_.get_counters().published_block_count;
  if (is_streamed) {
    publish_window_.add_block(now, block->header);
    if (!segment_sender_.seal_sequence(now, *block))
      draft_sender_.stream_block(block, *stream_key, links_.get_median_connect_time());
    peer_manager_->record_local_block(now);
  }
  run_actions(now);
  draft_sender_.mark_published_drafts(*block);
}

void NodeEngine::postpone_publish_call(WaitingPublish call) {
  std::size_t waiting_bytes = 0;
  for (const WaitingPublish& other : waiting_publishes_)
    waiting_bytes += other.block->header.get_list_bytes();
  if (waiting_bytes < kMaxWaitingPublishBytes) return waiting_publishes_.push_back(std::move(call));
  call.callback(
      call.start_time,
      {.storage_error = fmt::format(
           "the network is too slow: waiting_bytes={}; repeat the request later", waiting_bytes),
       .is_overloaded = true});
}

void NodeEngine::update_publish_window(TimePoint now) {
  if (publish_window_.is_empty()) return;
  publish_window_.release_blocks(now, list_voter_heights(), transport_.get_uplink_rate());
}

void NodeEngine::resume_publish_calls(TimePoint now) {
  update_publish_window(now);
  while (!waiting_publishes_.empty()) {
    const Header& header = waiting_publishes_.front().block->header;
    const bool fits = publish_window_.has_capacity(header) && !has_pending_decision(header.height);
    if (!fits && now < waiting_publishes_.front().start_time + kMaxPublishWait) return;
    const WaitingPublish call = std::move(waiting_publishes_.front());
    waiting_publishes_.pop_front();
    if (!fits) {
      call.callback(now,
                    {.storage_error = fmt::format("the network is too slow: the block has waited "
                                                  "{} s for the peers; repeat the request later",
                                                  kMaxPublishWait / 1s),
                     .is_overloaded = true});
      continue;
    }
    try {
      if (!call.lookups.empty() && call.lookup_generation != index_.get_lookup_generation())
        throw ConflictError("a decision has preceded the block");
      publish_block(now, call.block, call.lookups, call.callback);
    } catch (const InputError& error) {
      call.callback(now, {.storage_error = error.what(), .requires_repetition = true});
    }
  }
}

void NodeEngine::finish_publish_calls(TimePoint now, const BlockId& block_id,
                                      PublishResult result) {
  for (auto [entry, end] = pending_publishes_.equal_range(block_id); entry != end; ++entry) {
    result.is_new = entry->second.is_new;
    entry->second.callback(now, result);
  }
  pending_publishes_.erase(block_id);
}

bool NodeEngine::has_pending_decision(std::uint64_t height) const {
  return decisions_.may_exclude_height(height);
}

void NodeEngine::await_decisions(TimePoint, WriteCallback callback) {
  decisions_.await_decisions([callback = std::move(callback)](
                                 TimePoint now, const DecisionResult&) { callback(now, {}); });
}

void NodeEngine::await_due_deliveries(TimePoint now, WriteCallback callback) {
  delivery_callbacks_.push_back(std::move(callback));
  finish_delivery_waits(now);
}

void NodeEngine::finish_delivery_waits(TimePoint now) {
  const std::string error = index_.are_deliveries_due() ? writer_.get_storage_error() : "";
  if (index_.are_deliveries_due() && error.empty()) return;
  for (const WriteCallback& callback : std::exchange(delivery_callbacks_, {})) callback(now, error);
}

void NodeEngine::prune_blocks(TimePoint, std::uint64_t below_height, DecisionCallback callback) {
  decisions_.prune_blocks(below_height, std::move(callback));
}

void NodeEngine::lower_prune_height(TimePoint now, std::uint64_t below_height,
                                    DecisionCallback callback) {
  if (const BlockReference& root = index_.get_root();
      root.height > 0 && below_height <= root.height) {
    return callback(
        now,
        {DecisionResult::Status::kConflict,
         fmt::format(
             "from_height={} must be above checkpoint={}, because the node neither fetches nor "
             "imports lower blocks; to accept them, rebuild the index with a lower checkpoint or "
             "none",
             below_height, format_checkpoint(root))});
  }
  decisions_.lower_prune_height(below_height, std::move(callback));
  run_actions(now);
}

void NodeEngine::set_head(TimePoint, const BlockId& head_id,
                          const std::optional<BlockId>& finalized_id, DecisionCallback callback) {
  decisions_.set_head(head_id, finalized_id, std::move(callback));
}

void NodeEngine::reject_block(TimePoint, const BlockId& block_id, DecisionCallback callback) {
  decisions_.reject_block(block_id, std::move(callback));
}

void NodeEngine::undo_rejection(TimePoint, const BlockId& block_id, DecisionCallback callback) {
  decisions_.undo_rejection(block_id, std::move(callback));
}

void NodeEngine::execute_action(TimePoint now, const AppliedDecision& action) {
  if (action.is_undo || action.is_rejection) invalidate_connections(action.is_undo);
  tracker_.apply_decisions();
  writer_.commit_due_deliveries();
  sync_client_.set_policy_digest(compute_policy_digest());
  header_client_.set_policy_digest(compute_policy_digest());
  sync_server_.send_pending_replies(now);
  for (const auto& [arrival_time, request] :
       unknown_producers_.take_announcements(now, get_producer_set())) {
    if (links_.is_active(request.link_id) &&
        links_.get_links().at(request.link_id).connect_time <= arrival_time)
      execute_action(now, request);
  }
  reporter_.get_observer().handle_decision(now);
  update_time_ = now;
}

void NodeEngine::invalidate_connections(bool is_undo) {
  tree_.invalidate_connections(is_undo);
  clear_rejected_damage();
}

void NodeEngine::clear_rejected_damage() {
  if (index_.get_damaged_blocks().empty()) return;
  const auto block_ids = std::make_shared<std::vector<BlockId>>();
  for (const BlockReference& block : index_.get_damaged_blocks())
    block_ids->push_back(block.block_id);
  const auto run = [block_ids](BlockStore& store) {
    std::erase_if(*block_ids, [&](const BlockId& block_id) {
      const std::optional<StoredBlock> entry = store.find_entry(block_id);
      return !entry || entry->availability != Availability::kRejected;
    });
  };
  const auto complete = [this, block_ids, generation = index_.get_lookup_generation()](
                            TimePoint, const StoreResult& result) {
    has_rejection_lookup_failed_ |= !result.is_success();
    if (!result.is_success() || generation != index_.get_lookup_generation()) return;
    for (const BlockId& block_id : *block_ids) index_.clear_damage(block_id);
  };
  store_.submit_operation(JobKind::kReadBlock, block_ids->size() * sizeof(StoredBlock),
                          {run, complete});
}

void NodeEngine::execute_action(TimePoint now, const FinishedDecision& action) {
  if (action.result.status == DecisionResult::Status::kStorageError) {
    reporter_.report_save_failure(now, action.result.message);
  }
  if (action.callback) action.callback(now, action.result);
  update_time_ = now;  // Deleted blocks count for the GrowthLimit.
}

void NodeEngine::replace_producer_set(TimePoint, const ProducerSet& producers,
                                      std::optional<ProducerChange> change,
                                      WriteCallback callback) {
  const auto apply_producers = [this, producers, change = std::move(change)] {
    has_ledger_producers_ = true;
    if (producers.get_digest() == get_producer_set().get_digest())
      return validator_.set_producers(producers);
    validator_.set_producers(producers);
    if (unknown_producers_.apply_change(change)) return;
    sync_client_.relabel_cursors(compute_policy_digest());
    header_client_.relabel_cursors(compute_policy_digest());
  };
  decisions_.save_producers(
      producers, apply_producers,
      [callback = std::move(callback)](TimePoint now, const DecisionResult& result) {
        callback(now, result.message);
      });
}

void NodeEngine::report_damaged_block(TimePoint now, const BlockReference& block) {
  reader_.report_damaged_block(block);
  run_actions(now);
}

void NodeEngine::add_peer(TimePoint now, const PeerAddress& address) {
  peer_manager_->add_peer(now, address);
  run_update(now);
}

bool NodeEngine::remove_peer(TimePoint now, const NodeId& node_id) {
  const bool was_known = peer_manager_->remove_peer(now, node_id);
  run_update(now);
  return was_known;
}

}  // namespace blockrelay
