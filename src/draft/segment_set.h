// The state that a draft has if its last parts are the segments of one list.
#pragma once

#include <map>

#include "base/release_guard.h"
#include "block/list_segment.h"
#include "compact/block_assembly.h"

namespace blockrelay {

/// Identifies a reconstruction that may refer to parts, and is destroyed with it.
struct PartUser {};
using PartUserPtr = std::shared_ptr<const PartUser>;

struct SegmentSet {
  /// Returns false if position names another list size, or its range overlaps an earlier segment's.
  bool can_add_range(const SegmentPosition& position, std::size_t byte_count) const;
  /// Sums the counts. The time of a stage is its latest, except that of the first symbol.
  void add_statistics(const AssemblyStatistics& segment_statistics);

  std::size_t list_bytes = 0;
  /// The list continues earlier parts of the draft.
  bool is_extension = false;
  TimePoint start_time;
  /// Null once the segments are released.
  std::shared_ptr<SegmentGroup> group;
  /// Lasts as long as group, whose index refers to the parts of other drafts.
  PartUserPtr part_user = std::make_shared<PartUser>();
  /// The end of each segment's range, by its list_offset. Each range is granted only once, so the
  /// segments together never exceed the list for which they are charged.
  std::map<std::size_t, std::size_t> range_ends;
  /// The memory of the whole list.
  ReleaseGuard reservation;
  AssemblyStatistics statistics;
  /// A block has used the segments.
  bool is_complete = false;
};

}  // namespace blockrelay
