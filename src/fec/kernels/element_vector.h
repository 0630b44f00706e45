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

/// Multiplies the vector at offset in a row by the factors of its groups.
[[gnu::always_inline]] inline ElementVector scale_groups(const ElementVector& vector,
                                                         std::size_t offset,
                                                         const LaneGroups& groups,
                                                         const Element* factors) {
  const std::uint16_t* indexes = groups.element_groups + offset / sizeof(Element);
  if (groups.group_count == 1) return FieldMultiplier(*factors) * vector;
  return multiply_vectors(vector,
                          transpose_bytes({load_indexed_words(factors, indexes),
                                           load_indexed_words(factors, indexes + kWordCount)}));
}

}  // namespace
}  // namespace blockrelay::fec
