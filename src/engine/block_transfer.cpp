#include "engine/block_transfer.h"

#include "base/best_effort.h"

namespace blockrelay {
namespace {

using AdmissionOutcome = BlockTracker::Verdict::Outcome;

/// A shorter interval starts a fetch sooner after a stream has failed, and costs more wake-ups
/// while a block is being assembled.
constexpr Duration kSupplyPollInterval = 20ms;
/// The pool of a node that lags by this time also has the transactions of that time's blocks. Each
/// doubling of the assumed pool costs a bit per transaction.
constexpr Duration kAssumedLag = 5s;

}  // namespace

BlockTransfer::BlockTransfer(const EngineConfig& config, EngineContext& context, LocalChain& chain,
                             PeerSet& peers, EngineDependencies& dependencies)
    : propagation(dependencies.create_propagation(context.transport, context.job_runner)),
      cache(context.job_runner, chain.index),
      publisher(config, chain.index, chain.validator, chain.reader),
      fetcher(config.fetch, served_blocks_, context.transport, context.job_runner),
      draft_table(chain.index, chain.writer.get_early_writes(), *propagation, context.job_runner,
                  config.max_draft_bytes,
                  /*is_modelled=*/dependencies.find_modelled_block != nullptr),
      draft_sender(draft_table, context.transport, context.job_runner),
      context_(context),
      chain_(chain),
      peers_(peers),
      create_assembly_(std::move(dependencies.create_assembly)),
      get_pool_snapshot_(std::move(dependencies.get_pool_snapshot)),
      evict_transactions_(std::move(dependencies.evict_transactions)),
      draft_receiver_({config.chain_id, chain.validator.get_producers(), index_, draft_table,
                       *propagation, context.job_runner, create_assembly_, get_pool_snapshot_,
                       dependencies.find_modelled_block,
                       std::bind_front(&BlockTracker::would_admit, &tracker_), cache}),
      random_seed_(config.peers.random_seed) {
  propagation->set_producer_context(
      {config.peers.local_node_id, config.producer_key, [this] { return index_.get_tip().height; },
       [this](const PublicKey& key, std::uint64_t height) {
         return chain_.validator.get_producers().contains_producer(key, height);
       },
       [this] {
         // Short IDs that are too narrow for a lagging node's pool would move it to the fetch.
         return count_entries(get_pool_snapshot_()) +
                static_cast<std::size_t>(recent_transaction_count_);
       },
       [this](const SignedHeader& header) {
         const std::optional<BlockId> block_id = find_supplied_block_id(header);
         return block_id ? provenances_.get_provenance(*block_id).age : std::nullopt;
       },
       std::bind_front(verify_turn_notice, chain_.validator.get_chain_id())});
}

void BlockTransfer::add_link(TimePoint now, LinkId link_id, const LinkTable::Link& link) {
  propagation->add_peer(now, link_id, link.network_group);
  fetcher.add_peer(now, link_id, link.network_group);
  peers_.add_link(now, link_id, link);
  if (const auto block = publisher.poll_latest_block(now))
    peers_.holder_client.query_block(*block, LinkSet().set(link_id));
}

void BlockTransfer::remove_link(TimePoint now, LinkId link_id) {
  propagation->remove_peer(now, link_id);
  fetcher.remove_peer(now, link_id);
  peers_.remove_link(now, link_id);
}

TimePoint BlockTransfer::get_next_deadline() const {
  return std::min(
      {supply_poll_time_, draft_sender.get_next_deadline(), fetcher.get_next_deadline()});
}

void BlockTransfer::run_update(TimePoint now) {
  const bool has_disk_failure = !chain_.describe_disk_failure().empty();
  tracker_.update_verified_blocks(now, has_disk_failure,
                                  std::bind_front(&BlockCache::find_block, &cache),
                                  std::bind_front(&BlockTransfer::has_stream, this));
  id_cache_.remove_blocks(now, peers_.holder_client.get_min_tip_height());
  fetcher.set_tip_height(index_.get_tip().height);
  tracker_.start_downloads(now, peers_.target_finder.list_gaps());
  run_actions(now);
  resume_publish_calls(now);
  draft_table.set_disk_failure(has_disk_failure);
}

void BlockTransfer::run_maintenance(TimePoint now) {
  recent_transaction_count_ *= 1 - to_seconds(kMaintenanceInterval) / to_seconds(kAssumedLag);
  draft_sender.expire_drafts(now);
  draft_table.expire_drafts(now);
  draft_receiver_.run_maintenance(now);
  cache.expire_scattered_blocks(now);
}

template <typename Component>
bool BlockTransfer::run_next_action(TimePoint now, Component& component) {
  const auto action = component.poll_action();
  if (action) std::visit([&](const auto& fields) { execute_action(now, fields); }, *action);
  return action.has_value();
}

void BlockTransfer::run_actions(TimePoint now) {
  // The tracker comes first, so every other action sees one assembly per assembling record.
  while (run_next_action(now, tracker_) || run_next_action(now, peers_.header_checker) ||
         run_next_action(now, chain_.writer) || run_next_action(now, chain_.decisions) ||
         run_next_action(now, *propagation) || run_next_action(now, peers_.holder_client) ||
         run_next_action(now, fetcher) || run_next_action(now, chain_.reader) ||
         run_next_action(now, peers_.header_client) || run_next_action(now, draft_sender) ||
         run_next_action(now, segment_sender_) || run_next_action(now, draft_receiver_)) {
  }
  chain_.writer.commit_streamed_blocks();
  context_.action_time = now;
  context_.cached_deadline.reset();
}

// A header arrives.

// Without a pool, the stream would bring all of a block that delivery does not wait for yet. After
// the first catch-up the node joins more of them, because its peers learn of new blocks through it.
bool BlockTransfer::is_stream_premature(const Header& header) const {
  return peers_.readiness.has_catch_up_priority() && !chain_.growth_limiter.has_caught_up() &&
         header.height > index_.get_tip().height + 1 && count_entries(get_pool_snapshot_()) == 0;
}

void BlockTransfer::execute_action(TimePoint now, const Propagation::AdmitHeader& action) {
  if (const Header& header = action.header.header;
      !chain_.validator.get_producers().contains_producer(header.producer_key, header.height))
    peers_.unknown_producers.keep_announcement(now, action);
  if (is_draft_object(action.header.header)) {
    admit_draft_object(now, action);
    if (links_.is_active(action.link_id) && propagation->has_stream(action.header.block_id))
      record_provenance(action.link_id, action.header, action.age);
    return;
  }
  HeaderOffer offer{action.link_id, action.header, HeaderSource::kPropagation, action.context};
  offer.age = action.age;
  execute_action(now, offer);
}

std::optional<BlockId> BlockTransfer::find_supplied_block_id(const SignedHeader& header) {
  if (!is_draft_object(header.header)) return header.block_id;
  try {
    return parse_draft_object(header.header).block_id;
  } catch (const InputError&) {
    return std::nullopt;  // Diagnostics must not fail a send.
  }
}

void BlockTransfer::record_provenance(LinkId link_id, const SignedHeader& header,
                                      const std::optional<BlockAge>& age) {
  if (const std::optional<BlockId> block_id = find_supplied_block_id(header))
    provenances_.add_block(*block_id, {age, links_.get_links().at(link_id).peer.node_id});
}

// Nodes that share one holder but no link can exchange chunks only through their other peers.
void BlockTransfer::execute_action(TimePoint now, const Fetcher::RelayedHeader& action) {
  // During a catch-up, the download window decides.
  if (peers_.readiness.has_catch_up_priority() && tracker_.has_unfinished_blocks()) return;
  execute_action(now, HeaderOffer{action.link_id, action.header, HeaderSource::kFetchRelay});
}

void BlockTransfer::execute_action(TimePoint now, const HeaderOffer& offer) {
  if (!links_.is_active(offer.link_id)) return;
  auto [outcome, refusal_reason, has_rejected_parent] = tracker_.admit_header(now, offer);
  const bool requires_lookup = outcome == AdmissionOutcome::kRequiresLookup;
  if (requires_lookup || outcome == AdmissionOutcome::kRequiresSignature) {
    if (peers_.header_checker.check_offer(now, offer, requires_lookup)) return;
    outcome = AdmissionOutcome::kRefused;
  }
  if (outcome == AdmissionOutcome::kTracked && offer.source < HeaderSource::kHeldLog)
    record_provenance(offer.link_id, offer.header, offer.age);
  while (run_next_action(now, tracker_)) {
  }
  if (refusal_reason) {
    if (refusal_reason == RefusalReason::kUnknownProducer && offer.source >= HeaderSource::kHeldLog)
      peers_.unknown_producers.add_skipped_key(offer.header.header.producer_key);
    // The held log lists the block too.
    if (offer.source != HeaderSource::kHeaderLog)
      reporter_.report_refusal(now, offer.header, *refusal_reason);
    if (is_sender_faulty(*refusal_reason)) {
      peers_.ban_peer(now, offer.link_id, describe_refusal(offer.header, *refusal_reason));
    }
  }
  if (offer.source == HeaderSource::kPropagation) {
    answer_announcement(now, offer, outcome);
  } else if (offer.source == HeaderSource::kHeldLog) {
    peers_.holder_client.handle_header_verdict(now, offer.link_id, offer.header.block_id);
  } else if (offer.source == HeaderSource::kHeaderLog) {
    peers_.header_client.handle_header_verdict(offer.link_id, offer.header.block_id);
  }
  if (offer.source >= HeaderSource::kHeldLog || has_rejected_parent) context_.request_update();
}

void BlockTransfer::answer_announcement(TimePoint now, const HeaderOffer& offer,
                                        AdmissionOutcome outcome) {
  AdmissionResult result{outcome == AdmissionOutcome::kUnneeded ? Admission::kComplete
                                                                : Admission::kRefused};
  BlockAssembly* assembly = tracker_.find_assembly(offer.header.block_id);
  if (outcome == AdmissionOutcome::kTracked && assembly != nullptr &&
      !is_stream_premature(offer.header.header) &&
      (!tracker_.is_left_to_fetch(offer.header.block_id) ||
       !chain_.describe_disk_failure().empty())) {
    const Duration link_age = now - links_.get_links().at(offer.link_id).connect_time;
    result = {Admission::kAssembling, assembly,
              tracker_.prefers_fetch(offer.header.header, link_age)};
  }
  try {
    propagation->handle_admission(now, {offer.link_id, offer.header, offer.context}, result);
  } catch (const InputError& error) {
    peers_.ban_peer(now, offer.link_id, error.what());
  }
}

void BlockTransfer::execute_action(TimePoint, const AbsentBlock& action) {
  publisher.handle_absent_block(action.block_id, [this](TimePoint time, const BlockPtr& block) {
    if (!block || !tracker_.add_held_block(*block)) return;
    propagation->publish_block(time, block, *publisher.find_stream_key(block->header.stream_key));
    propagation->handle_saved_block(time, block);
  });
}

void BlockTransfer::execute_action(TimePoint, const FinishedLookup&) { context_.request_update(); }

void BlockTransfer::execute_action(TimePoint now, const ReportDelay& action) {
  last_delayed_header = action.header;
  reporter_.report_refusal(now, action.header, RefusalReason::kStorageBudget);
}

// The block is assembled.

void BlockTransfer::execute_action(TimePoint now, const StartAssembly& action) {
  peers_.manager->record_block_start(now);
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
    cache.append_competitors(header, snapshot);
    return snapshot;
  };
  const auto handle_update = [this, block_id](TimePoint time, const AssemblyUpdate& update) {
    handle_assembly_update(time, block_id, update);
  };
  cache.evict_ancestor(action.header.header);
  std::unique_ptr<BlockAssembly> assembly;
  try {
    assembly = create_assembly_(action.header,
                                {&context_.job_runner, get_known_transactions, handle_update,
                                 [this, block_id] { return tracker_.reserve_memory(block_id); }});
  } catch (const std::bad_alloc&) {
    return handle_assembly_update(now, block_id, {.is_out_of_memory = true});
  }
  fetcher.add_block(now, tracker_.set_assembly(block_id, std::move(assembly)));
  supply_poll_time_ = std::min(supply_poll_time_, now + kSupplyPollInterval);
}

