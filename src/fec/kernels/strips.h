// The Reed-Solomon operations that read or write rows. kernel.h has their contracts.
#pragma once

#include "fec/kernels/additive_fft.h"

namespace blockrelay::fec {
namespace {

/// Hardware prefetchers do not follow the stride of a strip across pages.
constexpr std::size_t kRowPrefetchDistance = 48, kRunPrefetchDistance = 12;

/// An unaligned row spans 3 cache lines.
[[gnu::always_inline]] inline void prefetch_row(const RowView& strip, std::size_t row) {
  if (row * strip.row_stride + kStripBytes > strip.byte_count) return;
  const std::uint8_t* bytes = strip.data + row * strip.row_stride;
  __builtin_prefetch(bytes);
  __builtin_prefetch(bytes + kStripBytes / 2);
  __builtin_prefetch(bytes + kStripBytes - 1);
}

/// Returns the bytes of a row, from scratch if it needs padding.
inline const std::uint8_t* get_padded_row(const RowView& strip, std::size_t row,
                                          StripRow& scratch) {
  const std::size_t offset = row * strip.row_stride;
  if (offset + kStripBytes <= strip.byte_count) [[likely]] {
    return strip.data + offset;
  }
  scratch = {};
  if (offset < strip.byte_count)
    std::memcpy(&scratch, strip.data + offset, strip.byte_count - offset);
  return scratch.bytes;
}

/// The inverse FFT. Its leaves load the rows, so that memory access overlaps computation.
struct Interpolation {
  [[gnu::noinline]] void transform_leaf(std::size_t first_row) const {
    const auto [strip, row_factors, first_point, rows] = *this;  // Stores cannot alias the copy.
    StripRow scratch;
    for (std::size_t group = first_row; group < first_row + kLeafSize; group += 4) {
      for (std::size_t row = group; row < group + 4; ++row) {
        prefetch_row(strip, row + kRowPrefetchDistance);
        const std::uint8_t* bytes = get_padded_row(strip, row, scratch);
        for (std::size_t offset = 0; offset < kStripBytes; offset += kVectorBytes) {
          ElementVector vector = transpose_bytes(load_vector(bytes + offset));
          if (row_factors) vector = FieldMultiplier(row_factors[row]) * vector;
          store_vector(rows[row].bytes + offset, vector);
        }
      }
      apply_layers<Direction::kInverse, 4>(rows + group, rows + group, 1, first_point + group);
    }
  }

  void transform_rows(std::size_t first_row, std::size_t size) const {
    StripRow* const rows = output + first_row;
    if (first_row * input.row_stride >= input.byte_count) {
      std::memset(rows, 0, size * kStripBytes);
      return;
    }
    if (size == kLeafSize) {
      transform_leaf(first_row);
    } else {
      const std::size_t stride = get_subtransform_size(size);
      for (std::size_t row = 0; row < size; row += stride) transform_rows(first_row + row, stride);
    }
    apply_outer_layers<Direction::kInverse>(rows, rows, size, point_offset + first_row);
  }

