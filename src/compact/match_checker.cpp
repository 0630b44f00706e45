#include "compact/match_checker.h"

#include "base/parallel.h"

namespace blockrelay {
namespace {

/// Amortizes the construction of a ColumnCorrector.
constexpr std::size_t kColumnsPerTask = 64;

}  // namespace

MatchChecker::MatchChecker(const SignedHeader& header, const PoolSnapshot& pool,
                           LoadedCandidates loaded, ByteSpan manifest_elements)
    : geometry_(header.header),
      pool_(pool),
      candidates_(std::move(loaded.candidates)),
      matched_(std::move(loaded.transactions)),
      matrix_(geometry_, loaded.check_values),
      columns_(geometry_.column_count) {
  std::span<const PoolMatch> matches = candidates_.matches;
  std::vector<std::uint32_t> erased_columns(columns_.size());
  for (std::size_t row = 0; !matches.empty(); ++row) {
    const std::size_t count = std::min(matches.size(), columns_.size());
    std::size_t erased_count = 0;
    for (std::size_t index = 0; index < count; ++index) {
      erased_columns[erased_count] = index;
      erased_count += !matches[index].is_found();
    }
    const auto row_bit = fec::ColumnCorrector::RowMask().set(row);
    for (const std::size_t index : std::span(erased_columns).first(erased_count)) {
      columns_[index].erased_rows |= row_bit;
      if (matches[index].segment_index == PoolMatch::kAmbiguous)
        columns_[index].ambiguous_rows |= row_bit;
    }
    matches = matches.subspan(count);
  }
  for (std::size_t index = 0; index < columns_.size(); ++index) {
    Column& column = columns_[index];
    column.required_count = column.erased_rows.count() + 1;
    column.repairs.reserve(CheckGeometry::kManifestRowCount + column.required_count);
    const std::size_t row_count =
        divide_rounding_up(candidates_.matches.size() - index, columns_.size());
    const std::size_t absent_count = (column.erased_rows ^ column.ambiguous_rows).count();
    if (row_count - absent_count <= kMaxDiscardedMatchCount) discard_column(index);
  }
  Bytes own_elements(manifest_elements.size());
  matrix_.encode_elements(0, own_elements);
  add_elements(0, manifest_elements, own_elements);
}

void MatchChecker::replace_match(std::size_t index, PoolMatch match) {
  candidates_.matches[index] = match;
  matched_.set_match(index, pool_, match);
}

std::size_t MatchChecker::add_symbols(std::span<const IndexedSymbol> symbols) {
  if (!symbols.empty()) {
    const auto [first, last] = std::ranges::minmax_element(symbols, {}, &IndexedSymbol::index);
    const std::size_t begin = geometry_.get_first_element(first->index);
    const auto get_offset = [&](const IndexedSymbol& symbol) {
      return (geometry_.get_first_element(symbol.index) - begin) * sizeof(CheckValue);
    };
    Bytes own_elements(get_offset(*last) + kSymbolBytes);
    matrix_.encode_elements(begin, own_elements);
    for (const IndexedSymbol& symbol : symbols) {
      add_elements(geometry_.get_first_element(symbol.index), symbol.symbol.bytes,
                   ByteSpan(own_elements).subspan(get_offset(symbol)));
    }
  }
  // Decoding a column takes about as long as copying this many bytes.
  constexpr std::size_t kColumnWorkBytes = 8 << 10;
  run_in_parallel(divide_rounding_up(columns_.size(), kColumnsPerTask),
                  columns_.size() * kColumnWorkBytes, [&](std::size_t task_index) {
                    fec::ColumnCorrector corrector;
                    const std::size_t end =
                        std::min(columns_.size(), (task_index + 1) * kColumnsPerTask);
                    for (std::size_t index = task_index * kColumnsPerTask; index < end; ++index) {
                      decode_column(index, corrector);
                    }
                  });

  std::size_t missing_row_count = 0;
  for (const Column& column : columns_) {
    if (column.required_count == 0) continue;
    missing_row_count = std::max(missing_row_count, column.required_count - column.repairs.size());
  }
  return geometry_.count_min_symbols(missing_row_count);
}

std::size_t MatchChecker::count_false_matches() const {
  std::size_t count = 0;
  for (const Column& column : columns_) count += column.false_match_count;
  return count;
}

void MatchChecker::add_elements(std::size_t first_element, ByteSpan elements,
                                ByteSpan own_elements) {
  WireReader reader(elements), own_reader(own_elements);
  for (std::size_t element = first_element; !reader.is_empty(); ++element) {
    const CheckValue residual = reader.read_integer<CheckValue>("check_element") ^
                                own_reader.read_integer<CheckValue>("check_element");
    Column& column = columns_[element % columns_.size()];
    if (column.required_count == 0) continue;
    column.repairs.push_back({static_cast<std::uint16_t>(element / columns_.size()), residual});
  }
}

void MatchChecker::decode_column(std::size_t column_index, fec::ColumnCorrector& corrector) {
  Column& column = columns_[column_index];
  if (column.required_count == 0 || column.repairs.size() < column.required_count) return;
  const auto corrections =
      corrector.find_corrections(column.erased_rows, column.ambiguous_rows, column.repairs);
  if (!corrections) {
    column.required_count = column.repairs.size() + 1;
    const std::size_t surplus_count = column.repairs.size() - column.erased_rows.count();
    if (surplus_count >= fec::ColumnCorrector::kMaxSurplusCount) discard_column(column_index);
    return;
  }
  column.required_count = 0;
  for (const auto [row, error] : *corrections) {
    const std::size_t index = row * columns_.size() + column_index;
    if (column.ambiguous_rows[row]) {
      const CheckValue value = matrix_.get_value(row, column_index) ^ error;
      replace_match(index, candidates_.find_alternative(index, value));
    } else if (index < candidates_.matches.size()) {
      replace_match(index, {});
      ++column.false_match_count;
    }
  }
}

void MatchChecker::discard_column(std::size_t column_index) {
  columns_[column_index].required_count = 0;
  for (std::size_t index = column_index; index < candidates_.matches.size();
       index += columns_.size()) {
    replace_match(index, {});
  }
}

}  // namespace blockrelay
