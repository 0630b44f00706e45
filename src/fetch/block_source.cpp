#include "fetch/block_source.h"

#include "block/merkle.h"
#include "compact/short_id.h"

namespace blockrelay {
namespace {

/// Bounds the delay that peers can cause to the node's own disk writes.
constexpr std::size_t kMaxRunningReadCount = 16;
/// A chunk from disk has no cached IDs. Hashing this much takes the event loop about 0.2 ms.
constexpr std::size_t kMaxInlineHashBytes = 256 << 10;

ReplyPayload build_chunk_roots_payload(std::span<const Hash> chunk_roots) {
  Bytes bytes;
  for (const Hash& chunk_root : chunk_roots) WireWriter(bytes).write_bytes(chunk_root);
  return ReplyPayload(std::move(bytes));
}

ReplyPayload build_short_id_payload(const BlockId& block_id, const ChunkContents& chunk) {
  std::vector<Hash> ids(chunk.ids.begin(), chunk.ids.end());
  if (ids.empty() && chunk.get_byte_count() <= kMaxInlineHashBytes) {
    ids.resize(chunk.transactions.size());
    compute_transaction_ids(chunk.transactions, ids);
  }
  return ReplyPayload(pack_short_ids(compute_short_ids({block_id}, ids), kMaxShortIdBits));
}

ReplyPayload build_chunk_payload(const FetchRequest& request, const ChunkContents& chunk) {
  if (!chunk.is_verified) return {};
  if (request.kind == RequestKind::kShortIds)
    return build_short_id_payload(request.block_id, chunk);
  return {chunk, request.mask};
}

}  // namespace

BlockSource::BlockSource(FetchHost& host, const AssemblyMap& assemblies,
                         std::function<void(TimePoint now)> read_listener)
    : host_(host), assemblies_(assemblies), read_listener_(std::move(read_listener)) {}

std::optional<ReplyPayload> BlockSource::load_payload(const FetchRequest& request,
                                                      std::shared_ptr<DiskRead>& disk_read) {
  const bool is_for_roots = request.kind == RequestKind::kChunkRoots;
  if (const BlockPtr block = host_.find_cached_block(request.block_id)) {
    if (is_for_roots) return build_chunk_roots_payload(block->body.chunk_roots);
    if (request.chunk_index >= block->body.chunk_roots.size()) return ReplyPayload();
    return build_chunk_payload(request, get_block_chunk(block, request.chunk_index));
  }
  if (const auto entry = assemblies_.find(request.block_id); entry != assemblies_.end()) {
    const BlockAssembly& assembly = *entry->second;
    if (is_for_roots) return build_chunk_roots_payload(assembly.get_chunk_roots());
    if (request.chunk_index >= get_chunk_count(assembly.get_header().header.transaction_count)) {
      return ReplyPayload();
    }
    return build_chunk_payload(request, assembly.get_chunk_contents(request.chunk_index));
  }
  if (!host_.may_have_block(request.block_id)) return ReplyPayload();
  if (!disk_read) disk_read = find_or_start_read(request);
  if (!disk_read || !disk_read->is_complete) return std::nullopt;
  if (is_for_roots) return build_chunk_roots_payload(disk_read->chunk_roots);
  return build_chunk_payload(request, disk_read->chunk);
}

std::shared_ptr<DiskRead> BlockSource::find_or_start_read(const FetchRequest& request) {
  ReadKey key{request.block_id, request.chunk_index};
  if (request.kind == RequestKind::kChunkRoots) key.second.reset();
  std::erase_if(reads_, [](const auto& entry) { return entry.second.expired(); });
  if (const auto entry = reads_.find(key); entry != reads_.end()) return entry->second.lock();
  if (running_read_count_ >= kMaxRunningReadCount) return nullptr;

  auto read = std::make_shared<DiskRead>();
  reads_[key] = read;
  ++running_read_count_;
  const auto finish_read = [this, read](TimePoint now, DiskRead result) {
    *read = std::move(result);
    read->is_complete = true;
    --running_read_count_;
    read_listener_(now);
  };
  if (key.second) {
    host_.read_chunk(key.first, *key.second, [finish_read](TimePoint now, Bytes chunk_list) {
      finish_read(now, {.chunk = parse_verified_chunk(share_bytes(std::move(chunk_list)))});
    });
  } else {
    host_.read_chunk_roots(key.first, [finish_read](TimePoint now, std::vector<Hash> chunk_roots) {
      finish_read(now, {.chunk_roots = std::move(chunk_roots)});
    });
  }
  return read;
}

}  // namespace blockrelay
