// The run-time choice of the instruction set for every SIMD kernel.
#pragma once

#include <array>
#include <string_view>

namespace blockrelay {

/// The levels of the target architecture. Each includes those before it.
#ifdef __x86_64__
/// kGfni means AVX-512 with GFNI.
enum class SimdLevel { kPortable, kAvx2, kGfni };
inline constexpr std::array kAllSimdLevels{SimdLevel::kPortable, SimdLevel::kAvx2,
                                           SimdLevel::kGfni};
#else
enum class SimdLevel { kPortable, kNeon };
inline constexpr std::array kAllSimdLevels{SimdLevel::kPortable, SimdLevel::kNeon};
#endif

/// Returns the CPU's highest level, capped by the environment variable BLOCKRELAY_SIMD. Throws
/// InputError if the variable is invalid, so call this at startup, before any job does.
SimdLevel get_simd_level();

/// Returns "gfni", "avx2", "neon" or "portable".
std::string_view get_simd_kernel_name(SimdLevel level = get_simd_level());

/// Returns whether the CPU has SHA-256 instructions, which are independent of the level.
bool has_sha_extensions();

/// Parses a value of BLOCKRELAY_SIMD. Empty text imposes no cap. Throws InputError.
SimdLevel parse_simd_level(std::string_view text);

/// Caps get_simd_level() in all threads while it exists, so that tests and benchmarks can run
/// each kernel.
class ScopedSimdLimit {
 public:
  explicit ScopedSimdLimit(SimdLevel limit);
  ScopedSimdLimit(const ScopedSimdLimit&) = delete;
  ScopedSimdLimit& operator=(const ScopedSimdLimit&) = delete;
  ~ScopedSimdLimit();

 private:
  SimdLevel previous_limit_;
};

}  // namespace blockrelay
