// Locator evaluation. Point i plus point j is point i ^ j, so the logarithm of a locator is the XOR
// convolution of its root indicator with the logarithms of the points, which the Walsh-Hadamard
// transform modulo 65,535 computes.
#pragma once

#include "fec/kernels/registers.h"

namespace blockrelay::fec {
namespace {

/// This many words stay in the L1 cache.
constexpr std::size_t kCachedWordCount = 8'192;

/// Arithmetic modulo 65,535. A true comparison is -1 in every word.
struct LogarithmArithmetic {
  static Register add_words(Register left, Register right) { return subtract_words(left, ~right); }
  static Register subtract_words(Register left, Register right) {
    const Register difference = left - right;
    if constexpr (kRegisterBytes == 64) return left < right ? difference - 1 : difference;
    return difference + Register(left < right);
  }
  static Register negate_words(Register words, Register mask) { return words ^ mask; }
  static Register multiply_words(Register left, Register right) {
    return add_words(left * right, multiply_words_high(left, right));
  }
};

/// The transform of an indicator lies in [-16,384, 32,768], so it needs no reduction until the end.
struct IndicatorArithmetic {
  static Register add_words(Register left, Register right) { return left + right; }
  static Register subtract_words(Register left, Register right) { return left - right; }
  static Register negate_words(Register words, Register mask) { return words * (mask | 1); }
  static Register reduce_words(Register words) { return words + Register(words > 32'768); }
};

/// Applies the layers whose stride is at least kStride and less than a register. Each depends on
/// the previous one, so several registers hide their latency.
template <typename Arithmetic, std::size_t kStride, std::size_t kCount, std::size_t... kIndexes>
[[gnu::always_inline]] inline void transform_registers(Register (&registers)[kCount],
                                                       std::index_sequence<kIndexes...> indexes) {
  if constexpr (kStride < kWordCount) {
    const Register is_lower{(kIndexes & kStride ? 0 : 0xffff)...};
#pragma GCC unroll 8
    for (Register& words : registers) {
      words =
          Arithmetic::subtract_words(__builtin_shufflevector(words, words, (kIndexes ^ kStride)...),
                                     Arithmetic::negate_words(words, is_lower));
    }
    transform_registers<Arithmetic, 2 * kStride>(registers, indexes);
  }
}

/// Applies log2(kRadix) layers to kRadix * stride words, and those within registers from
/// kInnerStride on.
template <typename Arithmetic, std::size_t kRadix, std::size_t kInnerStride = kWordCount>
[[gnu::always_inline]] inline void apply_walsh_layers(Logarithm* words, std::size_t stride) {
  for (std::size_t offset = 0; offset < stride; offset += kWordCount) {
    Register values[kRadix];
    for (std::size_t index = 0; index < kRadix; ++index) {
      values[index] = load_register(words + index * stride + offset);
    }
    transform_registers<Arithmetic, kInnerStride>(values, kWordIndexes);
#pragma GCC unroll 4
    for (std::size_t distance = 1; distance < kRadix; distance *= 2) {
#pragma GCC unroll 8
      for (std::size_t index = 0; index < kRadix; ++index) {
        if (index & distance) continue;
        const Register low = values[index], high = values[index | distance];
        values[index] = Arithmetic::add_words(low, high);
        values[index | distance] = Arithmetic::subtract_words(low, high);
      }
    }
    for (std::size_t index = 0; index < kRadix; ++index) {
      store_register(words + index * stride + offset, values[index]);
    }
  }
}

/// Applies the layers whose stride is at least kFirstStride, which is at most a register.
template <typename Arithmetic, std::size_t kFirstStride = 1>
void apply_walsh_transform(Logarithm* words, std::size_t word_count) {
  std::size_t stride = word_count >= 8 * kWordCount ? 8 * kWordCount : kWordCount;
  for (std::size_t offset = 0; offset < word_count; offset += stride) {
    if (stride == kWordCount) {
      apply_walsh_layers<Arithmetic, 1, kFirstStride>(words + offset, kWordCount);
    } else {
      apply_walsh_layers<Arithmetic, 8, kFirstStride>(words + offset, kWordCount);
    }
  }
  for (; 8 * stride <= word_count; stride *= 8) {
    for (std::size_t offset = 0; offset < word_count; offset += 8 * stride) {
      apply_walsh_layers<Arithmetic, 8>(words + offset, stride);
    }
  }
  if (word_count == 4 * stride) apply_walsh_layers<Arithmetic, 4>(words, stride);
  if (word_count == 2 * stride) apply_walsh_layers<Arithmetic, 2>(words, stride);
}

inline void compute_spectrum(Logarithm* values, std::size_t size) {
  const auto inverse_word = static_cast<Logarithm>(kFieldSize / size);
  const Register inverse_size = Register{} + inverse_word;
  for (Logarithm* words = values; words < values + size; words += kWordCount) {
    store_register(words, LogarithmArithmetic::multiply_words(load_register(words), inverse_size));
  }
  apply_walsh_transform<LogarithmArithmetic>(values, size);
}

/// Multiplies part of the transformed indicator by both spectra. Summing the words modulo
/// opposite_size is all that the outer layers of the opposite inverse transform would contribute.
inline void multiply_spectra(LocatorTask task, PointSpectra spectra, std::size_t first_word,
                             std::size_t word_count) {
  for (std::size_t offset = first_word; offset < first_word + word_count; offset += kWordCount) {
    const Register roots = IndicatorArithmetic::reduce_words(load_register(task.values + offset));
    const auto multiply_roots = [&](const Logarithm* spectrum) {
      return LogarithmArithmetic::multiply_words(roots, load_register(spectrum + offset));
    };
    store_register(task.values + offset, multiply_roots(spectra.source));
    Logarithm* sum = task.opposite_values + (offset & (task.opposite_size - 1));
    store_register(
        sum, LogarithmArithmetic::add_words(load_register(sum), multiply_roots(spectra.repair)));
  }
}

/// Transforms, multiplies and transforms back depth first, so each part enters the cache once.
inline void convolve_words(const LocatorTask& task, PointSpectra spectra, std::size_t first_word,
                           std::size_t word_count) {
  Logarithm* words = task.values + first_word;
  if (word_count <= kCachedWordCount) {
    apply_walsh_transform<IndicatorArithmetic, /*kFirstStride=*/8>(words, word_count);
    multiply_spectra(task, spectra, first_word, word_count);
    apply_walsh_transform<LogarithmArithmetic>(words, word_count);
    return;
  }
  const std::size_t stride = word_count / 4;
  apply_walsh_layers<IndicatorArithmetic, 4>(words, stride);
  for (std::size_t offset = 0; offset < word_count; offset += stride) {
    convolve_words(task, spectra, first_word + offset, stride);
  }
  apply_walsh_layers<LogarithmArithmetic, 4>(words, stride);
}

inline void evaluate_locator(const LocatorTask& argument, PointSpectra spectra) {
  const LocatorTask task = argument;  // Stores cannot alias the copy.
#pragma GCC unroll 4
  for (std::size_t index = 0; index < task.size / 8; ++index) {
    const auto& first_layers = kByteTables.bit_spectra[task.root_bits[index]];
    std::memcpy(task.values + 8 * index, first_layers, sizeof(first_layers));
  }
  std::memset(task.opposite_values, 0, task.opposite_size * sizeof(Logarithm));
  convolve_words(task, spectra, 0, task.size);
  apply_walsh_transform<LogarithmArithmetic>(task.opposite_values, task.opposite_size);
}

}  // namespace
}  // namespace blockrelay::fec
