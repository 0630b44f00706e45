// The interface of the kernels that hash several messages at once.
#pragma once

#include <cstddef>
#include <cstdint>

namespace blockrelay {

constexpr std::size_t kSha256BlockBytes = 64;
constexpr std::size_t kMaxSha256LaneCount = 16;

/// Requests SHA-256(prefix || message[0, byte_count)) in the 32 bytes at hash.
struct Sha256Lane {
  const std::uint8_t* message;
  std::uint32_t byte_count;
  std::uint32_t block_count;  ///< Includes the prefix and the padding.
  std::uint8_t* hash;
};

/// Requests SHA-256(prefix || children[0, 64)) in the 32 bytes at parent.
struct Sha256Pair {
  const std::uint8_t* children;
  std::uint8_t* parent;
};

struct Sha256Kernel {
  std::size_t lane_count;
  /// Reads all lane_count messages, then writes their hashes. Every lane costs as much as the
  /// first. The lanes are sorted by descending block_count.
  void (*hash_lanes)(std::uint8_t prefix, const Sha256Lane* lanes);
  /// The same for lane_count pairs, whose second block has only one variable byte.
  void (*hash_pairs)(std::uint8_t prefix, const Sha256Pair* pairs);
};

#ifdef __x86_64__
extern const Sha256Kernel kSha256Avx512Kernel, kSha256Avx2Kernel, kSha256ShaNiKernel;
#elif defined(__aarch64__)
extern const Sha256Kernel kSha256Armv8Kernel;
#endif

}  // namespace blockrelay