void BlockTransfer::execute_action(TimePoint now, const AddHolder& action) {
  fetcher.add_holder(now, action.block_id, action.link_id);
  supply_poll_time_ = now;
}

void BlockTransfer::poll_supplies(TimePoint now) {
  if (now < supply_poll_time_) return;
  const std::vector<const BlockAssembly*> assemblies = tracker_.list_assemblies();
  supply_poll_time_ = assemblies.empty() ? kNoDeadline : now + kSupplyPollInterval;
  for (const BlockAssembly* assembly : assemblies) {
    const BlockId& block_id = assembly->get_header().block_id;
    const LinkSet pool_links = propagation->poll_pool_sources(block_id);
    if (pool_links.none() || tracker_.reserve_memory(block_id))
      fetcher.fetch_from_pools(now, block_id, pool_links);
    const bool is_supplying = propagation->is_supplying_block(now, block_id) ||
                              draft_receiver_.is_supplying_block(now, assembly->get_header());
    if (tracker_.handle_supply(now, block_id,
                               {is_supplying, fetcher.get_last_progress_time(block_id),
                                assembly->get_statistics().received_symbol_count * kSymbolBytes,
                                propagation->has_stream(block_id)})) {
      context_.request_update();
    }
  }
  tracker_.release_excess_symbols();
  run_actions(now);
}

