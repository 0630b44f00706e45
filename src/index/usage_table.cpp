#include "index/usage_table.h"

namespace blockrelay {

void UsageTable::add_block(const BlockRow& row, int sign) {
  const std::int64_t byte_count = sign * static_cast<std::int64_t>(row.list_bytes);
  add_usage(row.producer_key,
            row.is_on_main_chain
                ? ProducerUsage{.main_block_count = sign, .main_bytes = byte_count}
                : ProducerUsage{.side_block_count = sign, .side_bytes = byte_count});
}

void UsageTable::add_table(const UsageTable& changes) {
  for (const auto& [producer_key, change] : changes.usage_by_producer_) {
    add_usage(producer_key, change);
  }
}

ProducerUsage UsageTable::get_usage(const PublicKey& producer_key) const {
  const auto entry = usage_by_producer_.find(producer_key);
  return entry == usage_by_producer_.end() ? ProducerUsage() : entry->second;
}

void UsageTable::add_usage(const PublicKey& producer_key, const ProducerUsage& change) {
  ProducerUsage& usage = usage_by_producer_[producer_key];
  usage.main_block_count += change.main_block_count;
  usage.main_bytes += change.main_bytes;
  usage.side_block_count += change.side_block_count;
  usage.side_bytes += change.side_bytes;
  if (usage == ProducerUsage()) usage_by_producer_.erase(producer_key);
}

}  // namespace blockrelay
