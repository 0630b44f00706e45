// SHA-256 with one message in each 32-bit lane of the widest vector that the compiler flags allow.
#pragma once

#include <immintrin.h>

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
[[gnu::always_inline]] inline void load_schedule(const std::uint8_t* const* blocks,
                                                 Words (&schedule)[16]) {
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

// load_padded_schedule loads one block of prefix || message || padding. It may omit the length.
#ifdef __AVX512BW__
/// Masked loads pad without a branch, and do not access the bytes that they exclude.
[[gnu::always_inline]] inline void load_padded_schedule(std::uint8_t prefix,
                                                        const Sha256Lane* lanes,
                                                        std::size_t block_index,
                                                        Words (&schedule)[16]) {
  static constexpr struct {
    std::uint8_t before[64] = {}, end_marker = 0x80, after[64] = {};
  } kPadding;
  const auto begin = static_cast<std::ptrdiff_t>(block_index * kSha256BlockBytes) - 1;
#pragma GCC unroll 16
  for (std::size_t index = 0; index < kLaneCount; ++index) {
    const Sha256Lane& lane = lanes[index];
    std::ptrdiff_t byte_count = lane.byte_count - begin;
    byte_count = byte_count < -1 ? -1 : byte_count;
    byte_count = byte_count > 64 ? 64 : byte_count;
    const __mmask64 mask = ((__mmask64{byte_count != 64} << (byte_count & 63)) - 1) &
                           -__mmask64{byte_count > 0} & ~__mmask64{block_index == 0};
    const __m512i block = _mm512_mask_loadu_epi8(
        _mm512_loadu_si512(reinterpret_cast<const std::uint8_t*>(&kPadding) + 64 - byte_count),
        mask,
        reinterpret_cast<const void*>(reinterpret_cast<std::uintptr_t>(lane.message) + begin));
    schedule[index] = swap_byte_order(Words(block), std::make_index_sequence<sizeof(Words)>());
  }
  transpose_words(schedule, std::make_index_sequence<kLaneCount>());
  if (block_index == 0) schedule[0] |= std::uint32_t{prefix} << 24;
}

/// Bit 4x + 2y + z of kTruthTable is the result for the bits x, y and z. GCC 12 does not reliably
/// select this instruction for the equivalent expressions.
template <int kTruthTable>
Words combine_bits(Words x, Words y, Words z) {
  return Words(_mm512_ternarylogic_epi32(__m512i(x), __m512i(y), __m512i(z), kTruthTable));
}

inline Words compute_choice(Words x, Words y, Words z) { return combine_bits<0xca>(x, y, z); }
inline Words compute_majority(Words x, Words y, Words z) { return combine_bits<0xe8>(x, y, z); }
#else
inline void load_padded_schedule(std::uint8_t prefix, const Sha256Lane* lanes,
                                 std::size_t block_index, Words (&schedule)[16]) {
  alignas(64) std::uint8_t scratch[kLaneCount][kSha256BlockBytes];
  const std::uint8_t* blocks[kLaneCount];
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    blocks[lane] = get_padded_block(prefix, lanes[lane], block_index, scratch[lane]);
  }
  load_schedule(blocks, schedule);
}

inline Words compute_choice(Words x, Words y, Words z) { return z ^ (x & (y ^ z)); }
inline Words compute_majority(Words x, Words y, Words z) { return y ^ ((x ^ y) & (y ^ z)); }
#endif

/// Updates the lanes of state that are set in active_mask. Variable names follow FIPS 180-4.
[[gnu::always_inline]] inline void compress_blocks(Words (&state)[8], Words (&schedule)[16],
                                                   Words active_mask = ~Words{}) {
  // For a known constant, GCC broadcasts from an integer register, which occupies a vector port.
  const std::uint32_t* round_constants = kRoundConstants;
  asm volatile("" : "+r"(round_constants));
  auto [a, b, c, d, e, f, g, h] = state;
#pragma GCC unroll 64
  for (std::size_t round = 0; round < 64; ++round) {
    Words& word = schedule[round % 16];
    if (round >= 16) {
      const Words x = schedule[(round - 15) % 16], y = schedule[(round - 2) % 16];
      word += (rotate_right(x, 7) ^ rotate_right(x, 18) ^ x >> 3) + schedule[(round - 7) % 16] +
              (rotate_right(y, 17) ^ rotate_right(y, 19) ^ y >> 10);
    }
    const Words t1 = h + word + round_constants[round] + compute_choice(e, f, g) +
                     (rotate_right(e, 6) ^ rotate_right(e, 11) ^ rotate_right(e, 25));
    const Words t2 = (rotate_right(a, 2) ^ rotate_right(a, 13) ^ rotate_right(a, 22)) +
                     compute_majority(a, b, c);
    h = g, g = f, f = e, e = d + t1, d = c, c = b, b = a, a = t1 + t2;
  }
  const Words increments[8] = {a, b, c, d, e, f, g, h};
  for (std::size_t index = 0; index < 8; ++index) state[index] += increments[index] & active_mask;
}

[[gnu::always_inline]] inline void store_hashes(const Words (&state)[8], auto get_output) {
  Words hashes[kLaneCount];
  for (std::size_t index = 0; index < kLaneCount; ++index) {
    hashes[index] = swap_byte_order(state[index % 8], std::make_index_sequence<sizeof(Words)>());
  }
  // Each half of a row of 16 words then is one hash.
  transpose_words<4>(hashes, std::make_index_sequence<kLaneCount>());
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    std::memcpy(
        get_output(lane),
        reinterpret_cast<const std::uint8_t*>(&hashes[lane % 8]) + lane / 8 * sizeof(kInitialState),
        sizeof(kInitialState));
  }
}

inline void hash_lanes(std::uint8_t prefix, const Sha256Lane* lanes) {
  Words state[8], block_counts{}, byte_counts{};
  for (std::size_t index = 0; index < 8; ++index) state[index] = Words{} + kInitialState[index];
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    block_counts[lane] = lanes[lane].block_count;
    byte_counts[lane] = lanes[lane].byte_count;
  }
  for (std::uint32_t block_index = 0; block_index < lanes[0].block_count; ++block_index) {
    Words schedule[16];
    load_padded_schedule(prefix, lanes, block_index, schedule);
    schedule[15] |= 8 * (byte_counts + 1) & Words(block_counts == block_index + 1);
    compress_blocks(state, schedule, Words(block_counts > block_index));
  }
  store_hashes(state, [lanes](std::size_t lane) { return lanes[lane].hash; });
}

inline void hash_pairs(std::uint8_t prefix, const Sha256Pair* pairs) {
  const std::uint8_t* children[kLaneCount];
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) children[lane] = pairs[lane].children;
  Words state[8], schedule[16], previous_word = Words{} + prefix;
  load_schedule(children, schedule);
  for (Words& word : schedule) {
    const Words shifted_word = previous_word << 24 | word >> 8;
    previous_word = word;
    word = shifted_word;
  }
  for (std::size_t index = 0; index < 8; ++index) state[index] = Words{} + kInitialState[index];
  compress_blocks(state, schedule);
  Words last_schedule[16] = {previous_word << 24 | 0x80'0000};
  last_schedule[15] += std::uint32_t{8 * (kSha256BlockBytes + 1)};
  compress_blocks(state, last_schedule);
  store_hashes(state, [pairs](std::size_t lane) { return pairs[lane].parent; });
}

}  // namespace
}  // namespace blockrelay
