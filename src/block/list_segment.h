// The division of a large transaction list into segments, which are streamed while the rest of the
// list is still being read. docs/protocol-drafts.md describes their use.
#pragma once

#include <functional>

#include "block/block.h"

namespace blockrelay {

/// Marks the header of a segment. It is the hash of no known chain name.
constexpr Hash kSegmentChainId{3};

inline bool is_segment(const Header& header) { return header.chain_id == kSegmentChainId; }

/// A list up to this size is streamed whole, which wire version 2 can do too.
constexpr std::size_t kMaxWholeListBytes = 40 << 20;
/// A smaller segment needs more symbols for each missing byte, and a larger one overlaps less work.
constexpr std::size_t kMaxSegmentBytes = 28'000'000;

struct SegmentPosition {
  std::size_t list_offset = 0;
  /// The size of the whole list.
  std::size_t list_bytes = 0;
};

/// What a segment's header says about its part of the list.
struct SegmentExtent {
  std::size_t first_index = 0;
  bool is_last = false;
  /// The segment's share of the list's bytes.
  double list_share = 1;
  /// The bytes of the list before and after the segment.
  std::size_t preceding_bytes = 0, following_bytes = 0;
};

/// Requires the header of a valid segment.
SegmentExtent read_segment_extent(const Header& header);

struct ListSegment {
  /// Its buffer and its IDs are ranges of the whole list's.
  BlockBody body;
  std::size_t first_index = 0;
  SegmentPosition position;
};

/// Returns recycled memory for a segment's list. It has the segment's offset within a page, so that
/// its whole pages can be written directly.
PageBuffer allocate_segment_list(std::size_t list_offset, std::size_t byte_count);

/// Returns the transactions of body from first_index on that offsets delimits.
ListSegment cut_segment(BlockBody& body, std::size_t first_index,
                        std::span<const std::uint32_t> offsets, std::size_t list_bytes);

/// Receives the segments of one list in order, on any one thread at a time. May throw only
/// std::bad_alloc.
using SegmentHandler = std::function<void(ListSegment segment)>;

/// The first and last segments are short, because they decide the time before the first symbol and
/// after the last. A segment ends with a whole chunk where it can, so that its chunk roots are
/// those of the block.
class SegmentCutter {
 public:
  /// Cuts nothing if handle_segment is empty, or list_bytes is at most kMaxWholeListBytes.
  SegmentCutter(SegmentHandler handle_segment, std::size_t list_bytes);

  /// Passes on each further segment that offsets, a prefix of the list's, covers. Before each,
  /// complete_body must give body the bytes, IDs and chunk roots below end_index. The list must not
  /// move or change afterwards. Does not use body.offsets.
  void cut_segments(BlockBody& body, std::span<const std::uint32_t> offsets,
                    const std::function<void(std::size_t end_index)>& complete_body);

 private:
  /// Returns first_index_ if offsets does not cover a further segment.
  std::size_t find_segment_end(std::span<const std::uint32_t> offsets) const;

  SegmentHandler handle_segment_;
  std::size_t list_bytes_;
  std::size_t first_index_ = 0;
};

}  // namespace blockrelay
