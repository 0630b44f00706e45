#include "testnet/simulator/modelled_match_checker.h"

#include <random>

namespace blockrelay::testnet {

ModelledMatchChecker::ModelledMatchChecker(const CatalogEntry& entry, const ShortIdFormat& format,
                                           std::size_t pool_entry_count,
                                           std::span<const std::uint32_t> missing_indexes)
    : geometry_(entry.block->header), missing_counts_(geometry_.column_count) {
  const double collision_probability =
      compute_collision_probability(entry, format, pool_entry_count);
  const std::size_t row_count =
      divide_rounding_up(entry.block->header.transaction_count, geometry_.column_count);
  for (const std::uint32_t index : missing_indexes)
    ++missing_counts_[index % geometry_.column_count];

  std::mt19937_64 random(derive_match_seed(entry, missing_indexes));
  std::geometric_distribution<std::size_t> draw_gap(collision_probability);
  for (std::size_t& count : missing_counts_) {
    if (row_count - count <= MatchChecker::kMaxDiscardedMatchCount) {
      count = 0;
      continue;
    }
    // A collision turns a match into an erasure, or an erasure into an error: one more element.
    for (std::size_t row = draw_gap(random); row < row_count; row += 1 + draw_gap(random)) ++count;
    count =
        std::max(count + 1, CheckGeometry::kManifestRowCount) - CheckGeometry::kManifestRowCount;
  }
}

std::size_t ModelledMatchChecker::add_symbols(std::span<const IndexedSymbol> symbols) {
  for (const IndexedSymbol& symbol : symbols) {
    const std::size_t first_element = geometry_.get_first_element(symbol.index);
    for (std::size_t offset = 0; offset < CheckGeometry::kSymbolElementCount; ++offset) {
      std::size_t& count = missing_counts_[(first_element + offset) % geometry_.column_count];
      if (count > 0) --count;
    }
  }
  return geometry_.count_min_symbols(std::ranges::max(missing_counts_));
}

}  // namespace blockrelay::testnet
