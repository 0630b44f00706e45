#include "fec/field.h"

#include <algorithm>
#include <bit>

#include "base/check.h"

namespace blockrelay::fec {
namespace {

/// Element 0 is 1, and element j is the smaller root of z^2 + z = element j - 1.
constexpr Element kCantorBasis[16] = {0x0001, 0x00bc, 0x005c, 0x000c, 0x00ae, 0x005a,
                                      0x000e, 0x0084, 0x01f6, 0xbc5c, 0x5c18, 0x0c7e,
                                      0xae46, 0x5a68, 0x0e02, 0x8456};
/// The smallest element of order 65,535.
constexpr Element kGenerator = 0x108;

constexpr std::uint8_t multiply_bytes(std::uint8_t left, std::uint8_t right) {
  unsigned product = 0;
  for (int bit_index = 7; bit_index >= 0; --bit_index) {
    product = (product << 1) ^ (product & 0x80 ? 0x11b : 0) ^ ((right >> bit_index) & 1 ? left : 0);
  }
  return product;
}

constexpr Element multiply_elements(Element left, Element right) {
  const unsigned low = multiply_bytes(left, right);
  const unsigned high = multiply_bytes(multiply_bytes(left >> 8, right >> 8), kTowerConstant);
  const unsigned sum = multiply_bytes(left ^ (left >> 8), right ^ (right >> 8));
  return (low ^ high) | (low ^ sum) << 8;
}

constexpr ByteTables build_byte_tables() {
  ByteTables tables{};
  for (unsigned byte = 1; byte < 256; ++byte) {
    tables.tower_products[byte] = multiply_bytes(byte, kTowerConstant);
    tables.repeated_bytes[byte] = byte * 0x0101'0101;
    const unsigned lowest_bit_index = std::countr_zero(byte);
    for (unsigned index = 0; index < 8; ++index) {
      tables.bit_spectra[byte][index] = tables.bit_spectra[byte & (byte - 1)][index] +
                                        (std::popcount(index & lowest_bit_index) % 2 ? -1 : 1);
    }
    for (unsigned half = 0; half < 2; ++half) {
      tables.point_terms[half][byte] = tables.point_terms[half][byte & (byte - 1)] ^
                                       kCantorBasis[8 * half + std::countr_zero(byte)];
      for (unsigned nibble = 0; nibble < 16; ++nibble) {
        tables.nibble_products[byte][half][nibble] = multiply_bytes(byte, nibble << 4 * half);
      }
    }
  }
  return tables;
}

constexpr NibbleTables build_nibble_tables() {
  std::uint8_t generator = 1;  // 3 generates GF(256), so its 17th power has order 15.
  for (int index = 0; index < 17; ++index) generator = multiply_bytes(generator, 3);
  std::uint8_t powers[15] = {1}, elements[16] = {};
  for (int index = 1; index < 15; ++index)
    powers[index] = multiply_bytes(powers[index - 1], generator);
  for (unsigned nibble = 1; nibble < 16; ++nibble) {
    elements[nibble] = elements[nibble & (nibble - 1)] ^ powers[std::countr_zero(nibble)];
  }
  NibbleTables tables{.logarithms = {255}};
  for (unsigned pair = 0; pair < 256; ++pair) {
    const unsigned byte = elements[pair % 16] ^ multiply_bytes(elements[pair / 16], 2);
    if (byte < 16) tables.coordinates[0][byte] = pair;
    if (byte % 16 == 0) tables.coordinates[1][byte / 16] = pair;
  }
  for (unsigned exponent = 0; exponent < 15; ++exponent) {
    tables.logarithms[std::find(elements, elements + 16, powers[exponent]) - elements] = exponent;
    tables.product_terms[0][exponent] = multiply_bytes(powers[exponent], 1 ^ 2);
    tables.product_terms[1][exponent] = multiply_bytes(powers[exponent], 4 ^ 2);
    tables.product_terms[2][exponent] = multiply_bytes(powers[exponent], 2);
  }
  return tables;
}

constexpr LogarithmTables build_logarithm_tables() {
  Element low_products[256], high_products[256];
  for (unsigned byte = 0; byte < 256; ++byte) {
    low_products[byte] = multiply_elements(byte, kGenerator);
    high_products[byte] = multiply_elements(byte << 8, kGenerator);
  }
  LogarithmTables tables{};
  Element power = 1;
  for (std::size_t exponent = 0; exponent < kFieldSize; ++exponent) {
    tables.powers[exponent] = power;
    tables.logarithms[power] = exponent;
    power = low_products[power % 256] ^ high_products[power / 256];
  }
  return tables;
}

}  // namespace

constinit const ByteTables kByteTables = build_byte_tables();
constinit const NibbleTables kNibbleTables = build_nibble_tables();
constinit const LogarithmTables kLogarithmTables = build_logarithm_tables();

Element invert_element(Element element) {
  BLOCKRELAY_CHECK(element != 0);
  return kLogarithmTables.powers[kFieldSize - 1 - kLogarithmTables.logarithms[element]];
}

}  // namespace blockrelay::fec
