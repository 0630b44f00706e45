#include "fetch/client.h"

#include "propagation/propagation.h"

#include "block/merkle.h"
#include "compact/manifest.h"
#include "fetch/reply_payload.h"

namespace blockrelay {
namespace {

/// The resolution of all client timeouts. The timer runs only while a block is being fetched.
constexpr Duration kProgressCheckInterval = 20ms;

/// Marks the source of unverified transactions. A correct peer can have a false match.
constexpr SourceId kPoolSourceFlag = SourceId{1} << 63;
/// The time for which a peer's pool is not used after it has supplied a false transaction.
constexpr Duration kFalsePoolBackoff = 10min;

/// Throws InputError if the payload is malformed or its chunk roots contradict the header.
void add_payload(TimePoint now, BlockDownload& download, SourceId source_id,
                 const FetchRequest& request, Bytes payload) {
  BlockAssembly& assembly = download.get_assembly();
  const Header& header = download.get_header();
  WireReader reader(payload);
  if (request.kind == RequestKind::kChunkRoots) {
    assembly.add_chunk_roots(now, read_chunk_roots(reader, header));
  } else if (request.kind == RequestKind::kShortIds) {
    const std::size_t count =
        get_chunk_transaction_count(header.transaction_count, request.chunk_index);
    download.add_short_ids(now,
                           {request.chunk_index, read_short_ids(reader, count, kMaxShortIdBits)});
  } else {
    if (request.kind == RequestKind::kPoolTransactions) {
      source_id |= kPoolSourceFlag;
      download.record_pool_reply(request);
    }
    assembly.add_transactions(now, request.chunk_index, source_id,
                              parse_transaction_payload(request, std::move(payload)));
  }
}

}  // namespace

void FetchClient::add_peer(TimePoint now, LinkId link_id) {
  pipelines_.try_emplace(link_id, transport_, link_id, next_source_id_++);
  for (auto& [block_id, block] : blocks_) {
    if (!block.download.is_started() || !is_block_supported(block, link_id)) continue;
    send_interest(block, link_id, InterestLevel::kChunks);
    // Saves the round trip for the peer's held log.
    if (block.download.is_fetching()) block.download.assume_holder(link_id);
  }
  send_requests(now);
}

void FetchClient::remove_peer(TimePoint now, LinkId link_id) {
  if (auto entry = pipelines_.extract(link_id)) entry.mapped().release_claims();
  pool_resume_times_.erase(link_id);
  for (auto& [block_id, block] : blocks_) {
    block.download.remove_source(link_id);
    for (LinkSet* links : {&block.interest_links, &block.header_request_links,
                           &block.header_sent_links, &block.supplier_links}) {
      links->reset(link_id);
    }
  }
  send_requests(now);
}

void FetchClient::add_block(BlockAssembly& assembly) {
  blocks_.try_emplace(assembly.get_header().block_id, BlockEntry{{assembly, config_.seed}});
}

void FetchClient::add_holder(TimePoint now, const BlockId& block_id, LinkId link_id) {
  BlockEntry* block = find_block(block_id);
  if (!block) return;
  if (const auto entry = pipelines_.find(link_id); entry != pipelines_.end())
    entry->second.end_waiting(now, block_id);
  block->download.add_holder(link_id);
  send_requests(now);
}

void FetchClient::start_fetch(TimePoint now, const BlockId& block_id, FetchMode mode) {
  BlockEntry* block = find_block(block_id);
  if (!block || block->download.is_fetching()) return;
  start_download(*block, InterestLevel::kChunks);
  block->download.start_fetch(now, mode);
  send_requests(now);
}

void FetchClient::fetch_from_pools(TimePoint now, const BlockId& block_id, const LinkSet& links) {
  BlockEntry* block = find_block(block_id);
  if (!block || block->download.is_fetching() || (links.none() && !block->download.is_started()))
    return;
  start_download(*block, InterestLevel::kChunksAndMatch);
  std::erase_if(pool_resume_times_, [&](const auto& entry) { return now >= entry.second; });
  for (auto& [link_id, pipeline] : pipelines_) {
    SourceUse use = SourceUse::kLastResort;
    if (links[link_id]) {
      use = accepts_pool_requests(link_id) && !pool_resume_times_.contains(link_id)
                ? SourceUse::kPool
                : SourceUse::kVerifiedChunks;
    }
    block->download.set_source_use(link_id, use);
    if (use != SourceUse::kPool) pipeline.cancel_waiting_requests(block_id);
  }
  block->download.start_pool_fetch();
  send_requests(now);
}

bool FetchClient::accepts_pool_requests(LinkId link_id) const {
  return transport_.get_link_statistics(link_id).wire_version >= kMinPoolRequestWireVersion;
}

void FetchClient::start_download(BlockEntry& block, InterestLevel level) {
  if (block.download.is_started()) return;
  for (const auto& [link_id, pipeline] : pipelines_) {
    if (block.download.is_holder(link_id)) continue;
    send_interest(block, link_id, accepts_pool_requests(link_id) ? level : InterestLevel::kChunks);
  }
  scheduler_.add_download(block.download);
}

void FetchClient::handle_assembly_update(TimePoint now, const BlockId& block_id,
                                         const AssemblyUpdate& update) {
  BlockEntry* block = find_block(block_id);
  if (!block) return;
  for (const std::uint32_t index : update.changed_chunks) block->download.update_chunk(index);
  for (auto& [link_id, pipeline] : pipelines_) {
    pipeline.cancel_requests([&](const OutstandingRequest& outstanding) {
      return outstanding.request.block_id == block_id &&
             !block->download.needs_reply(outstanding.request);
    });
    if (std::ranges::count(update.faulty_sources, pipeline.get_source_id() | kPoolSourceFlag) > 0)
      pool_resume_times_[link_id] = now + kFalsePoolBackoff;
    if (std::ranges::count(update.faulty_sources, pipeline.get_source_id()) > 0) {
      block->download.remove_source(link_id);
      actions_.emplace_back(
          Fetcher::BanPeer{link_id, "fetched transactions contradict block " + to_hex(block_id)});
    } else if (update.block && block->supplier_links[link_id]) {
      actions_.emplace_back(Fetcher::CreditPeer{link_id});
    }
  }
  send_requests(now);
}

void FetchClient::remove_block(TimePoint now, const BlockId& block_id) {
  BlockEntry* block = find_block(block_id);
  if (!block) return;
  for (auto& [link_id, pipeline] : pipelines_) {
    pipeline.cancel_requests([&](const OutstandingRequest& outstanding) {
      return outstanding.request.block_id == block_id;
    });
    if (block->interest_links[link_id]) send_interest(*block, link_id, InterestLevel::kNone);
  }
  scheduler_.remove_download(block->download);
  blocks_.erase(block_id);
  send_requests(now);
}

void FetchClient::handle_reply_part(TimePoint now, LinkId link_id, const FetchReplyPart& part) {
  RequestPipeline& pipeline = pipelines_.at(link_id);
  if (const FetchRequest* request = pipeline.find_request(part.request_id); !request) {
    counters_.duplicate_bytes += part.payload.size();
  } else if (BlockEntry* block = find_block(request->block_id); block && !part.payload.empty()) {
    block->last_progress_time = now;
    relay_header(*block);
  }
  const bool was_stalled = pipeline.is_stalled();
  RequestPipeline::RequestList replies = pipeline.add_reply_part(now, part);
  if (replies.empty()) return;
  for (OutstandingRequest& reply : replies) handle_reply(now, pipeline, reply);
  if (was_stalled && !pipeline.is_stalled()) restore_claims(pipeline);
  send_requests(now);
}

void FetchClient::handle_announcement(TimePoint now, LinkId link_id,
                                      const ChunkAnnouncement& announcement) {
  BlockEntry* block = find_block(announcement.block_id);
  if (!block) return;
  if (announcement.requests_header()) {
    block->header_request_links.set(link_id);
    return;
  }
  BlockDownload& download = block->download;
  if (!download.add_announcement(now, link_id, announcement)) return;
  if (RequestPipeline& pipeline = pipelines_.at(link_id); download.has_pool_data(link_id)) {
    pipeline.end_waiting(now, announcement.block_id);
  } else {
    pipeline.cancel_waiting_requests(announcement.block_id);
  }
  // A sole holder is everybody's bottleneck, so it must not send what this peer can send.
  if (const auto holder = download.find_sole_holder();
      holder && *holder != link_id && download.is_fetching() &&
      !pipelines_.at(link_id).is_stalled() && !download.has_refused(link_id)) {
    pipelines_.at(*holder).cancel_requests([&](const OutstandingRequest& outstanding) {
      return outstanding.claimed_download == &download && outstanding.payload.empty() &&
             outstanding.request.kind == RequestKind::kTransactions &&
             download.can_answer_request(now, link_id, outstanding.request);
    });
  }
  send_requests(now);
}

void FetchClient::handle_timeout(TimePoint now) {
  if (now < check_time_) return;
  check_time_ = kNoDeadline;
  for (auto& [block_id, block] : blocks_) block.download.handle_timeout(now);
  scheduler_.detect_stalls(now);
  send_requests(now);
  scheduler_.balance_requests(now);
  scheduler_.replace_slow_requests(now);
}

TimePoint FetchClient::get_last_progress_time(const BlockId& block_id) const {
  const auto entry = blocks_.find(block_id);
  return entry == blocks_.end() ? kDistantPast : entry->second.last_progress_time;
}

FetchClient::BlockEntry* FetchClient::find_block(const BlockId& block_id) {
  const auto entry = blocks_.find(block_id);
  return entry == blocks_.end() ? nullptr : &entry->second;
}

bool FetchClient::is_block_supported(const BlockEntry& block, LinkId link_id) const {
  return is_header_supported(block.download.get_header(),
                             transport_.get_link_statistics(link_id).wire_version);
}

void FetchClient::send_interest(BlockEntry& block, LinkId link_id, InterestLevel level) {
  block.interest_links.set(link_id);
  const FetchInterest interest{block.download.get_assembly().get_header().block_id, level};
  transport_.send_message(link_id, Channel::kControl, serialize_fetch_message(interest));
}

void FetchClient::relay_header(BlockEntry& block) {
  for (const auto& [link_id, pipeline] : pipelines_) {
    if (!block.header_request_links[link_id] || block.header_sent_links[link_id]) continue;
    if (!is_block_supported(block, link_id)) continue;
    transport_.send_message(link_id, Channel::kControl,
                            serialize_fetch_message(block.download.get_assembly().get_header()));
  }
  block.header_sent_links = block.header_request_links;
}

void FetchClient::handle_reply(TimePoint now, const RequestPipeline& pipeline,
                               OutstandingRequest& reply) {
  const FetchRequest& request = reply.request;
  BlockEntry* block = find_block(request.block_id);
  if (!block || !block->download.needs_reply(request)) {
    counters_.duplicate_bytes += reply.payload.size();
    return;
  }
  BlockDownload& download = block->download;
  if (reply.payload.empty()) return download.handle_refusal(now, pipeline.get_link_id(), request);
  if (request.kind == RequestKind::kTransactions) block->supplier_links.set(pipeline.get_link_id());
  add_payload(now, download, pipeline.get_source_id(), request, std::move(reply.payload));
  download.update_chunk(request.chunk_index);
}

void FetchClient::restore_claims(RequestPipeline& pipeline) {
  for (OutstandingRequest& outstanding : pipeline.get_requests()) {
    BlockEntry* block = find_block(outstanding.request.block_id);
    if (block && block->download.claim_request(outstanding.request)) {
      outstanding.claimed_download = &block->download;
    }
  }
  pipeline.cancel_requests(
      [](const OutstandingRequest& outstanding) { return !outstanding.claimed_download; });
}

void FetchClient::send_requests(TimePoint now) {
  scheduler_.send_requests(now);
  if (scheduler_.has_downloads()) check_time_ = std::min(check_time_, now + kProgressCheckInterval);
}

}  // namespace blockrelay
