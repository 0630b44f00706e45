// What the reconstructions of one list's segments share.
#pragma once

#include <atomic>
#include <map>
#include <mutex>

#include "compact/id_sample.h"
#include "compact/short_id_index.h"

namespace blockrelay {

/// A segment's ranges of the arrays that have an element for each transaction of the list.
struct SegmentArrays {
  SharedArray<Hash> ids;
  SharedArray<const std::uint8_t*> addresses;
};

/// The segments fill the arrays of their block, and the pool is hashed once for all of them.
/// The functions throw std::bad_alloc. Thread safety: any thread.
class SegmentGroup {
 public:
  /// Returns the length of the arrays for a list that probably has transaction_count.
  static std::size_t get_id_capacity(std::size_t transaction_count) {
    return std::min(kMaxTransactionCount, transaction_count + transaction_count / 8);
  }

  explicit SegmentGroup(std::size_t list_bytes) : list_bytes_(list_bytes) {}

  std::size_t get_list_bytes() const { return list_bytes_; }
  /// The first call estimates the arrays' length. The ranges are empty if they exceed it or overlap
  /// earlier ones.
  SegmentArrays share_arrays(std::size_t first_index, const Header& segment_header);
  /// The first call with a checked format indexes pool, and so does one whose pool has grown by an
  /// eighth, as it does with a competing block. Returns null if the index does not suit format.
  std::shared_ptr<const ShortIdIndex> find_index(const std::shared_ptr<const PoolSnapshot>& pool,
                                                 const ShortIdFormat& format);
  /// The first call scans pool, and later ones ignore it.
  double estimate_miss_fraction(const PoolSnapshot& pool, ByteSpan sample);
  /// Call once for each verified segment. The last one frees what the two functions above have
  /// built, so that the next block can reuse its memory while this one is still being forwarded.
  void add_verified_bytes(std::size_t byte_count);

 private:
  const std::size_t list_bytes_;
  std::mutex array_mutex_, index_mutex_, sample_mutex_;
  std::atomic<std::size_t> verified_bytes_ = 0;
  SegmentArrays arrays_;
  /// The end of each granted range of arrays_, by its first index.
  std::map<std::size_t, std::size_t> id_range_ends_;
  std::shared_ptr<const ShortIdIndex> index_;
  std::optional<SampledIdSet> sampled_ids_;
};

}  // namespace blockrelay
