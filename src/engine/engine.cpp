// Construction and timers.
#include "engine/node_engine.h"
#include "index/records.h"

namespace blockrelay {
namespace {

/// The period of retries and of coarse timeouts. A shorter one costs idle wake-ups.
constexpr Duration kMaintenanceInterval = 500ms;
/// The pool of a node that lags by this time also has the transactions of that time's blocks. Each
/// doubling of the assumed pool costs a bit per transaction.
constexpr Duration kAssumedLag = 5s;
/// A shorter interval costs an fsync more often, and saves reading a few entries after a restart.
constexpr Duration kCursorSaveInterval = 30s;
/// For a node that always has a block in progress.
constexpr Duration kBusyCursorSaveInterval = 120s;

bool is_root_waiting(BlockStore& store, const StoredState& state) {
  const std::optional<StoredBlock> entry = store.find_entry(state.totals.root.block_id);
  return entry && entry->state == BlockState::kHeld && entry->height == state.totals.root.height;
}

ProducerSet load_producers(const EngineConfig& config, const StoredState& state) {
  const ByteSpan record = get_record(state, kProducersRecord);
  return record.empty() ? ProducerSet(config.producers) : ProducerSet::parse_record(record);
}

std::optional<TimePoint> find_oldest_save_time(const BlockTracker& tracker) {
  if (tracker.get_count(BlockRecord::State::kSaving) == 0) return std::nullopt;
  TimePoint oldest_time = kNoDeadline;
  for (const auto& [block, record] : tracker.get_records()) {
    if (record.state != BlockRecord::State::kSaving) continue;
    oldest_time = std::min(oldest_time, record.summary.verified_time);
  }
  return oldest_time;
}

}  // namespace

std::unique_ptr<Engine> create_engine(TimePoint now, EngineConfig config,
                                      EngineDependencies dependencies) {
  check_range("working_set_size", config.working_set_size, 1, UINT32_MAX);
  if (!dependencies.get_pool_snapshot) {
    dependencies.get_pool_snapshot = [] { return PoolSnapshot(); };
  }
  const StoredState state = load_index_state(dependencies.store, config.chain_id, config.checkpoint,
                                             config.working_set_size);
  return std::make_unique<NodeEngine>(now, config, std::move(dependencies), state);
}

NodeEngine::NodeEngine(TimePoint now, const EngineConfig& config, EngineDependencies dependencies,
                       const StoredState& state)
    : job_runner_(dependencies.job_runner, std::bind_front(&NodeEngine::run_actions, this)),
      propagation_(dependencies.create_propagation(dependencies.transport, job_runner_)),
      peer_manager_(
          create_peer_manager(config.peers, dependencies.transport, dependencies.connector)),
      links_(*peer_manager_, dependencies.transport),
      transport_(dependencies.transport),
      connector_(dependencies.connector),
      create_assembly_(std::move(dependencies.create_assembly)),
      get_pool_snapshot_(std::move(dependencies.get_pool_snapshot)),
      evict_transactions_(std::move(dependencies.evict_transactions)),
      reporter_(dependencies.observer),
      store_(dependencies.store, job_runner_),
      index_(state, config.working_set_size, is_root_waiting(dependencies.store, state)),
      growth_limiter_(config.growth_limit,
                      std::bind_front(&StoreClient::get_producer_usage, &store_)),
      tree_(index_, growth_limiter_,
            [this] {
              has_tree_changed_ = true;
              request_update();
            }),
      writer_(index_, tree_, store_, std::bind_front(&NodeEngine::is_stream_starting, this)),
      reader_(index_, store_),
      decisions_(index_, store_, writer_, state, config.retain_height_count,
                 [this](const BlockId& block_id) { return pending_publishes_.contains(block_id); }),
      validator_(config.chain_id, load_producers(config, state), index_),
      tracker_(index_, tree_, validator_, growth_limiter_),
      cache_(job_runner_, index_),
      publisher_(config, index_, validator_, reader_),
      fetcher_(config.fetch, served_blocks_, transport_, job_runner_),
      draft_table_(index_, writer_.get_early_writes(), *propagation_, job_runner_,
                   config.max_draft_bytes,
                   /*is_modelled=*/dependencies.find_modelled_block != nullptr),
      draft_sender_(draft_table_, transport_, job_runner_),
      draft_receiver_({config.chain_id, validator_.get_producers(), index_, draft_table_,
                       *propagation_, job_runner_, create_assembly_, get_pool_snapshot_,
                       dependencies.find_modelled_block,
                       std::bind_front(&BlockTracker::would_admit, &tracker_), cache_}),
      work_queue_(store_),
      header_checker_(index_, work_queue_),
      sync_server_(index_, tree_, work_queue_, transport_),
      sync_client_(index_, std::bind_front(&BlockTracker::get_progress, &tracker_),
                   std::bind_front(&BlockTracker::find_producer, &tracker_), work_queue_,
                   transport_,
                   CursorTable(compute_policy_digest(), get_record(state, kCursorsRecord))),
      header_client_(index_, tree_, work_queue_, transport_,
                     CursorTable(compute_policy_digest(), get_record(state, kHeaderCursorsRecord))),
      readiness_(now, /*has_known_peers=*/false),
      chain_monitor_(config.chain_id, index_, tree_,
                     std::bind_front(&BlockTracker::get_progress, &tracker_), store_),
      target_finder_(index_, tree_, tracker_, growth_limiter_, store_,
                     [this] { request_update(); }),
      configured_producers_(config.producers),
      has_ledger_producers_(!get_record(state, kProducersRecord).empty()),
      random_seed_(config.peers.random_seed),
      last_maintenance_time_(now),
      last_cursor_save_time_(now),
      last_connected_time_(now) {
  propagation_->set_producer_context(
      {config.peers.local_node_id, config.producer_key, [this] { return index_.get_tip().height; },
       [this](const PublicKey& key, std::uint64_t height) {
         return validator_.get_producers().contains_producer(key, height);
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
       std::bind_front(verify_turn_notice, validator_.get_chain_id())});
  if (const ByteSpan book = get_record(state, kAddressBookRecord); !book.empty()) {
    peer_manager_->load_address_book(book);
  }
  growth_limiter_.load_record(now, get_record(state, kGrowthLevelsRecord));
  // Nothing below throws, so no job outlives a failed construction.
  readiness_ = ReadinessTracker(now, peer_manager_->has_known_peers());
  sync_server_.set_depths(now, readiness_.get_held_depth(), readiness_.get_header_depth());
  transport_.set_listener(*this);
  writer_.commit_due_deliveries();
  if (!growth_limiter_.is_idle()) read_available_bytes();
  if (state.latest_block_id) publisher_.load_latest_block(*state.latest_block_id);
}

TimePoint NodeEngine::get_next_deadline() const {
  if (!cached_deadline_) {
    cached_deadline_ =
        std::min({last_maintenance_time_ + kMaintenanceInterval, update_time_, supply_poll_time_,
                  work_queue_.get_next_deadline(), draft_sender_.get_next_deadline(),
                  fetcher_.get_next_deadline(), peer_manager_->get_next_deadline()});
  }
  return std::min(*cached_deadline_, propagation_->get_next_deadline());
}

void NodeEngine::handle_timeout(TimePoint now) {
  if (now >= propagation_->get_next_deadline()) propagation_->handle_timeout(now);
  if (propagation_->has_actions()) run_actions(now);
  if (cached_deadline_ && now < *cached_deadline_) return;
  if (now >= peer_manager_->get_next_deadline()) {
    peer_manager_->handle_timeout(now);
    update_time_ = now;
  }
  work_queue_.handle_timeout(now);
  draft_sender_.handle_timeout(now);
  if (restart_if_elapsed(last_maintenance_time_, now, kMaintenanceInterval)) run_maintenance(now);
  if (now >= update_time_) run_update(now);
  if (now >= supply_poll_time_) poll_supplies(now);
  if (now >= fetcher_.get_next_deadline()) fetcher_.handle_timeout(now);
  run_actions(now);
}

void NodeEngine::run_update(TimePoint now) {
  while (const auto request = peer_manager_->poll_disconnect()) close_link(now, *request);
  update_time_ = kNoDeadline;
  finish_delivery_waits(now);
  if (std::exchange(has_tree_changed_, false)) tracker_.apply_decisions();
  const bool has_disk_failure = !describe_disk_failure().empty();
  tracker_.update_verified_blocks(now, has_disk_failure,
                                  std::bind_front(&BlockCache::find_block, &cache_),
                                  std::bind_front(&NodeEngine::has_stream, this));
  fetcher_.set_tip_height(index_.get_tip().height);
  tracker_.start_downloads(now, target_finder_.list_gaps());
  run_actions(now);
  resume_publish_calls(now);
  draft_table_.set_disk_failure(has_disk_failure);
  update_tree(now);
  update_readiness(now);
}

void NodeEngine::update_tree(TimePoint now) {
  // The peers of a node that starts may wait for its header log.
  tree_.update_headers(
      now, readiness_.has_all_headers() ? now : kNoDeadline, store_,
      [this](const BlockReference& block) { return tracker_.get_records().contains(block); });
  if (tree_.requires_commit()) writer_.commit_due_headers();
  const std::set<BlockReference> missing_parents = target_finder_.list_missing_parents();
  header_client_.send_requests(now, missing_parents);
  const std::set<BlockReference> gaps = target_finder_.list_untracked_gaps();
  for (const auto& [link_id, link] : links_.get_links()) {
    if (!links_.is_active(link_id)) continue;
    std::set<BlockReference> blocks = gaps;
    // A peer without a header log supplies an ancestor only as its holder.
    if (link.peer.wire_version < kMinHeaderLogWireVersion && sync_client_.is_at_log_end(link_id) &&
        tree_.get_usage(link_id).has_ancestor_quota()) {
      blocks.insert(missing_parents.begin(), missing_parents.end());
    }
    sync_client_.query_missing_blocks(now, link_id, blocks);
  }
}

void NodeEngine::update_readiness(TimePoint now) {
  const bool is_starting = readiness_.is_starting() || !readiness_.has_all_headers();
  SyncProgress progress{.are_peers_connected = !is_starting || links_.are_peers_connected(now),
                        .is_tree_settled = tree_.is_settled(),
                        .header_count = index_.get_totals().header_log_end.entry_count,
                        .oldest_save_time = find_oldest_save_time(tracker_),
                        .has_disk_failure = !describe_disk_failure().empty(),
                        .last_fetch_time = tracker_.get_last_fetch_time(),
                        .last_transfer_time = tracker_.get_last_transfer_time()};
  const bool has_delayed_blocks = tracker_.get_count(BlockTracker::State::kDelayed) > 0;
  target_finder_.update_target(
      now, sync_client_,
      has_delayed_blocks ? links_.get_chosen_links() & links_.get_active_links() : LinkSet(),
      readiness_.is_catching_up(), progress);
  if (is_starting || readiness_.is_catching_up() ||
      progress.target_height > progress.tip_height + 1) {
    const LinkSet voter_links = get_voter_links();
    for (const auto& [link_id, link] : links_.get_links()) {
      if (!links_.is_active(link_id)) continue;
      const LogProgress held_log = sync_client_.get_log_progress(link_id);
      // Without a header log, the held log supplies the headers.
      LogProgress header_log = held_log;
      if (held_log.sync_depth == kMaxSyncDepth) header_log.sync_depth = kMaxHeaderDepth;
      progress.peers.push_back({voter_links[link_id], link.connect_time, held_log,
                                header_client_.find_progress(link_id).value_or(header_log)});
    }
  }
  const bool are_peers_connected = progress.are_peers_connected;
  readiness_.update_state(now, std::move(progress));
  if (!readiness_.is_catching_up()) peer_manager_->end_start();
  // The first peer to connect may be stale, so the other peers get kCatchUpTimeout to follow.
  const auto is_old_link = [&](const auto& entry) {
    return now - entry.second.connect_time >= ReadinessTracker::kCatchUpTimeout;
  };
  if (!growth_limiter_.has_caught_up() && has_initial_chain() &&
      (are_peers_connected || std::ranges::any_of(links_.get_links(), is_old_link))) {
    growth_limiter_.finish_catch_up();
  }
  sync_server_.set_depths(now, readiness_.get_held_depth(), readiness_.get_header_depth());
}

bool NodeEngine::has_initial_chain() const {
  if (!readiness_.is_catching_up() && tracker_.get_max_missing_height() == 0 &&
      sync_client_.is_any_synchronised()) {
    return true;
  }
  // A flood can keep blocks missing for ever, but cannot raise the heights reported before it.
  const std::optional<std::uint64_t> height =
      sync_client_.find_initial_tip_height(get_voter_links());
  return height && index_.get_tip().height >= *height;
}

void NodeEngine::run_maintenance(TimePoint now) {
  while (const auto request = links_.find_unresponsive_link(now)) close_link(now, *request);
  if (links_.get_active_links().any()) last_connected_time_ = now;
  if (index_.get_damaged_blocks().empty() || tracker_.is_repairing()) last_repair_time_ = now;
  job_runner_.add_elapsed_time(kMaintenanceInterval);
  recent_transaction_count_ *= 1 - to_seconds(kMaintenanceInterval) / to_seconds(kAssumedLag);
  draft_sender_.expire_drafts(now);
  draft_table_.expire_drafts(now);
  draft_receiver_.run_maintenance(now);
  writer_.retry_failed_saves(std::bind_front(&BlockTracker::is_discarded, &tracker_));
  decisions_.run_maintenance();
  reader_.recheck_damaged_blocks(
      [this](const BlockId& block_id) { return tracker_.find_record(block_id) != nullptr; });
  if (std::exchange(has_rejection_lookup_failed_, false)) clear_rejected_damage();
  if (!growth_limiter_.is_idle()) read_available_bytes();
  header_checker_.retry_failed_checks(now);
  sync_server_.send_pending_replies(now);
  sync_client_.run_maintenance(now);
  run_actions(now);
  if (readiness_.is_catching_up()) {
    chain_monitor_.handle_catch_up();
  } else {
    chain_monitor_.update_state(now, sync_client_.get_peer_tips(),
                                [this] { return links_.get_chosen_links(); });
  }
  reporter_.report_warnings(now, list_warnings(now));
  if (auto book = peer_manager_->poll_address_book(now)) {
    save_record(kAddressBookRecord, std::move(*book));
  }
  if (auto levels = growth_limiter_.poll_record()) {
    save_record(kGrowthLevelsRecord, std::move(*levels),
                [this](TimePoint, const std::string& error) {
                  if (!error.empty()) growth_limiter_.handle_failed_record();
                });
  }
  // An index update in progress would delay the commit of a block.
  const bool is_idle = tracker_.get_count(BlockTracker::State::kAssembling) == 0 &&
                       tracker_.get_count(BlockTracker::State::kSaving) == 0;
  if (restart_if_elapsed(last_cursor_save_time_, now,
                         is_idle ? kCursorSaveInterval : kBusyCursorSaveInterval)) {
    if (auto cursors = sync_client_.poll_cursor_record()) {
      save_record(kCursorsRecord, std::move(*cursors));
    }
    if (auto cursors = header_client_.poll_cursor_record()) {
      save_record(kHeaderCursorsRecord, std::move(*cursors));
    }
  }
  update_time_ = now;
}

void NodeEngine::save_record(std::string_view name, Bytes value, WriteCallback callback) {
  const StoreOperation update{
      [name, value = std::move(value)](BlockStore& store) { store.write_record(name, value); },
      [this, callback = std::move(callback)](TimePoint now, const StoreResult& result) {
        if (!result.is_success()) reporter_.report_save_failure(now, result.error);
        if (callback) callback(now, result.error);
      }};
  store_.enqueue_update([update] { return update; });
}

void NodeEngine::read_available_bytes() {
  if (std::exchange(is_reading_available_bytes_, true)) return;
  const auto byte_count = std::make_shared<std::uint64_t>(UINT64_MAX);
  const auto run = [byte_count](BlockStore& store) { *byte_count = store.read_available_bytes(); };
  const auto complete = [this, byte_count](TimePoint, const StoreResult&) {
    is_reading_available_bytes_ = false;
    growth_limiter_.set_available_bytes(*byte_count);
  };
  store_.submit_operation(JobKind::kReadBlock, 0, {run, complete});
}

Hash NodeEngine::compute_policy_digest() const {
  Bytes decisions = serialize_checkpoint(index_.get_root());
  if (decisions_.get_undo_count() > 0)
    WireWriter(decisions).write_varint(decisions_.get_undo_count());
  return compute_sha256({validator_.get_producers().get_digest(), decisions});
}

}  // namespace blockrelay
