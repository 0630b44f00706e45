// What the reconstructions of one list's segments share.
#pragma once

#include <map>
#include <mutex>

#include "compact/id_sample.h"
#include "compact/short_id_index.h"

namespace blockrelay {

/// Each segment is decoded at its final address, and the pool is hashed once for all of them.
/// The functions throw std::bad_alloc. Thread safety: any thread.
class SegmentGroup {
 public:
  /// Returns the length of the ID array for a list that probably has transaction_count.
  static std::size_t get_id_capacity(std::size_t transaction_count) {
    return std::min(kMaxTransactionCount, transaction_count + transaction_count / 8);
  }

  explicit SegmentGroup(std::size_t list_bytes) : list_bytes_(list_bytes) {}

  /// The first call allocates the list. The ranges of different segments must be disjoint.
  PageBuffer share_range(std::size_t list_offset, std::size_t byte_count);
  /// Returns the segment's range of an array for the IDs of the whole list, whose length the first
  /// call estimates. The result is empty if the range exceeds it or overlaps an earlier one.
  SharedArray<Hash> share_ids(std::size_t first_index, const Header& segment_header);
  /// The first call with a checked format indexes pool, and so does one whose pool has grown by an
  /// eighth, as it does with a competing block. Returns null if the index does not suit format.
  std::shared_ptr<const ShortIdIndex> find_index(const std::shared_ptr<const PoolSnapshot>& pool,
                                                 const ShortIdFormat& format);
  /// The first call scans pool, and later ones ignore it.
  double estimate_miss_fraction(const PoolSnapshot& pool, ByteSpan sample);

 private:
  const std::size_t list_bytes_;
  std::mutex list_mutex_, index_mutex_, sample_mutex_;
  PageBuffer list_;
  SharedArray<Hash> ids_;
  /// The end of each granted range of ids_, by its first index.
  std::map<std::size_t, std::size_t> id_range_ends_;
  std::shared_ptr<const ShortIdIndex> index_;
  std::optional<SampledIdSet> sampled_ids_;
};

}  // namespace blockrelay
