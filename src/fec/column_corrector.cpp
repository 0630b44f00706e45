// With the notation of reed_solomon.h, let D be the product of (z + y_j) over the r received
// elements, s_j their residuals and e_i the error in row i. For each polynomial f of degree below
// r,
//
//   sum over j of s_j * f(y_j) / D'(y_j) = sum over i of e_i * f(x_i) / D(x_i).
//
// f = L * z^k gives power sums of the wrong rows alone, which Berlekamp-Massey turns into their
// locator. With M the product of both locators, f = M / (z + x_i) isolates e_i.
#include "fec/column_corrector.h"

#include <algorithm>

#include "fec/kernel.h"

namespace blockrelay::fec {
namespace {

constexpr std::uint32_t negate_logarithm(std::uint32_t logarithm) {
  return kFieldSize - 1 - logarithm % (kFieldSize - 1);
}

std::uint32_t sum_logarithms(std::span<const Logarithm> table, std::uint32_t index,
                             std::span<const std::uint32_t> root_indexes) {
  std::uint32_t sum = 0;
  for (const std::uint32_t root_index : root_indexes) sum += table[index ^ root_index];
  return sum;
}

}  // namespace

ColumnCorrector::ColumnCorrector() {
  for (std::size_t index = 0; index < kRepairCount; ++index) {
    same_half_logarithms_[index] = tables_.logarithms[get_point(index)];
    cross_logarithms_[index] = tables_.logarithms[get_point(kRepairOffset + index)];
  }
}

bool ColumnCorrector::correct_column(Column& column, const std::bitset<kRowCount>& erased_rows,
                                     std::span<const RepairElement> repairs) {
  const std::size_t erasure_count = erased_rows.count();
  if (repairs.size() <= erasure_count) return false;
  repairs = repairs.first(std::min(repairs.size(), erasure_count + kMaxSurplusCount));
  update_derivatives(repairs);
  std::vector<std::uint32_t> rows;
  rows.reserve(repairs.size());
  for (auto row = erased_rows._Find_first(); row < kRowCount; row = erased_rows._Find_next(row)) {
    rows.push_back(row);
  }
  std::vector<Term> terms;
  terms.reserve(repairs.size());
  for (std::size_t position = 0; position < repairs.size(); ++position) {
    const auto [index, residual] = repairs[position];
    if (residual == 0) continue;
    terms.push_back(
        {index, tables_.logarithms[residual] + negate_logarithm(derivatives_[position])});
  }
  multiply_by_locator(terms, rows);

  std::vector<Element> syndromes(repairs.size() - erasure_count);
  for (std::uint32_t exponent = 0; exponent < syndromes.size(); ++exponent) {
    Element sum = 0;
    for (const Term& term : terms) {
      sum ^= get_power(term.logarithm + exponent * cross_logarithms_[term.index]);
    }
    syndromes[exponent] = sum;
  }
  const std::vector<Element> locator = find_error_locator(syndromes);
  const std::size_t error_count = locator.size() - 1;
  if (2 * error_count >= syndromes.size()) return false;
  for (std::uint32_t row = 0; row < kRowCount && rows.size() < erasure_count + error_count; ++row) {
    Element value = 0;
    for (const Element coefficient : locator) {
      value = multiply_by_power(value, same_half_logarithms_[row]) ^ coefficient;
    }
    if (row == 0) value = locator.back();  // x_0 is 0, which has no logarithm.
    if (value == 0 && !erased_rows[row]) rows.push_back(row);
  }
  if (rows.size() < erasure_count + error_count) return false;
  multiply_by_locator(terms, std::span(rows).subspan(erasure_count));

  for (const std::uint32_t row : rows) {
    Element sum = 0;
    for (const Term& term : terms) {
      sum ^= get_power(term.logarithm + kFieldSize - 1 - cross_logarithms_[term.index ^ row]);
    }
    column[row] ^= multiply_by_power(
        sum, sum_logarithms(cross_logarithms_, row, repair_indexes_) +
                 negate_logarithm(sum_logarithms(same_half_logarithms_, row, rows)));
  }
  return true;
}

void ColumnCorrector::update_derivatives(std::span<const RepairElement> repairs) {
  if (std::ranges::equal(repairs, repair_indexes_, {}, &RepairElement::index)) return;
  repair_indexes_.clear();
  derivatives_.clear();
  for (const RepairElement& repair : repairs) repair_indexes_.push_back(repair.index);
  for (const std::uint32_t index : repair_indexes_) {
    derivatives_.push_back(sum_logarithms(same_half_logarithms_, index, repair_indexes_));
  }
}

void ColumnCorrector::multiply_by_locator(std::span<Term> terms,
                                          std::span<const std::uint32_t> rows) const {
  for (Term& term : terms) term.logarithm += sum_logarithms(cross_logarithms_, term.index, rows);
}

std::vector<Element> ColumnCorrector::find_error_locator(std::span<const Element> syndromes) const {
  std::array<Element, kMaxSurplusCount + 1> locator{1}, previous_locator{1};
  std::size_t degree = 0, shift = 1;
  Element previous_discrepancy = 1;
  for (std::size_t step = 0; step < syndromes.size(); ++step, ++shift) {
    Element discrepancy = 0;
    for (std::size_t index = 0; index <= degree; ++index) {
      if (locator[index] == 0) continue;
      discrepancy ^= multiply_by_power(syndromes[step - index], tables_.logarithms[locator[index]]);
    }
    if (discrepancy == 0) continue;
    const auto unchanged_locator = locator;
    const std::uint32_t factor = tables_.logarithms[discrepancy] +
                                 negate_logarithm(tables_.logarithms[previous_discrepancy]);
    for (std::size_t index = shift; index <= step + 1; ++index) {
      locator[index] ^= multiply_by_power(previous_locator[index - shift], factor);
    }
    if (2 * degree > step) continue;
    degree = step + 1 - degree;
    previous_locator = unchanged_locator;
    previous_discrepancy = discrepancy;
    shift = 0;
  }
  return {locator.begin(), locator.begin() + degree + 1};
}

}  // namespace blockrelay::fec
