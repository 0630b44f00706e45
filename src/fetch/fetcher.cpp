#include "fetch/fetcher.h"

#include "fetch/announcer.h"
#include "fetch/client.h"
#include "fetch/server.h"

namespace blockrelay {

struct Fetcher::State {
  State(const FetchConfig& config, FetchContext shared_context)
      : context(std::move(shared_context)), client(config, context) {}

  void handle_message(TimePoint now, LinkId link_id, const FetchRequest& request) {
    server.handle_request(now, link_id, request);
  }
  void handle_message(TimePoint now, LinkId link_id, const FetchCancellation& cancellation) {
    server.handle_cancellation(now, link_id, cancellation);
  }
  void handle_message(TimePoint now, LinkId link_id, const FetchReplyPart& part) {
    client.handle_reply_part(now, link_id, part);
  }
  void handle_message(TimePoint now, LinkId link_id, const FetchRefusal& refusal) {
    client.handle_reply_part(now, link_id, {.request_id = refusal.request_id, .is_last = true});
  }
  void handle_message(TimePoint, LinkId link_id, const FetchInterest& interest) {
    announcer.handle_interest(link_id, interest);
  }
  void handle_message(TimePoint now, LinkId link_id, const ChunkAnnouncement& announcement) {
    client.handle_announcement(now, link_id, announcement);
  }
  void handle_message(TimePoint, LinkId link_id, const SignedHeader& header) {
    context.actions.emplace_back(RelayedHeader{link_id, header});
  }

  FetchContext context;
  FetchClient client;
  FetchServer server{context};
  ChunkAnnouncer announcer{context};
};

Fetcher::Fetcher(const FetchConfig& config, const BlockLookup& blocks, Transport& transport,
                 JobRunner& job_runner)
    : state_(std::make_unique<State>(config, FetchContext{blocks, transport, job_runner})) {}

Fetcher::~Fetcher() = default;

void Fetcher::add_peer(TimePoint now, LinkId link_id, std::uint64_t network_group) {
  state_->server.add_peer(now, link_id, network_group);
  state_->client.add_peer(now, link_id);
}

void Fetcher::remove_peer(TimePoint now, LinkId link_id) {
  state_->server.remove_peer(link_id);
  state_->announcer.remove_peer(link_id);
  state_->client.remove_peer(now, link_id);
}

void Fetcher::add_block(TimePoint, BlockAssembly& assembly) {
  state_->context.assemblies.emplace(assembly.get_header().block_id, &assembly);
  state_->client.add_block(assembly);
}

void Fetcher::add_holder(TimePoint now, const BlockId& block_id, LinkId link_id) {
  state_->client.add_holder(now, block_id, link_id);
}

void Fetcher::start_fetch(TimePoint now, const BlockId& block_id, FetchMode mode) {
  state_->client.start_fetch(now, block_id, mode);
}

void Fetcher::fetch_from_pools(TimePoint now, const BlockId& block_id, const LinkSet& links) {
  state_->client.fetch_from_pools(now, block_id, links);
}

void Fetcher::set_tip_height(std::uint64_t height) { state_->client.set_tip_height(height); }

void Fetcher::handle_assembly_update(TimePoint now, const BlockId& block_id,
                                     const AssemblyUpdate& update) {
  const auto entry = state_->context.assemblies.find(block_id);
  if (entry == state_->context.assemblies.end()) return;
  state_->announcer.handle_assembly_update(*entry->second, update);
  state_->server.handle_new_data();
  state_->client.handle_assembly_update(now, block_id, update);
}

void Fetcher::announce_block(const BlockId& block_id) {
  state_->announcer.announce_block(block_id);
  state_->server.handle_new_data();
}

void Fetcher::remove_block(TimePoint now, const BlockId& block_id) {
  state_->client.remove_block(now, block_id);
  state_->context.assemblies.erase(block_id);
}

void Fetcher::handle_message(TimePoint now, LinkId link_id, ByteSpan message) {
  state_->context.counters.received_bytes += message.size();
  std::visit([&](const auto& parsed) { state_->handle_message(now, link_id, parsed); },
             parse_fetch_message(message));
}

void Fetcher::handle_chunk_roots_read(TimePoint now, const ReadChunkRoots& read,
                                      std::vector<Hash> chunk_roots) {
  state_->server.handle_read_result(now, {read.block_id, std::nullopt},
                                    {.chunk_roots = std::move(chunk_roots)});
}

void Fetcher::handle_chunk_read(TimePoint now, const ReadChunk& read, Bytes chunk_list) {
  state_->server.handle_read_result(
      now, {read.block_id, read.chunk_index},
      {.chunk = parse_verified_chunk(share_bytes(std::move(chunk_list)))});
}

std::optional<Fetcher::Action> Fetcher::poll_action() {
  std::deque<Action>& actions = state_->context.actions;
  if (actions.empty()) return std::nullopt;
  Action action = std::move(actions.front());
  actions.pop_front();
  return action;
}

void Fetcher::handle_timeout(TimePoint now) {
  state_->client.handle_timeout(now);
  state_->server.handle_timeout(now);
}

TimePoint Fetcher::get_next_deadline() const {
  return std::min(state_->client.get_next_deadline(), state_->server.get_next_deadline());
}

TimePoint Fetcher::get_last_progress_time(const BlockId& block_id) const {
  return state_->client.get_last_progress_time(block_id);
}

const FetchCounters& Fetcher::get_counters() const { return state_->context.counters; }

}  // namespace blockrelay
