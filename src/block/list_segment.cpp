#include "block/list_segment.h"

#include "block/merkle.h"

namespace blockrelay {
namespace {

constexpr std::size_t kMinSegmentBytes = 8'000'000;

}  // namespace

SegmentExtent read_segment_extent(const Header& header) {
  WireReader reader(header.extra);
  reader.read_bytes("authorization", sizeof(Signature));
  const std::size_t first_index = reader.read_varint("first_index");
  const std::size_t list_bytes = reader.read_varint("list_bytes");
  const std::size_t list_offset = reader.read_varint("list_offset");
  const std::size_t following_bytes = list_bytes - list_offset - header.get_list_bytes();
  return {first_index, following_bytes == 0, 1.0 * header.get_list_bytes() / list_bytes,
          list_offset, following_bytes};
}

PageBuffer allocate_segment_list(std::size_t list_offset, std::size_t byte_count) {
  const std::size_t page_offset = list_offset % PageBuffer::kPageBytes;
  // Short segments reuse the buffers of the others, except the first two. Those overlap the third,
  // because all wait for the pool's index, and would add a buffer that no later segment needs.
  const bool is_initial = list_offset + byte_count < 5 * kMinSegmentBytes / 2;
  const std::size_t min_bytes =
      byte_count >= kMinSegmentBytes / 2 && !is_initial ? kMaxSegmentBytes : 0;
  return PageBuffer::allocate_recycled(std::max(min_bytes, page_offset + byte_count))
      .share_range(page_offset, byte_count);
}

ListSegment cut_segment(BlockBody& body, std::size_t first_index,
                        std::span<const std::uint32_t> offsets, std::size_t list_bytes) {
  const std::size_t count = offsets.size() - 1;
  BlockBody slice{body.buffer.share_range(offsets.front(), offsets.back() - offsets.front())};
  slice.offsets.resize(offsets.size());
  std::ranges::transform(offsets, slice.offsets.begin(),
                         [base = offsets.front()](std::uint32_t offset) { return offset - base; });
  slice.transaction_ids = body.transaction_ids.share_range(first_index, count);
  if (first_index % kChunkTransactionCount == 0 && count % kChunkTransactionCount == 0) {
    const Hash* roots = &body.chunk_roots[first_index / kChunkTransactionCount];
    slice.chunk_roots.assign(roots, roots + get_chunk_count(count));
  } else {
    slice.chunk_roots = compute_chunk_roots(slice.transaction_ids);
  }
  return {std::move(slice), first_index, {offsets.front(), list_bytes}};
}

SegmentCutter::SegmentCutter(SegmentHandler handle_segment, std::size_t list_bytes)
    : handle_segment_(list_bytes > kMaxWholeListBytes ? std::move(handle_segment) : nullptr),
      list_bytes_(list_bytes) {}

void SegmentCutter::cut_segments(BlockBody& body, std::span<const std::uint32_t> offsets,
                                 const std::function<void(std::size_t)>& complete_body) {
  while (handle_segment_) {
    const std::size_t end_index = find_segment_end(offsets);
    if (end_index == first_index_) return;
    complete_body(end_index);
    const std::size_t first_index = std::exchange(first_index_, end_index);
    handle_segment_(cut_segment(body, first_index,
                                offsets.first(end_index + 1).subspan(first_index), list_bytes_));
  }
}

std::size_t SegmentCutter::find_segment_end(std::span<const std::uint32_t> offsets) const {
  const std::size_t begin = offsets[first_index_], remaining_bytes = list_bytes_ - begin;
  const std::size_t byte_count =
      std::clamp(std::min(begin, remaining_bytes / 2), kMinSegmentBytes, kMaxSegmentBytes);
  const bool is_last = remaining_bytes < byte_count + kMinSegmentBytes / 2;
  const std::size_t index =
      std::ranges::lower_bound(offsets, is_last ? list_bytes_ : begin + byte_count) -
      offsets.begin();
  if (index == offsets.size()) return first_index_;
  const std::size_t aligned_index = index - index % kChunkTransactionCount;
  const bool is_alignable = !is_last && aligned_index > first_index_ &&
                            2 * (offsets[aligned_index] - begin) >= byte_count;
  return is_alignable ? aligned_index : index;
}

}  // namespace blockrelay
