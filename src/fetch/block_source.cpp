#include "fetch/block_source.h"

#include "block/merkle.h"

namespace blockrelay {
namespace {

/// The fixed work of a request. Trades the rate of small replies (12,000 per second and
/// peer) against the network thread's time.
constexpr std::size_t kFixedWorkBytes = 16 << 10;

ReplyPayload build_chunk_roots_payload(std::span<const Hash> chunk_roots) {
  Bytes bytes;
  for (const Hash& chunk_root : chunk_roots) WireWriter(bytes).write_bytes(chunk_root);
  return ReplyPayload(std::move(bytes));
}

}  // namespace

std::optional<ReplyPayload> BlockSource::load_payload(TimePoint now, LinkId link_id,
                                                      const FetchRequest& request,
                                                      std::shared_ptr<DiskRead>& disk_read) {
  if (!budget_.may_work(now, link_id)) return std::nullopt;
  if (!disk_read) {
    std::optional<ReplyPayload> payload = load_from_memory(request);
    if (!payload) disk_read = find_or_start_read(link_id, request);
    if (payload || disk_read) {
      budget_.charge_work(now, link_id,
                          kFixedWorkBytes + (payload ? payload->get_copied_bytes() : 0));
    }
    if (!disk_read) return payload;
  }
  if (!disk_read->is_complete) return std::nullopt;
  if (request.kind == RequestKind::kChunkRoots) {
    budget_.charge_work(now, link_id, disk_read->chunk_roots.size() * sizeof(Hash));
    return build_chunk_roots_payload(disk_read->chunk_roots);
  }
  const ChunkContents& chunk = disk_read->chunk;
  if (request.kind == RequestKind::kShortIds && chunk.ids.size() < chunk.transactions.size()) {
    if (disk_read->transaction_ids.empty()) {
      budget_.charge_work(now, link_id, chunk.get_byte_count());
      start_hash_job(disk_read);
    }
    return std::nullopt;
  }
  return build_chunk_payload(request, chunk);
}

bool BlockSource::can_answer_pool_request(const BlockId& block_id) const {
  const auto entry = context_.assemblies.find(block_id);
  return (entry != context_.assemblies.end() && has_pool_match(*entry->second)) ||
         context_.blocks.find_cached_block(block_id);
}

void BlockSource::handle_read_result(TimePoint now, const ReadKey& key, DiskRead result) {
  const auto entry = running_reads_.extract(key);
  BLOCKRELAY_CHECK(!entry.empty());
  const auto& [read, owner] = entry.mapped();
  result.chunk_bytes = result.chunk.get_byte_count();
  budget_.finish_read(now, owner, result.chunk_bytes + result.chunk_roots.size() * sizeof(Hash));
  *read = std::move(result);
  read->is_complete = true;
}

std::optional<ReplyPayload> BlockSource::load_from_memory(const FetchRequest& request) const {
  const bool is_for_roots = request.kind == RequestKind::kChunkRoots;
  if (const BlockPtr block = context_.blocks.find_cached_block(request.block_id)) {
    if (is_for_roots) return build_chunk_roots_payload(block->body.chunk_roots);
    if (request.chunk_index >= block->body.chunk_roots.size()) return ReplyPayload();
    return build_chunk_payload(request, get_block_chunk(block, request.chunk_index));
  }
  if (const auto entry = context_.assemblies.find(request.block_id);
      entry != context_.assemblies.end()) {
    const BlockAssembly& assembly = *entry->second;
    if (is_for_roots) return build_chunk_roots_payload(assembly.get_chunk_roots());
    if (request.chunk_index >= get_chunk_count(assembly.get_header().header.transaction_count)) {
      return ReplyPayload();
    }
    return build_chunk_payload(request, assembly.get_chunk_contents(request.chunk_index));
  }
  if (!context_.blocks.may_have_block(request.block_id)) return ReplyPayload();
  if (request.kind != RequestKind::kShortIds) return std::nullopt;
  const std::span<const Hash> ids = context_.blocks.find_transaction_ids(request.block_id);
  if (request.chunk_index >= get_chunk_count(ids.size())) return std::nullopt;
  return build_chunk_payload(
      request, {.ids = ids.subspan(request.chunk_index * kChunkTransactionCount,
                                   get_chunk_transaction_count(ids.size(), request.chunk_index)),
                .is_verified = true});
}

std::shared_ptr<DiskRead> BlockSource::find_or_start_read(LinkId link_id,
                                                          const FetchRequest& request) {
  ReadKey key{request.block_id, request.chunk_index};
  if (request.kind == RequestKind::kChunkRoots) key.second.reset();
  if (const auto entry = reads_.find(key); entry != reads_.end()) {
    if (auto read = entry->second.lock()) return read;
  }
  const auto owner = budget_.start_read(link_id);
  if (!owner) return nullptr;

  std::erase_if(reads_, [](const auto& entry) { return entry.second.expired(); });
  auto read = std::make_shared<DiskRead>();
  reads_[key] = read;
  running_reads_[key] = {read, *owner};
  if (key.second) {
    context_.actions.emplace_back(Fetcher::ReadChunk{request.block_id, request.chunk_index});
  } else {
    context_.actions.emplace_back(Fetcher::ReadChunkRoots{request.block_id});
  }
  return read;
}

void BlockSource::start_hash_job(const std::shared_ptr<DiskRead>& read) {
  read->transaction_ids.resize(read->chunk.transactions.size());
  const auto is_hashed = std::make_shared<bool>(false);
  const auto hash_transactions = [read, is_hashed] {
    try {
      compute_transaction_ids(read->chunk.transactions, read->transaction_ids);
      *is_hashed = true;
    } catch (const std::bad_alloc&) {
      *is_hashed = false;
    }
  };
  const auto publish_ids = [read, is_hashed](TimePoint) {
    read->chunk.ids = read->transaction_ids;
    if (!*is_hashed) read->chunk = {};  // Its requests are refused.
  };
  context_.job_runner.submit_job(
      {JobKind::kVerifyChunks, read->chunk.get_byte_count(), hash_transactions, publish_ids});
}

}  // namespace blockrelay
