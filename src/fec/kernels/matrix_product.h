// Matrix multiplication over GF(256).
#pragma once

#include "fec/kernels/registers.h"

namespace blockrelay::fec {
namespace {

/// This many sums stay in registers, so that each load or factor serves several products.
constexpr std::size_t kAccumulatorCount = 8;

/// Updates kRowCount rows by kRegisterCount registers of the output.
template <std::size_t kRowCount, std::size_t kRegisterCount>
[[gnu::always_inline]] inline void add_product_tile(const MatrixProduct& product,
                                                    std::size_t first_row, std::size_t column) {
  constexpr std::size_t kSumCount = kRowCount * kRegisterCount;
  const auto get_output = [&](std::size_t sum_index) {
    return product.output + (first_row + sum_index / kRegisterCount) * product.row_stride + column +
           sum_index % kRegisterCount * kRegisterBytes;
  };
  const std::uint8_t* factors = product.left + first_row * product.inner_count;
  Register sums[kSumCount];
  for (std::size_t index = 0; index < kSumCount; ++index)
    sums[index] = load_register(get_output(index));
  for (std::size_t term = 0; term < product.inner_count; ++term) {
    const std::uint8_t* input = product.right + term * product.row_stride + column;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kSumCount; ++index) {
      sums[index] ^= ByteMultiplier(factors[index / kRegisterCount * product.inner_count + term]) *
                     load_register(input + index % kRegisterCount * kRegisterBytes);
    }
  }
  for (std::size_t index = 0; index < kSumCount; ++index)
    store_register(get_output(index), sums[index]);
}

/// Updates one row of the output from column on, in the widest tiles that fit.
template <std::size_t kRegisterCount>
[[gnu::always_inline]] inline void add_product_row(const MatrixProduct& product, std::size_t row,
                                                   std::size_t column) {
  constexpr std::size_t kTileBytes = kRegisterCount * kRegisterBytes;
  for (; column + kTileBytes <= product.column_count; column += kTileBytes) {
    add_product_tile<1, kRegisterCount>(product, row, column);
  }
  if constexpr (kTileBytes > kMaxRegisterBytes)
    add_product_row<kRegisterCount / 2>(product, row, column);
}

/// The case inner_count == 1, in which no sum is reused.
inline void add_outer_product(const MatrixProduct& product) {
  for (std::size_t row = 0; row < product.row_count; ++row) {
    const ByteMultiplier factor(product.left[row]);
    std::uint8_t* output = product.output + row * product.row_stride;
    for (std::size_t column = 0; column < product.column_count; column += kRegisterBytes) {
      store_register(output + column, load_register(output + column) ^
                                          (factor * load_register(product.right + column)));
    }
  }
}

inline void add_matrix_product(const MatrixProduct& argument) {
  const MatrixProduct product = argument;  // Stores cannot alias the copy.
  if (product.inner_count == 1) return add_outer_product(product);
  std::size_t row = 0;
  for (; row + kAccumulatorCount <= product.row_count; row += kAccumulatorCount) {
    for (std::size_t column = 0; column < product.column_count; column += kRegisterBytes) {
      add_product_tile<kAccumulatorCount, 1>(product, row, column);
    }
  }
  for (; row < product.row_count; ++row) add_product_row<kAccumulatorCount>(product, row, 0);
}

}  // namespace
}  // namespace blockrelay::fec
