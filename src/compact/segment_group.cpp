#include "compact/segment_group.h"

namespace blockrelay {

SegmentArrays SegmentGroup::share_arrays(std::size_t first_index, const Header& segment_header) {
  const std::size_t count = segment_header.transaction_count;
  const std::size_t begin = first_index, end = begin + count;
  const std::lock_guard lock(array_mutex_);
  if (arrays_.ids.empty()) {
    // A faulty producer cannot make the IDs larger than the list, for which it is charged.
    const std::size_t capacity =
        std::min(get_id_capacity(count * list_bytes_ / segment_header.get_list_bytes()),
                 list_bytes_ / sizeof(Hash));
    arrays_ = {SharedArray<Hash>(capacity), SharedArray<const std::uint8_t*>(capacity)};
  }
  const auto next = id_range_ends_.lower_bound(end);
  if (end > arrays_.ids.size() ||
      (next != id_range_ends_.begin() && std::prev(next)->second > begin))
    return {};
  id_range_ends_.emplace(begin, end);
  return {arrays_.ids.share_range(begin, count), arrays_.addresses.share_range(begin, count)};
}

std::shared_ptr<const ShortIdIndex> SegmentGroup::find_index(
    const std::shared_ptr<const PoolSnapshot>& pool, const ShortIdFormat& format) {
  if (!format.is_checked) return nullptr;
  const std::lock_guard lock(index_mutex_);
  if ((!index_ || 8 * count_entries(*pool) > 9 * count_entries(*index_->get_pool())) &&
      ShortIdIndex::can_index(*pool)) {
    index_.reset();  // The new index reuses its memory.
    index_ = std::make_shared<ShortIdIndex>(pool, format);
  }
  return index_ && index_->supports_format(format) ? index_ : nullptr;
}

double SegmentGroup::estimate_miss_fraction(const PoolSnapshot& pool, ByteSpan sample) {
  const std::lock_guard lock(sample_mutex_);
  if (!sampled_ids_) sampled_ids_.emplace(pool);
  return sampled_ids_->estimate_miss_fraction(sample);
}

void SegmentGroup::add_verified_bytes(std::size_t byte_count) {
  if ((verified_bytes_ += byte_count) < list_bytes_) return;
  const std::scoped_lock lock(index_mutex_, sample_mutex_);
  index_.reset();
  sampled_ids_.reset();
}

}  // namespace blockrelay
