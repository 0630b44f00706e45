#include "tests/fetch/harness/fetch_network.h"

#include "tests/support/packets.h"

namespace blockrelay {
namespace {

constexpr Duration kJobDuration = 1ms;

}  // namespace

FetchNode::FetchNode(FetchNetwork& network, LinkId node_index, const FetchConfig& config)
    : fetcher(config, *this, *transport, *this), network_(network), node_index_(node_index) {
  transport->set_listener(*this);
}

BlockAssembly& FetchNode::add_block(const SignedHeader& header) {
  const BlockId block_id = header.block_id;
  std::unique_ptr<BlockAssembly>& assembly = assemblies[block_id];
  if (assembly) return *assembly;
  const auto handle_update = [this, block_id](TimePoint now, const AssemblyUpdate& update) {
    if (update.block) cached_blocks[block_id] = update.block;
    fetcher.handle_assembly_update(now, block_id, update);
    if (!update.block) return;
    fetcher.remove_block(now, block_id);
    assemblies.erase(block_id);
  };
  assembly = create_block_assembly(header, {this, [this] { return pool; }, handle_update});
  fetcher.add_block(network_.get_time(), *assembly);
  return *assembly;
}

void FetchNode::fetch_block(const SignedHeader& header, FetchMode mode) {
  add_block(header);
  for (const LinkId link_id : peers) {
    FetchNode& peer = network_.get_node(link_id);
    if (peer.find_cached_block(header.block_id) || peer.may_have_block(header.block_id)) {
      fetcher.add_holder(network_.get_time(), header.block_id, link_id);
    }
  }
  fetcher.start_fetch(network_.get_time(), header.block_id, mode);
}

bool FetchNode::has_block(const Block& block) const {
  const auto entry = cached_blocks.find(block.block_id);
  return entry != cached_blocks.end() &&
         std::ranges::equal(entry->second->body.get_list(), block.body.get_list());
}

void FetchNode::poll_output() {
  const TimePoint now = network_.get_time();
  if (fetcher.get_next_deadline() <= now) fetcher.handle_timeout(now);
  while (const auto action = fetcher.poll_action()) {
    std::visit([this](const auto& alternative) { run_action(alternative); }, *action);
  }
  for (OutgoingPacket& packet : poll_packets(now, *transport)) {
    network_.send_packet(node_index_, packet);
  }
  const TimePoint deadline = std::min(fetcher.get_next_deadline(), transport->get_next_deadline());
  if (timer_time_ <= now || deadline < timer_time_) {
    timer_time_ = std::max(deadline, now + 1us);
    network_.schedule_event(timer_time_, node_index_, [] {});
  }
}

BlockPtr FetchNode::find_cached_block(const BlockId& block_id) const {
  const auto entry = cached_blocks.find(block_id);
  return entry == cached_blocks.end() ? nullptr : entry->second;
}

void FetchNode::run_action(const Fetcher::RelayedHeader& relayed) {
  ++relayed_header_count;
  if (!may_have_block(relayed.header.block_id)) fetch_block(relayed.header);
}

void FetchNode::run_action(const Fetcher::BanPeer& ban) {
  ban_peer(network_.get_time(), ban.link_id, ban.reason);
}

void FetchNode::run_action(const Fetcher::ReadChunkRoots& read) {
  const BlockPtr block = stored_blocks.at(read.block_id);
  submit_job({JobKind::kReadBlock, 0, [] {},
              [=, this](TimePoint now) {
                fetcher.handle_chunk_roots_read(now, read, block->body.chunk_roots);
              }});
}

void FetchNode::run_action(const Fetcher::ReadChunk& read) {
  const auto& [block_id, chunk_index] = read;
  ++disk_read_count;
  const BlockBody& body = stored_blocks.at(block_id)->body;
  const auto find_chunk_start = [&](std::size_t index) {
    return body.buffer.data() +
           body.offsets[std::min(index * kChunkTransactionCount, body.get_transaction_count())];
  };
  const Bytes chunk_list(find_chunk_start(chunk_index), find_chunk_start(chunk_index + 1));
  submit_job({JobKind::kReadBlock, 0, [] {},
              [=, this](TimePoint now) { fetcher.handle_chunk_read(now, read, chunk_list); }});
}

void FetchNode::ban_peer(TimePoint now, LinkId link_id, std::string_view) {
  if (!banned_peers.insert(link_id).second) return;
  network_.schedule_event(now, node_index_, [this, now, link_id] {
    peers.erase(link_id);
    transport->remove_link(link_id);
    fetcher.remove_peer(now, link_id);
  });
}

void FetchNode::handle_message(TimePoint now, LinkId link_id, ByteSpan message) {
  Bytes bytes(message.begin(), message.end());
  const auto& alter_message = network_.get_node(link_id).alter_data_message;
  if (alter_message && is_fetch_data_message(bytes)) alter_message(bytes);
  try {
    if (!bytes.empty()) fetcher.handle_message(now, link_id, bytes);
  } catch (const InputError& error) {
    ban_peer(now, link_id, error.what());
  }
}

void FetchNode::submit_job(Job job) {
  match_count += job.kind == JobKind::kMatchPool;
  network_.schedule_event(network_.get_time() + kJobDuration, node_index_, [this, job] {
    job.run();
    job.complete(network_.get_time());
  });
}

}  // namespace blockrelay
