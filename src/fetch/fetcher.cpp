#include "fetch/fetcher.h"

#include "fetch/announcer.h"
#include "fetch/client.h"
#include "fetch/server.h"

namespace blockrelay {

struct Fetcher::State {
  State(const FetchConfig& config, FetchHost& fetch_host, Transport& transport)
      : host(fetch_host),
        client(config, host, transport, counters),
        server(host, transport, assemblies, counters),
        announcer(host, transport, assemblies) {}

  void handle_message(TimePoint now, LinkId link_id, const FetchRequest& request) {
    server.handle_request(now, link_id, request);
  }
  void handle_message(TimePoint, LinkId link_id, const FetchCancellation& cancellation) {
    server.handle_cancellation(link_id, cancellation);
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
  void handle_message(TimePoint now, LinkId link_id, const SignedHeader& header) {
    host.handle_relayed_header(now, link_id, header);
  }

  FetchHost& host;
  FetchCounters counters;
  AssemblyMap assemblies;
  FetchClient client;
  FetchServer server;
  ChunkAnnouncer announcer;
};

Fetcher::Fetcher(const FetchConfig& config, FetchHost& host, Transport& transport)
    : state_(std::make_unique<State>(config, host, transport)) {}

Fetcher::~Fetcher() = default;

void Fetcher::add_peer(TimePoint now, LinkId link_id) { state_->client.add_peer(now, link_id); }

void Fetcher::remove_peer(TimePoint now, LinkId link_id) {
  state_->server.remove_peer(link_id);
  state_->announcer.remove_peer(link_id);
  state_->client.remove_peer(now, link_id);
}

void Fetcher::add_block(TimePoint, BlockAssembly& assembly) {
  state_->assemblies.emplace(assembly.get_header().block_id, &assembly);
  state_->client.add_block(assembly);
}

void Fetcher::add_holder(TimePoint now, const BlockId& block_id, LinkId link_id) {
  state_->client.add_holder(now, block_id, link_id);
}

void Fetcher::start_fetch(TimePoint now, const BlockId& block_id, FetchPriority priority) {
  state_->client.start_fetch(now, block_id, priority);
}

void Fetcher::handle_assembly_update(TimePoint now, const BlockId& block_id,
                                     const AssemblyUpdate& update) {
  const auto entry = state_->assemblies.find(block_id);
  if (entry == state_->assemblies.end()) return;
  state_->announcer.handle_assembly_update(*entry->second, update);
  state_->client.handle_assembly_update(now, block_id, update);
}

void Fetcher::remove_block(TimePoint now, const BlockId& block_id) {
  state_->client.remove_block(now, block_id);
  state_->assemblies.erase(block_id);
}

void Fetcher::handle_message(TimePoint now, LinkId link_id, ByteSpan message) {
  state_->counters.received_bytes += message.size();
  std::visit([&](const auto& parsed) { state_->handle_message(now, link_id, parsed); },
             parse_fetch_message(message));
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

const FetchCounters& Fetcher::get_counters() const { return state_->counters; }

}  // namespace blockrelay
