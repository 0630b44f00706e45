// The block loops of the kernels that use SHA instructions. Their State has an operator+, and the
// functions run_rounds, run_scheduled_rounds and store_hash.
#pragma once

#include "crypto/sha256_blocks.h"

namespace blockrelay {
namespace {

using BlockPart [[gnu::vector_size(16)]] = std::uint8_t;

/// For each last byte of a pair, the schedule of its second block plus the round constants.
struct PairSchedules {
  constexpr PairSchedules() {
    const auto rotate = [](std::uint32_t word, int count) {
      return word >> count | word << (32 - count);
    };
    for (std::uint32_t byte = 0; byte < 256; ++byte) {
      std::uint32_t words[64] = {byte << 24 | 0x80'0000};
      words[15] = 8 * (kSha256BlockBytes + 1);
      for (std::size_t round = 0; round < 64; ++round) {
        if (round >= 16) {
          const std::uint32_t x = words[round - 15], y = words[round - 2];
          words[round] = words[round - 16] + (rotate(x, 7) ^ rotate(x, 18) ^ x >> 3) +
                         words[round - 7] + (rotate(y, 17) ^ rotate(y, 19) ^ y >> 10);
        }
        sums[byte][round] = words[round] + kRoundConstants[round];
      }
    }
  }

  alignas(64) std::uint32_t sums[256][64] = {};
};
constexpr PairSchedules kPairSchedules;

template <std::size_t kLaneCount, typename State>
void hash_interleaved_lanes(State initial_state, std::uint8_t prefix, const Sha256Lane* lanes) {
  State states[kLaneCount];
  for (State& state : states) state = initial_state;
  alignas(64) std::uint8_t scratch[kLaneCount][kSha256BlockBytes];
  for (std::size_t block_index = 0; block_index < lanes[0].block_count; ++block_index) {
    const std::uint8_t* blocks[kLaneCount];
    State increments[kLaneCount];
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      blocks[lane] = get_padded_block(prefix, lanes[lane], block_index, scratch[lane]);
      increments[lane] = states[lane];
    }
    run_rounds(increments, blocks);
    for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
      if (block_index < lanes[lane].block_count) states[lane] = states[lane] + increments[lane];
    }
  }
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) store_hash(states[lane], lanes[lane].hash);
}

template <std::size_t kLaneCount, typename State>
void hash_interleaved_pairs(State initial_state, std::uint8_t prefix, const Sha256Pair* pairs) {
  State states[kLaneCount], increments[kLaneCount];
  // Each part is stored whole, so that its load is forwarded from the store.
  BlockPart scratch[kLaneCount][4];
  const std::uint8_t* blocks[kLaneCount];
  const std::uint32_t* schedules[kLaneCount];
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    const std::uint8_t* children = pairs[lane].children;
    BlockPart part;
    std::memcpy(&part, children, sizeof(part));
    scratch[lane][0] = __builtin_shufflevector(BlockPart{} + prefix, part, 15, 16, 17, 18, 19, 20,
                                               21, 22, 23, 24, 25, 26, 27, 28, 29, 30);
    std::memcpy(&scratch[lane][1], children + sizeof(part) - 1, 3 * sizeof(part));
    blocks[lane] = reinterpret_cast<const std::uint8_t*>(scratch[lane]);
    schedules[lane] = kPairSchedules.sums[children[kSha256BlockBytes - 1]];
    states[lane] = initial_state;
  }
  run_rounds(states, blocks);
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    increments[lane] = states[lane] = states[lane] + initial_state;
  }
  run_scheduled_rounds(increments, schedules);
  for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
    store_hash(states[lane] + increments[lane], pairs[lane].parent);
  }
}

}  // namespace
}  // namespace blockrelay
