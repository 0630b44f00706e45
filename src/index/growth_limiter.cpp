#include "index/growth_limiter.h"

#include <cmath>
#include <utility>

namespace blockrelay {
namespace {

/// A burst may exceed the free space that it leaves by this factor. A lower factor slows a catch-up
/// on a disk with more room, and limits a faulty producer sooner.
constexpr double kMaxBurstPerAvailableByte = 9;
/// A saved level differs from the level by at most this share of the burst. A smaller one needs
/// more writes, and a larger one lets a producer store more after a restart.
constexpr double kSavedLevelStep = 1.0 / 16;

}  // namespace

void GrowthLimiter::begin_save(TimePoint now, const Header& header,
                               const PublicKey& charged_producer) {
  get_bucket(now, header.producer_key);
  if (charged_producer == header.producer_key || !is_limited(header.producer_key)) return;
  get_bucket(now, charged_producer).ancestor_bytes +=
      static_cast<double>(header.get_list_bytes() + kBlockOverheadBytes);
}

void GrowthLimiter::charge_header(TimePoint now, const PublicKey& producer_key) {
  get_bucket(now, producer_key).header_bytes += kHeaderBytes;
}

void GrowthLimiter::update_levels(TimePoint now, const ProducerBudget& unsaved) {
  for (auto& [producer_key, bucket] : buckets_) {
    const std::int64_t stored_bytes = get_stored_bytes(producer_key);
    const auto growth_bytes = static_cast<double>(stored_bytes - bucket.stored_bytes);
    const double drained_bytes =
        static_cast<double>(limit_.bytes_per_s) * to_seconds(now - bucket.update_time);
    bucket.update_time = now;
    bucket.stored_bytes = stored_bytes;
    bucket.level_bytes = std::max(0.0, bucket.level_bytes + growth_bytes - drained_bytes);
    bucket.ancestor_bytes = std::max(0.0, bucket.ancestor_bytes - drained_bytes);
    bucket.header_bytes = std::max(0.0, bucket.header_bytes - drained_bytes);
  }
  std::erase_if(buckets_, [&](const auto& entry) {
    const Bucket& bucket = entry.second;
    return bucket.level_bytes + bucket.ancestor_bytes + bucket.header_bytes +
                   bucket.saved_level_bytes + bucket.saved_ancestor_bytes ==
               0 &&
           unsaved.get_usage(entry.first).block_count == 0;
  });
  if (is_idle()) available_bytes_ = UINT64_MAX;
}

void GrowthLimiter::finish_catch_up() {
  has_caught_up_ = true;
  for (auto& [producer_key, bucket] : buckets_) {
    if (!bucket.is_loaded) bucket.level_bytes = bucket.ancestor_bytes = bucket.header_bytes = 0;
  }
}

void GrowthLimiter::load_record(TimePoint now, ByteSpan record) {
  for (WireReader reader(record); !reader.is_empty();) {
    Bucket& bucket = get_bucket(now, reader.read_array<sizeof(PublicKey)>("producer_key"));
    bucket.level_bytes = bucket.saved_level_bytes =
        static_cast<double>(reader.read_varint("level_bytes"));
    bucket.ancestor_bytes = bucket.saved_ancestor_bytes =
        static_cast<double>(reader.read_varint("ancestor_bytes"));
    bucket.is_loaded = true;
  }
}

std::optional<Bytes> GrowthLimiter::poll_record() {
  for (auto& [producer_key, bucket] : buckets_) {
    if (!has_caught_up_ && !bucket.is_loaded) continue;
    is_record_due_ |= update_saved_level(bucket, bucket.level_bytes, bucket.saved_level_bytes);
    is_record_due_ |=
        update_saved_level(bucket, bucket.ancestor_bytes, bucket.saved_ancestor_bytes);
  }
  if (!std::exchange(is_record_due_, false)) return std::nullopt;
  Bytes record;
  WireWriter writer(record);
  for (const auto& [producer_key, bucket] : buckets_) {
    if (bucket.saved_level_bytes + bucket.saved_ancestor_bytes == 0) continue;
    writer.write_bytes(producer_key);
    writer.write_varint(static_cast<std::uint64_t>(std::ceil(bucket.saved_level_bytes)));
    writer.write_varint(static_cast<std::uint64_t>(std::ceil(bucket.saved_ancestor_bytes)));
  }
  return record;
}

bool GrowthLimiter::update_saved_level(const Bucket& bucket, double level_bytes,
                                       double& saved_bytes) const {
  const double burst_bytes = get_burst_bytes(bucket);
  const double step_bytes = kSavedLevelStep * burst_bytes;
  if (level_bytes > burst_bytes) {
    // Not rounded down, so that a restart ends no delay.
    if (level_bytes <= saved_bytes && saved_bytes <= level_bytes + step_bytes) return false;
    saved_bytes = level_bytes;
    return true;
  }
  // Rounded down, because the next startup takes the saved level as the level, so that an excess
  // would accumulate.
  if (saved_bytes <= level_bytes && level_bytes <= saved_bytes + step_bytes) return false;
  saved_bytes = level_bytes <= step_bytes ? 0 : level_bytes - step_bytes / 2;
  return true;
}

bool GrowthLimiter::is_limited(const PublicKey& producer_key) const {
  const auto entry = buckets_.find(producer_key);
  return entry != buckets_.end() && entry->second.level_bytes > get_burst_bytes(entry->second);
}

bool GrowthLimiter::has_ancestor_quota(const PublicKey& producer_key) const {
  const auto entry = buckets_.find(producer_key);
  return entry == buckets_.end() ||
         std::max(entry->second.level_bytes, entry->second.ancestor_bytes) <=
             get_burst_bytes(entry->second);
}

bool GrowthLimiter::has_header_quota(const PublicKey& producer_key) const {
  const auto entry = buckets_.find(producer_key);
  return entry == buckets_.end() || entry->second.header_bytes <= get_burst_bytes(entry->second);
}

Duration GrowthLimiter::get_delay(const PublicKey& producer_key) const {
  if (!is_limited(producer_key)) return {};
  const Bucket& bucket = buckets_.at(producer_key);
  const double excess_bytes = bucket.level_bytes - get_burst_bytes(bucket);
  return from_seconds(std::min(excess_bytes / static_cast<double>(limit_.bytes_per_s), 1e9));
}

double GrowthLimiter::get_burst_bytes(const Bucket& bucket) const {
  const double disk_bytes = kMaxBurstPerAvailableByte * static_cast<double>(available_bytes_);
  if (!has_caught_up_ && !bucket.is_loaded) return disk_bytes;
  return std::min(disk_bytes, static_cast<double>(limit_.burst_bytes));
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
