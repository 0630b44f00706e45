#include "index/growth_limiter.h"

namespace blockrelay {
namespace {

/// A burst may exceed the free space that it leaves by this factor. A lower factor slows a catch-up
/// on a disk with more room, and limits a faulty producer sooner.
constexpr double kMaxBurstPerAvailableByte = 9;

}  // namespace

void GrowthLimiter::begin_save(TimePoint now, const Header& header, const PublicKey& payer) {
  get_bucket(now, header.producer_key);
  if (payer == header.producer_key || !is_limited(header.producer_key)) return;
  get_bucket(now, payer).sponsored_bytes +=
      static_cast<double>(header.get_list_bytes() + kBlockOverheadBytes);
}

bool GrowthLimiter::charge_index_entry(TimePoint now, const PublicKey& producer_key) {
  if (is_limited(producer_key)) return false;
  get_bucket(now, producer_key).level_bytes += kBlockOverheadBytes;
  return true;
}

void GrowthLimiter::update_levels(TimePoint now, const ProducerBudget& unsaved) {
  for (auto& [producer_key, bucket] : buckets_) {
    const std::int64_t stored_bytes = get_stored_bytes(producer_key);
    const auto growth_bytes = static_cast<double>(stored_bytes - bucket.stored_bytes);
    const double drained_bytes =
        static_cast<double>(limit_.bytes_per_s) * to_seconds(now - bucket.update_time);
    bucket = {now, stored_bytes, std::max(0.0, bucket.level_bytes + growth_bytes - drained_bytes),
              std::max(0.0, bucket.sponsored_bytes - drained_bytes)};
  }
  std::erase_if(buckets_, [&](const auto& entry) {
    return entry.second.level_bytes + entry.second.sponsored_bytes == 0 &&
           unsaved.get_usage(entry.first).block_count == 0;
  });
  if (is_idle()) available_bytes_ = UINT64_MAX;
}

void GrowthLimiter::finish_catch_up() {
  has_caught_up_ = true;
  for (auto& [producer_key, bucket] : buckets_) bucket.level_bytes = bucket.sponsored_bytes = 0;
}

bool GrowthLimiter::is_limited(const PublicKey& producer_key) const {
  const auto entry = buckets_.find(producer_key);
  return entry != buckets_.end() && exceeds_burst(entry->second.level_bytes);
}

bool GrowthLimiter::can_sponsor(const PublicKey& producer_key) const {
  const auto entry = buckets_.find(producer_key);
  return entry == buckets_.end() ||
         !exceeds_burst(std::max(entry->second.level_bytes, entry->second.sponsored_bytes));
}

bool GrowthLimiter::exceeds_burst(double level_bytes) const {
  return level_bytes > kMaxBurstPerAvailableByte * static_cast<double>(available_bytes_) ||
         (has_caught_up_ && level_bytes > static_cast<double>(limit_.burst_bytes));
}

GrowthLimiter::Bucket& GrowthLimiter::get_bucket(TimePoint now, const PublicKey& producer_key) {
  return buckets_.try_emplace(producer_key, Bucket{now, get_stored_bytes(producer_key)})
      .first->second;
}

std::int64_t GrowthLimiter::get_stored_bytes(const PublicKey& producer_key) const {
  const ProducerUsage usage = get_usage_(producer_key);
  return usage.list_bytes + usage.block_count * kBlockOverheadBytes;
}

}  // namespace blockrelay
