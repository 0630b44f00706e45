// Vector arithmetic in GF(2^16).
#pragma once

#include "fec/kernels/registers.h"

namespace blockrelay::fec {
namespace {

/// Field elements with their low and high bytes in separate registers.
struct ElementVector {
  Register low, high;
};

constexpr std::size_t kVectorBytes = sizeof(ElementVector);

inline ElementVector operator^(const ElementVector& left, const ElementVector& right) {
  return {left.low ^ right.low, left.high ^ right.high};
}

inline ElementVector load_vector(const std::uint8_t* bytes) {
  return {load_register(bytes), load_register(bytes + kRegisterBytes)};
}

inline void store_vector(std::uint8_t* bytes, const ElementVector& vector) {
  store_register(bytes, vector.low);
  store_register(bytes + kRegisterBytes, vector.high);
}

/// Converts two registers of little-endian elements to an ElementVector, or back.
inline ElementVector transpose_bytes(const ElementVector& vector) {
  return {(vector.low & 0x00ff) | vector.high << 8, vector.low >> 8 | (vector.high & 0xff00)};
}

/// Returns a vector in which all elements of cell i equal factors[i].
inline ElementVector load_cell_factors(const Element* factors) {
  constexpr std::size_t kCellElementCount = kCellBytes / sizeof(Element);
  return transpose_bytes({load_repeated_words<kCellElementCount>(factors, kWordIndexes),
                          load_repeated_words<kCellElementCount>(
                              factors + kRegisterBytes / kCellBytes, kWordIndexes)});
}

/// The elementwise product. Without GFNI it is several times slower than FieldMultiplier.
inline ElementVector multiply_vectors(const ElementVector& left, const ElementVector& right) {
  const Register low = multiply_registers(left.low, right.low);
  const Register high = ByteMultiplier(kTowerConstant) * multiply_registers(left.high, right.high);
  return {low ^ high, low ^ multiply_registers(left.low ^ left.high, right.low ^ right.high)};
}

/// Multiplies by any factor with 3 multiplications in GF(256) (Karatsuba).
class FieldMultiplier {
 public:
  explicit FieldMultiplier(Element factor)
      : low_(factor),
        high_(kByteTables.tower_products[factor >> 8]),
        sum_(factor ^ (factor >> 8)) {}
  ElementVector operator*(const ElementVector& vector) const {
    const Register low_product = low_ * vector.low;
    return {low_product ^ (high_ * vector.high), low_product ^ (sum_ * (vector.low ^ vector.high))};
  }

 private:
  ByteMultiplier low_, high_, sum_;
};

/// Multiplies by a factor below 256 with 2 multiplications in GF(256).
class SubfieldMultiplier {
 public:
  explicit SubfieldMultiplier(Element factor) : factor_(factor) {}
  ElementVector operator*(const ElementVector& vector) const {
    return {factor_ * vector.low, factor_ * vector.high};
  }

 private:
  ByteMultiplier factor_;
};

}  // namespace
}  // namespace blockrelay::fec
