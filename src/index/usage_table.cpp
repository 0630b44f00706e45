#include "index/usage_table.h"

namespace blockrelay {

void UsageTable::add_block(const BlockRow& row, int sign) {
  add_usage(row.producer_key, {sign, sign * static_cast<std::int64_t>(row.list_bytes)});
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
  usage.block_count += change.block_count;
  usage.list_bytes += change.list_bytes;
  if (usage == ProducerUsage()) usage_by_producer_.erase(producer_key);
}

}  // namespace blockrelay
