// Errors-and-erasures decoding of one short column of the code in reed_solomon.h.
#pragma once

#include <array>
#include <bitset>
#include <optional>
#include <span>
#include <vector>

#include "fec/field.h"

namespace blockrelay::fec {

/// Decodes a column with e erasures and t errors from e + 2t + 1 repair elements. The spare
/// element limits the probability of a wrong result to about 2^-16.
class ColumnCorrector {
 public:
  static constexpr std::size_t kRowCount = 256;
  /// The exclusive limit of a repair index.
  static constexpr std::size_t kRepairCount = 512;
  /// Repair elements beyond the erasures plus this count are ignored, which bounds the work.
  static constexpr std::size_t kMaxSurplusCount = 64;

  struct RepairElement {
    std::uint16_t index;
    /// The received element plus the same element of the uncorrected column.
    Element residual;
  };
  /// The correct element of row is the uncorrected one plus error.
  struct Correction {
    std::uint16_t row;
    Element error;
  };
  using RowMask = std::bitset<kRowCount>;

  ColumnCorrector();

  /// Returns a correction for each wrong row and for each of requested_rows, which are among
  /// erased_rows; or nothing if repairs do not suffice. repairs have distinct indexes.
  std::optional<std::vector<Correction>> find_corrections(const RowMask& erased_rows,
                                                          const RowMask& requested_rows,
                                                          std::span<const RepairElement> repairs);

 private:
  /// residual * L(y) / D'(y) for a repair element whose residual is not 0.
  struct Term {
    std::uint32_t index, logarithm;
  };
  /// The logarithms of a locator, or of its derivative at a root.
  struct alignas(64) LocatorValues {
    std::array<Logarithm, kRepairCount> at_rows, at_repairs;
  };

  void compute_terms(const RowMask& erased_rows, std::span<const RepairElement> repairs);
  Element compute_syndrome(std::uint32_t exponent) const;
  /// Returns the coefficients, highest degree first.
  std::vector<Element> find_error_locator(std::size_t syndrome_count) const;
  /// Returns the rows whose points are roots of locator.
  std::vector<std::uint16_t> find_root_rows(std::span<const Element> locator) const;
  Element compute_error(std::size_t row, std::span<const std::uint16_t> wrong_rows) const;

  /// get_point is linear, so entry a ^ b is log(x_a + x_b) = log(y_a + y_b), and log(x_a + y_b).
  std::array<Logarithm, kRepairCount> same_half_logarithms_, cross_logarithms_;
  /// The roots of repair_locator_, which adjacent columns usually share.
  std::array<std::uint64_t, kRepairCount / 64> repair_bits_{};
  LocatorValues erasure_locator_, repair_locator_;
  std::vector<Term> terms_;
};

}  // namespace blockrelay::fec
