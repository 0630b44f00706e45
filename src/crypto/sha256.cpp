#include "crypto/sha256.h"

#include <openssl/sha.h>

#include <algorithm>
#include <numeric>

#include "base/arithmetic.h"
#include "base/check.h"
#include "base/prefetch.h"
#include "crypto/cpu_features.h"

namespace blockrelay {
namespace {

/// Messages are sorted by length in windows of this size, so that concurrent lanes end together.
constexpr std::size_t kSortWindowSize = 1'024;
/// A longer message rarely has enough others of its length to fill a kernel, and is hashed alone.
constexpr std::size_t kMaxLaneBlockCount = 64;

/// Returns nullptr if OpenSSL hashes every message.
const Sha256Kernel* select_sha256_kernel() {
#ifdef __x86_64__
  const SimdLevel level = get_simd_level();
  if (level == SimdLevel::kGfni) return &kSha256Avx512Kernel;
  if (level == SimdLevel::kAvx2)
    return has_sha_extensions() ? &kSha256ShaNiKernel : &kSha256Avx2Kernel;
#elif defined(__aarch64__)
  if (get_simd_level() == SimdLevel::kNeon && has_sha_extensions()) return &kSha256Armv8Kernel;
#endif
  return nullptr;
}

/// The prefix takes 1 byte and the padding at least 9.
std::size_t count_padded_blocks(ByteSpan message) {
  return divide_rounding_up(message.size() + 10, kSha256BlockBytes);
}

Sha256Lane create_lane(ByteSpan message, Hash& hash) {
  return {message.data(), static_cast<std::uint32_t>(message.size()),
          static_cast<std::uint32_t>(count_padded_blocks(message)), hash.data()};
}

Hash hash_prefixed_message(std::uint8_t prefix, ByteSpan message) {
  return compute_sha256({ByteSpan(&prefix, 1), message});
}

/// Sorted messages are in an order that the hardware prefetcher cannot predict.
[[gnu::always_inline]] inline void prefetch_messages(std::span<const Sha256Lane> lanes) {
  for (const Sha256Lane& lane : lanes) {
    for (std::size_t offset = 0; offset < lane.byte_count; offset += kSha256BlockBytes) {
      __builtin_prefetch(lane.message + offset);
    }
  }
}

/// Processes lanes in order.
void hash_sorted_lanes(std::uint8_t prefix, std::span<const Sha256Lane> lanes) {
  BLOCKRELAY_DEBUG_CHECK(std::ranges::is_sorted(lanes, std::greater(), &Sha256Lane::block_count));
  const Sha256Kernel* kernel = select_sha256_kernel();
  while (kernel && lanes.size() >= kernel->lane_count) {
    const Sha256Lane* current_lanes = lanes.data();
    lanes = lanes.subspan(kernel->lane_count);
    prefetch_messages(lanes.first(std::min(lanes.size(), kernel->lane_count)));
    kernel->hash_lanes(prefix, current_lanes);
  }
  if (kernel && 2 * lanes.size() > kernel->lane_count) {
    std::array<Sha256Lane, kMaxSha256LaneCount> padded_lanes;
    std::fill(std::ranges::copy(lanes, padded_lanes.begin()).out, padded_lanes.end(), lanes.back());
    return kernel->hash_lanes(prefix, padded_lanes.data());
  }
  for (const Sha256Lane& lane : lanes) {
    std::ranges::copy(hash_prefixed_message(prefix, {lane.message, lane.byte_count}), lane.hash);
  }
}

void hash_window(std::uint8_t prefix, std::span<const ByteSpan> messages, std::span<Hash> hashes) {
  std::array<Sha256Lane, kSortWindowSize> lanes;
  const auto has_first_size = [&](ByteSpan message) {
    return message.size() == messages[0].size();
  };
  if (count_padded_blocks(messages[0]) <= kMaxLaneBlockCount &&
      std::ranges::all_of(messages, has_first_size)) {
    std::ranges::transform(messages, hashes, lanes.begin(), create_lane);
    return hash_sorted_lanes(prefix, std::span(lanes).first(messages.size()));
  }
  // A counting sort by descending block count. positions[0] ends as the number of lanes.
  std::array<std::size_t, kMaxLaneBlockCount + 1> positions{};
  for (const ByteSpan message : messages) {
    const std::size_t block_count = count_padded_blocks(message);
    if (block_count > kMaxLaneBlockCount) continue;
    ++positions[block_count];
    // Adjacent messages load faster in their own order than in the sorted one.
    prefetch_bytes(message.data(), message.size());
  }
  std::inclusive_scan(positions.rbegin(), positions.rend(), positions.rbegin());
  for (std::size_t index = 0; index < messages.size(); ++index) {
    const ByteSpan message = messages[index];
    const std::size_t block_count = count_padded_blocks(message);
    if (block_count > kMaxLaneBlockCount) {
      hashes[index] = hash_prefixed_message(prefix, message);
    } else {
      lanes[--positions[block_count]] = create_lane(message, hashes[index]);
    }
  }
  hash_sorted_lanes(prefix, std::span(lanes).first(positions[0]));
}

}  // namespace

Hash compute_sha256(std::initializer_list<ByteSpan> parts) {
  // These three functions cannot fail.
  SHA256_CTX context;
  SHA256_Init(&context);
  for (const ByteSpan part : parts) SHA256_Update(&context, part.data(), part.size());
  Hash hash;
  SHA256_Final(hash.data(), &context);
  return hash;
}

void compute_sha256_batch(std::uint8_t prefix, std::span<const ByteSpan> messages,
                          std::span<Hash> hashes) {
  BLOCKRELAY_CHECK(messages.size() == hashes.size());
  for (std::size_t first = 0; first < messages.size(); first += kSortWindowSize) {
    const std::size_t count = std::min(kSortWindowSize, messages.size() - first);
    hash_window(prefix, messages.subspan(first, count), hashes.subspan(first, count));
  }
}

void compute_sha256_pairs(std::uint8_t prefix, std::span<const Hash> children,
                          std::span<Hash> parents) {
  BLOCKRELAY_CHECK(children.size() == 2 * parents.size());
  std::array<Sha256Pair, kSortWindowSize> pairs;
  for (std::size_t first = 0; first < parents.size(); first += pairs.size()) {
    const std::size_t count = std::min(pairs.size(), parents.size() - first);
    for (std::size_t index = first; index < first + count; ++index) {
      pairs[index - first] = {reinterpret_cast<const std::uint8_t*>(&children[2 * index]),
                              parents[index].data()};
    }
    compute_sha256_pairs(prefix, std::span(pairs).first(count));
  }
}

void compute_sha256_pairs(std::uint8_t prefix, std::span<const Sha256Pair> pairs) {
  const Sha256Kernel* kernel = select_sha256_kernel();
  for (; kernel && pairs.size() >= kernel->lane_count; pairs = pairs.subspan(kernel->lane_count)) {
    const std::size_t end = std::min(pairs.size(), 2 * kernel->lane_count);
    for (std::size_t index = kernel->lane_count; index < end; ++index) {
      __builtin_prefetch(pairs[index].children);
    }
    kernel->hash_pairs(prefix, pairs.data());
  }
  for (const auto [children, parent] : pairs) {
    std::ranges::copy(hash_prefixed_message(prefix, {children, 2 * sizeof(Hash)}), parent);
  }
}

}  // namespace blockrelay
