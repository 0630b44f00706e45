#include "compact/block_gatherer.h"

#include <atomic>

#include "base/parallel.h"

namespace blockrelay {
namespace {

/// In transactions; covers the latency of main memory.
constexpr std::size_t kTransactionPrefetchDistance = 16;
/// About one huge page of a nominal block, so that threads seldom fault on the same page.
constexpr std::size_t kChunksPerGatherTask = 40;

[[gnu::always_inline]] inline void prefetch_transaction(const PartialChunk& chunk,
                                                        std::size_t index) {
  if (!chunk.get_present_mask()[index]) return;
  const ByteSpan& transaction = chunk.get_transaction(index);
  prefetch_line(&transaction, kScanPrefetchBytes);
  prefetch_bytes(transaction.data(), transaction.size());
}

}  // namespace

BlockGatherer::BlockGatherer(PartialBlock& partial_block, std::span<const std::uint32_t> lengths,
                             PageBuffer list)
    : partial_block_(&partial_block),
      block_(std::make_shared<Block>(Block{partial_block.get_header(), {std::move(list)}})),
      gathered_masks_(partial_block.get_chunks().size()) {
  BlockBody& body = block_->body;
  body.offsets.resize(lengths.size() + 1);
  std::uint32_t offset = 0;
  for (std::size_t index = 0; index < lengths.size(); ++index) {
    body.offsets[index + 1] = offset += kLengthPrefixBytes + lengths[index];
  }
  BLOCKRELAY_CHECK(body.buffer.size() == 0 || body.buffer.size() == offset);
}

bool BlockGatherer::gather_transactions() {
  BlockBody& body = block_->body;
  if (body.buffer.size() == 0) body.buffer = PageBuffer::allocate_recycled(body.offsets.back());
  const std::size_t chunk_count = gathered_masks_.size();
  std::size_t remaining_count = body.get_transaction_count();
  const std::size_t mean_bytes = body.buffer.size() / std::max<std::size_t>(1, remaining_count);
  for (const ChunkMask& mask : gathered_masks_) remaining_count -= mask.count();
  const bool is_complete =
      std::ranges::all_of(partial_block_->get_chunks(), &PartialChunk::is_verified);
  std::atomic<bool> matches_layout = true;
  const auto gather_chunks = [&](std::size_t task_index) {
    const std::size_t first_index = task_index * kChunksPerGatherTask;
    const std::size_t end_index = std::min(chunk_count, first_index + kChunksPerGatherTask);
    NonTemporalWriter writer(body.buffer.data() +
                             body.offsets[first_index * kChunkTransactionCount]);
    for (std::size_t index = first_index; index < end_index; ++index) {
      if (has_length_prefixes_) {
        update_chunk(index);
      } else {
        write_chunk(index, writer);
      }
      if (gathered_masks_[index] != partial_block_->get_chunks()[index].get_present_mask()) {
        matches_layout = false;
      }
    }
  };
  run_in_parallel(divide_rounding_up(chunk_count, kChunksPerGatherTask),
                  remaining_count * mean_bytes / (is_complete ? 1 : kOverlappedWorkDivisor),
                  gather_chunks);
  has_length_prefixes_ = true;
  return matches_layout;
}

void BlockGatherer::invalidate_removed_transactions() {
  for (std::size_t index = 0; index < gathered_masks_.size(); ++index) {
    gathered_masks_[index] &= partial_block_->get_chunks()[index].get_present_mask();
  }
}

void BlockGatherer::move_to_new_list() {
  const ByteSpan list = get_list();
  BlockBody body{PageBuffer::allocate_recycled(list.size()), block_->body.offsets};
  std::copy_n(list.data(), list.size(), body.buffer.data());
  block_ = std::make_shared<Block>(Block{partial_block_->get_header(), std::move(body)});
}

BlockPtr BlockGatherer::finish_block() {
  BLOCKRELAY_CHECK(std::ranges::all_of(partial_block_->get_chunks(), &PartialChunk::is_verified));
  if (!gather_transactions()) return nullptr;
  block_->body.chunk_roots = partial_block_->get_chunk_roots();
  block_->body.transaction_ids = partial_block_->share_ids();
  return block_;
}

void BlockGatherer::write_chunk(std::size_t chunk_index, NonTemporalWriter& writer) {
  const std::span chunks = partial_block_->get_chunks().subspan(chunk_index);
  const PartialChunk& chunk = chunks.front();
  const std::uint32_t* offsets = &block_->body.offsets[chunk_index * kChunkTransactionCount];
  ChunkMask gathered = chunk.get_present_mask();
  for (std::size_t index = 0; index < chunk.get_transaction_count(); ++index) {
    const std::size_t later_index = index + kTransactionPrefetchDistance;
    if (later_index < kChunkTransactionCount) {
      prefetch_transaction(chunk, later_index);
    } else if (chunks.size() > 1) {
      prefetch_transaction(chunks[1], later_index - kChunkTransactionCount);
    }
    prefetch_line(&offsets[index], kScanPrefetchBytes);
    const std::uint32_t length = offsets[index + 1] - offsets[index] - kLengthPrefixBytes;
    writer.append_integer(length);
    if (gathered[index] && chunk.get_transaction(index).size() == length) {
      writer.append_bytes(chunk.get_transaction(index));
    } else {
      gathered[index] = false;
      writer.append_arbitrary_bytes(length);
    }
  }
  gathered_masks_[chunk_index] = gathered;
}

void BlockGatherer::update_chunk(std::size_t chunk_index) {
  const PartialChunk& chunk = partial_block_->get_chunks()[chunk_index];
  const std::uint32_t* offsets = &block_->body.offsets[chunk_index * kChunkTransactionCount];
  ChunkMask& gathered = gathered_masks_[chunk_index];
  const ChunkMask added = chunk.get_present_mask() & ~gathered;
  gathered |= added;
  visit_set_bits(added, [&](std::size_t index) {
    const ByteSpan transaction = chunk.get_transaction(index);
    const MutableByteSpan output =
        get_list().first(offsets[index + 1]).subspan(offsets[index] + kLengthPrefixBytes);
    if (transaction.size() != output.size()) {
      gathered[index] = false;
    } else if (transaction.data() != output.data()) {  // A decoded transaction is there already.
      std::copy_n(transaction.data(), transaction.size(), output.data());
    }
  });
}

BlockPtr gather_verified_block(PartialBlock& partial_block) {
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
