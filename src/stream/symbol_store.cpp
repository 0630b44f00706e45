#include "stream/symbol_store.h"

namespace blockrelay {

void SymbolStore::add_batch(std::uint32_t batch_index, std::shared_ptr<Batch> batch) {
  std::unique_ptr<StoredBatch>& stored = batches_[batch_index];
  if (!stored) stored = std::make_unique<StoredBatch>();
  stored->batch = std::move(batch);
}

void SymbolStore::mark_held(TimePoint now, SymbolAddress address) {
  const std::uint32_t batch_index = geometry_.get_batch_index(address);
  const std::uint32_t slot = address.get_batch_slot();
  BLOCKRELAY_DEBUG_CHECK(find_batch(batch_index) != nullptr && !has_symbol(address));
  held_masks_[batch_index] |= 1U << slot;
  batches_[batch_index]->arrival_times[slot] = now;
  nonempty_stripes_ |= 1U << get_stripe(address.substream);
  ++object_counts_[get_object(address.substream)];
  ++held_counts_[address.substream];
  frontiers_[address.substream] = std::max(frontiers_[address.substream], address.position + 1);
}

SharedBytes SymbolStore::share_symbol(SymbolAddress address) const {
  BLOCKRELAY_DEBUG_CHECK(has_symbol(address));
  const std::shared_ptr<Batch>& batch =
      batches_.get_value(geometry_.get_batch_index(address))->batch;
  return {batch, batch->get_symbol(address.get_batch_slot())};
}

}  // namespace blockrelay
