// GF(256) modulo 0x11b, and its extension GF(2^16) = GF(256)[u] / (u^2 + u + 0x20).
#pragma once

#include <cstddef>
#include <cstdint>

namespace blockrelay::fec {

/// low_byte + high_byte * u, stored little-endian.
using Element = std::uint16_t;
/// A discrete logarithm modulo 65,535. Both 0 and 65,535 represent 0, so ~x represents -x.
using Logarithm = std::uint16_t;

constexpr std::size_t kFieldSize = 65'536;
constexpr std::uint8_t kTowerConstant = 0x20;

/// Built at compile time, so all processes share one copy.
struct ByteTables {
  /// nibble_products[b][h][n] = b * (n << 4h).
  alignas(32) std::uint8_t nibble_products[256][2][16];
  /// tower_products[b] = b * kTowerConstant.
  std::uint8_t tower_products[256];
  /// point_terms[h][b] = get_point(b << 8h).
  Element point_terms[2][256];
  /// Four copies of each byte, because broadcasting 32 bits from memory takes no shuffle.
  std::uint32_t repeated_bytes[256];
  /// The Walsh-Hadamard transform of the 8 bits of each byte.
  alignas(16) std::int16_t bit_spectra[256][8];
};
extern const ByteTables kByteTables;

/// GF(256) as an extension of its subfield GF(16), whose logarithms fit one byte shuffle. A byte is
/// a_0 + a_1 * 0x02, where each coordinate a_i is a nibble that stands for a subfield element.
struct alignas(16) NibbleTables {
  /// coordinates[h][n] = a_0 + 16 * a_1 for the byte n << 4h.
  std::uint8_t coordinates[2][16];
  /// logarithms[0] is 255.
  std::uint8_t logarithms[16];
  /// For the logarithms of a_0 * b_0, a_1 * b_1 and (a_0 + a_1) * (b_0 + b_1), the three bytes
  /// whose sum is a * b.
  std::uint8_t product_terms[3][16];
};
extern const NibbleTables kNibbleTables;

/// Returns the sum of the Cantor basis elements that the bits of index select. The polynomial s_m
/// whose roots are the first 2^m points has derivative 1 and maps point i to point i >> m. The
/// first 256 points are GF(256). Linkage is internal because the SIMD kernels call this function.
static inline Element get_point(std::size_t index) {
  return kByteTables.point_terms[0][index % 256] ^ kByteTables.point_terms[1][index / 256];
}

struct LogarithmTables {
  /// logarithms[0] is 0, so a sum of logarithms omits zero factors.
  Logarithm logarithms[kFieldSize];
  Element powers[kFieldSize];
};
extern const LogarithmTables kLogarithmTables;

Element invert_element(Element element);

}  // namespace blockrelay::fec
