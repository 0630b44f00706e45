#include "pool/pool_index.h"

#include "crypto/random.h"

namespace blockrelay {
namespace {

/// One page.
constexpr std::size_t kMinSlotCount = 256;

}  // namespace

PoolIndex::PoolIndex() : multiplier_(generate_random_integer() | 1) {}

// Shifts the later entries of the cluster backward, so the table needs no tombstones.
void PoolIndex::erase_entry(std::uint64_t key, EntryLocation location) {
  const std::size_t mask = slots_.size() - 1;
  std::size_t empty_index = find_slot(key, location);
  for (std::size_t index = get_next_index(empty_index); slots_[index].location;
       index = get_next_index(index)) {
    const std::size_t displacement = (index - get_home_index(slots_[index].key)) & mask;
    if (displacement >= ((index - empty_index) & mask))
      slots_[std::exchange(empty_index, index)] = slots_[index];
  }
  slots_[empty_index] = {};
  --entry_count_;
}

void PoolIndex::shrink_table() {
  if (entry_count_ == 0) {
    buffer_ = {};
    slots_ = {};
  } else if (slots_.size() > kMinSlotCount && entry_count_ < slots_.size() / 8) {
    resize_table(2 * entry_count_);
  }
}

void PoolIndex::resize_table(std::size_t min_slot_count) {
  const std::size_t slot_count = std::bit_ceil(std::max(min_slot_count, kMinSlotCount));
  const PageBuffer previous = std::exchange(buffer_, PageBuffer(slot_count * sizeof(Slot)));
  slots_ = buffer_.get_span<Slot>();
  // Home indexes keep their order, so both tables are accessed sequentially.
  for (const Slot& slot : previous.get_span<Slot>()) {
    if (slot.location) slots_[find_slot(slot.key, {})] = slot;
  }
}

}  // namespace blockrelay
