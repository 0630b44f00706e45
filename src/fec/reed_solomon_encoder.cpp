#include <cstring>

#include "fec/reed_solomon.h"
#include "fec/scratch.h"

namespace blockrelay::fec {

void encode_reed_solomon(const RowView& rows, std::size_t first_index, MutableByteSpan symbols) {
  const Kernel& kernel = get_kernel();
  const std::size_t row_count = count_rows(rows), symbol_count = symbols.size() / kSymbolBytes;
  const std::size_t window_size = get_transform_size(std::min(row_count, symbol_count));
  const std::size_t begin_point = kRepairOffset + first_index,
                    end_point = begin_point + symbol_count;
  const std::size_t aligned_point = begin_point / window_size * window_size;
  const std::size_t sum_count =
      divide_rounding_up(end_point - aligned_point, window_size) * window_size;

  const auto encode_strip = [&](std::size_t strip_index, MutableByteSpan scratch) {
    const std::size_t column = strip_index * kStripBytes;
    auto* const sums = reinterpret_cast<StripRow*>(scratch.data());
    const auto get_sum = [&](std::size_t point) {
      return StripPolynomial{sums + (point - aligned_point), window_size};
    };
    const StripPolynomial term{sums + sum_count, window_size};
    std::memset(sums, 0, sum_count * kStripBytes);
    for (std::size_t row = 0; row < row_count; row += window_size) {
      kernel.interpolate_strip(skip_bytes(rows, row * rows.row_stride + column), nullptr, row,
                               term);
      for (std::size_t point = aligned_point; point < end_point; point += window_size) {
        kernel.add_scaled_polynomial(get_sum(point), term,
                                     invert_element(get_point((point ^ row) / window_size)));
      }
    }
    for (std::size_t point = aligned_point; point < end_point; point += window_size) {
      const std::size_t begin = std::max(point, begin_point);
      kernel.evaluate_strip(get_sum(point), begin, std::min(point + window_size, end_point),
                            &symbols[(begin - begin_point) * kSymbolBytes + column], kSymbolBytes);
    }
  };
  run_with_scratch(kStripCount, row_count * kSymbolBytes + symbols.size(),
                   (sum_count + window_size) * kStripBytes, encode_strip);
}

}  // namespace blockrelay::fec
