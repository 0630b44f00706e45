// The Reed-Solomon operations that read or write rows. kernel.h has their contracts.
#pragma once

#include "base/prefetch.h"
#include "fec/kernels/additive_fft.h"

namespace blockrelay::fec {
namespace {

/// Hardware prefetchers do not follow the stride of a strip across pages.
constexpr std::size_t kRowPrefetchDistance = 48;
constexpr std::ptrdiff_t kRunPrefetchDistance = 16;

/// Prefetches the cache lines that start in the vector at offset. The rows of a list's segment have
/// any alignment, so the last vector may end in a further line.
[[gnu::always_inline]] inline void prefetch_vector(const void* base, std::size_t row_offset,
                                                   std::size_t offset) {
  if (offset % kCacheLineBytes == 0) prefetch_line(base, row_offset + offset);
  if (kVectorBytes > kCacheLineBytes) prefetch_line(base, row_offset + kCacheLineBytes);
  if (offset + kVectorBytes == kStripBytes) prefetch_line(base, row_offset + kStripBytes - 1);
}

/// Returns the view of the leaf at first_row, which is in scratch if it needs padding.
inline RowView get_padded_leaf(const RowView& strip, std::size_t first_row, StripRow* scratch) {
  std::size_t offset = first_row * strip.row_stride;
  if (offset + kLeafSize * strip.row_stride <= strip.byte_count) [[likely]] {
    return {strip.data + offset, strip.row_stride};
  }
  std::memset(scratch, 0, kLeafSize * kStripBytes);
  for (StripRow* row = scratch; offset < strip.byte_count; offset += strip.row_stride) {
    const std::size_t byte_count = strip.byte_count - offset;
    std::memcpy(row++, strip.data + offset, byte_count < kStripBytes ? byte_count : kStripBytes);
  }
  return {get_bytes(scratch), kStripBytes};
}

template <typename Multiplier>
void add_products(StripRow* sum, StripPolynomial term, Multiplier factor) {
  for (std::size_t offset = 0; offset < term.size * kStripBytes; offset += kVectorBytes) {
    std::uint8_t* output = get_bytes(sum) + offset;
    const ElementVector product = factor * load_vector(get_bytes(term.coefficients) + offset);
    store_vector(output, load_vector(output) ^ product);
  }
}

inline void accumulate_strip(const AccumulationTask& task) {
  StripRow padded_rows[kLeafSize];
  const auto prepare_leaf = [&](std::size_t first_row) {
    return [leaf = get_padded_leaf(task.strip, first_row, padded_rows)](std::size_t row,
                                                                        std::size_t offset) {
      prefetch_vector(leaf.data, (row + kRowPrefetchDistance) * leaf.row_stride, offset);
      return transpose_bytes(load_vector(leaf.data + row * leaf.row_stride + offset));
    };
  };
  const auto [rows, size] = task.scratch;
  Interpolation interpolation{prepare_leaf, task.strip.byte_count / task.strip.row_stride + 1,
                              task.first_point, rows};
  const bool is_sum_fused = task.sum_count == 1 && size > kTileSize && *task.factors < 256;
  if (is_sum_fused && task.first_point == 0) {
    interpolation.output = task.sums;
    interpolation.transform_parts(0, size);
    return combine_tiles<Direction::kInverse>(
        task.sums, interpolation.value_count, size, task.first_point,
        [sum = get_bytes(task.sums), factor = ByteMultiplier(*task.factors)](
            std::size_t offset, Register value) { store_register(sum + offset, factor * value); });
  }
  if (is_sum_fused) {
    // The last pass adds its results to the sum instead of storing them.
    interpolation.transform_parts(0, size);
    return combine_tiles<Direction::kInverse>(
        rows, interpolation.value_count, size, task.first_point,
        [sum = get_bytes(task.sums), factor = ByteMultiplier(*task.factors)](std::size_t offset,
                                                                             Register value) {
          store_register(sum + offset, load_register(sum + offset) ^ (factor * value));
        });
  }
  interpolation.transform_rows(0, size);
  if (task.first_point == 0) std::memset(task.sums, 0, task.sum_count * size * kStripBytes);
  for (std::size_t index = 0; index < task.sum_count; ++index) {
    if (const Element factor = task.factors[index]; factor < 256) {
      add_products(task.sums + index * size, task.scratch, SubfieldMultiplier(factor));
    } else {
      add_products(task.sums + index * size, task.scratch, FieldMultiplier(factor));
    }
  }
}

inline void evaluate_polynomial(StripPolynomial polynomial, std::size_t first_point,
                                std::size_t end_point) {
  const auto [rows, size] = polynomial;
  apply_outer_layers<Direction::kForward>(rows, rows, size, first_point);
  const std::size_t stride = get_subtransform_size(size);
  for (std::size_t row = 0; row < size && first_point + row < end_point; row += stride) {
    if (size == kLeafSize) {
      apply_layers<Direction::kForward, 4>(rows + row, rows + row, 1, first_point + row);
    } else {
      evaluate_polynomial({rows + row, stride}, first_point + row, end_point);
    }
  }
}

inline void interpolate_polynomial(StripPolynomial polynomial, const Element* row_factors,
                                   std::size_t first_point, std::size_t end_point) {
  const auto prepare_leaf = [&](std::size_t first_row) {
    return [rows = polynomial.coefficients + first_row, factors = row_factors + first_row](
               std::size_t row, std::size_t offset) {
      prefetch_vector(rows, (row + kRowPrefetchDistance) * kStripBytes, offset);
      return FieldMultiplier(factors[row]) * load_vector(rows[row].bytes + offset);
    };
  };
  Interpolation{prepare_leaf, end_point - first_point, first_point, polynomial.coefficients}
      .transform_rows(0, polynomial.size);
}

inline void export_rows(const StripRow* rows, std::size_t row_count, std::uint8_t* output,
                        std::size_t output_stride) {
  for (std::size_t row = 0; row < row_count; ++row) {
    for (std::size_t offset = 0; offset < kStripBytes; offset += kVectorBytes) {
      prefetch_vector(output, (row + kRowPrefetchDistance) * output_stride, offset);
      store_vector(output + row * output_stride + offset,
                   transpose_bytes(load_vector(rows[row].bytes + offset)));
    }
  }
}

inline void compute_numerator(StripRow& row, const std::uint8_t* symbol_part,
                              const LaneGroups& groups, const Element* locators) {
  for (std::size_t offset = 0; offset < kStripBytes; offset += kVectorBytes) {
    const ElementVector syndrome =
        load_vector(row.bytes + offset) ^ transpose_bytes(load_vector(symbol_part + offset));
    store_vector(row.bytes + offset, scale_groups(syndrome, offset, groups, locators));
  }
}

/// Runs the FFT only for the subtransforms that have erasures, and corrects each tile while it is
/// in the cache.
class StripCorrector {
 public:
  explicit StripCorrector(const CorrectionTask& task)
      : task_(task), end_run_(task.runs + task.run_count) {}

