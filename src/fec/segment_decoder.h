// The decoder of one segment. reed_solomon.h defines the steps and the notation.
#pragma once

#include "base/page_buffer.h"
#include "fec/segment.h"

namespace blockrelay::fec {

/// The functions follow Decoder, with local symbol indexes.
class SegmentDecoder {
 public:
  /// pattern has at least one erasure.
  SegmentDecoder(const RowView& rows, ErasurePattern pattern);

  std::size_t get_missing_count() const {
    return pattern_.max_erasure_count - received_indexes_.size();
  }
  void prepare_symbols(std::size_t index_limit);
  /// symbol_index is valid and new, and get_missing_count() is not 0.
  void add_symbol(std::size_t symbol_index, ByteSpan symbol);
  /// output is the writable address of the first row. Call at most once.
  void recover_segment(std::uint8_t* output);

 private:
  /// The pointers are into storage_.
  struct PreparedStrip {
    std::vector<std::uint16_t> erased_rows;
    /// For each index j: encoded_j before symbol j arrives, and N(y_j) afterwards.
    StripRow* numerators = nullptr;
    /// log L(y_j) is at group * get_locator_stride() + j.
    Logarithm* locators = nullptr;
    /// 1 / L'(x_i) in the format of CorrectionTask.
    Element* inverse_derivatives = nullptr;
  };

  /// One cache line of padding keeps the groups in different cache sets.
  std::size_t get_locator_stride() const {
    return prepared_count_ + kMaxRegisterBytes / sizeof(Logarithm);
  }
  /// Replaces storage_ by one for prepared_count_ indexes, and keeps previous_count numerators.
  void grow_storage(std::size_t previous_count);
  /// Encodes the indexes from previous_count to prepared_count_.
  void extend_numerators(std::size_t strip_index, std::size_t previous_count, StripRow* scratch);
  void prepare_locators(std::size_t strip_index, std::span<Logarithm> scratch);

  const Kernel& kernel_ = get_kernel();
  const RowView rows_;
  /// The transform size that covers the rows.
  const std::size_t padded_row_count_;
  const ErasurePattern pattern_;
  /// The strips that have erasures. The others are never prepared.
  std::vector<std::size_t> strip_indexes_;
  std::array<PreparedStrip, kStripCount> strips_;
  PageBuffer storage_;
  std::size_t prepared_count_ = 0;
  std::vector<std::uint16_t> received_indexes_;
};

}  // namespace blockrelay::fec
