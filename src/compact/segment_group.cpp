#include "compact/segment_group.h"

namespace blockrelay {

PageBuffer SegmentGroup::share_range(std::size_t list_offset, std::size_t byte_count) {
  const std::lock_guard lock(list_mutex_);
  if (list_.size() == 0) list_ = PageBuffer::allocate_recycled(list_bytes_);
  return list_.share_range(list_offset, byte_count);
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
  return index_ && index_->supports_width(format.bit_count) ? index_ : nullptr;
}

double SegmentGroup::estimate_miss_fraction(const PoolSnapshot& pool, ByteSpan sample) {
  const std::lock_guard lock(sample_mutex_);
  if (!sampled_ids_) sampled_ids_.emplace(pool);
  return sampled_ids_->estimate_miss_fraction(sample);
}

}  // namespace blockrelay
