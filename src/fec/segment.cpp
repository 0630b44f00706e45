#include "fec/segment.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "base/input_error.h"

namespace blockrelay::fec {
namespace {

constexpr std::size_t kResidueCount = 16;

std::size_t count_max_erasures(std::span<const ErasedRun> runs) {
  const int cell_shift = std::countr_zero(kCellBytes);
  std::array<int, kStripBytes + 1> counts{};  // Differences between adjacent lanes at first.
  int previous_row = -1, end_lane = 0;
  for (const ErasedRun run : runs) {
    // A cell that two runs share counts once.
    ++counts[std::max(run.begin >> cell_shift, run.row == previous_row ? end_lane : 0)];
    end_lane = ((run.end - 1) >> cell_shift) + 1;
    --counts[end_lane];
    previous_row = run.row;
  }
  std::partial_sum(counts.begin(), counts.end(), counts.begin());
  return std::ranges::max(counts);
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

std::vector<ErasurePattern> SegmentLayout::split_erasures(
    std::span<const ByteRange> erased_ranges) const {
  std::vector<ErasurePattern> patterns(segment_count_);
  std::size_t offset = 0;
  for (const ByteRange& range : erased_ranges) {
    offset = check_range("erased_range.begin", range.begin, offset, object_bytes_);
    check_range("erased_range.end", range.end, range.begin, object_bytes_);
    while (offset < range.end) {
      const std::size_t row = offset / kSymbolBytes, begin = offset % kStripBytes;
      const std::size_t byte_count = std::min(kStripBytes - begin, range.end - offset);
      patterns[row % segment_count_].strip_runs[offset % kSymbolBytes / kStripBytes].push_back(
          {static_cast<std::uint16_t>(row / segment_count_), static_cast<std::uint8_t>(begin),
           static_cast<std::uint8_t>(begin + byte_count)});
      offset += byte_count;
    }
  }
  for (auto& [strip_runs, max_erasure_count] : patterns) {
    for (const std::vector<ErasedRun>& runs : strip_runs) {
      max_erasure_count = std::max(max_erasure_count, count_max_erasures(runs));
    }
  }
  return patterns;
}

}  // namespace blockrelay::fec
