// Segments: the parts of an object that are coded independently. With n segments, segment s holds
// rows s, s + n, s + 2n and so on, which spreads clustered erasures evenly.
#pragma once

#include "fec/codec.h"
#include "fec/kernel.h"

namespace blockrelay::fec {

constexpr std::size_t kStripCount = kSymbolBytes / kStripBytes;
static_assert(kSymbolBytes % kStripBytes == 0);

/// Returns the view that starts byte_count bytes later.
RowView skip_bytes(const RowView& rows, std::size_t byte_count);

std::size_t count_rows(const RowView& rows);

/// The rows that are erased in one lane, and those of them that are not in the lane before it.
struct LaneErasures {
  std::size_t row_count = 0, added_row_count = 0;
};

struct ErasurePattern {
  struct Strip {
    /// Sorted by row, then by column.
    std::vector<ErasedRun> runs;
    /// At most max_erasure_count rows have an erasure in one group.
    LaneGroups groups;
  };

  std::array<Strip, kStripCount> strips;
  /// The highest number of erased cells in any lane.
  std::size_t max_erasure_count = 0;
};

/// Identifies a symbol within its segment.
struct SymbolAddress {
  std::size_t segment_index, local_index;
};

/// Symbol 16p + r belongs to segment (p + r) % n and has the local index 16 * (p / n) + r.
/// Rationale: the stream sends each residue r as a stripe, so every prefix of every stripe must
/// cover the segments evenly, which index % n does not for an even n.
class SegmentLayout {
 public:
  SegmentLayout(std::size_t object_bytes, std::size_t max_row_count);

  std::size_t get_segment_count() const { return segment_count_; }
  RowView get_segment_rows(ByteSpan object, std::size_t segment_index) const;
  SymbolAddress get_symbol_address(std::size_t symbol_index) const;
  std::size_t get_symbol_index(SymbolAddress address) const;
  /// Returns a lower bound of the local indexes of the symbols from first_index on.
  std::size_t get_local_begin(std::size_t first_index) const;
  /// Returns an exclusive upper bound of the local indexes of the symbols below index_limit.
  std::size_t get_local_end(std::size_t index_limit) const;
  // These two throw InputError unless erased_ranges are sorted, disjoint and inside the object.
  /// Returns the lanes of segment 0, then those of segment 1 and so on.
  std::vector<LaneErasures> count_erasures(std::span<const ByteRange> erased_ranges) const;
  /// Returns each segment's pattern.
  std::vector<ErasurePattern> split_erasures(std::span<const ByteRange> erased_ranges) const;

 private:
  std::size_t object_bytes_, segment_count_;
};

}  // namespace blockrelay::fec
