// Incremental Gauss-Jordan elimination over GF(256).
#pragma once

#include "base/bytes.h"

namespace blockrelay::fec {

/// Each unknown is a vector of value_bytes bytes.
class LinearSystem {
 public:
  LinearSystem(std::size_t unknown_count, std::size_t value_bytes);

  /// Returns the number of unknowns minus the rank.
  std::size_t get_missing_count() const { return unknown_count_ - pivot_columns_.size(); }
  /// Ignores an equation that depends on earlier ones.
  void add_equation(ByteSpan coefficients, ByteSpan value);
  /// Returns the unknowns, concatenated.
  Bytes get_solution() const;

 private:
  struct alignas(64) CacheLine {
    std::uint8_t bytes[64];
  };

  std::uint8_t* get_row(std::size_t row) const;

  std::size_t unknown_count_, value_bytes_, row_bytes_;
  /// The equations in reduced form, each its coefficients and then its value, and a spare row.
  std::unique_ptr<CacheLine[]> matrix_;
  std::vector<std::size_t> pivot_columns_;  ///< Indexed by row.
  /// All columns before this one have a pivot, so row operations skip them.
  std::size_t first_free_column_ = 0;
  std::vector<bool> has_pivot_;
  Bytes factors_;
};

}  // namespace blockrelay::fec
