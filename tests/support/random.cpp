#include "tests/support/random.h"

#include <cstdlib>
#include <cstring>
#include <numeric>

namespace blockrelay {

std::vector<std::uint64_t> get_test_seeds(std::size_t default_seed_count) {
  if (const char* seed = std::getenv("BLOCKRELAY_TEST_SEED")) return {std::stoull(seed)};
  std::vector<std::uint64_t> seeds(default_seed_count);
  std::iota(seeds.begin(), seeds.end(), 1);
  return seeds;
}

std::string describe_seed(std::uint64_t seed) {
  return "reproduce with BLOCKRELAY_TEST_SEED=" + std::to_string(seed);
}

Bytes make_random_bytes(TestRandom& random, std::size_t byte_count) {
  Bytes bytes(byte_count + sizeof(std::uint64_t));
  for (std::size_t offset = 0; offset < byte_count; offset += sizeof(std::uint64_t)) {
    const std::uint64_t word = random();
    std::memcpy(&bytes[offset], &word, sizeof(word));
  }
  bytes.resize(byte_count);
  return bytes;
}

}  // namespace blockrelay
