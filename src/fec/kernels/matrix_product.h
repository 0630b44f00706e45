// Matrix multiplication over GF(256).
#pragma once

#include "fec/kernels/registers.h"

namespace blockrelay::fec {
namespace {

/// This many sums stay in registers, so that each load from the right matrix serves several rows.
constexpr std::size_t kAccumulatorCount = 8;

template <std::size_t kRowCount>
void add_product_rows(MatrixProduct product, std::size_t first_row) {
  std::uint8_t* output = product.output + first_row * product.row_stride;
  const std::uint8_t* factors = product.left + first_row * product.inner_count;
  for (std::size_t column = 0; column < product.column_count; column += kRegisterBytes) {
    Register sums[kRowCount];
    for (std::size_t row = 0; row < kRowCount; ++row) {
      sums[row] = load_register(output + row * product.row_stride + column);
    }
    for (std::size_t index = 0; index < product.inner_count; ++index) {
      const Register bytes = load_register(product.right + index * product.row_stride + column);
#pragma GCC unroll 8
      for (std::size_t row = 0; row < kRowCount; ++row) {
        sums[row] ^= ByteMultiplier(factors[row * product.inner_count + index]) * bytes;
      }
    }
    for (std::size_t row = 0; row < kRowCount; ++row) {
      store_register(output + row * product.row_stride + column, sums[row]);
    }
  }
}

inline void add_matrix_product(const MatrixProduct& product) {
  std::size_t row = 0;
  for (; row + kAccumulatorCount <= product.row_count; row += kAccumulatorCount) {
    add_product_rows<kAccumulatorCount>(product, row);
  }
  for (; row < product.row_count; ++row) add_product_rows<1>(product, row);
}

}  // namespace
}  // namespace blockrelay::fec
