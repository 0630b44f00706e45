// The additive FFT in the Lin-Chung-Han polynomial basis. A transform of `size` rows covers the
// points from first_point on, which is a multiple of size.
#pragma once

#include "fec/kernels/element_vector.h"

namespace blockrelay::fec {
namespace {

enum class Direction { kForward, kInverse };

/// The recursion ends at this size.
constexpr std::size_t kLeafSize = 16;
static_assert(kMinTransformSize >= kLeafSize);
/// This many rows stay in the L1 cache. The twiddles of all layers above them lie in GF(256).
constexpr std::size_t kTileSize = 256;
/// Those layers take one pass through the L2 cache for each factor of at most this radix. A
/// higher one has more concurrent streams than one set of the L1 cache has ways.
constexpr std::size_t kMaxTileRadix = kRegisterBytes == 64 ? 8 : 4;

inline std::uint8_t* get_bytes(StripRow* rows) { return reinterpret_cast<std::uint8_t*>(rows); }

/// The butterflies of log2(kRadix) layers. twiddle_index is first_point / stride.
template <Direction kDirection, std::size_t kRadix, typename Multiplier>
class Butterflies {
 public:
  [[gnu::always_inline]] explicit Butterflies(std::size_t twiddle_index, std::size_t offset = 0)
      : twiddle_(get_point(twiddle_index / kHalf) ^ get_point(offset / kHalf)),
        lower_(twiddle_index, offset),
        upper_(twiddle_index, offset + kHalf) {}

  template <typename Value>
  [[gnu::always_inline]] void transform_values(Value* values) const {
    if constexpr (kDirection == Direction::kInverse) transform_halves(values);
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kHalf; ++index) {
      Value &low = values[index], &high = values[index + kHalf];
      if constexpr (kDirection == Direction::kInverse) high = high ^ low;
      low = low ^ (twiddle_ * high);
      if constexpr (kDirection == Direction::kForward) high = high ^ low;
    }
    if constexpr (kDirection == Direction::kForward) transform_halves(values);
  }

 private:
  static constexpr std::size_t kHalf = kRadix / 2;

  template <typename Value>
  [[gnu::always_inline]] void transform_halves(Value* values) const {
    lower_.transform_values(values);
    upper_.transform_values(values + kHalf);
  }

