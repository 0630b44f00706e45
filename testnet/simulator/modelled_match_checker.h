// A MatchChecker that draws collisions instead of computing short IDs.
#pragma once

#include "compact/match_checker.h"
#include "testnet/simulator/modelled_matches.h"

namespace blockrelay::testnet {

class ModelledMatchChecker {
 public:
  /// The pool has pool_entry_count entries, and lacks the block's missing_indexes.
  ModelledMatchChecker(const CatalogEntry& entry, const ShortIdFormat& format,
                       std::size_t pool_entry_count,
                       std::span<const std::uint32_t> missing_indexes);

  /// See MatchChecker::add_symbols.
  std::size_t add_symbols(std::span<const IndexedSymbol> symbols);

 private:
  CheckGeometry geometry_;
  /// The repair elements that each column still requires.
  std::vector<std::size_t> missing_counts_;
};

}  // namespace blockrelay::testnet
