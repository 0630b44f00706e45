#include "fec/segment.h"

#include <algorithm>

#include "base/input_error.h"

namespace blockrelay::fec {
namespace {

constexpr std::size_t kResidueCount = 16;
constexpr std::size_t kLaneCount = kSymbolBytes / kCellBytes;

/// Most lanes have fewer erasures than the worst, whose count sets the number of symbols. The
/// surplus lets a lane treat its neighbours' erased rows as its own, and so share their locator.
LaneGroups group_lanes(std::span<const LaneErasures> lanes, std::size_t max_erasure_count) {
  constexpr std::size_t kCellElementCount = kCellBytes / sizeof(Element);
  LaneGroups groups{};
  std::size_t union_count = 0;
  for (std::size_t lane = 0; lane < lanes.size(); ++lane) {
    union_count += lanes[lane].added_row_count;
    if (lane == 0 || union_count > max_erasure_count) {
      union_count = lanes[lane].row_count;
      ++groups.group_count;
    }
    std::fill_n(&groups.element_groups[lane * kCellElementCount], kCellElementCount,
                groups.group_count - 1);
  }
  return groups;
}

}  // namespace

RowView skip_bytes(const RowView& rows, std::size_t byte_count) {
  byte_count = std::min(byte_count, rows.byte_count);
  return {rows.data + byte_count, rows.row_stride, rows.byte_count - byte_count};
}

std::size_t count_rows(const RowView& rows) {
  return divide_rounding_up(rows.byte_count, rows.row_stride);
}

SegmentLayout::SegmentLayout(std::size_t object_bytes, std::size_t max_row_count)
    : object_bytes_(object_bytes),
      segment_count_(std::max<std::size_t>(
          1, divide_rounding_up(get_row_count(object_bytes), max_row_count))) {}

RowView SegmentLayout::get_segment_rows(ByteSpan object, std::size_t segment_index) const {
  return skip_bytes({object.data(), segment_count_ * kSymbolBytes, object.size()},
                    segment_index * kSymbolBytes);
}

SymbolAddress SegmentLayout::get_symbol_address(std::size_t symbol_index) const {
  const std::size_t position = symbol_index / kResidueCount, residue = symbol_index % kResidueCount;
  return {(position + residue) % segment_count_,
          position / segment_count_ * kResidueCount + residue};
}

std::size_t SegmentLayout::get_symbol_index(SymbolAddress address) const {
  const std::size_t residue = address.local_index % kResidueCount;
  const std::size_t position =
      address.local_index / kResidueCount * segment_count_ +
      (address.segment_index + segment_count_ - residue % segment_count_) % segment_count_;
  return position * kResidueCount + residue;
}

std::size_t SegmentLayout::get_local_begin(std::size_t first_index) const {
  return first_index / (kResidueCount * segment_count_) * kResidueCount;
}

std::size_t SegmentLayout::get_local_end(std::size_t index_limit) const {
  return divide_rounding_up(index_limit, kResidueCount * segment_count_) * kResidueCount;
}

std::vector<LaneErasures> SegmentLayout::count_erasures(
    std::span<const ByteRange> erased_ranges) const {
  // Until the last loop, each row_count is the difference from the previous lane, modulo 2^64.
  std::vector<LaneErasures> lanes(segment_count_ * kLaneCount);
  std::size_t offset = 0, end_cell = 0, row_count = 0;
  for (const ByteRange& range : erased_ranges) {
    check_range("erased_range.begin", range.begin, offset, object_bytes_);
    offset = check_range("erased_range.end", range.end, range.begin, object_bytes_);
    if (range.begin == range.end) continue;
    // A cell that two ranges share counts once.
    const std::size_t begin_cell = std::max(range.begin / kCellBytes, end_cell);
    LaneErasures& first_lane = lanes[begin_cell % lanes.size()];
    ++first_lane.row_count;
    first_lane.added_row_count += begin_cell > end_cell;
    end_cell = divide_rounding_up(range.end, kCellBytes);
    --lanes[end_cell % lanes.size()].row_count;
    row_count += end_cell / lanes.size() - begin_cell / lanes.size();
  }
  for (LaneErasures& lane : lanes) lane.row_count = row_count += lane.row_count;
  return lanes;
}

std::vector<ErasurePattern> SegmentLayout::split_erasures(
    std::span<const ByteRange> erased_ranges) const {
  const std::vector<LaneErasures> all_lanes = count_erasures(erased_ranges);
  std::span lanes = all_lanes;
  std::vector<ErasurePattern> patterns(segment_count_);
  std::vector<std::vector<ErasedRun>*> strip_runs;
  for (auto& [strips, max_erasure_count] : patterns) {
    max_erasure_count =
        std::ranges::max(lanes.first(kLaneCount), {}, &LaneErasures::row_count).row_count;
    for (ErasurePattern::Strip& strip : strips) {
      strip.groups = group_lanes(lanes.first(kStripLaneCount), max_erasure_count);
      lanes = lanes.subspan(kStripLaneCount);
      strip_runs.push_back(&strip.runs);
    }
  }
  for (const ByteRange& range : erased_ranges) {
    std::size_t row = range.begin / kStripBytes / strip_runs.size();
    std::size_t strip_index = range.begin / kStripBytes % strip_runs.size();
    for (std::size_t offset = range.begin; offset < range.end;) {
      const std::size_t begin = offset % kStripBytes;
      const std::size_t byte_count = std::min(kStripBytes - begin, range.end - offset);
      strip_runs[strip_index]->emplace_back() = {static_cast<std::uint16_t>(row),
                                                 static_cast<std::uint8_t>(begin),
                                                 static_cast<std::uint8_t>(begin + byte_count)};
      offset += byte_count;
      strip_index = strip_index + 1 == strip_runs.size() ? 0 : strip_index + 1;
      row += strip_index == 0;
    }
  }
  return patterns;
}

}  // namespace blockrelay::fec
