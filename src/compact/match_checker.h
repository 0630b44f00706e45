// The correction of pool matches through check values.
#pragma once

#include "compact/check_code.h"
#include "compact/pool_matcher.h"
#include "compact/stream_layout.h"

namespace blockrelay {

/// Withholds the matches of a checked manifest until every column of check values is decoded.
/// Thread safety: one job at a time.
class MatchChecker {
 public:
  /// A column with at most this many matches loses them instead of being decoded. Rationale: most
  /// of them are false, and the others save fewer bytes than their check symbols take.
  static constexpr std::size_t kMaxDiscardedMatchCount = 16;

  /// manifest_elements are the manifest's repair elements. pool must outlive this object.
  MatchChecker(const SignedHeader& header, const PoolSnapshot& pool, LoadedCandidates loaded,
               ByteSpan manifest_elements);

  /// symbols are check symbols, and may be empty. Returns the least number of further ones
  /// required.
  std::size_t add_symbols(std::span<const IndexedSymbol> symbols);
  /// Includes false matches until add_symbols has returned 0.
  std::span<const PoolMatch> get_matches() const { return candidates_.matches; }
  /// Call each of these once, after add_symbols has returned 0.
  RecycledVector<PoolMatch> take_matches() { return std::move(candidates_.matches); }
  MatchedTransactions take_transactions() { return std::move(matched_); }
  std::size_t count_false_matches() const;

 private:
  struct Column {
    /// The rows without a match, and those of them that have several candidates.
    fec::ColumnCorrector::RowMask erased_rows, ambiguous_rows;
    std::vector<fec::ColumnCorrector::RepairElement> repairs;
    /// The size of repairs at which decoding is tried; 0 once the column is finished.
    std::size_t required_count = 0;
    std::size_t false_match_count = 0;
  };

  void replace_match(std::size_t index, PoolMatch match);
  /// own_elements are the same elements of matrix_.
  void add_elements(std::size_t first_element, ByteSpan elements, ByteSpan own_elements);
  void decode_column(std::size_t column_index, fec::ColumnCorrector& corrector);
  void discard_column(std::size_t column_index);

  CheckGeometry geometry_;
  const PoolSnapshot& pool_;
  MatchCandidates candidates_;
  MatchedTransactions matched_;
  CheckMatrix matrix_;
  std::vector<Column> columns_;
};

}  // namespace blockrelay
