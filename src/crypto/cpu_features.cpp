#include "crypto/cpu_features.h"

#ifdef __x86_64__
#include <cpuid.h>
#endif

#include <algorithm>
#include <atomic>
#include <cstdlib>

#include "base/input_error.h"

namespace blockrelay {
namespace {

std::atomic<SimdLevel> scoped_simd_limit = SimdLevel::kGfni;

SimdLevel detect_simd_level() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("gfni")) return SimdLevel::kGfni;
  if (__builtin_cpu_supports("avx2")) return SimdLevel::kAvx2;
#endif
  return SimdLevel::kPortable;
}

bool detect_sha_extensions() {
#ifdef __x86_64__
  unsigned eax, ebx, ecx, edx;
  if (__get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx)) return ebx & bit_SHA;
#endif
  return false;
}

SimdLevel read_environment_limit() {
  const char* text = std::getenv("BLOCKRELAY_SIMD");
  return parse_simd_level(text ? text : "");
}

}  // namespace

SimdLevel get_simd_level() {
  static const SimdLevel level = std::min(detect_simd_level(), read_environment_limit());
  return std::min(level, scoped_simd_limit.load());
}

std::string_view get_simd_kernel_name(SimdLevel level) {
  constexpr std::string_view kNames[] = {"portable", "avx2", "gfni"};
  return kNames[static_cast<int>(level)];
}

bool has_sha_extensions() {
  static const bool is_supported = detect_sha_extensions();
  return is_supported;
}

SimdLevel parse_simd_level(std::string_view text) {
  if (text.empty()) return SimdLevel::kGfni;
  for (const SimdLevel level : {SimdLevel::kPortable, SimdLevel::kAvx2, SimdLevel::kGfni}) {
    if (text == get_simd_kernel_name(level)) return level;
  }
  throw InputError("BLOCKRELAY_SIMD=" + quote_text(text) + " is not one of gfni, avx2, portable");
}

ScopedSimdLimit::ScopedSimdLimit(SimdLevel limit)
    : previous_limit_(scoped_simd_limit.exchange(limit)) {}

ScopedSimdLimit::~ScopedSimdLimit() { scoped_simd_limit = previous_limit_; }

}  // namespace blockrelay