void BlockTransfer::execute_action(TimePoint now, const StartFetch& action) {
  ++reporter_.get_counters().fetch_fallback_count;
  fetcher.start_fetch(now, action.block_id, action.mode);
}

void BlockTransfer::execute_action(TimePoint, const ResumeMatch& action) {
  if (BlockAssembly* assembly = tracker_.find_assembly(action.block_id)) assembly->resume_match();
}

void BlockTransfer::handle_assembly_update(TimePoint now, BlockId block_id,
                                           const AssemblyUpdate& update) {
  if (const BlockPtr block = update.block) {
    propagation->handle_verified_block(now, block);
    return finish_assembly(now, update, tracker_.find_assembly(block_id)->get_statistics());
  }
  fetcher.handle_assembly_update(now, block_id, update);
  const SignedHeader& header = tracker_.find_record(block_id)->summary.header;
  if (update.is_out_of_memory) {
    allocation_failure.emplace(header, now);
    tracker_.handle_allocation_failure(now, block_id);
  } else if (!update.invalid_reason.empty()) {
    reporter_.report_refusal(now, header, RefusalReason::kInvalidContents);
    tracker_.handle_invalid_block(block_id);
  } else {
    tracker_.handle_assembly_progress(now, block_id);
    if (const auto& partial = update.partial_list) {
      tracker_.set_early_offer(block_id, chain_.writer.write_partial_list(*partial));
    }
    propagation->handle_demand_change(now, block_id);
  }
}

