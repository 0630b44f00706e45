// The vector operations of the code. kernels/ implements them once and compiles them for each
// instruction set; all kernels produce identical bytes. Only plain structs cross this interface,
// because inline library code must not be compiled for an instruction set that the CPU may lack.
#pragma once

#include "fec/field.h"

namespace blockrelay::fec {

/// A strip is a column of this width. Strips are transformed independently, in the L2 cache.
constexpr std::size_t kStripBytes = 128;
/// The Reed-Solomon unit of erasure. A column of cells is a lane. See journal/erasure-code.md.
constexpr std::size_t kCellBytes = 4;
constexpr std::size_t kStripLaneCount = kStripBytes / kCellBytes;
/// Source row i has point index i, and symbol j has point index kRepairOffset + j.
constexpr std::size_t kRepairOffset = kFieldSize / 2;
/// Every transform size is a power of two in [kMinTransformSize, kRepairOffset].
constexpr std::size_t kMinTransformSize = 32;
constexpr std::size_t kMaxRegisterBytes = 64;

/// Row r starts at data + r * row_stride. Bytes from data + byte_count on are implicitly zero.
struct RowView {
  const std::uint8_t* data;
  std::size_t row_stride, byte_count;
};

/// The erased bytes [begin, end) of one row of a strip.
struct ErasedRun {
  std::uint16_t row;
  std::uint8_t begin, end;
};

/// One row of a strip, in an element order that is private to the kernel.
struct alignas(kMaxRegisterBytes) StripRow {
  std::uint8_t bytes[kStripBytes];
};

/// One polynomial for each element column of a strip, in the Lin-Chung-Han basis.
struct StripPolynomial {
  StripRow* coefficients;
  std::size_t size;
};

/// Finds the polynomial whose value at point first_point + i is row i of strip, and adds its
/// product with factors[k] to sum k, for each k < sum_count. If first_point is 0, the sums count as
/// zeros.
struct AccumulationTask {
  RowView strip;
  std::size_t first_point;  ///< A multiple of scratch.size.
  StripPolynomial scratch;
  StripRow* sums;  ///< Consecutive polynomials of scratch.size coefficients.
  const Element* factors;
  std::size_t sum_count;
};

/// Evaluates a locator, which is a product of (z + root), omitting a zero factor. All roots lie in
/// the first `size` points of one half of the field: the source half or the repair half.
struct LocatorTask {
  /// Bit i % 8 of byte i / 8 is set if point i is a root.
  const std::uint8_t* root_bits;
  /// Output: the logarithms of the locator at those `size` points.
  Logarithm* values;
  std::size_t size;
  /// Output: the logarithms at the first opposite_size <= size points of the other half.
  Logarithm* opposite_values;
  std::size_t opposite_size;
};

/// The Walsh-Hadamard transforms of the logarithms of the first LocatorTask::size points of each
/// half of the field, divided by that size.
struct PointSpectra {
  const Logarithm *source, *repair;
};

/// Divides a strip into groups of adjacent lanes. An array of factors has one for each group, and
/// kStripLaneCount readable elements after them.
struct LaneGroups {
  std::size_t group_count;
  /// The group of each element column, in ascending order from 0.
  std::uint16_t element_groups[kStripBytes / sizeof(Element)];
};

/// Adds numerator(x) / (loss_locator(x) * derivative) to each run, where x is the point of its row.
struct CorrectionTask {
  std::uint8_t* output;
  std::size_t row_stride;
  const ErasedRun* runs;  ///< Sorted by row.
  std::size_t run_count;
  StripPolynomial numerator;
  StripRow* scratch;                    ///< numerator.size rows.
  const Element* inverse_loss_locator;  ///< Indexed by row.
  const LaneGroups* groups;
  /// The factors of groups, for each distinct row of the runs.
  const Element* inverse_derivatives;
};

struct Kernel {
  void (*accumulate_strip)(const AccumulationTask& task);
  /// Replaces the coefficients by the values from first_point on, which is a multiple of
  /// polynomial.size. The rows from end_point on become arbitrary.
  void (*evaluate_polynomial)(StripPolynomial polynomial, std::size_t first_point,
                              std::size_t end_point);
  /// The inverse, after multiplying value i by row_factors[i]. The values from end_point on count
  /// as zeros.
  void (*interpolate_polynomial)(StripPolynomial polynomial, const Element* row_factors,
                                 std::size_t first_point, std::size_t end_point);
  /// Writes rows in the element order of a symbol.
  void (*export_rows)(const StripRow* rows, std::size_t row_count, std::uint8_t* output,
                      std::size_t output_stride);
  /// row = (row + symbol_part) * locator, where locators has the factors of groups.
  void (*compute_numerator)(StripRow& row, const std::uint8_t* symbol_part,
                            const LaneGroups& groups, const Element* locators);
  void (*correct_strip)(const CorrectionTask& task);
  /// Replaces the logarithms of `size` points by one member of PointSpectra.
  void (*compute_spectrum)(Logarithm* values, std::size_t size);
  void (*evaluate_locator)(const LocatorTask& task, PointSpectra spectra);
};

extern const Kernel kPortableKernel;
#ifdef __x86_64__
extern const Kernel kAvx2Kernel, kGfniKernel;
#elif defined(__aarch64__)
extern const Kernel kNeonKernel;
#endif

/// Returns the kernel for get_simd_level().
const Kernel& get_kernel();

}  // namespace blockrelay::fec
