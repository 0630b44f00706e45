// SHA-256 with the SHA extensions. Interleaved messages hide the latency of the round instruction.
#include <immintrin.h>

#include "crypto/sha256_interleaved.h"

namespace blockrelay {
namespace {

/// Each lane occupies 6 of the 16 registers.
constexpr std::size_t kLaneCount = 2;

/// The working variables of FIPS 180-4, named from the most significant word.
struct State {
  __m128i abef, cdgh;
};

__m128i load_register(const void* bytes) {
  return _mm_loadu_si128(static_cast<const __m128i*>(bytes));
}

/// Computes schedule words [4 * step, 4 * step + 4) from block or from the previous 16 words.
__m128i compute_words(const std::uint8_t* block, const __m128i (&schedule)[4], std::size_t step) {
  if (step < 4) {
    return _mm_shuffle_epi8(load_register(block + 16 * step),
                            _mm_set_epi64x(0x0c0d0e0f08090a0b, 0x0405060700010203));
  }
  const __m128i previous = schedule[(step - 1) % 4];
  const __m128i sum =
      _mm_add_epi32(_mm_sha256msg1_epu32(schedule[step % 4], schedule[(step - 3) % 4]),
                    _mm_alignr_epi8(previous, schedule[(step - 2) % 4], 4));
  return _mm_sha256msg2_epu32(sum, previous);
}

void run_four_rounds(State& state, __m128i sums) {
  state.cdgh = _mm_sha256rnds2_epu32(state.cdgh, state.abef, sums);
  state.abef = _mm_sha256rnds2_epu32(state.abef, state.cdgh, _mm_unpackhi_epi64(sums, sums));
}

void run_scheduled_rounds(State (&states)[kLaneCount], const std::uint32_t* const* schedules) {
#pragma GCC unroll 16
  for (std::size_t step = 0; step < 16; ++step) {
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      run_four_rounds(states[lane], load_register(schedules[lane] + 4 * step));
    }
  }
}

[[gnu::always_inline]] inline void run_rounds(State (&states)[kLaneCount],
                                              const std::uint8_t* const* blocks) {
  __m128i schedules[kLaneCount][4] = {};
#pragma GCC unroll 16
  for (std::size_t step = 0; step < 16; ++step) {
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      const __m128i words = compute_words(blocks[lane], schedules[lane], step);
      schedules[lane][step % 4] = words;
      run_four_rounds(states[lane],
                      _mm_add_epi32(words, load_register(kRoundConstants + 4 * step)));
    }
  }
}

__m128i pack_initial_words(std::size_t first_word) {
  const auto* words = reinterpret_cast<const int*>(kInitialState) + first_word;
  return _mm_set_epi32(words[0], words[1], words[4], words[5]);
}

void store_hash(const State& state, std::uint8_t* hash) {
  const __m128i reversal = _mm_set_epi64x(0x0001020304050607, 0x08090a0b0c0d0e0f);
  const __m128i halves[] = {_mm_shuffle_epi8(_mm_unpackhi_epi64(state.cdgh, state.abef), reversal),
                            _mm_shuffle_epi8(_mm_unpacklo_epi64(state.cdgh, state.abef), reversal)};
  std::memcpy(hash, halves, sizeof(halves));
}

State operator+(const State& left, const State& right) {
  return {_mm_add_epi32(left.abef, right.abef), _mm_add_epi32(left.cdgh, right.cdgh)};
}

void hash_lanes(std::uint8_t prefix, const Sha256Lane* lanes) {
  hash_interleaved_lanes<kLaneCount>(State{pack_initial_words(0), pack_initial_words(2)}, prefix,
                                     lanes);
}

void hash_pairs(std::uint8_t prefix, const Sha256Pair* pairs) {
  hash_interleaved_pairs<kLaneCount>(State{pack_initial_words(0), pack_initial_words(2)}, prefix,
                                     pairs);
}

}  // namespace

constinit const Sha256Kernel kSha256ShaNiKernel{kLaneCount, hash_lanes, hash_pairs};

}  // namespace blockrelay