void BlockTransfer::finish_assembly(TimePoint now, const AssemblyUpdate& update,
                                    const AssemblyStatistics& statistics) {
  const BlockId block_id = update.block->block_id;
  tracker_.handle_verified_block(now, update.block, statistics,
                                 fetcher.get_last_progress_time(block_id));
  cache.add_block(update.block);
  fetcher.handle_assembly_update(now, block_id, update);
  for (const BlockAssembly* other : tracker_.list_assemblies()) {
    if (other->get_header().header.height == update.block->header.height)
      tracker_.find_assembly(other->get_header().block_id)->repeat_match();
  }
}

void BlockTransfer::execute_action(TimePoint now, const ReleaseAssembly& action) {
  fetcher.remove_block(now, action.block_id);
  context_.request_update();
}

void BlockTransfer::execute_action(TimePoint, const ReleaseBlock& action) {
  propagation->release_block(action.block_id);
  release_drafted_block(action.block_id);
  cache.remove_block(action.block_id);
  peers_.manager->release_block(action.block_id);
}

void BlockTransfer::execute_action(TimePoint, const ReportStall& action) {
  ++reporter_.get_counters().released_block_count;
  peers_.holder_client.query_block(action.block, action.holders);  // They may have pruned it.
}

// The block is saved.

void BlockTransfer::execute_action(TimePoint now, const SaveBlock& action) {
  peers_.manager->record_verified_block(now, action.block);
  // This covers a pending publish call too, because no decision waits for a failing save.
  chain_.writer.save_block(action.block, action.early_offer, [this, block = action.block] {
    return chain_.validator.check_policy(block->header).has_value();
  });
  cache.add_block(action.block);
}

