#include "compact/block_gatherer.h"

#include <atomic>

#include "base/parallel.h"

namespace blockrelay {
namespace {

constexpr std::size_t kCacheLineBytes = 64;
/// In transactions; covers the latency of main memory.
constexpr std::size_t kPrefetchDistance = 12;
/// The hardware prefetcher continues a longer transaction.
constexpr std::size_t kMaxPrefetchBytes = 8 * kCacheLineBytes;
/// About one huge page of a nominal block, so that threads seldom fault on the same page.
constexpr std::size_t kChunksPerGatherTask = 40;

/// Without inlining, GCC finds no side effect in this function and removes the call.
[[gnu::always_inline]] inline void prefetch_transaction(ByteSpan transaction) {
  const std::size_t byte_count = std::min(transaction.size(), kMaxPrefetchBytes);
  for (std::size_t offset = 0; offset < byte_count; offset += kCacheLineBytes) {
    __builtin_prefetch(transaction.data() + offset);
  }
  __builtin_prefetch(transaction.data() + byte_count);
}

}  // namespace

BlockGatherer::BlockGatherer(const PartialBlock& partial_block,
                             std::span<const std::uint32_t> lengths)
    : partial_block_(&partial_block),
      block_(std::make_shared<Block>(Block{partial_block.get_header()})),
      gathered_masks_(partial_block.get_chunks().size()) {
  BlockBody& body = block_->body;
  body.offsets.resize(lengths.size() + 1);
  for (std::size_t index = 0; index < lengths.size(); ++index) {
    body.offsets[index + 1] = body.offsets[index] + kLengthPrefixBytes + lengths[index];
  }
}

bool BlockGatherer::gather_transactions() {
  BlockBody& body = block_->body;
  if (!has_length_prefixes_) body.buffer = PageBuffer::allocate_recycled(body.offsets.back());
  body.transaction_ids.resize(body.get_transaction_count());
  const std::size_t chunk_count = gathered_masks_.size();
  std::atomic<bool> matches_layout = true;
  const auto gather_chunks = [&](std::size_t task_index) {
    const std::size_t end_index = std::min(chunk_count, (task_index + 1) * kChunksPerGatherTask);
    for (std::size_t index = task_index * kChunksPerGatherTask; index < end_index; ++index) {
      if (!gather_chunk(index)) matches_layout = false;
    }
  };
  run_in_parallel(divide_rounding_up(chunk_count, kChunksPerGatherTask), body.buffer.size(),
                  gather_chunks);
  has_length_prefixes_ = true;
  return matches_layout;
}

void BlockGatherer::invalidate_removed_transactions() {
  for (std::size_t index = 0; index < gathered_masks_.size(); ++index) {
    gathered_masks_[index] &= partial_block_->get_chunks()[index].get_present_mask();
  }
}

BlockPtr BlockGatherer::finish_block() {
  BLOCKRELAY_CHECK(std::ranges::all_of(partial_block_->get_chunks(), &PartialChunk::is_verified));
  if (!gather_transactions()) return nullptr;
  block_->body.chunk_roots = partial_block_->get_chunk_roots();
  return block_;
}

bool BlockGatherer::gather_chunk(std::size_t chunk_index) {
  const PartialChunk& chunk = partial_block_->get_chunks()[chunk_index];
  BlockBody& body = block_->body;
  ChunkMask& gathered = gathered_masks_[chunk_index];
  const ChunkMask copied = chunk.get_present_mask() & ~gathered;
  visit_set_bits(copied | chunk.get_missing_mask(), [&](std::size_t index) {
    const std::size_t prefetch_index = index + kPrefetchDistance;
    if (prefetch_index < copied.size() && copied[prefetch_index]) {
      prefetch_transaction(chunk.get_transaction(prefetch_index));
    }
    const std::size_t block_index = chunk_index * kChunkTransactionCount + index;
    const std::uint32_t length = body.get_transaction(block_index).size();
    std::uint8_t* output = body.buffer.data() + body.offsets[block_index];
    if (!has_length_prefixes_) std::memcpy(output, &length, kLengthPrefixBytes);
    output += kLengthPrefixBytes;

    const ByteSpan transaction = chunk.get_transaction(index);
    if (!chunk.get_present_mask()[index] || transaction.size() != length) return;
    // A decoded transaction is at its offset already.
    if (transaction.data() != output) std::memcpy(output, transaction.data(), length);
    body.transaction_ids[block_index] = chunk.get_id(index);
    gathered[index] = true;
  });
  return gathered == chunk.get_present_mask();
}

BlockPtr gather_verified_block(const PartialBlock& partial_block) {
  std::vector<std::uint32_t> lengths;
  lengths.reserve(partial_block.get_header().header.transaction_count);
  for (const PartialChunk& chunk : partial_block.get_chunks()) {
    for (std::size_t index = 0; index < chunk.get_transaction_count(); ++index) {
      lengths.push_back(chunk.get_transaction(index).size());
    }
  }
  return BlockGatherer(partial_block, lengths).finish_block();
}

}  // namespace blockrelay
