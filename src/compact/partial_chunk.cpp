#include "compact/partial_chunk.h"

#include "block/merkle.h"

namespace blockrelay {

ChunkContents ChunkSnapshot::get_contents() const {
  ChunkContents contents{.owner = owner,
                         .transactions = std::vector<ByteSpan>(transactions.size()),
                         .is_verified = status.is_verified};
  for (std::size_t index = 0; index < transactions.size(); ++index) {
    if (!status.missing[index]) contents.transactions[index] = transactions[index];
  }
  if (status.is_verified) contents.ids = ids;
  return contents;
}

PartialChunk::PartialChunk(std::size_t transaction_count)
    : transaction_count_(transaction_count),
      full_mask_(get_full_chunk_mask(transaction_count, 0)) {}

void PartialChunk::attach_slots(ChunkSlots slots) {
  slots_ = std::move(slots);
  owners_ = slots_.owner;
}

ChunkSnapshot PartialChunk::get_snapshot() const {
  return {.status = {get_missing_mask(), is_verified_, has_short_ids_, needs_single_source_},
          .owner = owners_,
          .transactions = {slots_.transactions, transaction_count_},
          .ids = {slots_.ids, transaction_count_}};
}

TransactionTotal PartialChunk::add_matches(const std::shared_ptr<const PoolSnapshot>& pool,
                                           const ByteSpan* transactions, const Hash* ids) {
  if (std::exchange(has_short_ids_, true) || needs_single_source_) return {};
  ChunkMaskWords found{};
  for (std::size_t first = 0; first < transaction_count_; first += 64) {
    std::uint64_t word = 0;
    for (std::size_t index = std::min(first + 64, transaction_count_); index-- > first;) {
      prefetch_line(&transactions[index], kScanPrefetchBytes);
      word = 2 * word + !transactions[index].empty();
    }
    found[first / 64] = word;
  }
  const ChunkMask added = std::bit_cast<ChunkMask>(found) & ~present_;
  std::size_t added_bytes = 0;
  visit_set_bits(added, [&](std::size_t index) { added_bytes += transactions[index].size(); });
  if (ids != slots_.ids) {
    visit_set_bits(added, [&](std::size_t index) {
      slots_.transactions[index] = transactions[index];
      slots_.ids[index] = ids[index];
    });
  }
  matched_ |= added;
  return mark_present(added, added_bytes, pool);
}

TransactionTotal PartialChunk::add_reply(SourceId source_id, const ChunkContents& contents) {
  if (needs_single_source_ && contents.get_mask() != full_mask_) return {};
  const ChunkMask added = contents.get_mask() & get_missing_mask();
  std::vector<ByteSpan> transactions;
  transactions.reserve(added.count());
  visit_set_bits(added,
                 [&](std::size_t index) { transactions.push_back(contents.transactions[index]); });
  std::array<Hash, kChunkTransactionCount> ids;
  compute_transaction_ids(transactions, std::span(ids).first(transactions.size()));
  if (added.any()) replies_.push_back({source_id, added});
  return set_slots(added, contents.owner, transactions, ids);
}

void PartialChunk::add_decoded(std::shared_ptr<const void> owner,
                               std::span<const ByteSpan> transactions, std::span<const Hash> ids) {
  decoded_ = get_missing_mask();
  set_slots(decoded_, std::move(owner), transactions, ids);
}

ChunkTree& PartialChunk::get_tree() {
  tree_.leaves = slots_.ids;
  tree_.known_leaves = present_;
  return tree_;
}

void PartialChunk::verify_root(const Hash& expected_root, ChunkVerificationResult& verification) {
  BLOCKRELAY_CHECK(present_ == full_mask_);
  is_verified_ = expected_root == (transaction_count_ == kChunkTransactionCount
                                       ? tree_.subtree_roots.front()
                                       : compute_merkle_root({slots_.ids, transaction_count_}));
  if (is_verified_) {
    for (const RemovedTransaction& removed : std::exchange(removed_transactions_, {})) {
      if (removed.id == get_id(removed.index)) continue;
      if (removed.source_id) {
        verification.faulty_sources.push_back(*removed.source_id);
      } else {
        ++verification.false_match_count;
      }
    }
  } else if (decoded_.any()) {
    remove_transactions(decoded_);
  } else {
    if (replies_.size() == 1 && replies_[0].mask == full_mask_) {
      verification.faulty_sources.push_back(replies_[0].source_id);
      replies_.clear();
    }
    require_single_source();
  }
}

void PartialChunk::remove_transactions(ChunkMask mask) {
  visit_set_bits(mask & matched_, [&](std::size_t index) {
    removed_transactions_.push_back({std::nullopt, index, get_id(index)});
  });
  for (Reply& reply : replies_) {
    visit_set_bits(mask & reply.mask, [&](std::size_t index) {
      removed_transactions_.push_back({reply.source_id, index, get_id(index)});
    });
    reply.mask &= ~mask;
  }
  std::erase_if(replies_, [](const Reply& reply) { return reply.mask.none(); });
  visit_set_bits(mask & present_,
                 [&](std::size_t index) { present_bytes_ -= get_transaction(index).size(); });
  present_ &= ~mask;
  matched_ &= ~mask;
  decoded_ &= ~mask;
  tree_ = {};
}

void PartialChunk::require_single_source() {
  remove_transactions(full_mask_);
  owners_ = slots_.owner;
  needs_single_source_ = true;
}

TransactionTotal PartialChunk::set_slots(const ChunkMask& mask, std::shared_ptr<const void> owner,
                                         std::span<const ByteSpan> transactions,
                                         std::span<const Hash> ids) {
  std::size_t position = 0, byte_count = 0;
  visit_set_bits(mask, [&](std::size_t index) {
    slots_.transactions[index] = transactions[position];
    slots_.ids[index] = ids[position];
    byte_count += transactions[position++].size();
  });
  return mark_present(mask, byte_count, std::move(owner));
}

TransactionTotal PartialChunk::mark_present(const ChunkMask& mask, std::size_t byte_count,
                                            std::shared_ptr<const void> owner) {
  using OwnerListNode = std::pair<std::shared_ptr<const void>, std::shared_ptr<const void>>;
  if (mask.any()) owners_ = std::make_shared<OwnerListNode>(std::move(owner), std::move(owners_));
  present_ |= mask;
  present_bytes_ += byte_count;
  return {mask.count(), byte_count};
}

}  // namespace blockrelay
