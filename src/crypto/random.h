// Unpredictable integers, for seeds and secret hash multipliers.
#pragma once

#include <bit>

#include "crypto/signature.h"

namespace blockrelay {

inline std::uint64_t generate_random_integer() {
  std::array<std::uint8_t, sizeof(std::uint64_t)> bytes;
  fill_random_bytes(bytes);
  return std::bit_cast<std::uint64_t>(bytes);
}

}  // namespace blockrelay
