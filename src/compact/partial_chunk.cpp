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
  has_short_ids_ = true;
  if (needs_single_source_) return {};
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
  if (added.none()) return {};
  std::size_t added_bytes = 0;
  visit_set_bits(added, [&](std::size_t index) { added_bytes += transactions[index].size(); });
  if (ids != slots_.ids) {
    visit_set_bits(added, [&](std::size_t index) {
      slots_.transactions[index] = transactions[index];
      slots_.ids[index] = ids[index];
    });
  }
  matched_ |= added;
  retain_memory(pool);
  return mark_present(added, added_bytes);
}

TransactionTotal PartialChunk::add_reply(SourceId source_id, const ChunkContents& contents) {
  if (needs_single_source_ && contents.get_mask() != full_mask_) return {};
  const ChunkMask added = contents.get_mask() & get_missing_mask();
  if (added.none()) return {};
  std::vector<ByteSpan> transactions;
  transactions.reserve(added.count());
  visit_set_bits(added,
                 [&](std::size_t index) { transactions.push_back(contents.transactions[index]); });
  std::array<Hash, kChunkTransactionCount> ids;
  compute_transaction_ids(transactions, std::span(ids).first(transactions.size()));
  replies_.push_back({source_id, added});
  retain_memory(contents.owner);
  return set_slots(added, transactions, ids);
}

void PartialChunk::prepare_hashing(std::shared_ptr<const void> decoded_owner) {
  const bool will_be_complete = decoded_owner || present_ == full_mask_;
  tree_.subtree_roots.reserve(
      will_be_complete ? 1 : std::min(present_.count() / 2, ChunkTree::kMaxRootCount));
  if (decoded_owner) retain_memory(std::move(decoded_owner));
}

void PartialChunk::add_decoded(std::span<const ByteSpan> transactions, std::span<const Hash> ids) {
  decoded_ = get_missing_mask();
  set_slots(decoded_, transactions, ids);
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

TransactionTotal PartialChunk::set_slots(const ChunkMask& mask,
                                         std::span<const ByteSpan> transactions,
                                         std::span<const Hash> ids) {
  std::size_t position = 0, byte_count = 0;
  visit_set_bits(mask, [&](std::size_t index) {
    slots_.transactions[index] = transactions[position];
    slots_.ids[index] = ids[position];
    byte_count += transactions[position++].size();
  });
  return mark_present(mask, byte_count);
}

TransactionTotal PartialChunk::mark_present(const ChunkMask& mask, std::size_t byte_count) {
  present_ |= mask;
  present_bytes_ += byte_count;
  return {mask.count(), byte_count};
}

void PartialChunk::retain_memory(std::shared_ptr<const void> owner) {
  using OwnerListNode = std::pair<std::shared_ptr<const void>, std::shared_ptr<const void>>;
  owners_ = std::make_shared<OwnerListNode>(std::move(owner), std::move(owners_));
}

}  // namespace blockrelay
