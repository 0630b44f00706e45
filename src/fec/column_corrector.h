// Errors-and-erasures decoding of one short column of the code in reed_solomon.h.
#pragma once

#include <array>
#include <bitset>
#include <span>
#include <vector>

#include "fec/field.h"

namespace blockrelay::fec {

/// Restores a column with e erasures and t errors from e + 2t + 1 repair elements. The spare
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
  using Column = std::array<Element, kRowCount>;

  ColumnCorrector();

  /// repairs have distinct indexes. Returns false, and changes nothing, if they do not suffice.
  [[nodiscard]] bool correct_column(Column& column, const std::bitset<kRowCount>& erased_rows,
                                    std::span<const RepairElement> repairs);

 private:
  /// residual * L(y) / D'(y) for a repair element whose residual is not 0.
  struct Term {
    std::uint32_t index, logarithm;
  };

  Element get_power(std::uint32_t logarithm) const {
    return tables_.powers[logarithm % (kFieldSize - 1)];
  }
  Element multiply_by_power(Element element, std::uint32_t logarithm) const {
    return element == 0 ? 0 : get_power(tables_.logarithms[element] + logarithm);
  }
  void update_derivatives(std::span<const RepairElement> repairs);
  void multiply_by_locator(std::span<Term> terms, std::span<const std::uint32_t> rows) const;
  /// Returns the coefficients, highest degree first.
  std::vector<Element> find_error_locator(std::span<const Element> syndromes) const;

  const LogarithmTables& tables_ = get_logarithm_tables();
  /// get_point is linear, so entry a ^ b is log(x_a + x_b) = log(y_a + y_b), and log(x_a + y_b).
  std::array<Logarithm, kRepairCount> same_half_logarithms_, cross_logarithms_;
  /// The repair indexes of the previous column, and log D'(y) for each.
  std::vector<std::uint32_t> repair_indexes_, derivatives_;
};

}  // namespace blockrelay::fec
