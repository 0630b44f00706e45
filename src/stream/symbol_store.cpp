#include "stream/symbol_store.h"

namespace blockrelay {

void SymbolStore::add_batch(std::uint32_t batch_index, std::shared_ptr<Batch> batch) {
  if (batch_index >= batches_.size()) {
    batches_.resize(batch_index + 1);
    held_masks_.resize(batch_index + 1);
    arrival_times_.resize(batch_index + 1);
  }
  batches_[batch_index] = std::move(batch);
}

void SymbolStore::mark_held(TimePoint now, SymbolAddress address) {
  const std::uint32_t batch_index = geometry_.get_batch_index(address);
  const std::uint32_t slot = address.position % kBatchSymbolCount;
  held_masks_[batch_index] |= 1U << slot;
  arrival_times_[batch_index][slot] = now;
  nonempty_stripes_ |= 1U << address.stripe;
  ++total_count_;
  if (geometry_.get_symbol_number(address) >= geometry_.manifest_symbol_count) ++body_count_;
  ++held_counts_[address.stripe];
  frontiers_[address.stripe] = std::max(frontiers_[address.stripe], address.position + 1);
}

SharedBytes SymbolStore::share_symbol(SymbolAddress address) const {
  const std::shared_ptr<Batch>& batch = batches_[geometry_.get_batch_index(address)];
  return {batch, batch->get_symbol(address.position % kBatchSymbolCount)};
}

}  // namespace blockrelay
