// Shared by the tests that run once for each SIMD level.
#pragma once

#include <gtest/gtest.h>

#include "crypto/cpu_features.h"
#include "tests/support/random.h"

namespace blockrelay {

inline void PrintTo(SimdLevel level, std::ostream* stream) {
  *stream << get_simd_kernel_name(level);
}

class SimdLevelTest : public testing::TestWithParam<SimdLevel> {
 protected:
  void SetUp() override {
    if (get_simd_level() != GetParam()) GTEST_SKIP() << "the instruction set is unavailable";
  }

  ScopedSimdLimit limit_{GetParam()};
  TestRandom random_{1};
};

}  // namespace blockrelay