void BlockTransfer::execute_action(TimePoint now, const CommittedEvents& action) {
  chain_.handle_commit(now, action);
  if (action.events.empty()) peers_.sync_server.send_pending_replies(now);
}

void BlockTransfer::execute_action(TimePoint now, const FinishedSave& action) {
  BlockSummary summary = tracker_.handle_finished_save(
      now, action.block->block_id, action.outcome != FinishedSave::Outcome::kDiscarded);
  if (action.outcome == FinishedSave::Outcome::kHeld) {
    propagation->handle_saved_block(now, action.block);
    id_cache_.add_block(now, *action.block);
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
  peers_.sync_server.send_pending_replies(now);
  PublishResult result{.state = action.state};
  if (action.outcome == FinishedSave::Outcome::kDiscarded) {
    result.storage_error = "the block was pruned, rejected or refused while its save was failing";
  }
  finish_publish_calls(now, action.block->block_id, result);
  chain_.decisions.start_next_decision();
}

// The ledger removes nothing while delivery waits, and a full pool would evict its oldest
// transactions, which are those of the block that delivery waits for.
void BlockTransfer::evict_block_transactions(const BlockPtr& block) {
  // A faulty producer's orphan must not remove transactions from the pool of a current node.
  const std::vector<std::uint64_t> heights = peers_.list_voter_heights();
  const std::size_t higher_count = std::ranges::count_if(
      heights, [&](std::uint64_t height) { return height > index_.get_tip().height; });
  if (!evict_transactions_ || 2 * higher_count <= heights.size()) return;
  context_.job_runner.submit_job({JobKind::kMatchPool,
                                  block->body.transaction_ids.size() * sizeof(Hash),
                                  [block, evict = evict_transactions_] {
                                    try_allocating([&] { evict(block->body.transaction_ids); });
                                  },
                                  [](TimePoint) {}});
}

void BlockTransfer::execute_action(TimePoint now, const FailedSave& action) {
  reporter_.report_save_failure(now, action.error);
  chain_.finish_delivery_waits(now);
  for (const BlockId& block_id : action.block_ids)
    finish_publish_calls(now, block_id, {action.error});
  chain_.decisions.start_next_decision();
}

void BlockTransfer::execute_action(TimePoint, const ResolveBlock& action) {
  peers_.holder_client.resolve_block(action.block_id);
  draft_receiver_.resolve_block(action.block_id);
  if (allocation_failure && allocation_failure->first.block_id == action.block_id) {
    allocation_failure.reset();
  }
  context_.request_update();
}

// The block is served.

BlockPtr BlockTransfer::ServedBlocks::find_cached_block(const BlockId& block_id) const {
  const BlockTracker::Record* record = transfer_.tracker_.find_record(block_id);
  return record != nullptr && record->block ? record->block : transfer_.cache.find_block(block_id);
}

bool BlockTransfer::ServedBlocks::may_have_block(const BlockId& block_id) const {
  const BlockIndex& index = transfer_.index_;
  return !index.is_damaged(block_id) &&
         (index.is_held(block_id) || index.requires_lookup(block_id));
}

void BlockTransfer::execute_action(TimePoint, const Fetcher::ReadChunkRoots& action) {
  chain_.reader.read_chunk_roots(action.block_id,
                                 [this, action](TimePoint now, std::vector<Hash> roots) {
                                   fetcher.handle_chunk_roots_read(now, action, std::move(roots));
                                 });
}

void BlockTransfer::execute_action(TimePoint, const Fetcher::ReadChunk& action) {
  chain_.reader.read_chunk(action.block_id, action.chunk_index,
                           [this, action](TimePoint now, Bytes list) {
                             fetcher.handle_chunk_read(now, action, std::move(list));
                           });
}

void BlockTransfer::execute_action(TimePoint now, const DetectedDamage& action) {
  ++reporter_.get_counters().damaged_block_count;
  reporter_.get_observer().handle_damaged_block(now, action.block_id);
}

EngineResources BlockTransfer::count_resources() const {
  const std::size_t header_count =
      std::ranges::count_if(chain_.tree.get_nodes(), [this](const auto& entry) {
        return entry.second.connection != Connection::kRejected &&
               !tracker_.get_records().contains(get_block_reference(entry.second.header));
      });
  return {tracker_.get_records().size(),   cache.get_block_count(),
          propagation->get_stream_count(), chain_.writer.get_early_write_count(),
          draft_table.get_total_bytes(),   header_count};
}

std::vector<BlockId> BlockTransfer::list_pending_ids(const BlockSelector& selector) const {
  const auto is_selected = [&](const BlockId& block_id, std::uint64_t height) {
    return selector == BlockSelector(block_id) || selector == BlockSelector(height);
  };
  std::set<BlockId> block_ids;
  // A drafted block has no record until it is composed. Its draft's height stands in for its own
  // until the delta, which has the header, is complete.
  const auto is_selected_delta = [&](const DraftTransfer& transfer) {
    const std::uint64_t height = transfer.delta ? transfer.delta->descriptor.header.header.height
                                                : transfer.object.origin.height;
    return transfer.object.block_id && is_selected(*transfer.object.block_id, height);
  };
  for (const TransferPtr& transfer : draft_table.find_transfers(is_selected_delta))
    block_ids.insert(*transfer->object.block_id);
  for (const auto& [block_id, node] : chain_.tree.get_nodes()) {
    if (node.stage != HeaderTree::Node::Stage::kSaved && node.save_time != kNoDeadline &&
        is_selected(block_id, node.header.header.height) && tracker_.is_expected(node.header)) {
      block_ids.insert(block_id);
    }
  }
  for (const auto& [block, record] : tracker_.get_records()) {
    const bool is_excluded = record.state == BlockTracker::State::kSaving && !record.block;
    if (is_excluded || record.state == BlockTracker::State::kHeld ||
        !is_selected(block.block_id, block.height)) {
      block_ids.erase(block.block_id);
    } else {
      block_ids.insert(block.block_id);
    }
  }
  return {block_ids.begin(), block_ids.end()};
}

BlockPtr BlockTransfer::find_recent_block(const BlockId& block_id) const {
  return index_.is_held(block_id) ? cache.find_block(block_id) : nullptr;
}

// A decision takes effect, or a peer is judged.

void BlockTransfer::execute_action(TimePoint now, const AppliedDecision& action) {
  chain_.handle_decision(action);
  peers_.handle_decision(now);
  for (const auto& [arrival_time, request] :
       peers_.unknown_producers.take_announcements(now, chain_.validator.get_producers())) {
    if (links_.is_active(request.link_id) &&
        links_.get_links().at(request.link_id).connect_time <= arrival_time)
      execute_action(now, request);
  }
  reporter_.get_observer().handle_decision(now);
  context_.request_update();
}

void BlockTransfer::execute_action(TimePoint now, const FinishedDecision& action) {
  if (action.result.status == DecisionResult::Status::kStorageError) {
    reporter_.report_save_failure(now, action.result.message);
  }
  if (action.callback) action.callback(now, action.result);
  context_.request_update();  // Deleted blocks count for the GrowthLimit.
}

void BlockTransfer::execute_action(TimePoint now, const Propagation::BanPeer& action) {
  peers_.ban_peer(now, action.link_id, action.reason);
}

void BlockTransfer::execute_action(TimePoint now, const Fetcher::BanPeer& action) {
  peers_.ban_peer(now, action.link_id, action.reason);
}

void BlockTransfer::execute_action(TimePoint now, const Propagation::CreditPeer& action) {
  peers_.credit_peer(now, action.link_id);
}

void BlockTransfer::execute_action(TimePoint now, const Fetcher::CreditPeer& action) {
  peers_.credit_peer(now, action.link_id);
}

}  // namespace blockrelay