  void correct_strip() {
    const auto [coefficients, size] = task_.numerator;
    while (task_.runs != end_run_) {
      reduce_to_cubics(coefficients, task_.scratch, size, task_.runs->row & -size);
    }
  }

 private:
  void reduce_to_cubics(StripRow* input, StripRow* output, std::size_t size,
                        std::size_t first_row) {
    apply_outer_layers<Direction::kForward>(input, output, size, first_row);
    std::size_t stride = get_subtransform_size(size);
    if (size > kTileSize) {
      while (task_.runs != end_run_ && task_.runs->row < first_row + size) {
        const std::size_t row = (task_.runs->row - first_row) & -stride;
        reduce_to_cubics(output + row, output + row, stride, first_row + row);
      }
      return;
    }
    unsigned leaf_mask = 0;
    const ErasedRun* end_run = task_.runs;
    for (; end_run != end_run_ && end_run->row < first_row + size; ++end_run) {
      leaf_mask |= 1 << (end_run->row - first_row) / kLeafSize;
    }
    for (std::size_t row = 0; stride > kLeafSize && row < size; row += stride) {
      apply_outer_layers<Direction::kForward>(output + row, output + row, stride, first_row + row);
    }
    for (; leaf_mask != 0; leaf_mask &= leaf_mask - 1) {
      const std::size_t row = __builtin_ctz(leaf_mask) * kLeafSize;
      apply_layers<Direction::kForward, 4>(output + row, output + row, 4, first_row + row);
    }
    correct_runs(end_run, output, first_row);
  }

  [[gnu::noinline]] void correct_runs(const ErasedRun* end_run, const StripRow* cubics,
                                      std::size_t first_row) {
    CorrectionTask task = task_;  // Stores cannot alias the copy.
    for (; task.runs != end_run; ++task.runs) {
      if (end_run_ - task.runs > kRunPrefetchDistance) {
        const ErasedRun later_run = task.runs[kRunPrefetchDistance];
        const std::uint8_t* row = task.output + later_run.row * task.row_stride;
        __builtin_prefetch(row + later_run.begin);
        __builtin_prefetch(row + (later_run.begin + later_run.end) / 2);
        __builtin_prefetch(row + later_run.end - 1);
        __builtin_prefetch(task.inverse_loss_locator + later_run.row);
      }
      const ErasedRun run = *task.runs;
      const StripRow* cubic = cubics + (run.row - first_row) / 4 * 4;
      const CubicEvaluator evaluator(run.row);
      const FieldMultiplier row_factor(task.inverse_loss_locator[run.row]);
      StripRow errors;
      for (std::size_t offset = 0; offset < kStripBytes; offset += kVectorBytes) {
        if (kVectorBytes < kStripBytes && (offset >= run.end || offset + kVectorBytes <= run.begin))
          continue;
        store_vector(
            errors.bytes + offset,
            transpose_bytes(scale_groups(row_factor * evaluator.evaluate_vector(cubic, offset),
                                         offset, *task.groups, task.inverse_derivatives)));
      }
      add_row_part(task.output + run.row * task.row_stride, errors, run.begin, run.end);
      const bool is_row_complete = task.runs + 1 == end_run || task.runs[1].row != run.row;
      task.inverse_derivatives += is_row_complete * task.groups->group_count;
    }
    task_ = task;
  }

  /// Its runs and inverse_derivatives advance past the corrected runs.
  CorrectionTask task_;
  const ErasedRun* const end_run_;
};

inline void correct_strip(const CorrectionTask& task) { StripCorrector(task).correct_strip(); }

}  // namespace
}  // namespace blockrelay::fec
