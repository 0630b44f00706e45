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

inline std::uint8_t* get_bytes(StripRow* rows) { return reinterpret_cast<std::uint8_t*>(rows); }

template <Direction kDirection, typename Multiplier>
[[gnu::always_inline]] inline void apply_butterfly(ElementVector& low, ElementVector& high,
                                                   const Multiplier& twiddle) {
  if constexpr (kDirection == Direction::kInverse) high = high ^ low;
  low = low ^ (twiddle * high);
  if constexpr (kDirection == Direction::kForward) high = high ^ low;
}

/// Applies 1 layer (kRadix = 2) or 2 layers (kRadix = 4) to kRadix * stride rows.
/// twiddle_index is first_point / stride.
template <Direction kDirection, std::size_t kRadix, typename Multiplier>
[[gnu::always_inline]] inline void apply_butterflies(StripRow* input, StripRow* output,
                                                     std::size_t stride,
                                                     std::size_t twiddle_index) {
  const Multiplier first_twiddle(get_point(twiddle_index));
  const Multiplier second_twiddle(get_point(twiddle_index) ^ get_point(2));
  const Multiplier outer_twiddle(get_point(twiddle_index / 2));
  const std::size_t stride_bytes = stride * kStripBytes;
  for (std::size_t offset = 0; offset < stride_bytes; offset += kVectorBytes) {
    ElementVector values[kRadix];
    for (std::size_t index = 0; index < kRadix; ++index) {
      values[index] = load_vector(get_bytes(input) + index * stride_bytes + offset);
    }
    if constexpr (kRadix == 4 && kDirection == Direction::kForward) {
      apply_butterfly<kDirection>(values[0], values[2], outer_twiddle);
      apply_butterfly<kDirection>(values[1], values[3], outer_twiddle);
    }
    apply_butterfly<kDirection>(values[0], values[1], first_twiddle);
    if constexpr (kRadix == 4) apply_butterfly<kDirection>(values[2], values[3], second_twiddle);
    if constexpr (kRadix == 4 && kDirection == Direction::kInverse) {
      apply_butterfly<kDirection>(values[0], values[2], outer_twiddle);
      apply_butterfly<kDirection>(values[1], values[3], outer_twiddle);
    }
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

/// Returns the largest power of 4 below size.
inline std::size_t get_subtransform_size(std::size_t size) {
  return __builtin_ctzl(size) % 2 == 0 ? size / 4 : size / 2;
}

template <Direction kDirection>
[[gnu::noinline]] void apply_outer_layers(StripRow* input, StripRow* output, std::size_t size,
                                          std::size_t first_point) {
  const std::size_t stride = get_subtransform_size(size);
  if (size == 2 * stride) {
    apply_layers<kDirection, 2>(input, output, stride, first_point);
  } else {
    apply_layers<kDirection, 4>(input, output, stride, first_point);
  }
}

/// Applies all layers of the FFT but the last 2, so that each group of 4 rows of output holds the
/// polynomial modulo the locator of its 4 points. Skips the groups from end_point on. output may
/// equal input.
[[gnu::noinline]] inline void reduce_to_cubics(StripRow* input, StripRow* output, std::size_t size,
                                               std::size_t first_point, std::size_t end_point) {
  apply_outer_layers<Direction::kForward>(input, output, size, first_point);
  const std::size_t stride = get_subtransform_size(size);
  for (std::size_t row = 0; row < size && first_point + row < end_point; row += stride) {
    if (stride == kLeafSize) {
      apply_layers<Direction::kForward, 4>(output + row, output + row, 4, first_point + row);
    } else {
      reduce_to_cubics(output + row, output + row, stride, first_point + row, end_point);
    }
  }
}

/// Evaluates a result of reduce_to_cubics at one point with 3 multiplications.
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
