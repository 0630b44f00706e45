// SHA-256 with one message in each 32-bit lane of the widest vector that the compiler flags allow.
#pragma once

#include <utility>

#include "crypto/sha256_blocks.h"

namespace blockrelay {
namespace {

#ifdef __AVX512BW__
constexpr std::size_t kLaneCount = 16;
#else
constexpr std::size_t kLaneCount = 8;
#endif

using Words [[gnu::vector_size(4 * kLaneCount)]] = std::uint32_t;
using WordBytes [[gnu::vector_size(4 * kLaneCount)]] = std::uint8_t;

inline Words rotate_right(Words words, int bit_count) {
  return words >> bit_count | words << (32 - bit_count);
}

template <std::size_t... kIndexes>
Words swap_byte_order(Words words, std::index_sequence<kIndexes...>) {
  return Words(__builtin_shufflevector(WordBytes(words), WordBytes(words), (kIndexes ^ 3)...));
}

/// Transposes a square matrix by exchanging the off-diagonal blocks of each size up to kStride.
template <std::size_t kStride = kLaneCount / 2, std::size_t... kIndexes>
[[gnu::always_inline]] inline void transpose_words(Words* rows,
                                                   std::index_sequence<kIndexes...> indexes) {
#pragma GCC unroll 16
  for (std::size_t row = 0; row < kLaneCount; ++row) {
    if (row & kStride) continue;
    const Words upper = rows[row], lower = rows[row + kStride];
    rows[row] = __builtin_shufflevector(
        upper, lower, (kIndexes & kStride ? kLaneCount + kIndexes - kStride : kIndexes)...);
    rows[row + kStride] = __builtin_shufflevector(
        upper, lower, (kIndexes & kStride ? kLaneCount + kIndexes : kIndexes + kStride)...);
  }
  if constexpr (kStride > 1) transpose_words<kStride / 2>(rows, indexes);
}

/// Sets lane i of schedule[w] to big-endian word w of blocks[i].
inline void load_schedule(const std::uint8_t* const* blocks, Words (&schedule)[16]) {
  for (std::size_t first_word = 0; first_word < 16; first_word += kLaneCount) {
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      Words words;
      std::memcpy(&words, blocks[lane] + 4 * first_word, sizeof(words));
      schedule[first_word + lane] =
          swap_byte_order(words, std::make_index_sequence<sizeof(Words)>());
    }
    transpose_words(schedule + first_word, std::make_index_sequence<kLaneCount>());
  }
}

/// Updates the lanes of state that are set in active_mask. Variable names follow FIPS 180-4.
inline void compress_blocks(Words (&state)[8], const std::uint8_t* const* blocks,
                            Words active_mask) {
  Words schedule[16];
  load_schedule(blocks, schedule);
  auto [a, b, c, d, e, f, g, h] = state;
#pragma GCC unroll 64
  for (std::size_t round = 0; round < 64; ++round) {
    Words& word = schedule[round % 16];
    if (round >= 16) {
      const Words x = schedule[(round - 15) % 16], y = schedule[(round - 2) % 16];
      word += (rotate_right(x, 7) ^ rotate_right(x, 18) ^ x >> 3) + schedule[(round - 7) % 16] +
              (rotate_right(y, 17) ^ rotate_right(y, 19) ^ y >> 10);
    }
    const Words t1 = h + word + kRoundConstants[round] + (g ^ (e & (f ^ g))) +
                     (rotate_right(e, 6) ^ rotate_right(e, 11) ^ rotate_right(e, 25));
    const Words t2 = (rotate_right(a, 2) ^ rotate_right(a, 13) ^ rotate_right(a, 22)) +
                     ((a & b) | (c & (a | b)));
    h = g, g = f, f = e, e = d + t1, d = c, c = b, b = a, a = t1 + t2;
  }
  const Words increments[8] = {a, b, c, d, e, f, g, h};
  for (std::size_t index = 0; index < 8; ++index) state[index] += increments[index] & active_mask;
}

inline void store_hashes(const Words (&state)[8], const Sha256Lane* lanes) {
  Words hashes[kLaneCount] = {};
  for (std::size_t index = 0; index < 8; ++index) {
    hashes[index] = swap_byte_order(state[index], std::make_index_sequence<sizeof(Words)>());
  }
  transpose_words(hashes, std::make_index_sequence<kLaneCount>());
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    std::memcpy(lanes[lane].hash, &hashes[lane], sizeof(kInitialState));
  }
}

inline void hash_lanes(std::uint8_t prefix, const Sha256Lane* lanes) {
  Words state[8], block_counts{};
  for (std::size_t index = 0; index < 8; ++index) state[index] = Words{} + kInitialState[index];
  for (std::size_t lane = 0; lane < kLaneCount; ++lane)
    block_counts[lane] = lanes[lane].block_count;
  alignas(64) std::uint8_t scratch[kLaneCount][kSha256BlockBytes];
  for (std::uint32_t block_index = 0; block_index < lanes[0].block_count; ++block_index) {
    const std::uint8_t* blocks[kLaneCount];
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      blocks[lane] = get_padded_block(prefix, lanes[lane], block_index, scratch[lane]);
    }
    compress_blocks(state, blocks, Words(block_counts > block_index));
  }
  store_hashes(state, lanes);
}

}  // namespace
}  // namespace blockrelay
