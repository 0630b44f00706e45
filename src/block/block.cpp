#include "block/block.h"

#include <cstring>

#include "base/prefetch.h"

namespace blockrelay {
namespace {

/// In transactions; covers the latency of main memory.
constexpr std::size_t kCopyPrefetchDistance = 16;

}  // namespace

ByteSpan BlockBody::get_list() const {
  if (!scattered_list) return {buffer.data(), get_list_bytes()};
  const std::lock_guard lock(scattered_list->copy_mutex);
  PageBuffer& copy = scattered_list->copy;
  if (copy.size() == 0) {
    copy = PageBuffer::allocate_recycled(get_list_bytes());
    copy_list(0, copy.get_span());
  }
  return copy.get_span();
}

void BlockBody::copy_list(std::size_t offset, MutableByteSpan output) const {
  const std::size_t end = offset + output.size();
  BLOCKRELAY_CHECK(end <= get_list_bytes());
  if (!scattered_list) {
    std::copy_n(buffer.data() + offset, output.size(), output.data());
    return;
  }
  const std::size_t count = get_transaction_count();
  for (std::size_t index = std::ranges::upper_bound(offsets, offset) - offsets.begin() - 1;
       index < count && offsets[index] < end; ++index) {
    if (const std::size_t later_index = index + kCopyPrefetchDistance;
        later_index < count && offsets[later_index] < end) {
      const ByteSpan later_transaction = get_transaction(later_index);
      prefetch_bytes(later_transaction.data(), later_transaction.size());
    }
    const ByteSpan transaction = get_transaction(index);
    const auto length = static_cast<std::uint32_t>(transaction.size());
    const auto copy_overlap = [&](const void* input, std::size_t input_offset, std::size_t size) {
      const std::size_t first = std::max(input_offset, offset);
      const std::size_t last = std::min(input_offset + size, end);
      if (first >= last) return;
      std::memcpy(&output[first - offset],
                  static_cast<const std::uint8_t*>(input) + (first - input_offset), last - first);
    };
    if (offsets[index] >= offset && offsets[index + 1] <= end) [[likely]] {
      std::uint8_t* const entry = &output[offsets[index] - offset];
      std::memcpy(entry, &length, kLengthPrefixBytes);
      std::memcpy(entry + kLengthPrefixBytes, transaction.data(), length);
    } else {
      copy_overlap(&length, offsets[index], kLengthPrefixBytes);
      copy_overlap(transaction.data(), offsets[index] + kLengthPrefixBytes, length);
    }
  }
}

void BlockBody::visit_list(std::size_t begin, std::size_t end,
                           const std::function<void(ByteSpan)>& visit_part) const {
  if (begin == end) return;
  if (!scattered_list) return visit_part(get_list().subspan(begin, end - begin));
  const PageBuffer part = PageBuffer::allocate_recycled(std::min(kListPartBytes, end - begin));
  for (; begin < end; begin += part.size()) {
    const MutableByteSpan bytes = part.get_span().first(std::min(part.size(), end - begin));
    copy_list(begin, bytes);
    part.clear_page_remainder(bytes.size());
    visit_part(bytes);
  }
}

}  // namespace blockrelay
