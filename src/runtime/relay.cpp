#include "runtime/relay.h"

#include <fmt/core.h>
#include <poll.h>

#include "block/body_builder.h"
#include "runtime/node_runtime.h"

namespace blockrelay {
namespace {

/// Returns the result of function, which runs on the network thread.
auto query_engine(NodeRuntime& runtime, const auto& function) {
  std::decay_t<std::invoke_result_t<decltype(function), Engine&>> result{};
  runtime.call_engine([&](Engine& engine, TimePoint) { result = std::invoke(function, engine); });
  return result;
}

/// Calls a decision function of Engine, and waits for its result.
void apply_decision(NodeRuntime& runtime, ChainState* state, auto function,
                    const auto&... arguments) {
  DecisionResult result;
  runtime.wait_for_write([&](Engine& engine, TimePoint now, const WriteCallback& callback) {
    (engine.*function)(now, arguments...,
                       [&result, callback](TimePoint time, const DecisionResult& engine_result) {
                         result = engine_result;
                         callback(time, {});
                       });
  });
  using Reason = BlockUnavailableError::Reason;
  switch (result.status) {
    case DecisionResult::Status::kSuccess:
      break;
    case DecisionResult::Status::kConflict:
      throw ConflictError(result.message);
    case DecisionResult::Status::kNotHeld:
      throw BlockUnavailableError(Reason::kUnknown, result.message);
    case DecisionResult::Status::kPruned:
      throw BlockUnavailableError(Reason::kPruned, result.message);
    case DecisionResult::Status::kStorageError:
      throw StorageError(result.message);
  }
  if (state != nullptr) *state = result.state;
}

/// Returns nothing, after waiting for it, if a decision may change the result of the checks.
std::optional<PublishResult> try_publish_block(NodeRuntime& runtime, const BlockPtr& block) {
  std::optional<PublishResult> publish_result;
  std::uint64_t lookup_generation = 0;
  call_with_lookups(runtime.get_store(), [&](const IndexLookups& lookups) {
    runtime.wait_for_write([&](Engine& engine, TimePoint now, const WriteCallback& callback) {
      const std::uint64_t generation = engine.get_block_index().get_lookup_generation();
      if (lookups.empty()) lookup_generation = generation;
      if (generation != lookup_generation || engine.has_pending_decision(block->header.height)) {
        return engine.await_decisions(now, callback);
      }
      engine.publish_block(
          now, block, lookups,
          [&publish_result, callback](TimePoint time, const PublishResult& result) {
            if (!result.requires_repetition) publish_result = result;
            callback(time, result.is_overloaded || result.requires_repetition
                               ? ""
                               : result.storage_error);
          });
    });
  });
  if (publish_result && publish_result->is_overloaded)
    throw OverloadError(publish_result->storage_error);
  return publish_result;
}

PublishResult submit_published_block(NodeRuntime& runtime, const BlockPtr& block) {
  while (true) {
    if (const auto result = try_publish_block(runtime, block)) return *result;
  }
}

/// Reads the stored list, which reports any damage to the engine.
bool detect_damage(Relay& relay, const SignedHeader& block) {
  constexpr std::size_t kPartBytes = 2 << 20;
  try {
    for (std::size_t offset = 0; offset == 0 || offset < block.header.get_list_bytes();
         offset += kPartBytes) {
      relay.read_transaction_list(block.block_id, offset, kPartBytes);
    }
    return false;
  } catch (const BlockUnavailableError& error) {
    return error.reason == BlockUnavailableError::Reason::kDamaged;
  }
}

/// Omits the blocks of which the engine has not learned yet.
std::vector<HeldBlock> to_held_blocks(const IndexView& view,
                                      const std::vector<IndexedBlock>& blocks) {
  std::vector<HeldBlock> result;
  for (const IndexedBlock& block : blocks) {
    if (const auto state = view.get_state(block)) result.push_back({*block.signed_header, *state});
  }
  return result;
}

/// What the engine knows of some blocks at one moment. The store is briefly ahead of the engine, so
/// it is read afterwards: a block that becomes held meanwhile is then still among pending_ids.
struct EngineKnowledge {
  IndexView view;
  std::vector<BlockId> pending_ids;
  BlockPtr recent_block;
  /// The node may lack a header that its peers have.
  bool is_catching_up = false;
};

EngineKnowledge query_knowledge(NodeRuntime& runtime, const BlockSelector& selector) {
  EngineKnowledge knowledge;
  runtime.call_engine([&](Engine& engine, TimePoint now) {
    const BlockId* block_id = std::get_if<BlockId>(&selector);
    const EngineStatus status = engine.get_status(now);
    knowledge = {engine.get_block_index().get_view(), engine.list_pending_ids(selector),
                 block_id != nullptr ? engine.find_recent_block(*block_id) : nullptr,
                 status.is_catching_up || !status.has_all_headers};
  });
  return knowledge;
}

/// Returns those saved headers whose blocks the node neither holds nor refuses.
std::vector<SignedHeader> select_pending_headers(NodeRuntime& runtime,
                                                 std::vector<SignedHeader> headers,
                                                 std::span<const HeldBlock> held_blocks = {}) {
  for (const HeldBlock& block : held_blocks) {
    std::erase_if(headers, [&](const SignedHeader& header) {
      return header.block_id == block.signed_header.block_id;
    });
  }
  if (headers.empty()) return headers;
  runtime.call_engine([&](Engine& engine, TimePoint) {
    std::erase_if(headers,
                  [&](const SignedHeader& header) { return !engine.is_block_expected(header); });
  });
  return headers;
}

}  // namespace

Relay::Relay(const RelayConfig& config) : Relay(config, {}) {}

Relay::Relay(const RelayConfig& config, const NodeExtensions& extensions)
    : runtime_(std::make_unique<NodeRuntime>(config, extensions)) {
  // Recovery adds only kHeld events, but the ledger may have seen those blocks delivered.
  try {
    runtime_->wait_for_write(&Engine::await_due_deliveries);
  } catch (const StorageError&) {
    // The node must start on a full disk. The engine reports the error and repeats the commit.
  }
}

Relay::~Relay() = default;

SignedHeader Relay::complete_header(const Header& header) {
  return call_with_lookups(runtime_->get_store(), [&](const IndexLookups& lookups) {
    return query_engine(*runtime_,
                        [&](Engine& engine) { return engine.complete_header(header, lookups); });
  });
}

bool Relay::has_stream_key(const PublicKey& stream_key) {
  return query_engine(*runtime_, [&](Engine& engine) { return engine.has_stream_key(stream_key); });
}

std::unique_ptr<Publication> Relay::prepare_publication(const BlockId& parent_id) {
  return std::make_unique<Publication>(*runtime_, parent_id);
}

PublishResult Relay::publish_block(const BlockPtr& block) {
  const BlockId block_id =
      parse_signed_header(serialize_header(block->header), block->signature).block_id;
  if (block->block_id != block_id) {
    throw InputError(fmt::format("block_id={} is not the header's hash, {}",
                                 to_hex(block->block_id), to_hex(block_id)));
  }
  check_body_matches_header(block->body, block->header);
  const PublishResult result = submit_published_block(*runtime_, block);
  if (result.is_new || !detect_damage(*this, *block)) return result;
  return submit_published_block(*runtime_, block);
}

void Relay::set_head(const BlockId& head_id, const std::optional<BlockId>& finalized_id,
                     ChainState* state) {
  apply_decision(*runtime_, state, &Engine::set_head, head_id, finalized_id);
}

void Relay::reject_block(const BlockId& block_id, ChainState* state) {
  apply_decision(*runtime_, state, &Engine::reject_block, block_id);
}

void Relay::undo_rejection(const BlockId& block_id, ChainState* state) {
  apply_decision(*runtime_, state, &Engine::undo_rejection, block_id);
}

void Relay::undo_prune(std::uint64_t from_height, ChainState* state) {
  apply_decision(*runtime_, state, &Engine::lower_prune_height, from_height);
}

void Relay::prune_blocks(std::uint64_t below_height, ChainState* state) {
  apply_decision(*runtime_, state, &Engine::prune_blocks, below_height);
}

void Relay::set_producers(const std::vector<Producer>& producers) {
  runtime_->set_producers(producers);
}

EngineStatus Relay::get_status() { return runtime_->get_status(); }

ProducerSet Relay::change_producers(const ProducerChange& change) {
  return runtime_->change_producers(change);
}

ProducerSet Relay::get_producer_set() { return runtime_->get_producer_set(); }

DraftId Relay::create_draft(std::uint64_t height,
                            const std::optional<DraftAuthorization>& authorization) {
  DraftId draft_id{};
  runtime_->call_engine([&](Engine& engine, TimePoint now) {
    draft_id = engine.create_draft(now, height, authorization);
  });
  return draft_id;
}

std::size_t Relay::append_to_draft(const DraftId& draft_id, std::size_t first_index,
                                   BlockBody body) {
  const BodyPtr shared_body = std::make_shared<BlockBody>(std::move(body));
  std::size_t transaction_count = 0;
  runtime_->call_engine([&](Engine& engine, TimePoint now) {
    transaction_count = engine.append_to_draft(now, draft_id, first_index, shared_body);
  });
  return transaction_count;
}

void Relay::delete_draft(const DraftId& draft_id) {
  runtime_->call_engine([&](Engine& engine, TimePoint now) { engine.delete_draft(now, draft_id); });
}

TransactionSequence Relay::get_draft(const DraftId& draft_id) {
  return query_engine(*runtime_, [&](Engine& engine) { return engine.get_draft(draft_id); });
}

TransactionSequence Relay::read_draft(const DraftId& draft_id) {
  return query_engine(*runtime_, [&](Engine& engine) { return engine.read_draft(draft_id); });
}

HeldBlock Relay::get_block(const BlockId& block_id) {
  using enum BlockUnavailableError::Reason;
  const auto [view, pending_ids, recent_block, is_catching_up] =
      query_knowledge(*runtime_, block_id);
  const auto make_error = [&](BlockUnavailableError::Reason reason, std::string_view text) {
    return BlockUnavailableError(reason, fmt::format("block_id={} is {}", to_hex(block_id), text));
  };
  const std::optional<IndexedBlock> indexed_block = runtime_->get_store().find_block(block_id);
  const Availability availability =
      indexed_block ? indexed_block->availability : Availability::kAbsent;
  if (availability == Availability::kRejected) throw make_error(kRejected, "rejected");
  const auto state =
      availability != Availability::kAbsent ? view.get_state(*indexed_block) : std::nullopt;
  if (!state) {
    const std::optional<SignedHeader> header = runtime_->get_store().find_header(block_id);
    if (!pending_ids.empty() || (header && !select_pending_headers(*runtime_, {*header}).empty()))
      throw make_error(kPending, "announced, but not held yet");
  }
  if (!state && is_catching_up) throw make_error(kCatchingUp, "not held; the node is catching up");
  if (!state) throw make_error(kUnknown, "not held");
  if (!indexed_block->signed_header) throw make_error(kPruned, "pruned");
  return {*indexed_block->signed_header, *state, recent_block};
}

HeldBlock Relay::wait_for_block(const BlockId& block_id, Duration timeout,
                                const std::function<bool()>& is_cancelled) {
  // A block that returns after an undo has no new event, so the wait also repeats the query.
  constexpr Duration kQueryInterval = 1s, kPollInterval = 100ms;
  using enum BlockUnavailableError::Reason;
  if (timeout <= 0s) return get_block(block_id);
  const TimePoint start_time = std::chrono::steady_clock::now();
  const auto get_elapsed_time = [&] { return std::chrono::steady_clock::now() - start_time; };
  EventNotifier::Subscription subscription(runtime_->get_event_notifier());
  while (true) {
    subscription.clear_notification();
    try {
      return get_block(block_id);
    } catch (const BlockUnavailableError& error) {
      if (error.reason == kPruned || error.reason == kRejected || get_elapsed_time() >= timeout)
        throw;
      const Duration query_time = std::min(timeout, get_elapsed_time() + kQueryInterval);
      pollfd request{subscription.get_descriptor(), POLLIN};
      for (Duration delay; (delay = query_time - get_elapsed_time()) > 0s && !request.revents;) {
        if (is_cancelled && is_cancelled()) {
          if (error.reason != kUnknown) throw;
          // kUnknown would claim that the block did not arrive within the timeout.
          throw BlockUnavailableError(kCatchingUp, "the wait for the block ended early");
        }
        poll(&request, 1,
             std::chrono::ceil<std::chrono::milliseconds>(std::min(delay, kPollInterval)).count());
      }
    }
  }
}

BlockList Relay::list_blocks(std::uint64_t height) {
  const EngineKnowledge knowledge = query_knowledge(*runtime_, height);
  DiskBlockStore& store = runtime_->get_store();
  BlockList list{to_held_blocks(knowledge.view, store.find_blocks_at_height(height))};
  if (list.blocks.empty() && knowledge.is_catching_up) {
    throw BlockUnavailableError(
        BlockUnavailableError::Reason::kCatchingUp,
        fmt::format("no block is held at height={}; the node is catching up", height));
  }
  std::set<BlockId> pending_ids(knowledge.pending_ids.begin(), knowledge.pending_ids.end());
  for (const HeldBlock& block : list.blocks) pending_ids.erase(block.signed_header.block_id);
  for (const SignedHeader& header :
       select_pending_headers(*runtime_, store.find_headers_at_height(height), list.blocks))
    pending_ids.insert(header.block_id);
  list.pending_ids.assign(pending_ids.begin(), pending_ids.end());
  return list;
}

std::vector<SignedHeader> Relay::list_pending_headers(std::uint64_t height) {
  const IndexView view = query_knowledge(*runtime_, height).view;
  DiskBlockStore& store = runtime_->get_store();
  return select_pending_headers(*runtime_, store.find_headers_at_height(height),
                                to_held_blocks(view, store.find_blocks_at_height(height)));
}

SideBlockPage Relay::list_side_blocks(std::uint64_t cursor, std::size_t max_count) {
  check_range("max_count", max_count, 1, INT32_MAX);
  const std::vector<IndexedBlock> blocks = runtime_->get_store().find_side_blocks(
      check_range("cursor", cursor, 0, INT64_MAX), max_count);
  const IndexView view =
      query_engine(*runtime_, [](Engine& engine) { return engine.get_block_index().get_view(); });
  SideBlockPage page{to_held_blocks(view, blocks)};
  if (blocks.size() == max_count) page.next_cursor = blocks.back().held_sequence;
  return page;
}

SideBlockPage Relay::list_blocks_by_extra(ByteSpan extra, std::uint64_t cursor,
                                          std::size_t max_count) {
  check_range("extra_length", extra.size(), 0, kMaxExtraBytes);
  check_range("max_count", max_count, 1, INT32_MAX);
  const EngineKnowledge knowledge = query_knowledge(*runtime_, std::uint64_t{0});
  const std::vector<IndexedBlock> blocks = runtime_->get_store().find_blocks_by_extra(
      extra, check_range("cursor", cursor, 0, INT64_MAX), max_count);
  SideBlockPage page{to_held_blocks(knowledge.view, blocks)};
  if (cursor == 0 && page.blocks.empty() && knowledge.is_catching_up) {
    throw BlockUnavailableError(
        BlockUnavailableError::Reason::kCatchingUp,
        fmt::format("no block is held with extra={}; the node is catching up", to_hex(extra)));
  }
  if (page.blocks.size() == max_count) page.next_cursor = blocks.back().held_sequence;
  return page;
}

SharedBytes Relay::read_transaction_list(const BlockId& block_id, std::size_t offset,
                                         std::size_t max_bytes) {
  try {
    return runtime_->get_store().read_transaction_list(block_id, offset, max_bytes);
  } catch (const DamagedBlockError& error) {
    report_damage(block_id, error);
  }
}

std::vector<std::uint32_t> Relay::read_chunk_offsets(const BlockId& block_id) {
  try {
    return runtime_->get_store().read_chunk_offsets(block_id);
  } catch (const DamagedBlockError& error) {
    report_damage(block_id, error);
  }
}

void Relay::report_damage(const BlockId& block_id, const DamagedBlockError& error) {
  // Throws if the cause is a concurrent prune.
  const BlockReference block = get_block_reference(get_block(block_id).signed_header);
  runtime_->call_engine(
      [&](Engine& engine, TimePoint now) { engine.report_damaged_block(now, block); });
  throw BlockUnavailableError(
      BlockUnavailableError::Reason::kDamaged,
      fmt::format("{}; the node is fetching the block again", error.what()));
}

std::unique_ptr<EventReader> Relay::open_event_reader(std::string_view last_event_id,
                                                      std::uint64_t from_height) {
  const std::optional<EventCursor> cursor = EventReader::find_cursor(*runtime_, last_event_id);
  return cursor ? std::make_unique<EventReader>(*runtime_, *cursor, from_height) : nullptr;
}

std::unique_ptr<HintReader> Relay::open_hint_reader() {
  return std::make_unique<HintReader>(runtime_->get_hint_broadcaster());
}

void Relay::add_peer(const PeerAddress& address) {
  runtime_->change_peers([&](Engine& engine, TimePoint now) { engine.add_peer(now, address); });
}

bool Relay::remove_peer(const NodeId& node_id) {
  bool is_removed = false;
  runtime_->change_peers(
      [&](Engine& engine, TimePoint now) { is_removed = engine.remove_peer(now, node_id); });
  return is_removed;
}

std::vector<PeerStatus> Relay::get_connected_peers() {
  return query_engine(*runtime_, &Engine::get_connected_peers);
}

std::vector<PeerAddress> Relay::get_configured_peers() {
  return query_engine(*runtime_, &Engine::get_configured_peers);
}

TransactionPool& Relay::get_pool() { return runtime_->get_pool(); }
const std::string& Relay::get_pool_epoch() const { return runtime_->get_pool_epoch(); }
NodeReport Relay::collect_report() { return runtime_->collect_report(); }
std::uint64_t Relay::get_stored_bytes() { return runtime_->get_store().get_totals().list_bytes; }
const RelayConfig& Relay::get_config() const { return runtime_->get_config(); }
Logger& Relay::get_logger() { return runtime_->get_logger(); }
const NodeId& Relay::get_node_id() const { return runtime_->get_node_id(); }
const PublicKey& Relay::get_stream_key() const { return runtime_->get_stream_key(); }

std::optional<PublicKey> Relay::find_producer_key() const {
  const std::optional<SigningKey>& key = runtime_->get_producer_key();
  return key ? std::optional(key->get_public_key()) : std::nullopt;
}

void Relay::listen_on_tcp() { runtime_->listen_on_tcp(); }

SocketAddress Relay::get_listen_address() const { return runtime_->get_listen_address(); }

}  // namespace blockrelay
