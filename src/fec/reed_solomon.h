// A Cauchy Reed-Solomon code over GF(2^16), computed with the additive FFT.
//
// Each column of elements is a codeword. With x_i = get_point(i) and y_j = get_point(32,768 + j),
//
//   symbol_j = sum over i of row_i / (y_j + x_i).
//
// Encoding. Cut the rows and the symbols into aligned windows of 2^m points. Let P interpolate one
// window of rows, which contains x. That window contributes P(y) / s_m(y + x) to the symbol at y,
// and the divisor is constant over a window of symbols. So each window of rows takes one inverse
// FFT, and each window of symbols one FFT of the scaled sum of the coefficients.
//
// Decoding. The columns of a group of lanes share the set E of rows that any of them lacks. The
// erasure locator L is the product of (z + x_i) over E.
//  1. Before any symbol: encode the incomplete segment, and evaluate L(y_j) and L'(x_i).
//  2. For each symbol: N(y_j) = (received_j + encoded_j) * L(y_j). N has a degree below |E|.
//  3. After the last symbol: let M be a power of two above all received indexes. The loss locator
//     G is the product of (z + y_j) over the j < M that were not received. N * G has a degree below
//     M and is known at y_0 to y_(M-1), so one inverse FFT interpolates it. The error in row i is
//     (N * G)(x_i) / (G(x_i) * L'(x_i)).
#pragma once

#include "fec/locator.h"
#include "fec/segment.h"

namespace blockrelay::fec {

/// Computes one strip of the symbols from first_index on, in windows of scratch.size rows, which
/// divides first_index and output.size(). The rows from end_index on are arbitrary.
void encode_strip(const RowView& strip, std::size_t first_index, std::size_t end_index,
                  StripPolynomial scratch, std::span<StripRow> output);

void encode_segment(const RowView& rows, std::size_t first_index, MutableByteSpan symbols);

}  // namespace blockrelay::fec
