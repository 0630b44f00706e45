#include "testnet/simulator/simulated_node.h"

#include <fmt/core.h>

#include <numeric>

#include "block/body_builder.h"
#include "block/transaction_list.h"
#include "compact/short_id.h"
#include "testnet/faulty/faulty_transport.h"
#include "testnet/scenario/fault_queries.h"
#include "testnet/simulator/identity.h"
#include "testnet/simulator/node_statistics.h"

namespace blockrelay::testnet {
namespace {

DraftId parse_simulated_draft_id(std::string_view text) {
  return parse_hex_array<sizeof(DraftId)>("draft_id", text);
}

}  // namespace

SimulatedNode::SimulatedNode(Environment& environment, NodeIndex node, NodeHost& host)
    : environment_(environment),
      node_(node),
      host_(host),
      seed_(derive_seed(environment.plan.scenario.seed, "process",
                        host.kill_count * kMaxNodeCount + node)),
      pool_(environment.is_modelled()
                ? create_modelled_pool(environment.workload, node, environment.catalog)
                : create_real_pool(environment.workload, node)),
      store_(
          host.disk->open_store({pool_.get(), environment.options.pool_log_mode,
                                 make_simulated_machine(environment.plan, node).disk_write_rate})),
      event_feed_(environment.event_loop, *host.disk),
      process_(make_engine_config(), make_process_resources()) {}

EngineConfig SimulatedNode::make_engine_config() const {
  EngineConfig config{
      .chain_id = compute_chain_id(kChainName),
      .producers = environment_.producers,
      .peers = {.local_node_id = environment_.network.get_node_id(node_),
                .is_discovery_enabled = false,
                .random_seed = derive_seed(seed_, "peers")},
      .fetch = {.seed = derive_seed(seed_, "fetch")},
      .working_set_size = environment_.options.working_set_size.value_or(kDefaultWorkingSetSize)};
  if (environment_.plan.is_producer(node_)) config.producer_key = make_simulated_key(node_);
  for (const NodeIndex peer : environment_.plan.topology.peers[node_]) {
    config.peers.configured_peers.push_back(make_simulated_address(peer));
  }
  if (const auto& discovery = environment_.plan.scenario.network.discovery) {
    config.peers.is_discovery_enabled = true;
    config.peers.waits_for_start = true;
    for (NodeIndex seed = 0; seed < discovery->seed_count; ++seed)
      config.peers.seeds.push_back(to_peer_address(environment_.network.get_address({seed})));
  }
  if (environment_.override_config) environment_.override_config(node_, config);
  return config;
}

ProcessResources SimulatedNode::make_process_resources() {
  const std::optional<Baseline>& baseline = environment_.baseline;
  decltype(ProcessResources::find_modelled_block) find_modelled_block;
  if (environment_.is_modelled()) {
    find_modelled_block = [this](const BlockId& block_id) {
      return environment_.catalog.get_entry(block_id).block;
    };
  }
  std::unique_ptr<Transport> transport = create_paced_transport({});
  if (has_planned_misbehavior(environment_.plan, node_)) {
    transport = create_faulty_transport(std::move(transport), behavior_, host_.faulty_action_count);
  }
  return {.node = node_,
          .event_loop = environment_.event_loop,
          .network = environment_.network,
          .store = store_,
          .pool = *pool_,
          .observer = *this,
          .transport = std::move(transport),
          .create_propagation =
              baseline ? create_baseline_factory(*baseline, pool_->create_baseline_codec())
                       : create_stream_factory(
                             environment_.batch_caches[environment_.event_loop.find_shard(node_)],
                             /*uses_sorted_manifests=*/true),
          .machine = make_simulated_machine(environment_.plan, node_),
          .max_job_delay = environment_.options.max_job_delay,
          .seed = derive_seed(seed_, "jobs"),
          .find_modelled_block = std::move(find_modelled_block)};
}

void SimulatedNode::lose_power() {
  host_.disk->lose_power([this] { process_.get_job_runner().run_pending_writes(); });
}

void SimulatedNode::update_pool(PoolUpdate update, Responder<Reply> responder) {
  std::size_t byte_count = update.inserted_list.bytes.size();
  if (update.adds_unrelated_lists) byte_count += environment_.workload.count_unrelated_bytes();
  for (const auto* blocks : {&update.removed_blocks, &update.added_blocks}) {
    for (const WorkloadBlockPtr& block : *blocks) byte_count += block->list.size();
  }
  const auto apply_update = [this, update = std::move(update), responder](TimePoint now) {
    pool_->apply_update(update);
    responder.send_reply(now, {.status = 200});
  };
  process_.post_request([=, this](TimePoint) {
    process_.get_job_runner().submit_pool_update(byte_count, apply_update);
  });
}

/// A publish request whose list the node is hashing or gathering.
struct SimulatedNode::Upload {
  PublishRequest request;
  Responder<PublishReply> responder;
  BlockBody body;
  std::deque<ListSegment> segments;
  std::optional<DraftId> sequence_id;
};

void SimulatedNode::publish_block(PublishRequest request, Responder<PublishReply> responder) {
  if (!request.uses_handles) {
    return process_.post_request([=, this](TimePoint now) {
      if (request.draft_id.empty())
        process_.get_engine().preannounce_block(now, request.parent_id, request.block->list.size());
      start_upload(request, responder);
    });
  }
  const Job upload{.kind = JobKind::kHashBlock,
                   .byte_count = count_handle_request_bytes(request),
                   .complete = [=, this](TimePoint) { start_upload(request, responder); }};
  process_.post_request(
      [this, upload](TimePoint) { process_.get_job_runner().submit_job(upload); });
}

void SimulatedNode::start_upload(const PublishRequest& request,
                                 const Responder<PublishReply>& responder) {
  const auto upload = std::make_shared<Upload>(
      Upload{request, responder, build_block_body(request.get_uploaded_list())});
  SegmentCutter([&](ListSegment segment) { upload->segments.push_back(std::move(segment)); },
                request.get_uploaded_list().size())
      .cut_segments(upload->body, upload->body.offsets, [](std::size_t) {});
  if (environment_.is_modelled() && !upload->segments.empty()) {
    std::vector<std::uint32_t> indexes(upload->body.get_transaction_count());
    std::iota(indexes.begin(), indexes.end(), request.get_first_uploaded_index());
    draft_model_.add_transactions(request.block, upload->body, indexes);
  }
  continue_upload(upload);
}

void SimulatedNode::continue_upload(const std::shared_ptr<Upload>& upload) {
  const BlockBody& body = upload->segments.empty() ? upload->body : upload->segments.front().body;
  const auto complete = [this, upload](TimePoint now) {
    Engine& engine = process_.get_engine();
    if (!upload->segments.empty()) {
      ListSegment& segment = upload->segments.front();
      if (segment.first_index == 0) {
        SequenceRequest request{upload->request.parent_id};
        if (!upload->request.draft_id.empty())
          request.draft_id = parse_simulated_draft_id(upload->request.draft_id);
        upload->sequence_id = engine.start_sequence(now, request, segment);
      }
      if (upload->sequence_id) engine.send_segment(now, *upload->sequence_id, std::move(segment));
      upload->segments.pop_front();
    }
    if (!upload->segments.empty()) return continue_upload(upload);
    upload->request.draft_id.empty() ? finish_upload(now, *upload) : compose_upload(now, upload);
  };
  const CostTable& costs = make_simulated_machine(environment_.plan, node_).get_costs();
  process_.get_job_runner().submit_job(
      {.kind = JobKind::kHashBlock, .byte_count = body.get_list().size(), .complete = complete},
      upload->request.uses_handles ? costs.handle_gathering
                                   : costs.get_job_cost(JobKind::kHashBlock));
}

std::size_t SimulatedNode::count_handle_request_bytes(const PublishRequest& request) const {
  const WorkloadBlock& block = *request.block;
  const std::size_t first_index = request.get_first_uploaded_index();
  std::size_t byte_count = sizeof(std::uint64_t) * (block.get_count() - first_index);
  for (const std::uint32_t index : environment_.workload.get_missing_indexes(block, node_)) {
    if (index >= first_index) byte_count += block.get_entry(index).size();
  }
  return byte_count;
}

void SimulatedNode::compose_upload(TimePoint now, const std::shared_ptr<Upload>& upload) {
  const PublishRequest& request = upload->request;
  TransactionSequence draft;
  try {
    draft = process_.get_engine().get_draft(parse_simulated_draft_id(request.draft_id));
  } catch (const UnknownDraftError& error) {
    if (upload->sequence_id) process_.get_engine().abandon_sequence(now, *upload->sequence_id);
    return upload->responder.send_reply(now, {{kStatusNotFound, error.what()}});
  }
  Job job{.kind = JobKind::kComposeBlock,
          .byte_count =
              get_extension_bytes(draft, request.block->list.size(), request.block->get_count())};
  job.complete = [=, this](TimePoint time) {
    upload->body = concatenate_body(draft, std::move(upload->body));
    finish_upload(time, *upload);
  };
  process_.get_job_runner().submit_job(std::move(job));
}

void SimulatedNode::finish_upload(TimePoint now, Upload& upload) {
  publish_uploaded_block(now, upload.request, std::move(upload.body), upload.responder);
  if (upload.sequence_id) process_.get_engine().abandon_sequence(now, *upload.sequence_id);
}

void SimulatedNode::publish_uploaded_block(TimePoint now, const PublishRequest& request,
                                           BlockBody body,
                                           const Responder<PublishReply>& responder) try {
  Engine& engine = process_.get_engine();
  Header header{.parent_id = request.parent_id, .extra = request.extra};
  set_header_commitment(header, body);
  const SignedHeader signed_header = call_with_lookups(
      store_, [&](const IndexLookups& lookups) { return engine.complete_header(header, lookups); });
  const auto block = std::make_shared<const Block>(Block{signed_header, std::move(body)});
  if (environment_.is_modelled()) {
    const WorkloadSettings& workload = environment_.plan.scenario.workload;
    if (workload.draft_lead_s || workload.producer_notice_s)
      draft_model_.add_transactions(request.block, block->body);
    add_to_catalog(block, request.block);
  }
  publish_signed_block(now, block, responder);
} catch (const ConflictError& error) {
  responder.send_reply(now, {{kStatusConflict, error.what()}});
}

void SimulatedNode::add_to_catalog(const BlockPtr& block, WorkloadBlockPtr workload_block) {
  // The catalog keeps every block until the end, and needs only one copy of its list.
  workload_block =
      std::make_shared<WorkloadBlock>(WorkloadBlock{{.offsets = workload_block->offsets},
                                                    workload_block->ordinal,
                                                    workload_block->keys,
                                                    {},
                                                    0,
                                                    workload_block->is_recent});
  const ByteSpan list = block->body.get_list();
  environment_.catalog.add_entry({block, std::move(workload_block), parse_transaction_list(list),
                                  compute_sha256({list}),
                                  get_equal_length_probability(block->body)});
}

void SimulatedNode::handle_draft_object(const BlockPtr& object) {
  if (environment_.is_modelled())
    add_to_catalog(object, draft_model_.describe_object(object->body));
}

void SimulatedNode::create_draft(std::uint64_t height, Responder<DraftReply> responder) {
  post_draft_request(
      [=](TimePoint now, Engine& engine) {
        return DraftReply{{201}, to_hex(engine.create_draft(now, height, std::nullopt))};
      },
      std::move(responder));
}

void SimulatedNode::append_to_draft(DraftAppend append, Responder<DraftReply> responder) {
  const auto call_engine = [this, append = std::move(append)](TimePoint now, Engine& engine) {
    const auto body = std::make_shared<const BlockBody>(
        build_block_body(append.block->build_list(append.indexes)));
    if (environment_.is_modelled())
      draft_model_.add_transactions(append.block, *body, append.indexes);
    const DraftId id = parse_simulated_draft_id(append.draft_id);
    return DraftReply{{kStatusOk}, "", engine.append_to_draft(now, id, append.first_index, body)};
  };
  post_draft_request(call_engine, std::move(responder));
}

void SimulatedNode::delete_draft(const std::string& draft_id, Responder<DraftReply> responder) {
  const auto call_engine = [id = parse_simulated_draft_id(draft_id)](TimePoint now,
                                                                     Engine& engine) {
    engine.delete_draft(now, id);
    return DraftReply{{kStatusOk}};
  };
  post_draft_request(call_engine, std::move(responder));
}

void SimulatedNode::post_draft_request(std::function<DraftReply(TimePoint, Engine&)> call_engine,
                                       Responder<DraftReply> responder) {
  process_.post_request([=, this](TimePoint now) {
    try {
      responder.send_reply(now, call_engine(now, process_.get_engine()));
    } catch (const UnknownDraftError& error) {
      responder.send_reply(now, {{kStatusNotFound, error.what()}});
    } catch (const ConflictError& error) {
      responder.send_reply(now, {{kStatusConflict, error.what()}});
    }
  });
}

void SimulatedNode::publish_signed_block(TimePoint now, const BlockPtr& block,
                                         const Responder<PublishReply>& responder) {
  Engine& engine = process_.get_engine();
  const SignedHeader& signed_header = *block;
  const auto send_reply = [=](TimePoint reply_time, const PublishResult& result) {
    responder.send_reply(reply_time,
                         result.storage_error.empty()
                             ? PublishReply{{result.is_new ? 201u : 200u}, signed_header}
                             : PublishReply{{503, result.storage_error}});
  };
  call_with_lookups(store_, [&](const IndexLookups& lookups) {
    engine.publish_block(now, block, lookups, send_reply);
  });
}

void SimulatedNode::subscribe_to_events(EventSubscription subscription) {
  const Responder<Reply> responder(environment_.event_loop, subscription.handle_reply);
  process_.post_request([this, subscription = std::move(subscription), responder](TimePoint now) {
    event_feed_.add_subscriber(now, subscription, responder);
  });
}

void SimulatedNode::read_block(const BlockId& block_id, Responder<ReadReply> responder) {
  process_.post_request(
      [=, this](TimePoint now) { responder.send_reply(now, read_held_block(now, block_id)); });
}

ReadReply SimulatedNode::read_held_block(TimePoint now, const BlockId& block_id) {
  const Engine& engine = process_.get_engine();
  const BlockIndex& index = engine.get_block_index();
  const std::optional<StoredBlock> entry = store_.find_entry(block_id);
  const Availability availability = entry ? entry->availability : Availability::kAbsent;
  if (availability == Availability::kRejected) return {{kStatusGone, "the block is rejected"}};
  if (availability == Availability::kAbsent || !index.get_view().get_state(*entry)) {
    const EngineStatus status = engine.get_status(now);
    const std::optional<SignedHeader> header = store_.find_header(block_id);
    const bool is_expected = status.is_catching_up || !status.has_all_headers ||
                             !engine.list_pending_ids(block_id).empty() ||
                             (header && engine.is_block_expected(*header));
    return {{is_expected ? 503u : 404u, "the block is not held"}};
  }
  if (availability == Availability::kPruned) return {{kStatusGone, "the block is pruned"}};
  try {
    const BlockPtr block = store_.read_block(block_id);
    const ByteSpan list = block->body.get_list();
    const Hash list_sha256 = environment_.is_modelled()
                                 ? environment_.catalog.get_entry(block->block_id).list_sha256
                                 : compute_sha256({list});
    return {{.status = 200}, SignedHeader(*block), list_sha256, list.size()};
  } catch (const StorageError& error) {
    return {{503, error.what()}};
  }
}

void SimulatedNode::probe_readiness(Responder<Reply> responder) {
  process_.post_request([=, this](TimePoint now) {
    const EngineStatus status = process_.get_engine().get_status(now);
    responder.send_reply(now, {status.is_ready() ? 200u : 503u, status.not_ready_reason});
  });
}

void SimulatedNode::count_peers(Responder<std::size_t> responder) {
  process_.post_request([=, this](TimePoint now) {
    responder.send_reply(now, process_.get_engine().get_status(now).peer_count);
  });
}

void SimulatedNode::list_peers(Responder<std::vector<NodeIndex>> responder) {
  process_.post_request([=, this](TimePoint now) {
    std::vector<NodeIndex> peers;
    for (const PeerStatus& peer : process_.get_engine().get_connected_peers())
      peers.push_back(get_simulated_node_index(peer.info.node_id));
    responder.send_reply(now, peers);
  });
}

void SimulatedNode::read_statistics(Responder<NodeStatistics> responder) {
  process_.post_request([=, this](TimePoint now) {
    copy_node_counters(process_.get_engine(), process_.get_transport(), statistics_);
    responder.send_reply(now, statistics_);
  });
}

void SimulatedNode::handle_events(TimePoint now, std::span<const BlockEvent> events) {
  event_feed_.send_new_events(now);
  if (!environment_.options.audits_nodes) return;
  std::uint64_t sequence = store_.get_totals().event_sequence - events.size();
  for (const BlockEvent& event : events) {
    if (event.type == BlockState::kHeld) store_.read_block(event.block_id);
    // The store skips a repeated event, so only its sequence number reveals one.
    const StoredBlock entry = store_.find_entry(event.block_id).value();
    if (++sequence !=
        (event.type == BlockState::kHeld ? entry.held_sequence : entry.outcome_sequence)) {
      throw std::logic_error(
          fmt::format("the event with sequence={} is not the stored one", sequence));
    }
  }
}

void SimulatedNode::handle_block_summary(const BlockSummary& summary) {
  process_.get_job_runner().recycle_buffers(summary.header.header.get_list_bytes());
  statistics_.blocks.push_back(make_block_trace(summary));
}

void SimulatedNode::handle_ban(TimePoint, const PeerInfo& peer, std::string_view reason) {
  const NodeIndex peer_index = get_simulated_node_index(peer.node_id);
  statistics_.banned_peers.push_back(peer_index);
  if (environment_.options.audits_nodes && !may_be_banned(environment_.plan, peer_index)) {
    throw std::logic_error(fmt::format("banned the correct node {}: {}", peer_index, reason));
  }
}

}  // namespace blockrelay::testnet
