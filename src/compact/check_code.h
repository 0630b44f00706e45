// Check values: 16 further ID bits per transaction, of which a receiver gets only as many as it
// lacks. They decide ambiguous matches and reveal false ones; see docs/protocol-manifest.md.
#pragma once

#include "block/block.h"
#include "fec/codec.h"
#include "fec/column_corrector.h"

namespace blockrelay {

using CheckValue = fec::Element;

std::vector<CheckValue> compute_check_values(const BlockId& block_id,
                                             std::span<const Hash> transaction_ids);

/// The values fill a matrix row by row, and each column is a Reed-Solomon codeword. Repair element
/// k belongs to column k % column_count and repair row k / column_count. The manifest has the first
/// elements, and each check symbol the next kSymbolElementCount.
struct CheckGeometry {
  static constexpr std::size_t kRowCount = fec::ColumnCorrector::kRowCount;
  static constexpr std::size_t kSymbolElementCount = kSymbolBytes / sizeof(CheckValue);
  /// Trades manifest bytes against the wait for check symbols before the body's decoder is
  /// prepared.
  static constexpr std::size_t kManifestRowCount = 32;

  explicit CheckGeometry(const Header& header);

  std::size_t get_first_element(std::size_t symbol_index) const {
    return kManifestRowCount * column_count + symbol_index / symbol_stride * kSymbolElementCount;
  }
  /// Returns whether a check symbol replaces the body symbol with symbol_index.
  bool is_check_symbol(std::size_t symbol_index) const {
    return symbol_index % symbol_stride == 0 &&
           get_first_element(symbol_index) + kSymbolElementCount <=
               fec::ColumnCorrector::kRepairCount * column_count;
  }
  /// Returns the least number of consecutive check symbols that give one column element_count more
  /// elements.
  std::size_t count_min_symbols(std::size_t element_count) const {
    return element_count == 0 ? 0 : 1 + (element_count - 1) * column_count / kSymbolElementCount;
  }

  std::size_t column_count;
  /// A prime, so that check symbols take turns in all stripes.
  std::size_t symbol_stride;
};

class CheckMatrix {
 public:
  /// values has one entry for each transaction.
  CheckMatrix(const CheckGeometry& geometry, std::span<const CheckValue> values);

  const CheckGeometry& get_geometry() const { return geometry_; }
  CheckValue get_value(std::size_t row, std::size_t column) const;
  /// Fills output with the repair elements from first_element on.
  void encode_elements(std::size_t first_element, MutableByteSpan output) const;

 private:
  CheckGeometry geometry_;
  /// Each run of kSymbolElementCount columns is contiguous, as encode_symbols requires.
  RecycledVector<CheckValue> values_;
};

}  // namespace blockrelay
