#include "index/producer_budget.h"

namespace blockrelay {

bool ProducerBudget::has_capacity(const PublicKey& producer_key, std::size_t byte_count) const {
  const Usage usage = get_usage(producer_key);
  return usage.block_count < kMinBlockCount ||
         (usage.block_count < kMaxBlockCount && usage.byte_count + byte_count <= kMaxBytes);
}

ProducerBudget::Usage ProducerBudget::get_usage(const PublicKey& producer_key) const {
  const auto entry = usages_.find(producer_key);
  return entry == usages_.end() ? Usage() : entry->second;
}

void ProducerBudget::add_block(const PublicKey& producer_key, std::size_t byte_count) {
  for (Usage* usage : {&usages_[producer_key], &total_usage_}) {
    *usage += {1, byte_count};
  }
}

void ProducerBudget::remove_block(const PublicKey& producer_key, std::size_t byte_count) {
  for (Usage* usage : {&usages_.at(producer_key), &total_usage_}) {
    *usage = {usage->block_count - 1, usage->byte_count - byte_count};
  }
  if (get_usage(producer_key).block_count == 0) usages_.erase(producer_key);
}

}  // namespace blockrelay
