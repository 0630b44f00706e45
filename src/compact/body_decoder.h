// The recovery of a partial block's missing transactions from body symbols.
#pragma once

#include "block/partial_list.h"
#include "compact/block_gatherer.h"

namespace blockrelay {

/// Sorts symbols by index, and prepares decoder, which has added_count symbols, for as many of them
/// as it requires. Otherwise add_symbol would repeat the preparation at each power of two.
void prepare_for_symbols(Decoder& decoder, std::span<IndexedSymbol> symbols,
                         std::size_t added_count, std::size_t min_index_limit = 0);

/// With more misses, the fetch may complete the block, and an early write would gain little.
constexpr bool is_partial_list_useful(std::size_t required_count, std::size_t list_bytes) {
  return required_count > 0 && 3 * required_count <= 2 * get_row_count(list_bytes);
}

/// Retains the symbols, because a Decoder serves only one set of erasures and must be replaced
/// whenever the partial block changes. Thread safety: one job at a time.
class BodyDecoder {
 public:
  /// partial_block has a manifest, and must outlive this object. See BlockGatherer for list.
  BodyDecoder(PartialBlock& partial_block, PageBuffer list);

  /// Must follow every change that others make to the partial block.
  void update_erasures();
  /// Copies the present transactions into the list. Returns null if nothing or most is missing.
  std::shared_ptr<const PartialList> share_partial_list();
  void add_symbols(std::vector<IndexedSymbol> symbols);
  /// Does all work that the symbols allow: prepares a decoder and, if they suffice, adds the
  /// missing transactions to the partial block. After a false match it removes the candidates
  /// instead, and the next call decodes again.
  void decode_symbols();

  std::size_t get_required_count() const { return required_count_; }
  std::size_t get_used_symbol_count() const { return used_symbol_count_; }
  bool is_prepared() const { return decoder_ != nullptr; }
  /// The manifest or the symbols contradict the header, or a false match was not located.
  bool has_failed() const { return has_failed_; }
  /// See BlockGatherer::finish_block.
  BlockPtr finish_block() { return gatherer_.finish_block(); }

 private:
  bool prepare_decoder();
  void recover_transactions();

  PartialBlock& partial_block_;
  BlockGatherer gatherer_;
  /// Three forms of the same erasures. After a false match, the ranges omit the correct bytes.
  std::vector<ChunkMask> erased_masks_;
  std::vector<std::uint32_t> erased_indexes_;
  std::vector<ByteRange> erased_ranges_;
  std::vector<IndexedSymbol> symbols_;
  std::unique_ptr<Decoder> decoder_;
  /// The length of the prefix of symbols_ that decoder_ has.
  std::size_t added_symbol_count_ = 0;
  std::size_t required_count_ = 0;
  std::size_t used_symbol_count_ = 0;
  std::size_t recovery_count_ = 0;
  bool is_list_shared_ = false;
  bool has_failed_ = false;
};

}  // namespace blockrelay
