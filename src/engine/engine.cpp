// Construction, the routing of the driver's input, and timers.
#include "engine/download_window.h"
#include "engine/node_engine.h"
#include "engine/records.h"
#include "peers/address_record.h"
#include "propagation/message_type.h"

namespace blockrelay {
namespace {

/// The period of retries and of coarse timeouts.
constexpr Duration kMaintenanceInterval = 500ms;
constexpr Duration kCursorSaveInterval = 30s;

BlockIndex load_block_index(const EngineConfig& config, BlockStore& store,
                            const StoredState& state) {
  const BlockReference root = load_root(config, state);
  const std::optional<StoredBlock> root_entry = store.find_entry(root.block_id);
  if (root_entry) check_root_entry(root, *root_entry, state);
  return {root, root_entry, state, config.working_set_size};
}

}  // namespace

std::unique_ptr<Engine> create_engine(TimePoint now, EngineConfig config,
                                      EngineDependencies dependencies) {
  check_range("working_set_size", config.working_set_size, 1, UINT32_MAX);
  const StoredState state = dependencies.store.load_state(config.working_set_size);
  return std::make_unique<NodeEngine>(now, config, std::move(dependencies), state);
}

void NodeEngine::TrackingJobRunner::submit_job(Job job) {
  job.complete = [this, complete = std::move(job.complete)](TimePoint now) {
    if (complete) complete(now);
    engine_.run_propagation_actions(now);
    engine_.cached_deadline_.reset();
  };
  job_runner_.submit_job(std::move(job));
}

NodeEngine::NodeEngine(TimePoint now, const EngineConfig& config, EngineDependencies dependencies,
                       const StoredState& state)
    : job_runner_(dependencies.job_runner, *this),
      propagation_(dependencies.create_propagation(*this, dependencies.transport, job_runner_)),
      peer_manager_(
          create_peer_manager(config.peers, dependencies.transport, dependencies.connector)),
      reporter_(dependencies.observer),
      links_(*this, *peer_manager_, dependencies.transport, dependencies.connector, reporter_),
      transport_(dependencies.transport),
      get_pool_snapshot_(std::move(dependencies.get_pool_snapshot)),
      store_(dependencies.store, job_runner_),
      index_(load_block_index(config, dependencies.store, state)),
      validator_(config.chain_id, load_producers(config, state), index_),
      cache_(job_runner_),
      saves_(index_, store_, reporter_, std::bind_front(&NodeEngine::handle_saved_block, this)),
      reader_(index_, cache_, saves_, store_, reporter_),
      admission_queue_(reader_, std::bind_front(&NodeEngine::handle_deferred_datagram, this)),
      publisher_(config, index_, validator_, reader_, *propagation_),
      fetcher_(config.fetch, *this, transport_, job_runner_),
      assemblies_({*this, *propagation_, fetcher_, missing_blocks_, job_runner_, reporter_,
                   std::move(dependencies.create_assembly)}),
      sync_server_(index_, reader_, transport_),
      sync_client_(*this, index_, reader_, missing_blocks_, transport_,
                   CursorTable(compute_policy_digest(), get_record(state, kCursorsRecord))),
      readiness_(now),
      last_maintenance_time_(now),
      last_cursor_save_time_(now),
      is_checkpoint_unsaved_(config.checkpoint.has_value()) {
  if (const ByteSpan book = get_record(state, kAddressBookRecord); !book.empty()) {
    peer_manager_->load_address_book(book);
  }
  // Nothing below throws, so no job outlives a failed construction.
  if (peer_manager_->has_known_peers()) readiness_.await_peers();
  sync_server_.set_sync_depth(readiness_.get_sync_depth());
  transport_.set_listener(*this);
  save_checkpoint();
  saves_.commit_due_deliveries();
  if (state.latest_block_id) publisher_.load_latest_block(*state.latest_block_id);
}

void NodeEngine::handle_link_up(TimePoint now, LinkId link_id, const PeerInfo& peer) {
  links_.add_link(now, link_id, peer);
  cached_deadline_.reset();
}

void NodeEngine::handle_link_down(TimePoint now, LinkId link_id) {
  links_.remove_link(now, link_id);
  cached_deadline_.reset();
}

void NodeEngine::handle_faulty_packet(TimePoint now, LinkId link_id, std::string_view reason) {
  ban_peer(now, link_id, reason);
  links_.close_requested_links(now);
}

void NodeEngine::handle_peer_added(TimePoint now, LinkId link_id, const PeerInfo& peer) {
  if (peer.wire_version == kWireVersion) {
    stream_links_.set(link_id);
    propagation_->add_peer(now, link_id);
  }
  fetcher_.add_peer(now, link_id, get_network_group({peer.node_id, peer.ip_address, peer.port}));
  sync_server_.add_peer(link_id);
  sync_client_.add_peer(link_id, peer.node_id);
  readiness_.handle_link_up(now);
  if (const auto block = publisher_.poll_latest_block(now)) {
    sync_client_.query_block(*block, LinkSet().set(link_id));
  }
}

void NodeEngine::handle_peer_removed(TimePoint now, LinkId link_id) {
  if (stream_links_[link_id]) propagation_->remove_peer(now, link_id);
  stream_links_.reset(link_id);
  fetcher_.remove_peer(now, link_id);
  admission_queue_.remove_peer(link_id);
  sync_server_.remove_peer(link_id);
  sync_client_.remove_peer(link_id);
  request_sync_update(now);
}

void NodeEngine::handle_datagram(TimePoint now, LinkId link_id, ByteSpan datagram) {
  if (stream_links_[link_id] && links_.get_active_links()[link_id])
    propagation_->handle_datagram(now, link_id, datagram);
  run_propagation_actions(now);
}

void NodeEngine::handle_datagram_loss(TimePoint now, LinkId link_id, std::uint64_t tag) {
  if (links_.get_active_links()[link_id]) propagation_->handle_datagram_loss(now, link_id, tag);
}

bool NodeEngine::poll_datagram(TimePoint now, DatagramClass datagram_class,
                               const LinkSet& writable_links, OutgoingDatagram& datagram) {
  return propagation_->poll_datagram(now, datagram_class,
                                     writable_links & links_.get_active_links(), datagram);
}

void NodeEngine::handle_message(TimePoint now, LinkId link_id, ByteSpan message) {
  cached_deadline_.reset();
  const auto type = WireReader(message).read_integer<std::uint8_t>("message_type");
  const MessageGroup group = get_message_group(type);
  if (group != MessageGroup::kPeers && !links_.get_active_links()[link_id]) return;
  switch (group) {
    case MessageGroup::kPeers:
      return links_.handle_peers_message(now, link_id, message);
    case MessageGroup::kSync:
      return handle_sync_message(now, link_id, parse_sync_message(message));
    case MessageGroup::kFetch:
      fetcher_.handle_message(now, link_id, message);
      return run_fetch_actions(now);
    case MessageGroup::kPropagation:
      propagation_->handle_message(now, link_id, message);
      return run_propagation_actions(now);
  }
  throw InputError("message_type=" + std::to_string(type) + " is in no message group");
}

void NodeEngine::run_propagation_actions(TimePoint now) {
  while (auto action = propagation_->poll_action()) {
    if (const auto* request = std::get_if<Propagation::AdmitHeader>(&*action)) {
      AdmissionResult result{admit_header(now, request->link_id, request->header)};
      if (result.admission == Admission::kDeferred) result.admission = Admission::kRefused;
      if (result.admission == Admission::kAssembling) {
        result.sink = &get_symbol_sink(request->header.block_id);
        result.prefers_fetch = links_.get_links().contains(request->link_id) &&
                               prefers_fetch(now, request->link_id, request->header.header);
      }
      propagation_->handle_admission(now, *request, result);
    } else if (const auto* ban = std::get_if<Propagation::BanPeer>(&*action)) {
      ban_peer(now, ban->link_id, ban->reason);
    } else if (const auto* submission = std::get_if<Propagation::SubmitBlock>(&*action)) {
      submit_verified_block(now, submission->block);
    }
  }
}

void NodeEngine::handle_sync_message(TimePoint now, LinkId link_id, const SyncMessage& message) {
  const auto route_message = [&](const auto& fields) {
    if constexpr (requires(SyncServer & server) { server.handle_message(now, link_id, fields); }) {
      sync_server_.handle_message(now, link_id, fields);
    } else {
      sync_client_.handle_message(now, link_id, fields);
      request_sync_update(now);
    }
  };
  std::visit(route_message, message);
  const auto* page = std::get_if<LogEntriesMessage>(&message);
  if (page != nullptr && !page->entries.empty()) peer_manager_->record_block_activity(now, link_id);
}

TimePoint NodeEngine::get_next_deadline() const {
  if (!cached_deadline_) {
    cached_deadline_ = std::min({last_maintenance_time_ + kMaintenanceInterval, sync_update_time_,
                                 links_.get_next_deadline(), assemblies_.get_next_deadline(),
                                 fetcher_.get_next_deadline(), peer_manager_->get_next_deadline()});
  }
  return std::min(*cached_deadline_, propagation_->get_next_deadline());
}

void NodeEngine::handle_timeout(TimePoint now) {
  if (now >= propagation_->get_next_deadline()) propagation_->handle_timeout(now);
  run_propagation_actions(now);
  if (cached_deadline_ && now < *cached_deadline_) return;
  if (now >= peer_manager_->get_next_deadline()) peer_manager_->handle_timeout(now);
  if (restart_if_elapsed(last_maintenance_time_, now, kMaintenanceInterval)) run_maintenance(now);
  links_.close_requested_links(now);
  if (now >= sync_update_time_) update_synchronisation(now);
  assemblies_.handle_timeout(now);
  if (now >= fetcher_.get_next_deadline()) fetcher_.handle_timeout(now);
  run_fetch_actions(now);
  cached_deadline_.reset();
}

void NodeEngine::request_sync_update(TimePoint now) {
  sync_update_time_ = now;
  cached_deadline_.reset();
}

void NodeEngine::update_synchronisation(TimePoint now) {
  sync_update_time_ = kNoDeadline;
  start_downloads(now, missing_blocks_, index_, saves_, assemblies_);

  SyncProgress progress{.are_connected_peers_synchronised = sync_client_.are_all_synchronised(),
                        .peer_sync_depth = sync_client_.get_peer_sync_depth(),
                        .tip_height = index_.get_tip().height,
                        .last_fetch_time = assemblies_.get_last_fetch_time()};
  const std::uint64_t missing_height = missing_blocks_.get_max_height();
  if (missing_height > 0 || index_.are_deliveries_due()) {
    progress.target_height = std::max(missing_height, index_.get_max_held_height());
  }
  progress.are_peers_connected = !readiness_.is_catching_up() || links_.are_peers_connected();
  readiness_.update_state(now, progress);
  sync_server_.set_sync_depth(readiness_.get_sync_depth());
}

void NodeEngine::run_maintenance(TimePoint now) {
  links_.close_unresponsive_links(now);
  save_checkpoint();
  saves_.retry_failed_saves();
  sync_server_.send_pending_replies();
  sync_client_.query_damaged_blocks();
  sync_client_.send_pending_requests();
  if (auto book = peer_manager_->poll_address_book(now)) {
    save_record(kAddressBookRecord, std::move(*book));
  }
  // An index update in progress would delay the commit of a block.
  const bool is_idle = assemblies_.get_entries().empty() && saves_.get_unsaved_count() == 0;
  if (is_idle && restart_if_elapsed(last_cursor_save_time_, now, kCursorSaveInterval)) {
    if (auto cursors = sync_client_.poll_cursor_record()) {
      save_record(kCursorsRecord, std::move(*cursors));
    }
  }
  request_sync_update(now);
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

void NodeEngine::save_checkpoint() {
  if (!std::exchange(is_checkpoint_unsaved_, false)) return;
  save_record(
      kCheckpointRecord, serialize_checkpoint(index_.get_root()),
      [this](TimePoint, const std::string& error) { is_checkpoint_unsaved_ = !error.empty(); });
}

Hash NodeEngine::compute_policy_digest() const {
  return compute_sha256(
      {validator_.get_producers().get_digest(), serialize_checkpoint(index_.get_root())});
}

}  // namespace blockrelay
