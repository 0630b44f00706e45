#include "index/producer_budget.h"

namespace blockrelay {

bool ProducerBudget::has_capacity(const Header& header) const {
  const Usage usage = get_usage(header.producer_key);
  return usage.block_count < kMinBlockCount ||
         (usage.block_count < kMaxBlockCount &&
          usage.byte_count + header.get_list_bytes() <= kMaxBytes);
}

ProducerBudget::Usage ProducerBudget::get_usage(const PublicKey& producer_key) const {
  const auto entry = usages_.find(producer_key);
  return entry == usages_.end() ? Usage() : entry->second;
}

void ProducerBudget::add_block(const Header& header) {
  for (Usage* usage : {&usages_[header.producer_key], &total_usage_}) {
    *usage += {1, header.get_list_bytes()};
  }
}

void ProducerBudget::remove_block(const Header& header) {
  for (Usage* usage : {&usages_.at(header.producer_key), &total_usage_}) {
    *usage = {usage->block_count - 1, usage->byte_count - header.get_list_bytes()};
  }
  if (get_usage(header.producer_key).block_count == 0) usages_.erase(header.producer_key);
}

bool StorageBudget::has_capacity(const Header& header, const ProducerBudget::Usage& pending,
                                 bool has_foreign_child) const {
  const BlockReference& tip = index_.get_tip();
  if (pending.block_count == 0 && BlockReference{header.height - 1, header.parent_id} == tip &&
      (index_.get_totals().head.value_or(tip) == tip || tip == index_.get_root())) {
    return true;
  }
  const ProducerUsage usage = get_usage_(header.producer_key);
  const std::uint64_t side_bytes =
      usage.side_bytes + pending.byte_count + header.get_list_bytes() +
      (usage.side_block_count + pending.block_count + 1) * kBlockOverheadBytes;
  const std::uint64_t credit_bytes =
      (usage.main_bytes + usage.main_block_count * kBlockOverheadBytes) / 4;
  const std::uint64_t charged_bytes = has_foreign_child ? side_bytes / 2 : side_bytes;
  return charged_bytes - std::min(charged_bytes, credit_bytes) <= max_side_bytes_;
}

}  // namespace blockrelay
