// Seeded random numbers that do not depend on the standard library's distributions.
#pragma once

#include <cstdint>
#include <string_view>
#include <utility>
#include <vector>

#include "base/check.h"

namespace blockrelay::testnet {

/// The SplitMix64 finalizer: a bijection in which every input bit affects every output bit.
constexpr std::uint64_t mix_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

/// Maps uniform bits to a uniform value in [0, 1).
constexpr double to_fraction(std::uint64_t bits) {
  return static_cast<double>(bits >> 11) * 0x1p-53;
}

/// Returns an independent seed for each combination of seed, purpose and index.
constexpr std::uint64_t derive_seed(std::uint64_t seed, std::string_view purpose,
                                    std::uint64_t index = 0) {
  for (const char character : purpose) seed = mix_bits(seed + static_cast<std::uint8_t>(character));
  return mix_bits(seed + index);
}

/// SplitMix64. Not cryptographic.
class Random {
 public:
  explicit Random(std::uint64_t seed = 0) : state_(seed) {}

  std::uint64_t draw_bits() { return mix_bits(state_ += 0x9e3779b97f4a7c15); }
  double draw_fraction() { return to_fraction(draw_bits()); }
  bool draw_boolean(double probability) { return draw_fraction() < probability; }
  double draw_uniform(double minimum, double maximum) {
    return minimum + (maximum - minimum) * draw_fraction();
  }
  /// Returns a value in [0, count).
  std::size_t draw_index(std::size_t count) {
    BLOCKRELAY_CHECK(count > 0);
    return draw_bits() % count;
  }

  template <typename Value>
  void shuffle_values(std::vector<Value>& values) {
    for (std::size_t count = values.size(); count > 1; --count) {
      std::swap(values[count - 1], values[draw_index(count)]);
    }
  }

 private:
  std::uint64_t state_;
};

}  // namespace blockrelay::testnet
