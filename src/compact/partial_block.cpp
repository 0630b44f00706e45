#include "compact/partial_block.h"

#include <numeric>

#include "base/parallel.h"
#include "block/merkle.h"

namespace blockrelay {

PartialBlock::PartialBlock(const SignedHeader& signed_header) : signed_header_(signed_header) {
  const std::size_t transaction_count = signed_header.header.transaction_count;
  const std::size_t chunk_count = get_chunk_count(transaction_count);
  chunks_.reserve(chunk_count);
  for (std::size_t index = 0; index < chunk_count; ++index) {
    chunks_.emplace_back(get_chunk_transaction_count(transaction_count, index));
  }
  is_chunk_changed_.resize(chunk_count);
}

// A manifest has data for every chunk. Without one, the slots double as the replies arrive.
void PartialBlock::allocate_slots(std::size_t chunk_index) {
  if (chunks_[chunk_index].has_slots()) return;
  if (!slot_buffer_ || used_slot_count_ * kChunkTransactionCount == slot_buffer_->ids.size()) {
    const std::size_t count =
        std::min(chunks_.size() - slot_count_, manifest_ ? chunks_.size() : slot_count_ + 1);
    slot_buffer_ = std::make_shared<MatchedTransactions>(count * kChunkTransactionCount);
    used_slot_count_ = 0;
    slot_count_ += count;
  }
  attach_next_slots(chunk_index);
}

void PartialBlock::attach_next_slots(std::size_t chunk_index) {
  const std::size_t offset = used_slot_count_++ * kChunkTransactionCount;
  chunks_[chunk_index].attach_slots(
      {slot_buffer_, &slot_buffer_->transactions[offset], &slot_buffer_->ids[offset]});
}

SharedArray<Hash> PartialBlock::share_ids() const {
  const std::size_t count = signed_header_.header.transaction_count;
  if (has_contiguous_slots_) return slot_buffer_->ids.share_range(0, count);
  SharedArray<Hash> ids(count);
  for (std::size_t index = 0; index < chunks_.size(); ++index) {
    std::copy_n(&chunks_[index].get_id(0), chunks_[index].get_transaction_count(),
                &ids[index * kChunkTransactionCount]);
  }
  return ids;
}

std::vector<std::uint32_t> PartialBlock::list_missing_transactions() const {
  std::vector<std::uint32_t> indexes;
  for (std::size_t chunk_index = 0; chunk_index < chunks_.size(); ++chunk_index) {
    visit_set_bits(chunks_[chunk_index].get_missing_mask(), [&](std::size_t index) {
      indexes.push_back(chunk_index * kChunkTransactionCount + index);
    });
  }
  return indexes;
}

void PartialBlock::add_manifest(Manifest manifest) {
  changes_.chunk_roots = chunk_roots_ = manifest.chunk_roots;
  manifest_ = std::move(manifest);
}

void PartialBlock::add_block_matches(const PoolSnapshot& whole_pool,
                                     RecycledVector<PoolMatch> matches,
                                     MatchedTransactions transactions) {
  const auto pool = select_matched_segments(whole_pool, matches);
  std::vector<std::size_t> chunk_indexes(chunks_.size());
  std::iota(chunk_indexes.begin(), chunk_indexes.end(), 0);
  if (slot_buffer_) {
    matches_.clear();
    return add_matches(chunk_indexes, pool, transactions);
  }
  matches_ = std::move(matches);
  matched_pool_ = pool;
  slot_buffer_ = std::make_shared<MatchedTransactions>(std::move(transactions));
  has_contiguous_slots_ = true;
  for (const std::size_t index : chunk_indexes) attach_next_slots(index);
  add_matches(chunk_indexes, pool, *slot_buffer_);
}

void PartialBlock::add_short_ids(std::span<const FetchedShortIds> replies,
                                 const std::shared_ptr<const PoolSnapshot>& pool) {
  matches_.clear();
  matched_pool_ = std::make_shared<PoolSnapshot>();
  std::vector<std::size_t> chunk_indexes;
  std::vector<std::uint64_t> short_ids;
  for (const FetchedShortIds& reply : replies) {
    chunk_indexes.push_back(reply.chunk_index);
    short_ids.insert(short_ids.end(), reply.short_ids.begin(), reply.short_ids.end());
  }
  const auto matches = match_pool(*pool, {signed_header_.block_id}, short_ids).matches;
  add_matches(chunk_indexes, select_matched_segments(*pool, matches), load_matches(*pool, matches));
}

void PartialBlock::add_reply(const FetchedTransactions& reply) {
  allocate_slots(reply.chunk_index);
  is_chunk_changed_[reply.chunk_index] = true;
  if (exceeds_memory_limit(reply)) {
    overflowed_chunks_.push_back(reply.chunk_index);
    return;
  }
  changes_.fetched += chunks_[reply.chunk_index].add_reply(reply.source_id, reply.contents);
}

bool PartialBlock::add_decoded_transactions(const std::shared_ptr<const BlockBody>& body) {
  return hash_chunks(select_unverified_chunks(/*is_complete=*/false), body);
}

/// The misses of one chunk alone would not fill the lanes of the hash kernel.
void PartialBlock::fill_chunks(std::span<const std::size_t> chunk_indexes,
                               const std::shared_ptr<const BlockBody>& decoded_body) {
  std::vector<ByteSpan> transactions;
  transactions.reserve(chunk_indexes.size() * kChunkTransactionCount);
  for (const std::size_t chunk_index : chunk_indexes) {
    visit_set_bits(chunks_[chunk_index].get_missing_mask(), [&](std::size_t index) {
      transactions.push_back(
          decoded_body->get_transaction(chunk_index * kChunkTransactionCount + index));
    });
  }
  std::vector<Hash> ids(transactions.size());
  compute_transaction_ids(transactions, ids);
  std::size_t offset = 0;
  for (const std::size_t chunk_index : chunk_indexes) {
    const std::size_t count = chunks_[chunk_index].get_missing_mask().count();
    chunks_[chunk_index].add_decoded(std::span(transactions).subspan(offset, count),
                                     std::span(ids).subspan(offset, count));
    offset += count;
  }
}

void PartialBlock::precompute_trees() {
  hash_chunks(select_unverified_chunks(/*is_complete=*/false), nullptr);
}

bool PartialBlock::verify_complete_chunks() {
  bool has_kept_all =
      chunk_roots_.empty() || hash_chunks(select_unverified_chunks(/*is_complete=*/true), nullptr);
  for (const std::size_t chunk_index : std::exchange(overflowed_chunks_, {})) {
    if (chunks_[chunk_index].is_verified()) continue;
    chunks_[chunk_index].require_single_source();
    has_kept_all = false;
  }
  return has_kept_all;
}

void PartialBlock::remove_transaction(std::size_t transaction_index) {
  const std::size_t chunk_index = transaction_index / kChunkTransactionCount;
  chunks_[chunk_index].remove_transactions(
      ChunkMask().set(transaction_index % kChunkTransactionCount));
  is_chunk_changed_[chunk_index] = true;
}

PartialBlockChanges PartialBlock::take_changes() {
  for (std::size_t index = 0; index < chunks_.size(); ++index) {
    if (is_chunk_changed_[index])
      changes_.chunks.emplace_back(index, chunks_[index].get_snapshot());
  }
  is_chunk_changed_.assign(chunks_.size(), false);
  return std::exchange(changes_, {});
}

void PartialBlock::add_matches(std::span<const std::size_t> chunk_indexes,
                               const std::shared_ptr<const PoolSnapshot>& pool,
                               const MatchedTransactions& matches) {
  std::size_t offset = 0;
  for (const std::size_t index : chunk_indexes) {
    allocate_slots(index);
    changes_.matched +=
        chunks_[index].add_matches(pool, &matches.transactions[offset], &matches.ids[offset]);
    offset += chunks_[index].get_transaction_count();
    is_chunk_changed_[index] = true;
  }
}

/// Unverifiable replies may occupy twice the block's size. A reply that completes its chunk is
/// exempt because this job verifies it, so faulty peers cannot exclude correct data.
bool PartialBlock::exceeds_memory_limit(const FetchedTransactions& reply) const {
  const ChunkMask missing = chunks_[reply.chunk_index].get_missing_mask();
  if (reply.contents.is_verified && !chunk_roots_.empty() &&
      (missing & ~reply.contents.get_mask()).none()) {
    return false;
  }
  std::size_t total_bytes = reply.contents.get_byte_count();
  for (const PartialChunk& chunk : chunks_) total_bytes += chunk.get_present_bytes();
  return total_bytes > 2 * signed_header_.header.transaction_bytes;
}

std::vector<std::size_t> PartialBlock::select_unverified_chunks(bool is_complete) const {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < chunks_.size(); ++index) {
    const PartialChunk& chunk = chunks_[index];
    if (!chunk.is_verified() && chunk.get_missing_mask().none() == is_complete) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

bool PartialBlock::hash_chunks(std::span<const std::size_t> chunk_indexes,
                               const std::shared_ptr<const BlockBody>& decoded_body) {
  if (chunk_indexes.empty()) return true;
  for (const std::size_t index : chunk_indexes) chunks_[index].prepare_hashing(decoded_body);
  std::vector<ChunkVerificationResult> task_results(
      divide_rounding_up(chunk_indexes.size(), kMaxBatchChunkCount));
  const bool is_precomputation =
      !decoded_body && chunks_[chunk_indexes[0]].get_missing_mask().any();
  const std::size_t list_bytes = signed_header_.header.get_list_bytes() * chunk_indexes.size() /
                                 chunks_.size() / (is_precomputation ? kOverlappedWorkDivisor : 1);
  run_in_parallel(task_results.size(), list_bytes, [&](std::size_t task_index) {
    auto indexes = chunk_indexes.subspan(task_index * kMaxBatchChunkCount);
    indexes = indexes.first(std::min(indexes.size(), kMaxBatchChunkCount));
    if (decoded_body) fill_chunks(indexes, decoded_body);
    std::vector<ChunkTree*> trees;
    for (const std::size_t index : indexes) {
      trees.push_back(&chunks_[index].get_tree());
    }
    update_chunk_trees(trees);
    for (const std::size_t index : indexes) {
      if (chunks_[index].get_missing_mask().any()) continue;
      chunks_[index].verify_root(chunk_roots_[index], task_results[task_index]);
    }
  });

  for (const ChunkVerificationResult& task_result : task_results) {
    changes_.verification.false_match_count += task_result.false_match_count;
    std::vector<SourceId>& sources = changes_.verification.faulty_sources;
    for (const SourceId source_id : task_result.faulty_sources) {
      if (std::ranges::find(sources, source_id) == sources.end()) sources.push_back(source_id);
    }
  }
  for (const std::size_t index : chunk_indexes) is_chunk_changed_[index] = true;
  return std::ranges::all_of(chunk_indexes,
                             [&](std::size_t index) { return chunks_[index].is_verified(); });
}

}  // namespace blockrelay
