// A random linear fountain code over GF(256).
//
// Symbol j is the sum over i of c(j, i) * row_i. c(j, i) is byte i % 8, little-endian, of output
// number 2^32 * j + i / 8 of SplitMix64 with seed 0, counting from 0. The decoder subtracts the
// symbols of the incomplete segment and solves each lane for its errors by Gaussian elimination.
//
// This code is off by default. It has about 2^31 symbols where Reed-Solomon has 32,768 a segment,
// but it needs more bytes and more CPU time (journal/erasure-code.md). Choose it only if a stream
// would exhaust the Reed-Solomon symbols.
#pragma once

#include "fec/segment.h"

namespace blockrelay::fec {

void encode_random_linear(const RowView& rows, std::size_t first_index, MutableByteSpan symbols);

std::unique_ptr<SegmentDecoder> create_random_linear_decoder(const RowView& rows,
                                                             ErasurePattern pattern);

/// Larger segments or smaller cells need fewer bytes, but elimination is cubic in each lane.
inline constexpr SegmentCode kRandomLinearCode{
    .max_row_count = 1'600,
    .max_symbol_count = INT32_MAX,
    .cell_bytes = 32,
    .encode_symbols = encode_random_linear,
    .create_decoder = create_random_linear_decoder,
};

}  // namespace blockrelay::fec
