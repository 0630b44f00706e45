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
#include <cstring>
#include <utility>

#include "fec/locator.h"

namespace blockrelay::fec {
namespace {

/// Berlekamp-Massey stops once this many further syndromes agree with its locator, which is then
/// wrong with a probability of about 2^-48.
constexpr std::size_t kConfirmingSyndromeCount = 3;

Element get_power(std::uint32_t logarithm) {
  return kLogarithmTables.powers[logarithm % std::uint32_t{kFieldSize - 1}];
}

std::uint32_t get_logarithm(Element element) { return kLogarithmTables.logarithms[element]; }

constexpr std::uint32_t negate_logarithm(Logarithm logarithm) { return kFieldSize - 1 - logarithm; }

Element multiply_by_power(Element element, std::uint32_t logarithm) {
  return element == 0 ? 0 : get_power(get_logarithm(element) + logarithm);
}

}  // namespace

ColumnCorrector::ColumnCorrector() {
  for (std::size_t index = 0; index < kRepairCount; ++index) {
    same_half_logarithms_[index] = get_logarithm(get_point(index));
    cross_logarithms_[index] = get_logarithm(get_point(kRepairOffset + index));
  }
}

std::optional<std::vector<ColumnCorrector::Correction>> ColumnCorrector::find_corrections(
    const RowMask& erased_rows, const RowMask& requested_rows,
    std::span<const RepairElement> repairs) {
  const std::size_t erasure_count = erased_rows.count();
  if (repairs.size() <= erasure_count) return std::nullopt;
  const std::size_t syndrome_count = std::min(repairs.size() - erasure_count, kMaxSurplusCount);
  compute_terms(erased_rows, repairs.first(erasure_count + syndrome_count));

  const std::vector<Element> locator = find_error_locator(syndrome_count);
  const std::size_t error_count = locator.size() - 1;
  if (2 * error_count >= syndrome_count) return std::nullopt;
  std::vector<std::uint16_t> wrong_rows = find_root_rows(locator);
  std::erase_if(wrong_rows, [&](std::size_t row) { return erased_rows[row]; });
  if (wrong_rows.size() < error_count) return std::nullopt;
  for (const std::size_t row : wrong_rows) {
    for (Term& term : terms_) term.logarithm += cross_logarithms_[term.index ^ row];
  }

  RowMask rows = requested_rows;
  for (const std::size_t row : wrong_rows) rows[row] = true;
  std::vector<Correction> corrections;
  corrections.reserve(rows.count());
  for (auto row = rows._Find_first(); row < kRowCount; row = rows._Find_next(row)) {
    corrections.push_back({static_cast<std::uint16_t>(row), compute_error(row, wrong_rows)});
  }
  return corrections;
}

void ColumnCorrector::compute_terms(const RowMask& erased_rows,
                                    std::span<const RepairElement> repairs) {
  decltype(repair_bits_) repair_bits{}, erasure_bits{};
  std::size_t max_index = 0;
  for (const RepairElement& repair : repairs) {
    repair_bits[repair.index / 64] |= std::uint64_t{1} << repair.index % 64;
    max_index = std::max<std::size_t>(max_index, repair.index);
  }
  const std::size_t repair_size = get_transform_size(max_index + 1);
  const std::size_t size = std::max(repair_size, kRowCount);
  if (std::exchange(repair_bits_, repair_bits) != repair_bits) {
    evaluate_locator({reinterpret_cast<const std::uint8_t*>(repair_bits.data()),
                      repair_locator_.at_repairs.data(), size, repair_locator_.at_rows.data(),
                      kRowCount});
  }
  static_assert(sizeof(RowMask) == kRowCount / 8);
  std::memcpy(erasure_bits.data(), &erased_rows, sizeof(RowMask));
  evaluate_locator({reinterpret_cast<const std::uint8_t*>(erasure_bits.data()),
                    erasure_locator_.at_rows.data(), size, erasure_locator_.at_repairs.data(),
                    repair_size});
  terms_.clear();
  for (const auto [index, residual] : repairs) {
    if (residual == 0) continue;
    terms_.emplace_back() = {index, get_logarithm(residual) + erasure_locator_.at_repairs[index] +
                                        negate_logarithm(repair_locator_.at_repairs[index])};
  }
}

Element ColumnCorrector::compute_syndrome(std::uint32_t exponent) const {
  Element sum = 0;
  for (const Term& term : terms_) {
    sum ^= get_power(term.logarithm + exponent * cross_logarithms_[term.index]);
  }
  return sum;
}

std::vector<Element> ColumnCorrector::find_error_locator(std::size_t syndrome_count) const {
  std::array<Element, kMaxSurplusCount + 1> syndromes, locator{1}, previous_locator{1};
  std::size_t degree = 0, shift = 1;
  Element previous_discrepancy = 1;
  for (std::size_t step = 0; step < std::min(syndrome_count, 2 * degree + kConfirmingSyndromeCount);
       ++step, ++shift) {
    syndromes[step] = compute_syndrome(step);
    Element discrepancy = 0;
    for (std::size_t index = 0; index <= degree; ++index) {
      if (locator[index] == 0) continue;
      discrepancy ^= multiply_by_power(syndromes[step - index], get_logarithm(locator[index]));
    }
    if (discrepancy == 0) continue;
    const auto unchanged_locator = locator;
    const std::uint32_t factor =
        get_logarithm(discrepancy) + negate_logarithm(get_logarithm(previous_discrepancy));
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

std::vector<std::uint16_t> ColumnCorrector::find_root_rows(std::span<const Element> locator) const {
  const std::size_t degree = locator.size() - 1;
  std::vector<std::uint16_t> rows;
  if (locator.back() == 0) rows.push_back(0);  // x_0 is 0, which has no logarithm.
  for (std::size_t row = 1; row < kRowCount && rows.size() < degree; ++row) {
    Element value = get_point(row) ^ locator[1];
    for (const Element coefficient : locator.subspan(2)) {
      value = multiply_by_power(value, same_half_logarithms_[row]) ^ coefficient;
    }
    if (value == 0) rows.push_back(row);
  }
  return rows;
}

Element ColumnCorrector::compute_error(std::size_t row,
                                       std::span<const std::uint16_t> wrong_rows) const {
  Element sum = 0;
  for (const Term& term : terms_) {
    sum ^= get_power(term.logarithm + negate_logarithm(cross_logarithms_[term.index ^ row]));
  }
  std::uint32_t factor =
      repair_locator_.at_rows[row] + negate_logarithm(erasure_locator_.at_rows[row]);
  for (const std::size_t wrong_row : wrong_rows) {
    factor += negate_logarithm(same_half_logarithms_[row ^ wrong_row]);
  }
  return multiply_by_power(sum, factor);
}

}  // namespace blockrelay::fec
