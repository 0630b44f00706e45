#include "fec/kernel.h"

#include "crypto/cpu_features.h"

namespace blockrelay::fec {

const Kernel& get_kernel() {
#ifdef __x86_64__
  const SimdLevel level = get_simd_level();
  if (level == SimdLevel::kGfni) return kGfniKernel;
  if (level == SimdLevel::kAvx2) return kAvx2Kernel;
#elif defined(__aarch64__)
  if (get_simd_level() == SimdLevel::kNeon) return kNeonKernel;
#endif
  return kPortableKernel;
}

}  // namespace blockrelay::fec
