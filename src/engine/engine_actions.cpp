// Carries each component's actions to the others, in the order in which a block causes them.
#include "base/best_effort.h"
#include "engine/node_engine.h"

namespace blockrelay {
namespace {

using AdmissionOutcome = BlockTracker::Verdict::Outcome;

/// A shorter interval starts a fetch sooner after a stream has failed, and costs more wake-ups
/// while a block is being assembled.
constexpr Duration kSupplyPollInterval = 20ms;

}  // namespace

template <typename Component>
bool NodeEngine::run_next_action(TimePoint now, Component& component) {
  const auto action = component.poll_action();
  if (action) std::visit([&](const auto& fields) { execute_action(now, fields); }, *action);
  return action.has_value();
}

void NodeEngine::run_actions(TimePoint now) {
  // The tracker comes first, so every other action sees one assembly per assembling record.
  while (run_next_action(now, tracker_) || run_next_action(now, header_checker_) ||
         run_next_action(now, writer_) || run_next_action(now, decisions_) ||
         run_next_action(now, *propagation_) || run_next_action(now, sync_client_) ||
         run_next_action(now, fetcher_) || run_next_action(now, reader_) ||
         run_next_action(now, header_client_) || run_next_action(now, draft_sender_) ||
         run_next_action(now, segment_sender_) || run_next_action(now, draft_receiver_)) {
  }
  writer_.commit_streamed_blocks();
  if (std::exchange(is_update_requested_, false)) update_time_ = now;
  cached_deadline_.reset();
}

// A header arrives.

// Without a pool, the stream would bring all of a block that delivery does not wait for yet. After
// the first catch-up the node always joins, because its peers learn of new blocks through it.
bool NodeEngine::is_stream_premature(const Header& header) const {
  return readiness_.has_catch_up_priority() && !growth_limiter_.has_caught_up() &&
         header.height > index_.get_tip().height + 1 && count_entries(get_pool_snapshot_()) == 0;
}

void NodeEngine::execute_action(TimePoint now, const Propagation::AdmitHeader& action) {
  if (const Header& header = action.header.header;
      !get_producer_set().contains_producer(header.producer_key, header.height))
    unknown_producers_.keep_announcement(now, action);
  if (is_draft_object(action.header.header)) {
    admit_draft_object(now, action);
    if (links_.is_active(action.link_id) && propagation_->has_stream(action.header.block_id))
      record_provenance(action.link_id, action.header, action.age);
    return;
  }
  HeaderOffer offer{action.link_id, action.header, HeaderSource::kPropagation, action.context};
  offer.age = action.age;
  execute_action(now, offer);
}

std::optional<BlockId> NodeEngine::find_supplied_block_id(const SignedHeader& header) {
  if (!is_draft_object(header.header)) return header.block_id;
  try {
    return parse_draft_object(header.header).block_id;
  } catch (const InputError&) {
    return std::nullopt;  // Diagnostics must not fail a send.
  }
}

void NodeEngine::record_provenance(LinkId link_id, const SignedHeader& header,
                                   const std::optional<BlockAge>& age) {
  if (const std::optional<BlockId> block_id = find_supplied_block_id(header))
    provenances_.add_block(*block_id, {age, links_.get_links().at(link_id).peer.node_id});
}

// Nodes that share one holder but no link can exchange chunks only through their other peers.
void NodeEngine::execute_action(TimePoint now, const Fetcher::RelayedHeader& action) {
  // During a catch-up, the download window decides.
  if (readiness_.has_catch_up_priority() && tracker_.has_unfinished_blocks()) return;
  execute_action(now, HeaderOffer{action.link_id, action.header, HeaderSource::kFetchRelay});
}

void NodeEngine::execute_action(TimePoint now, const ReceivedHeader& action) {
  // A block that is refused for its height can still connect its descendants.
  const std::uint64_t height = action.header.header.height;
  if (!header_client_.find_progress(action.link_id) &&
      (index_.is_height_obsolete(height) || height <= index_.get_finalized_height()))
    execute_action(now, HeaderOffer{action.link_id, action.header, HeaderSource::kHeaderLog});
  execute_action(now, HeaderOffer{action.link_id, action.header, HeaderSource::kHeldLog});
}

void NodeEngine::execute_action(TimePoint now, const HeaderOffer& offer) {
  if (!links_.is_active(offer.link_id)) return;
  auto [outcome, refusal_reason, has_rejected_parent] = tracker_.admit_header(now, offer);
  const bool requires_lookup = outcome == AdmissionOutcome::kRequiresLookup;
  if (requires_lookup || outcome == AdmissionOutcome::kRequiresSignature) {
    if (header_checker_.check_offer(now, offer, requires_lookup)) return;
    outcome = AdmissionOutcome::kRefused;
  }
  if (outcome == AdmissionOutcome::kTracked && offer.source < HeaderSource::kHeldLog)
    record_provenance(offer.link_id, offer.header, offer.age);
  while (run_next_action(now, tracker_)) {
  }
  if (refusal_reason) {
    if (refusal_reason == RefusalReason::kUnknownProducer && offer.source >= HeaderSource::kHeldLog)
      unknown_producers_.add_skipped_key(offer.header.header.producer_key);
    // The held log lists the block too.
    if (offer.source != HeaderSource::kHeaderLog)
      reporter_.report_refusal(now, offer.header, *refusal_reason);
    if (is_sender_faulty(*refusal_reason)) {
      ban_peer(now, offer.link_id, describe_refusal(offer.header, *refusal_reason));
    }
  }
  if (offer.source == HeaderSource::kPropagation) {
    answer_announcement(now, offer, outcome);
  } else if (offer.source == HeaderSource::kHeldLog) {
    sync_client_.handle_header_verdict(offer.link_id, offer.header.block_id);
  } else if (offer.source == HeaderSource::kHeaderLog) {
    header_client_.handle_header_verdict(offer.link_id);
  }
  if (offer.source >= HeaderSource::kHeldLog || has_rejected_parent) update_time_ = now;
}

void NodeEngine::answer_announcement(TimePoint now, const HeaderOffer& offer,
                                     AdmissionOutcome outcome) {
  AdmissionResult result{outcome == AdmissionOutcome::kUnneeded ? Admission::kComplete
                                                                : Admission::kRefused};
  BlockAssembly* assembly = tracker_.find_assembly(offer.header.block_id);
  if (outcome == AdmissionOutcome::kTracked && assembly != nullptr &&
      !is_stream_premature(offer.header.header)) {
    const Duration link_age = now - links_.get_links().at(offer.link_id).connect_time;
    result = {Admission::kAssembling, assembly,
              tracker_.prefers_fetch(offer.header.header, link_age)};
  }
  try {
    propagation_->handle_admission(now, {offer.link_id, offer.header, offer.context}, result);
  } catch (const InputError& error) {
    ban_peer(now, offer.link_id, error.what());
  }
}

void NodeEngine::execute_action(TimePoint now, const FoundHolder& action) {
  tracker_.add_holder(now, action.block_id, action.link_id);
}

void NodeEngine::execute_action(TimePoint, const LostHolder& action) {
  tracker_.remove_holder(action.block_id, action.link_id);
  if (!action.is_absent) return;
  publisher_.handle_absent_block(action.block_id, [this](TimePoint time, const BlockPtr& block) {
    if (!block || !tracker_.add_held_block(*block)) return;
    propagation_->publish_block(time, block, *publisher_.find_stream_key(block->header.stream_key));
    propagation_->handle_saved_block(time, block);
  });
}

void NodeEngine::execute_action(TimePoint now, const FinishedLookup&) { update_time_ = now; }

void NodeEngine::execute_action(TimePoint now, const ReportDelay& action) {
  last_delayed_header_ = action.header;
  reporter_.report_refusal(now, action.header, RefusalReason::kStorageBudget);
}

// The block is assembled.

void NodeEngine::execute_action(TimePoint now, const StartAssembly& action) {
  peer_manager_->record_block_start(now);
  if (!index_.is_damaged(action.header.block_id))
    reporter_.get_observer().handle_admitted_header(action.header);
  const BlockId block_id = action.header.block_id;
  // A log's headers are recorded only now, because a catch-up queues thousands of them.
  if (const std::vector<LinkId>& holders = tracker_.find_record(block_id)->holders;
      !holders.empty() && links_.is_active(holders.front())) {
    record_provenance(holders.front(), action.header, std::nullopt);
  }
  const auto get_known_transactions = [this, header = action.header.header,
                                       user = std::make_shared<PartUser>()] {
    PoolSnapshot snapshot = get_pool_snapshot_();
    draft_receiver_.append_segments(header, user, snapshot);
    cache_.append_competitors(header, snapshot);
    return snapshot;
  };
  const auto handle_update = [this, block_id](TimePoint time, const AssemblyUpdate& update) {
    handle_assembly_update(time, block_id, update);
  };
  cache_.evict_ancestor(action.header.header);
  std::unique_ptr<BlockAssembly> assembly;
  try {
    assembly = create_assembly_(action.header,
                                {&job_runner_, get_known_transactions, handle_update,
                                 [this, block_id] { return tracker_.reserve_memory(block_id); }});
  } catch (const std::bad_alloc&) {
    return handle_assembly_update(now, block_id, {.is_out_of_memory = true});
  }
  fetcher_.add_block(now, tracker_.set_assembly(block_id, std::move(assembly)));
  supply_poll_time_ = std::min(supply_poll_time_, now + kSupplyPollInterval);
}

void NodeEngine::execute_action(TimePoint now, const AddHolder& action) {
  fetcher_.add_holder(now, action.block_id, action.link_id);
  supply_poll_time_ = now;
}

void NodeEngine::poll_supplies(TimePoint now) {
  const std::vector<const BlockAssembly*> assemblies = tracker_.list_assemblies();
  supply_poll_time_ = assemblies.empty() ? kNoDeadline : now + kSupplyPollInterval;
  for (const BlockAssembly* assembly : assemblies) {
    const BlockId& block_id = assembly->get_header().block_id;
    const bool is_supplying = propagation_->is_supplying_block(now, block_id) ||
                              draft_receiver_.is_supplying_block(now, assembly->get_header());
    if (tracker_.handle_supply(now, block_id,
                               {is_supplying, fetcher_.get_last_progress_time(block_id),
                                assembly->get_statistics().received_symbol_count * kSymbolBytes})) {
      update_time_ = now;
    }
  }
  tracker_.release_excess_symbols();
  run_actions(now);
}

void NodeEngine::execute_action(TimePoint now, const StartFetch& action) {
  ++reporter_.get_counters().fetch_fallback_count;
  fetcher_.start_fetch(now, action.block_id, action.mode);
}

void NodeEngine::execute_action(TimePoint, const ResumeMatch& action) {
  if (BlockAssembly* assembly = tracker_.find_assembly(action.block_id)) assembly->resume_match();
}

void NodeEngine::handle_assembly_update(TimePoint now, BlockId block_id,
                                        const AssemblyUpdate& update) {
  if (const BlockPtr block = update.block) {
    propagation_->handle_verified_block(now, block);
    return finish_assembly(now, update, tracker_.find_assembly(block_id)->get_statistics());
  }
  fetcher_.handle_assembly_update(now, block_id, update);
  const SignedHeader& header = tracker_.find_record(block_id)->summary.header;
  if (update.is_out_of_memory) {
    allocation_failure_.emplace(header, now);
    tracker_.handle_allocation_failure(now, block_id);
  } else if (!update.invalid_reason.empty()) {
    reporter_.report_refusal(now, header, RefusalReason::kInvalidContents);
    tracker_.handle_invalid_block(block_id);
  } else {
    tracker_.handle_assembly_progress(now, block_id);
    if (const auto& partial = update.partial_list) {
      tracker_.set_early_offer(block_id,
                               writer_.write_partial_list(partial->list, partial->missing_ranges));
    }
    propagation_->handle_demand_change(now, block_id);
  }
}

void NodeEngine::finish_assembly(TimePoint now, const AssemblyUpdate& update,
                                 const AssemblyStatistics& statistics) {
  const BlockId block_id = update.block->block_id;
  tracker_.handle_verified_block(now, update.block, statistics,
                                 fetcher_.get_last_progress_time(block_id));
  cache_.add_block(update.block);
  fetcher_.handle_assembly_update(now, block_id, update);
}

void NodeEngine::execute_action(TimePoint now, const ReleaseAssembly& action) {
  fetcher_.remove_block(now, action.block_id);
  update_time_ = now;
}

void NodeEngine::execute_action(TimePoint, const ReleaseBlock& action) {
  propagation_->release_block(action.block_id);
  release_drafted_block(action.block_id);
  cache_.remove_block(action.block_id);
  peer_manager_->release_block(action.block_id);
}

void NodeEngine::execute_action(TimePoint, const ReportStall& action) {
  ++reporter_.get_counters().released_block_count;
  sync_client_.query_block(action.block, action.holders);  // They may have pruned it.
}

// The block is saved.

void NodeEngine::execute_action(TimePoint now, const SaveBlock& action) {
  peer_manager_->record_verified_block(now, action.block);
  // This covers a pending publish call too, because no decision waits for a failing save.
  writer_.save_block(action.block, action.early_offer, [this, block = action.block] {
    return validator_.check_policy(block->header).has_value();
  });
  cache_.add_block(action.block);
}

void NodeEngine::execute_action(TimePoint now, const CommittedEvents& action) {
  update_time_ = now;
  if (action.has_rejected_blocks) {
    decisions_.request_garbage_collection();
    invalidate_connections(/*is_undo=*/false);
  }
  if (action.events.empty()) return sync_server_.send_pending_replies(now);
  reporter_.report_events(now, action.events);
  read_available_bytes();
  decisions_.save_finality_tip_height();
}

void NodeEngine::execute_action(TimePoint now, const FinishedSave& action) {
  BlockSummary summary = tracker_.handle_finished_save(
      action.block->block_id, action.outcome != FinishedSave::Outcome::kDiscarded);
  if (action.outcome == FinishedSave::Outcome::kHeld) {
    propagation_->handle_saved_block(now, action.block);
    if (action.state == BlockState::kHeld) evict_block_transactions(action.block);
    // A faulty producer's blocks can then widen the short IDs by only three bits.
    recent_transaction_count_ =
        std::min(recent_transaction_count_ + action.block->header.transaction_count,
                 7.0 * count_entries(get_pool_snapshot_()));
    summary.written_time = action.written_time;
    summary.held_time = now;
    summary.provenance = provenances_.get_provenance(action.block->block_id);
    reporter_.get_observer().handle_block_summary(summary);
  }
  sync_server_.send_pending_replies(now);
  PublishResult result{.state = action.state};
  if (action.outcome == FinishedSave::Outcome::kDiscarded) {
    result.storage_error = "the block was pruned, rejected or refused while its save was failing";
  }
  finish_publish_calls(now, action.block->block_id, result);
  decisions_.start_next_decision();
}

// The ledger removes nothing while delivery waits, and a full pool would evict its oldest
// transactions, which are those of the block that delivery waits for.
void NodeEngine::evict_block_transactions(const BlockPtr& block) {
  // A faulty producer's orphan must not remove transactions from the pool of a current node.
  const std::vector<std::uint64_t> heights = list_voter_heights();
  const std::size_t higher_count = std::ranges::count_if(
      heights, [&](std::uint64_t height) { return height > index_.get_tip().height; });
  if (!evict_transactions_ || 2 * higher_count <= heights.size()) return;
  job_runner_.submit_job({JobKind::kMatchPool, block->body.transaction_ids.size() * sizeof(Hash),
                          [block, evict = evict_transactions_] {
                            try_allocating([&] { evict(block->body.transaction_ids); });
                          },
                          [](TimePoint) {}});
}

void NodeEngine::execute_action(TimePoint now, const FailedSave& action) {
  reporter_.report_save_failure(now, action.error);
  finish_delivery_waits(now);
  for (const BlockId& block_id : action.block_ids)
    finish_publish_calls(now, block_id, {action.error});
  decisions_.start_next_decision();
}

void NodeEngine::execute_action(TimePoint now, const ResolveBlock& action) {
  sync_client_.resolve_block(action.block_id);
  draft_receiver_.resolve_block(action.block_id);
  if (allocation_failure_ && allocation_failure_->first.block_id == action.block_id) {
    allocation_failure_.reset();
  }
  update_time_ = now;
}

// The block is served.

BlockPtr NodeEngine::ServedBlocks::find_cached_block(const BlockId& block_id) const {
  const BlockTracker::Record* record = engine_.tracker_.find_record(block_id);
  return record != nullptr && record->block ? record->block : engine_.cache_.find_block(block_id);
}

bool NodeEngine::ServedBlocks::may_have_block(const BlockId& block_id) const {
  const BlockIndex& index = engine_.index_;
  return !index.is_damaged(block_id) &&
         (index.is_held(block_id) || index.requires_lookup(block_id));
}

void NodeEngine::execute_action(TimePoint, const Fetcher::ReadChunkRoots& action) {
  reader_.read_chunk_roots(action.block_id, [this, action](TimePoint now, std::vector<Hash> roots) {
    fetcher_.handle_chunk_roots_read(now, action, std::move(roots));
  });
}

void NodeEngine::execute_action(TimePoint, const Fetcher::ReadChunk& action) {
  reader_.read_chunk(action.block_id, action.chunk_index,
                     [this, action](TimePoint now, Bytes list) {
                       fetcher_.handle_chunk_read(now, action, std::move(list));
                     });
}

void NodeEngine::execute_action(TimePoint now, const DetectedDamage& action) {
  ++reporter_.get_counters().damaged_block_count;
  reporter_.get_observer().handle_damaged_block(now, action.block_id);
}

}  // namespace blockrelay
