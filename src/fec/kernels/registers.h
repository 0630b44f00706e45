// The only code that differs between instruction sets. BLOCKRELAY_REGISTER_BYTES selects AVX-512
// with GFNI (64), AVX2 (32) or the compiler's portable vectors (16); with BLOCKRELAY_NEON, 16
// selects NEON.
#pragma once

#if BLOCKRELAY_REGISTER_BYTES > 16
#include <immintrin.h>
#elif defined(BLOCKRELAY_NEON)
#include <arm_neon.h>
#endif

#include <cstring>
#include <utility>

#include "fec/kernel.h"

namespace blockrelay::fec {
namespace {

constexpr std::size_t kRegisterBytes = BLOCKRELAY_REGISTER_BYTES;
constexpr std::size_t kWordCount = kRegisterBytes / 2;
constexpr std::make_index_sequence<kWordCount> kWordIndexes;

using Register [[gnu::vector_size(kRegisterBytes)]] = std::uint16_t;
using ByteRegister [[gnu::vector_size(kRegisterBytes)]] = std::uint8_t;

inline Register load_register(const void* address) {
  Register value;
  std::memcpy(&value, address, sizeof(value));
  return value;
}

inline void store_register(void* address, Register value) {
  std::memcpy(address, &value, sizeof(value));
}

/// Returns a register whose word i is words[indexes[i]], for the arrays of LaneGroups.
inline Register load_indexed_words(const std::uint16_t* words, const std::uint16_t* indexes) {
#if BLOCKRELAY_REGISTER_BYTES == 64
  return Register(
      _mm512_permutexvar_epi16(__m512i(load_register(indexes)), __m512i(load_register(words))));
#elif BLOCKRELAY_REGISTER_BYTES == 32
  const Register byte_indexes = (load_register(indexes) - *indexes) * 0x0202 + 0x0100;
  const __m128i table = _mm_loadu_si128(reinterpret_cast<const __m128i*>(words + *indexes));
  return Register(_mm256_shuffle_epi8(_mm256_broadcastsi128_si256(table), __m256i(byte_indexes)));
#else
  Register result{};
  for (std::size_t index = 0; index < kWordCount; ++index) result[index] = words[indexes[index]];
  return result;
#endif
}

inline Register broadcast_byte(std::uint8_t byte) { return Register(ByteRegister{} + byte); }

/// Adds the bytes [begin, end) of row to the same bytes of output, and accesses no others.
inline void add_row_part(std::uint8_t* output, const StripRow& row, std::size_t begin,
                         std::size_t end) {
#if BLOCKRELAY_REGISTER_BYTES == 64
  const auto byte_indexes = []<std::size_t... kIndexes>(std::index_sequence<kIndexes...>) {
    return ByteRegister{kIndexes...};
  }
  (std::make_index_sequence<kRegisterBytes>());
  for (std::size_t offset = 0; offset < kStripBytes; offset += kRegisterBytes) {
    const __mmask64 mask =
        _mm512_cmplt_epu8_mask(__m512i(byte_indexes + static_cast<std::uint8_t>(offset - begin)),
                               __m512i(broadcast_byte(end - begin)));
    const auto bytes = Register(_mm512_maskz_loadu_epi8(mask, output + offset));
    _mm512_mask_storeu_epi8(output + offset, mask,
                            __m512i(bytes ^ load_register(row.bytes + offset)));
  }
#else
  for (; begin + kRegisterBytes <= end; begin += kRegisterBytes) {
    store_register(output + begin,
                   load_register(output + begin) ^ load_register(row.bytes + begin));
  }
  for (std::uint32_t words[2]; begin + sizeof(words[0]) <= end; begin += sizeof(words[0])) {
    std::memcpy(&words[0], output + begin, sizeof(words[0]));
    std::memcpy(&words[1], row.bytes + begin, sizeof(words[1]));
    words[0] ^= words[1];
    std::memcpy(output + begin, &words[0], sizeof(words[0]));
  }
  for (; begin < end; ++begin) output[begin] ^= row.bytes[begin];
#endif
}

// Each instruction set defines:
// - multiply_registers: the bytewise product in GF(256).
// - multiply_words_high: the high halves of the products of 16-bit integers.
// - ByteMultiplier: multiplies each byte by one factor in GF(256).
#if BLOCKRELAY_REGISTER_BYTES == 64

inline Register multiply_registers(Register left, Register right) {
  return Register(_mm512_gf2p8mul_epi8(__m512i(left), __m512i(right)));
}

inline Register multiply_words_high(Register left, Register right) {
  return Register(_mm512_mulhi_epu16(__m512i(left), __m512i(right)));
}

class ByteMultiplier {
 public:
  explicit ByteMultiplier(std::uint8_t factor)
      : factor_(Register(_mm512_set1_epi32(kByteTables.repeated_bytes[factor]))) {}
  Register operator*(Register bytes) const { return multiply_registers(bytes, factor_); }

 private:
  Register factor_;
};

#elif defined(BLOCKRELAY_NEON)

class ByteMultiplier {
 public:
  explicit ByteMultiplier(std::uint8_t factor)
      : low_table_(vld1q_u8(kByteTables.nibble_products[factor][0])),
        high_table_(vld1q_u8(kByteTables.nibble_products[factor][1])) {}
  Register operator*(Register bytes) const {
    return Register(vqtbl1q_u8(low_table_, uint8x16_t(bytes) & 0x0f) ^
                    vqtbl1q_u8(high_table_, uint8x16_t(bytes) >> 4));
  }

