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

void PartialChunk::attach_slots(std::shared_ptr<ChunkSlots> slots) {
  owners_ = slots_ = std::move(slots);
  slots_->tree.known_interior_nodes.reset();
}

ChunkSnapshot PartialChunk::get_snapshot() const {
  return {.status = {get_missing_mask(), is_verified_, has_short_ids_, needs_single_source_},
          .owner = owners_,
          .transactions = std::span(slots_->transactions).first(transaction_count_),
          .ids = slots_->tree.get_leaves().first(transaction_count_)};
}

TransactionTotal PartialChunk::add_matches(const std::shared_ptr<const PoolSnapshot>& pool,
                                           std::span<const PoolMatch> matches) {
  ChunkMask added;
  if (std::exchange(has_short_ids_, true) || needs_single_source_) return {};
  // Block order is unrelated to pool order, so each access would otherwise wait for main memory.
  for (const PoolMatch& match : matches) {
    if (!match.is_found()) continue;
    __builtin_prefetch(&match.get_id(*pool));
    __builtin_prefetch((*pool)[match.segment_index].boundaries + match.entry_index);
  }
  for (std::size_t index = 0; index < transaction_count_; ++index) {
    if (present_[index] || !matches[index].is_found()) continue;
    set_slot(index, matches[index].get_transaction(*pool), matches[index].get_id(*pool));
    added[index] = true;
  }
  retain_memory(pool);
  matched_ |= added;
  return sum_transactions(added);
}

TransactionTotal PartialChunk::add_reply(SourceId source_id, const ChunkContents& contents) {
  if (needs_single_source_ && contents.get_mask() != full_mask_) return {};
  const ChunkMask added = add_contents(contents);
  if (added.any()) replies_.push_back({source_id, added});
  return sum_transactions(added);
}

void PartialChunk::add_decoded(std::shared_ptr<const void> owner,
                               std::span<const ByteSpan> transactions, std::span<const Hash> ids) {
  decoded_ = get_missing_mask();
  set_slots(decoded_, std::move(owner), transactions, ids);
}

ChunkTree& PartialChunk::get_tree() {
  slots_->tree.known_leaves = present_;
  return slots_->tree;
}

void PartialChunk::verify_root(const Hash& expected_root, ChunkVerificationResult& verification) {
  BLOCKRELAY_CHECK(present_ == full_mask_);
  ChunkTree& tree = slots_->tree;
  is_verified_ =
      expected_root == (transaction_count_ == kChunkTransactionCount
                            ? tree.nodes[ChunkTree::kRootIndex]
                            : compute_merkle_root(tree.get_leaves().first(transaction_count_)));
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
  slots_->tree.known_interior_nodes.reset();
}

void PartialChunk::require_single_source() {
  remove_transactions(full_mask_);
  owners_ = slots_;
  needs_single_source_ = true;
}

ChunkMask PartialChunk::add_contents(const ChunkContents& contents) {
  const ChunkMask offered = contents.get_mask() & get_missing_mask();
  std::vector<ByteSpan> transactions;
  transactions.reserve(offered.count());
  visit_set_bits(offered,
                 [&](std::size_t index) { transactions.push_back(contents.transactions[index]); });
  std::array<Hash, kChunkTransactionCount> ids;
  compute_transaction_ids(transactions, std::span(ids).first(transactions.size()));
  set_slots(offered, contents.owner, transactions, ids);
  return offered;
}

void PartialChunk::set_slots(const ChunkMask& mask, std::shared_ptr<const void> owner,
                             std::span<const ByteSpan> transactions, std::span<const Hash> ids) {
  std::size_t position = 0;
  visit_set_bits(mask, [&](std::size_t index) {
    set_slot(index, transactions[position], ids[position]);
    ++position;
  });
  if (mask.any()) retain_memory(std::move(owner));
}

TransactionTotal PartialChunk::sum_transactions(const ChunkMask& mask) const {
  TransactionTotal total;
  visit_set_bits(mask, [&](std::size_t index) { total += {1, get_transaction(index).size()}; });
  return total;
}

void PartialChunk::set_slot(std::size_t index, ByteSpan transaction, const Hash& id) {
  slots_->transactions[index] = transaction;
  slots_->tree.get_leaves()[index] = id;
  present_[index] = true;
  present_bytes_ += transaction.size();
}

void PartialChunk::retain_memory(std::shared_ptr<const void> owner) {
  using OwnerListNode = std::pair<std::shared_ptr<const void>, std::shared_ptr<const void>>;
  owners_ = std::make_shared<OwnerListNode>(std::move(owner), std::move(owners_));
}

}  // namespace blockrelay
