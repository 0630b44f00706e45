#include "draft/segment_set.h"

namespace blockrelay {

bool SegmentSet::can_add_range(const SegmentPosition& position, std::size_t byte_count) const {
  const auto next = range_ends.lower_bound(position.list_offset + byte_count);
  return position.list_bytes == list_bytes &&
         (next == range_ends.begin() || std::prev(next)->second <= position.list_offset);
}

void SegmentSet::add_statistics(const AssemblyStatistics& segment_statistics) {
  using Statistics = AssemblyStatistics;
  for (const auto count :
       {&Statistics::received_symbol_count, &Statistics::matched_transaction_count,
        &Statistics::missing_transaction_count, &Statistics::missing_bytes,
        &Statistics::used_symbol_count, &Statistics::false_match_count}) {
    statistics.*count += segment_statistics.*count;
  }
  for (const auto time :
       {&Statistics::manifest_time, &Statistics::matched_time, &Statistics::last_symbol_time,
        &Statistics::decoded_time, &Statistics::verified_time}) {
    statistics.*time = std::max(statistics.*time, segment_statistics.*time);
  }
  if (const auto& time = segment_statistics.first_symbol_time) {
    statistics.first_symbol_time = std::min(statistics.first_symbol_time.value_or(*time), *time);
  }
}

}  // namespace blockrelay
