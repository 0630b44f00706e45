#include "crypto/cpu_features.h"

#ifdef __x86_64__
#include <cpuid.h>
#elif defined(__aarch64__)
#include <sys/auxv.h>
#endif

#include <algorithm>
#include <atomic>
#include <cstdlib>

#include <fmt/format.h>

#include "base/input_error.h"

namespace blockrelay {
namespace {

#ifdef __x86_64__
constexpr std::string_view kLevelNames[] = {"portable", "avx2", "gfni"};
#else
constexpr std::string_view kLevelNames[] = {"portable", "neon"};
#endif

std::atomic<SimdLevel> scoped_simd_limit = kAllSimdLevels.back();

SimdLevel detect_simd_level() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("gfni")) return SimdLevel::kGfni;
  if (__builtin_cpu_supports("avx2")) return SimdLevel::kAvx2;
#elif defined(__aarch64__)
  if (getauxval(AT_HWCAP) & HWCAP_ASIMD) return SimdLevel::kNeon;
#endif
  return SimdLevel::kPortable;
}

bool detect_sha_extensions() {
#ifdef __x86_64__
  unsigned eax, ebx, ecx, edx;
  if (__get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx)) return ebx & bit_SHA;
#elif defined(__aarch64__)
  if (getauxval(AT_HWCAP) & HWCAP_SHA2) return true;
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
  return kLevelNames[static_cast<int>(level)];
}

bool has_sha_extensions() {
  static const bool is_supported = detect_sha_extensions();
  return is_supported;
}

SimdLevel parse_simd_level(std::string_view text) {
  if (text.empty()) return kAllSimdLevels.back();
  for (const SimdLevel level : kAllSimdLevels) {
    if (text == get_simd_kernel_name(level)) return level;
  }
  throw InputError(fmt::format("BLOCKRELAY_SIMD={} is not one of {}", quote_text(text),
                               fmt::join(std::rbegin(kLevelNames), std::rend(kLevelNames), ", ")));
}

ScopedSimdLimit::ScopedSimdLimit(SimdLevel limit)
    : previous_limit_(scoped_simd_limit.exchange(limit)) {}

ScopedSimdLimit::~ScopedSimdLimit() { scoped_simd_limit = previous_limit_; }

}  // namespace blockrelay