  Multiplier twiddle_;
  [[no_unique_address]] Butterflies<kDirection, kHalf, Multiplier> lower_, upper_;
};

template <Direction kDirection, typename Multiplier>
class Butterflies<kDirection, 1, Multiplier> {
 public:
  Butterflies(std::size_t, std::size_t) {}
  void transform_values(const void*) const {}
};

template <Direction kDirection, std::size_t kRadix, typename Multiplier>
[[gnu::always_inline]] inline void apply_butterflies(StripRow* input, StripRow* output,
                                                     std::size_t stride,
                                                     std::size_t twiddle_index) {
  const Butterflies<kDirection, kRadix, Multiplier> butterflies(twiddle_index);
  const std::size_t stride_bytes = stride * kStripBytes;
  for (std::size_t offset = 0; offset < stride_bytes; offset += kVectorBytes) {
    ElementVector values[kRadix];
    for (std::size_t index = 0; index < kRadix; ++index) {
      values[index] = load_vector(get_bytes(input) + index * stride_bytes + offset);
    }
    butterflies.transform_values(values);
    for (std::size_t index = 0; index < kRadix; ++index) {
      store_vector(get_bytes(output) + index * stride_bytes + offset, values[index]);
    }
  }
}

/// Applies the layers between a transform and its kRadix subtransforms of `stride` rows.
template <Direction kDirection, std::size_t kRadix>
[[gnu::always_inline]] inline void apply_layers(StripRow* input, StripRow* output,
                                                std::size_t stride, std::size_t first_point) {
  const std::size_t twiddle_index = first_point >> __builtin_ctzl(stride);
  if (twiddle_index < 256) {
    apply_butterflies<kDirection, kRadix, SubfieldMultiplier>(input, output, stride, twiddle_index);
  } else {
    apply_butterflies<kDirection, kRadix, FieldMultiplier>(input, output, stride, twiddle_index);
  }
}

/// Returns the size of the subtransforms whose results one pass combines.
inline std::size_t get_subtransform_size(std::size_t size) {
  if (size > kTileSize) return size > kMaxTileRadix * kTileSize ? size / kMaxTileRadix : kTileSize;
  return __builtin_ctzl(size) % 2 == 0 ? size / 4 : size / 2;
}

/// The pass of a transform above kTileSize, in which the bytes of an element are independent.
/// The subtransforms that start at or beyond row input_count count as zeros.
/// Calls store_result with the byte offset and the value of each register.
template <Direction kDirection, std::size_t kRadix = kMaxTileRadix>
void combine_tiles(StripRow* input, std::size_t input_count, std::size_t size,
                   std::size_t first_point, auto store_result) {
  const std::size_t stride = get_subtransform_size(size), stride_bytes = stride * kStripBytes;
  if constexpr (kRadix > 2) {
    if (size < kRadix * stride) {
      return combine_tiles<kDirection, kRadix / 2>(input, input_count, size, first_point,
                                                   store_result);
    }
  }
  const Butterflies<kDirection, kRadix, ByteMultiplier> butterflies(first_point / stride);
  for (std::size_t offset = 0; offset < stride_bytes; offset += kRegisterBytes) {
    Register values[kRadix];
#pragma GCC unroll 16
    for (std::size_t index = 0; index < kRadix; ++index) {
      values[index] = index * stride < input_count
                          ? load_register(get_bytes(input) + index * stride_bytes + offset)
                          : Register{};
    }
    butterflies.transform_values(values);
#pragma GCC unroll 16
    for (std::size_t index = 0; index < kRadix; ++index) {
      store_result(index * stride_bytes + offset, values[index]);
    }
  }
}

/// Applies the layers between a transform and its subtransforms. output may equal input.
template <Direction kDirection>
[[gnu::noinline]] void apply_outer_layers(StripRow* input, StripRow* output, std::size_t size,
                                          std::size_t first_point,
                                          std::size_t input_count = SIZE_MAX) {
  const std::size_t stride = get_subtransform_size(size);
  if (size > kTileSize) {
    combine_tiles<kDirection>(input, input_count, size, first_point,
                              [output](std::size_t offset, Register value) {
                                store_register(get_bytes(output) + offset, value);
                              });
  } else if (size == 2 * stride) {
    apply_layers<kDirection, 2>(input, output, stride, first_point);
  } else {
    apply_layers<kDirection, 4>(input, output, stride, first_point);
  }
}

/// The inverse FFT. Its leaves load the values, so that memory access overlaps computation.
/// prepare_leaf(first_row) returns a function of a row in that leaf and a byte offset.
template <typename LeafFunction>
struct Interpolation {
  [[gnu::noinline]] void transform_leaf(std::size_t first_row) const {
    const auto load_value = prepare_leaf(first_row);
    StripRow* const rows = output + first_row;
    const std::size_t leaf_point = first_point + first_row;
    for (std::size_t row = 0; row < kLeafSize; row += 4) {
      const Butterflies<Direction::kInverse, 4, FieldMultiplier> butterflies(leaf_point, row);
      for (std::size_t offset = 0; offset < kStripBytes; offset += kVectorBytes) {
        ElementVector values[4];
#pragma GCC unroll 4
        for (std::size_t index = 0; index < 4; ++index)
          values[index] = load_value(row + index, offset);
        butterflies.transform_values(values);
        for (std::size_t index = 0; index < 4; ++index) {
          store_vector(rows[row + index].bytes + offset, values[index]);
        }
      }
    }
    apply_layers<Direction::kInverse, 4>(rows, rows, 4, leaf_point);
  }

  /// Applies all layers but the outer ones.
  void transform_parts(std::size_t first_row, std::size_t size) const {
    const std::size_t stride = get_subtransform_size(size);
    for (std::size_t row = first_row; row < first_row + size; row += stride) {
      if (row >= value_count) {
        if (size <= kTileSize) std::memset(output + row, 0, stride * kStripBytes);
      } else if (stride == kLeafSize) {
        transform_leaf(row);
      } else {
        transform_rows(row, stride);
      }
    }
  }

  void transform_rows(std::size_t first_row, std::size_t size) const {
    transform_parts(first_row, size);
    apply_outer_layers<Direction::kInverse>(output + first_row, output + first_row, size,
                                            first_point + first_row, value_count - first_row);
  }

  LeafFunction prepare_leaf;
  /// The values from this row on are zeros.
  std::size_t value_count;
  std::size_t first_point;
  StripRow* output;
};

template <typename LeafFunction>
Interpolation(LeafFunction, std::size_t, std::size_t, StripRow*) -> Interpolation<LeafFunction>;

/// Before the last 2 layers of the FFT, each group of 4 rows holds the polynomial modulo the
/// locator of its 4 points. This class evaluates that cubic at one point with 3 multiplications.
class CubicEvaluator {
 public:
  explicit CubicEvaluator(std::size_t point_index)
      : inner_(get_point(point_index)), outer_(get_point(point_index / 2)) {}

  ElementVector evaluate_vector(const StripRow* cubic, std::size_t offset) const {
    const auto load_term = [&](std::size_t index) {
      return load_vector(cubic[index].bytes + offset);
    };
    return load_term(0) ^ (outer_ * load_term(2)) ^
           (inner_ * (load_term(1) ^ (outer_ * load_term(3))));
  }

 private:
  FieldMultiplier inner_, outer_;
};

}  // namespace
}  // namespace blockrelay::fec
