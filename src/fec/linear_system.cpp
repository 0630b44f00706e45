#include "fec/linear_system.h"

#include <algorithm>

#include "base/arithmetic.h"
#include "base/check.h"
#include "fec/kernel.h"

namespace blockrelay::fec {

LinearSystem::LinearSystem(std::size_t unknown_count, std::size_t value_bytes)
    : unknown_count_(unknown_count),
      value_bytes_(value_bytes),
      row_bytes_(divide_rounding_up(unknown_count + value_bytes, kMaxRegisterBytes) *
                 kMaxRegisterBytes),
      matrix_(std::make_unique<CacheLine[]>((unknown_count + 1) * row_bytes_ / sizeof(CacheLine))),
      has_pivot_(unknown_count + 1),
      factors_(unknown_count) {}

std::uint8_t* LinearSystem::get_row(std::size_t row) const {
  return reinterpret_cast<std::uint8_t*>(matrix_.get()) + row * row_bytes_;
}

void LinearSystem::add_equation(ByteSpan coefficients, ByteSpan value) {
  BLOCKRELAY_CHECK(get_missing_count() > 0);
  const Kernel& kernel = get_kernel();
  const std::span<const std::size_t> pivot_columns = pivot_columns_;
  const std::size_t rank = pivot_columns.size(), row_bytes = row_bytes_;
  const std::size_t first_column = first_free_column_ / kMaxRegisterBytes * kMaxRegisterBytes;
  std::uint8_t* const factors = factors_.data();
  const auto add_rows = [&](std::uint8_t* output, std::size_t output_count,
                            const std::uint8_t* input, std::size_t input_count) {
    kernel.add_matrix_product({output + first_column, factors, input + first_column, output_count,
                               input_count, row_bytes - first_column, row_bytes});
  };
  std::uint8_t* const matrix = get_row(0);
  std::uint8_t* const equation = get_row(unknown_count_);
  std::ranges::copy(coefficients, equation);
  std::ranges::copy(value, equation + unknown_count_);
  for (std::size_t row = 0; row < rank; ++row) factors[row] = equation[pivot_columns[row]];
  add_rows(equation, 1, matrix, rank);

  std::size_t pivot_column = first_free_column_;
  while (pivot_column < unknown_count_ && equation[pivot_column] == 0) ++pivot_column;
  if (pivot_column == unknown_count_) return;
  factors[0] = static_cast<std::uint8_t>(invert_element(equation[pivot_column]));
  add_rows(get_row(rank), 1, equation, 1);
  for (std::size_t row = 0; row < rank; ++row)
    factors[row] = matrix[row * row_bytes + pivot_column];
  add_rows(matrix, rank, get_row(rank), 1);

  pivot_columns_.push_back(pivot_column);
  has_pivot_[pivot_column] = true;
  while (has_pivot_[first_free_column_]) ++first_free_column_;
}

Bytes LinearSystem::get_solution() const {
  BLOCKRELAY_CHECK(get_missing_count() == 0);
  Bytes solution(unknown_count_ * value_bytes_);
  for (std::size_t row = 0; row < unknown_count_; ++row) {
    std::copy_n(get_row(row) + unknown_count_, value_bytes_,
                &solution[pivot_columns_[row] * value_bytes_]);
  }
  return solution;
}

}  // namespace blockrelay::fec
