#include "compact/check_code.h"

#include <algorithm>

#include "base/parallel.h"
#include "crypto/keyed_hash.h"

namespace blockrelay {
namespace {

constexpr std::size_t kRunColumnCount = CheckGeometry::kSymbolElementCount;
constexpr std::size_t kRunValueCount = kRunColumnCount * CheckGeometry::kRowCount;
/// The body symbols for one missing transaction come with this many check bytes. It needs 2; the
/// surplus lets a node with many misses prepare its decoder before the last symbol.
constexpr std::size_t kCheckBytesPerTransaction = 3;
/// Exceeds every stripe count.
constexpr std::size_t kMinSymbolStride = 17;

std::size_t find_next_prime(std::size_t number) {
  for (std::size_t divisor = 2; divisor * divisor <= number; ++divisor) {
    if (number % divisor != 0) continue;
    ++number;
    divisor = 1;
  }
  return number;
}

}  // namespace

std::vector<CheckValue> compute_check_values(const BlockId& block_id,
                                             std::span<const Hash> transaction_ids) {
  constexpr std::size_t kIdsPerTask = 2'048;  // Their MACs fit the L1 cache.
  std::vector<CheckValue> values(transaction_ids.size());
  run_in_parallel(divide_rounding_up(values.size(), kIdsPerTask), transaction_ids.size_bytes(),
                  [&](std::size_t task_index) {
                    const std::size_t first = task_index * kIdsPerTask,
                                      count = std::min(kIdsPerTask, values.size() - first);
                    std::array<std::uint64_t, kIdsPerTask> macs;
                    KeyedHasher(block_id).hash_ids(transaction_ids.subspan(first, count),
                                                   std::span(macs).first(count));
                    std::copy_n(macs.begin(), count, &values[first]);
                  });
  return values;
}

CheckGeometry::CheckGeometry(const Header& header)
    : column_count(divide_rounding_up(header.transaction_count, kRowCount)),
      symbol_stride(find_next_prime(std::max<std::size_t>(
          kMinSymbolStride, header.get_list_bytes() / std::max(1U, header.transaction_count) /
                                kCheckBytesPerTransaction))) {}

CheckMatrix::CheckMatrix(const CheckGeometry& geometry, std::span<const CheckValue> values)
    : geometry_(geometry),
      values_(divide_rounding_up(geometry.column_count, kRunColumnCount) * kRunValueCount) {
  for (std::size_t index = 0; index < values.size();) {
    const std::size_t row = index / geometry.column_count, column = index % geometry.column_count;
    const std::size_t count =
        std::min({kRunColumnCount, geometry.column_count - column, values.size() - index});
    std::copy_n(&values[index], count,
                &values_[column / kRunColumnCount * kRunValueCount + row * kRunColumnCount]);
    index += count;
  }
}

CheckValue CheckMatrix::get_value(std::size_t row, std::size_t column) const {
  return values_[column / kRunColumnCount * kRunValueCount + row * kRunColumnCount +
                 column % kRunColumnCount];
}

void CheckMatrix::encode_elements(std::size_t first_element, MutableByteSpan output) const {
  const std::size_t column_count = geometry_.column_count;
  const std::size_t end_element = first_element + output.size() / sizeof(CheckValue);
  const std::size_t first_row = first_element / column_count;
  const std::size_t row_count = divide_rounding_up(end_element, column_count) - first_row;
  Bytes rows(row_count * kSymbolBytes);
  for (std::size_t column = 0; column < column_count; column += kRunColumnCount) {
    const ByteSpan run(
        reinterpret_cast<const std::uint8_t*>(&values_[column / kRunColumnCount * kRunValueCount]),
        kRunValueCount * sizeof(CheckValue));
    encode_symbols(run, first_row, rows);
    for (std::size_t row = 0; row < row_count; ++row) {
      const std::size_t run_begin = (first_row + row) * column_count + column;
      const std::size_t begin = std::max(run_begin, first_element);
      const std::size_t end =
          std::min(run_begin + std::min(kRunColumnCount, column_count - column), end_element);
      if (begin >= end) continue;
      std::copy_n(&rows[row * kSymbolBytes + (begin - run_begin) * sizeof(CheckValue)],
                  (end - begin) * sizeof(CheckValue),
                  &output[(begin - first_element) * sizeof(CheckValue)]);
    }
  }
}

}  // namespace blockrelay
