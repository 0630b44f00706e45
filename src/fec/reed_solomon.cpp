#include "fec/reed_solomon.h"

#include "fec/scratch.h"

namespace blockrelay::fec {

void encode_strip(const RowView& strip, std::size_t first_index, std::size_t end_index,
                  StripPolynomial scratch, std::span<StripRow> output) {
  const Kernel& kernel = get_kernel();
  const std::size_t window_size = scratch.size, first_point = kRepairOffset + first_index;
  std::vector<Element> factors(output.size() / window_size);
  for (std::size_t row = 0; row == 0 || row < count_rows(strip); row += window_size) {
    for (std::size_t index = 0; index < factors.size(); ++index) {
      factors[index] =
          invert_element(get_point((first_point / window_size + index) ^ row / window_size));
    }
    kernel.accumulate_strip({skip_bytes(strip, row * strip.row_stride), row, scratch, output.data(),
                             factors.data(), factors.size()});
  }
  for (std::size_t row = 0; row < output.size(); row += window_size) {
    kernel.evaluate_polynomial({&output[row], window_size}, first_point + row,
                               kRepairOffset + end_index);
  }
}

void encode_segment(const RowView& rows, std::size_t first_index, MutableByteSpan symbols) {
  const std::size_t row_count = count_rows(rows), symbol_count = symbols.size() / kSymbolBytes;
  std::size_t window_size = get_transform_size(std::min(row_count, symbol_count));
  // A range that straddles two windows takes less memory, and no more time, in windows of half the
  // size.
  if (symbol_count < window_size && first_index % window_size + symbol_count > window_size) {
    window_size = get_transform_size(window_size / 2);
  }
  const std::size_t skipped_count = first_index % window_size;
  const std::size_t value_count =
      divide_rounding_up(skipped_count + symbol_count, window_size) * window_size;
  const auto encode_and_export = [&](std::size_t strip_index, MutableByteSpan scratch) {
    const std::size_t column = strip_index * kStripBytes;
    auto* const values = reinterpret_cast<StripRow*>(scratch.data());
    encode_strip(skip_bytes(rows, column), first_index - skipped_count, first_index + symbol_count,
                 {values + value_count, window_size}, {values, value_count});
    get_kernel().export_rows(values + skipped_count, symbol_count, &symbols[column], kSymbolBytes);
  };
  run_with_scratch(kStripCount, row_count * kSymbolBytes + symbols.size(),
                   (value_count + window_size) * kStripBytes, encode_and_export);
}

}  // namespace blockrelay::fec