 private:
  uint8x16_t low_table_, high_table_;
};

/// Reduces the high byte of each carry-less product with x^8 = 0x1b.
inline Register multiply_registers(Register left, Register right) {
  const auto first =
      uint8x16_t(vmull_p8(vget_low_p8(poly8x16_t(left)), vget_low_p8(poly8x16_t(right))));
  const auto second = uint8x16_t(vmull_high_p8(poly8x16_t(left), poly8x16_t(right)));
  return Register(vuzp1q_u8(first, second)) ^
         ByteMultiplier(0x1b) * Register(vuzp2q_u8(first, second));
}

inline Register multiply_words_high(Register left, Register right) {
  return vuzp2q_u16(uint16x8_t(vmull_u16(vget_low_u16(left), vget_low_u16(right))),
                    uint16x8_t(vmull_high_u16(left, right)));
}

#elif BLOCKRELAY_REGISTER_BYTES == 32

inline Register multiply_words_high(Register left, Register right) {
  return Register(_mm256_mulhi_epu16(__m256i(left), __m256i(right)));
}

/// An index byte with its high bit set gives 0.
inline Register look_up_bytes(const std::uint8_t (&table)[16], Register indexes) {
  const __m128i entries = _mm_load_si128(reinterpret_cast<const __m128i*>(table));
  return Register(_mm256_shuffle_epi8(_mm256_broadcastsi128_si256(entries), __m256i(indexes)));
}

/// tables has the images of the low nibble and of the high nibble.
inline Register apply_linear_map(const std::uint8_t (&tables)[2][16], Register bytes) {
  return look_up_bytes(tables[0], bytes & 0x0f0f) ^ look_up_bytes(tables[1], bytes >> 4 & 0x0f0f);
}

/// Takes three products in GF(16) (Karatsuba), each by adding logarithms.
[[gnu::always_inline]] inline Register multiply_registers(Register left, Register right) {
  const auto compute_term = [](std::size_t index, Register first, Register second) {
    const __m256i sum = _mm256_adds_epu8(__m256i(look_up_bytes(kNibbleTables.logarithms, first)),
                                         __m256i(look_up_bytes(kNibbleTables.logarithms, second)));
    return look_up_bytes(kNibbleTables.product_terms[index],
                         Register(_mm256_min_epu8(sum, __m256i(ByteRegister(sum) - 15))));
  };
  left = apply_linear_map(kNibbleTables.coordinates, left);
  right = apply_linear_map(kNibbleTables.coordinates, right);
  const Register left_low = left & 0x0f0f, left_high = left >> 4 & 0x0f0f;
  const Register right_low = right & 0x0f0f, right_high = right >> 4 & 0x0f0f;
  return compute_term(0, left_low, right_low) ^ compute_term(1, left_high, right_high) ^
         compute_term(2, left_low ^ left_high, right_low ^ right_high);
}

class ByteMultiplier {
 public:
  explicit ByteMultiplier(std::uint8_t factor) : tables_(kByteTables.nibble_products[factor]) {}
  Register operator*(Register bytes) const { return apply_linear_map(tables_, bytes); }

 private:
  const std::uint8_t (&tables_)[2][16];
};

#elif BLOCKRELAY_REGISTER_BYTES == 16 && !defined(BLOCKRELAY_NEON)

inline Register shift_bytes_left(Register bytes) {
  return Register(ByteRegister(bytes) + ByteRegister(bytes));
}

inline Register get_high_bit_mask(Register bytes) {
  using SignedBytes [[gnu::vector_size(kRegisterBytes)]] = std::int8_t;
  return Register(SignedBytes(bytes) < 0);
}

/// Applies Horner's rule to the bits of right.
inline Register multiply_registers(Register left, Register right) {
  Register product = left & get_high_bit_mask(right);
  for (int bit_index = 6; bit_index >= 0; --bit_index) {
    right = shift_bytes_left(right);
    product = shift_bytes_left(product) ^ (broadcast_byte(0x1b) & get_high_bit_mask(product)) ^
              (left & get_high_bit_mask(right));
  }
  return product;
}

inline Register multiply_words_high(Register left, Register right) {
  std::uint16_t products[kWordCount];
  for (std::size_t index = 0; index < kWordCount; ++index) {
    products[index] = std::uint32_t{left[index]} * right[index] >> 16;
  }
  return load_register(products);
}

class ByteMultiplier {
 public:
  explicit ByteMultiplier(std::uint8_t factor) {
    for (int bit_index = 0; bit_index < 8; ++bit_index) {
      bit_products_[bit_index] =
          broadcast_byte(kByteTables.nibble_products[factor][bit_index / 4][1 << bit_index % 4]);
    }
  }
  Register operator*(Register bytes) const {
    Register product{};
    for (int bit_index = 7; bit_index >= 0; --bit_index) {
      product ^= bit_products_[bit_index] & get_high_bit_mask(bytes);
      bytes = shift_bytes_left(bytes);
    }
    return product;
  }

 private:
  Register bit_products_[8];
};

#endif

}  // namespace
}  // namespace blockrelay::fec
