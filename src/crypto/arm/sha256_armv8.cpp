// SHA-256 with the ARMv8 instructions. Interleaved messages hide the latency of the round pair.
#include <arm_neon.h>

#include "crypto/sha256_interleaved.h"

namespace blockrelay {
namespace {

/// Each lane occupies 6 of the 32 registers.
constexpr std::size_t kLaneCount = 4;

/// The working variables of FIPS 180-4, named from the least significant word.
struct State {
  uint32x4_t abcd, efgh;
};

/// Computes schedule words [4 * step, 4 * step + 4) from block or from the previous 16 words.
uint32x4_t compute_words(const std::uint8_t* block, const uint32x4_t (&schedule)[4],
                         std::size_t step) {
  if (step < 4) return vreinterpretq_u32_u8(vrev32q_u8(vld1q_u8(block + 16 * step)));
  return vsha256su1q_u32(vsha256su0q_u32(schedule[step % 4], schedule[(step - 3) % 4]),
                         schedule[(step - 2) % 4], schedule[(step - 1) % 4]);
}

void run_four_rounds(State& state, uint32x4_t sums) {
  state = {vsha256hq_u32(state.abcd, state.efgh, sums),
           vsha256h2q_u32(state.efgh, state.abcd, sums)};
}

void run_scheduled_rounds(State (&states)[kLaneCount], const std::uint32_t* const* schedules) {
#pragma GCC unroll 16
  for (std::size_t step = 0; step < 16; ++step) {
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      run_four_rounds(states[lane], vld1q_u32(schedules[lane] + 4 * step));
    }
  }
}

[[gnu::always_inline]] inline void run_rounds(State (&states)[kLaneCount],
                                              const std::uint8_t* const* blocks) {
  uint32x4_t schedules[kLaneCount][4] = {};
#pragma GCC unroll 16
  for (std::size_t step = 0; step < 16; ++step) {
#pragma GCC unroll 4
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      const uint32x4_t words = compute_words(blocks[lane], schedules[lane], step);
      schedules[lane][step % 4] = words;
      run_four_rounds(states[lane], words + vld1q_u32(kRoundConstants + 4 * step));
    }
  }
}

State operator+(const State& left, const State& right) {
  return {left.abcd + right.abcd, left.efgh + right.efgh};
}

void store_hash(const State& state, std::uint8_t* hash) {
  vst1q_u8(hash, vrev32q_u8(vreinterpretq_u8_u32(state.abcd)));
  vst1q_u8(hash + 16, vrev32q_u8(vreinterpretq_u8_u32(state.efgh)));
}

void hash_lanes(std::uint8_t prefix, const Sha256Lane* lanes) {
  hash_interleaved_lanes<kLaneCount>(State{vld1q_u32(kInitialState), vld1q_u32(kInitialState + 4)},
                                     prefix, lanes);
}

void hash_pairs(std::uint8_t prefix, const Sha256Pair* pairs) {
  hash_interleaved_pairs<kLaneCount>(State{vld1q_u32(kInitialState), vld1q_u32(kInitialState + 4)},
                                     prefix, pairs);
}

}  // namespace

constinit const Sha256Kernel kSha256Armv8Kernel{kLaneCount, hash_lanes, hash_pairs};

}  // namespace blockrelay
