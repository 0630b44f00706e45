#include "crypto/x86/sha256_multibuffer.h"

namespace blockrelay {

static_assert(kLaneCount == 8);
constinit const Sha256Kernel kSha256Avx2Kernel{kLaneCount, hash_lanes, hash_pairs};

}  // namespace blockrelay
