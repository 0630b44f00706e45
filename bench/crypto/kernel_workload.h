// The workload and kernel selection that the hash and erasure code benchmarks share.
#pragma once

#include <benchmark/benchmark.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "base/page_buffer.h"
#include "crypto/cpu_features.h"

namespace blockrelay {

/// Consecutive transactions of random bytes, with lognormal sizes whose mean is 213 bytes.
struct KernelWorkload {
  KernelWorkload(std::size_t transaction_count, std::mt19937_64& random) {
    constexpr double kSigma = 0.6;
    std::lognormal_distribution<> sizes(std::log(213.0) - kSigma * kSigma / 2, kSigma);
    while (offsets.size() <= transaction_count)
      offsets.push_back(offsets.back() + std::lround(sizes(random)));
    bytes = PageBuffer(offsets.back());
    std::ranges::generate(bytes.get_span<std::uint64_t>(), std::ref(random));
  }

  std::vector<std::size_t> offsets{0};  ///< Of each transaction, then of the end.
  PageBuffer bytes;
};

/// Runs the rest of a benchmark at the SimdLevel in its first argument.
[[nodiscard]] inline ScopedSimdLimit select_benchmark_kernel(benchmark::State& state) {
  const auto level = static_cast<SimdLevel>(state.range(0));
  state.SetLabel(std::string(get_simd_kernel_name(level)));
  if (level > get_simd_level()) state.SkipWithError("the instruction set is unavailable");
  return ScopedSimdLimit(level);
}

}  // namespace blockrelay
