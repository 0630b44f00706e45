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

/// Evaluates locators, which are products of (z + root), omitting a zero factor. All roots lie in
/// the first `size` points of one half of the field: the source half or the repair half.
struct LocatorTask {
  /// `size` rows with one column for each locator. Input: 1 at each root, otherwise 0. Output: the
  /// logarithms of the locators at the same points.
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

/// Adds numerator(x) / (loss_locator(x) * derivative) to each run, where x is the point of its row.
struct CorrectionTask {
  RowView strip;
  std::uint8_t* output;   ///< Equals strip.data.
  const ErasedRun* runs;  ///< Sorted by row.
  std::size_t run_count;
  StripPolynomial numerator;
  StripRow* scratch;              ///< numerator.size rows.
  const Logarithm* loss_locator;  ///< Indexed by row.
  /// One for each cell of each run, with kStripLaneCount readable elements before and after.
  /// Null if every derivative is 1.
  const Element* inverse_derivatives;
};

struct Kernel {
  /// Finds the polynomial whose value at point first_point + i is row i of strip, multiplied by
  /// row_factors[i] unless row_factors is null. first_point is a multiple of polynomial.size.
  void (*interpolate_strip)(const RowView& strip, const Element* row_factors,
                            std::size_t first_point, StripPolynomial polynomial);
  /// Writes the values at the points [begin_point, end_point) to rows of output, and destroys
  /// polynomial. The range does not cross a multiple of polynomial.size.
  void (*evaluate_strip)(StripPolynomial polynomial, std::size_t begin_point, std::size_t end_point,
                         std::uint8_t* output, std::size_t output_stride);
  /// sum += factor * term.
  void (*add_scaled_polynomial)(StripPolynomial sum, StripPolynomial term, Element factor);
  /// row = (row + symbol) * locator, where locators holds one factor for each cell, or is null
  /// for 1.
  void (*compute_numerator)(std::uint8_t* row, const std::uint8_t* symbol, const Element* locators,
                            std::size_t byte_count);
  void (*correct_strip)(const CorrectionTask& task);
  /// Replaces the logarithms of `size` points by one member of PointSpectra.
  void (*compute_spectrum)(Logarithm* values, std::size_t size);
  /// The matrices of task have 1 column.
  void (*evaluate_locator)(const LocatorTask& task, PointSpectra spectra);
  /// The matrices of task have kStripLaneCount columns.
  void (*evaluate_lane_locators)(const LocatorTask& task, PointSpectra spectra);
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