  RowView input;
  const Element* input_factors;
  std::size_t point_offset;
  StripRow* output;
};

inline void interpolate_strip(const RowView& strip, const Element* row_factors,
                              std::size_t first_point, StripPolynomial polynomial) {
  Interpolation{strip, row_factors, first_point, polynomial.coefficients}.transform_rows(
      0, polynomial.size);
}

inline void evaluate_strip(StripPolynomial polynomial, std::size_t begin_point,
                           std::size_t end_point, std::uint8_t* output, std::size_t output_stride) {
  const auto [rows, size] = polynomial;
  const std::size_t first_point = begin_point / size * size;
  const RowView strip{output, output_stride, (end_point - begin_point) * output_stride};
  reduce_to_cubics(rows, rows, size, first_point, end_point);
  for (std::size_t point = begin_point / 4 * 4; point < end_point; ++point) {
    StripRow* row = rows + (point - first_point);
    if (point % 4 == 0) apply_layers<Direction::kForward, 4>(row, row, 1, point);
    if (point < begin_point) continue;
    prefetch_row(strip, point - begin_point + kRowPrefetchDistance);
    for (std::size_t offset = 0; offset < kStripBytes; offset += kVectorBytes) {
      store_vector(output + (point - begin_point) * output_stride + offset,
                   transpose_bytes(load_vector(row->bytes + offset)));
    }
  }
}

template <typename Multiplier>
void add_products(StripPolynomial sum, StripPolynomial term, Multiplier factor) {
  for (std::size_t offset = 0; offset < sum.size * kStripBytes; offset += kVectorBytes) {
    std::uint8_t* output = get_bytes(sum.coefficients) + offset;
    const ElementVector product = factor * load_vector(get_bytes(term.coefficients) + offset);
    store_vector(output, load_vector(output) ^ product);
  }
}

inline void add_scaled_polynomial(StripPolynomial sum, StripPolynomial term, Element factor) {
  if (factor < 256) {
    add_products(sum, term, SubfieldMultiplier(factor));
  } else {
    add_products(sum, term, FieldMultiplier(factor));
  }
}

/// Multiplies the vector at offset in a row by the factors of its cells. Null factors mean 1.
[[gnu::always_inline]] inline ElementVector scale_cells(const ElementVector& vector,
                                                        const Element* cell_factors,
                                                        std::size_t offset) {
  if (!cell_factors) return vector;
  return multiply_vectors(vector, load_cell_factors(cell_factors + offset / kCellBytes));
}

inline void compute_numerator(std::uint8_t* row, const std::uint8_t* symbol,
                              const Element* locators, std::size_t byte_count) {
  for (std::size_t offset = 0; offset < byte_count; offset += kVectorBytes) {
    const ElementVector syndrome =
        transpose_bytes(load_vector(row + offset) ^ load_vector(symbol + offset));
    store_vector(row + offset, transpose_bytes(scale_cells(syndrome, locators, offset)));
  }
}

/// cell_factors[i] belongs to cell i of the row, and is arbitrary outside the run.
inline void correct_run(const CorrectionTask& task, ErasedRun run, const StripRow* cubic,
                        Element row_factor, const Element* cell_factors) {
  const CubicEvaluator evaluator(run.row);
  const FieldMultiplier multiplier(row_factor);
  StripRow corrected;
  const std::uint8_t* bytes = get_padded_row(task.strip, run.row, corrected);
  for (std::size_t offset = run.begin / kVectorBytes * kVectorBytes; offset < run.end;
       offset += kVectorBytes) {
    const ElementVector errors =
        scale_cells(multiplier * evaluator.evaluate_vector(cubic, offset), cell_factors, offset);
    store_vector(corrected.bytes + offset, load_vector(bytes + offset) ^ transpose_bytes(errors));
  }
  std::memcpy(task.output + run.row * task.strip.row_stride + run.begin,
              corrected.bytes + run.begin, run.end - run.begin);
}

inline void correct_strip(const CorrectionTask& task) {
  const Element* powers = get_logarithm_tables().powers;
  const Element* cell_factors = task.inverse_derivatives;
  const auto [coefficients, size] = task.numerator;
  for (std::size_t index = 0; index < task.run_count;) {
    const std::size_t first_row = task.runs[index].row / size * size;
    reduce_to_cubics(coefficients, task.scratch, size, first_row,
                     task.runs[task.run_count - 1].row + 1);
    for (; index < task.run_count && task.runs[index].row < first_row + size; ++index) {
      if (index + kRunPrefetchDistance < task.run_count) {
        prefetch_row(task.strip, task.runs[index + kRunPrefetchDistance].row);
      }
      const ErasedRun run = task.runs[index];
      if (cell_factors) cell_factors -= run.begin / kCellBytes;
      correct_run(task, run, task.scratch + (run.row - first_row) / 4 * 4,
                  powers[kFieldSize - 1 - task.loss_locator[run.row]], cell_factors);
      if (cell_factors) cell_factors += (run.end + kCellBytes - 1) / kCellBytes;
    }
  }
}

}  // namespace
}  // namespace blockrelay::fec
