// Shared by the tests that run once for each SIMD level.
#pragma once

#include <gtest/gtest.h>

#include <cstring>
#include <random>

#include "base/bytes.h"
#include "crypto/cpu_features.h"

namespace blockrelay {

constexpr SimdLevel kAllSimdLevels[] = {SimdLevel::kPortable, SimdLevel::kAvx2, SimdLevel::kGfni};

inline void PrintTo(SimdLevel level, std::ostream* stream) {
  *stream << get_simd_kernel_name(level);
}

class SimdLevelTest : public testing::TestWithParam<SimdLevel> {
 protected:
  void SetUp() override {
    if (get_simd_level() != GetParam()) GTEST_SKIP() << "the instruction set is unavailable";
  }

  ScopedSimdLimit limit_{GetParam()};
  std::mt19937_64 random_{1};
};

inline Bytes generate_bytes(std::size_t byte_count, std::mt19937_64& random) {
  Bytes bytes(byte_count);
  for (std::size_t offset = 0; offset < byte_count; offset += 8) {
    const std::uint64_t word = random();
    std::memcpy(&bytes[offset], &word, std::min(sizeof(word), byte_count - offset));
  }
  return bytes;
}

}  // namespace blockrelay
