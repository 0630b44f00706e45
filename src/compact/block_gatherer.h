// The copying of a partial block's scattered transactions into one transaction list.
#pragma once

#include "base/bulk_copy.h"
#include "compact/partial_block.h"

namespace blockrelay {

/// Owns the future Block. Each transaction is copied once, however often gather_transactions runs.
class BlockGatherer {
 public:
  /// Lays out the list for transactions of the given lengths. partial_block must outlive this
  /// object. list is the memory for exactly that layout, or empty to allocate it on first use.
  BlockGatherer(PartialBlock& partial_block, std::span<const std::uint32_t> lengths,
                PageBuffer list = {});

  /// Writes every length prefix, and every present transaction. Returns false
  /// if a transaction's length contradicts the layout.
  [[nodiscard]] bool gather_transactions();
  /// Must be called between a removal from the partial block and the next addition.
  void invalidate_removed_transactions();
  /// Continues in a copy of the list, and leaves the present one unchanged for its readers.
  void move_to_new_list();

  /// Has only offsets, and no list, until the first gather_transactions.
  std::shared_ptr<const BlockBody> get_body() const { return {block_, &block_->body}; }
  MutableByteSpan get_list() { return block_->body.buffer.get_span(); }

  /// Returns null if the layout is wrong.
  BlockPtr finish_block();

 private:
  /// Writes all of a chunk's part of the list, with arbitrary bytes for a missing transaction.
  void write_chunk(std::size_t chunk_index, NonTemporalWriter& writer);
  /// Copies the transactions that have been added since.
  void update_chunk(std::size_t chunk_index);

  PartialBlock* partial_block_;
  std::shared_ptr<Block> block_;
  std::vector<ChunkMask> gathered_masks_;
  bool has_length_prefixes_ = false;
};

BlockPtr gather_verified_block(PartialBlock& partial_block);

}  // namespace blockrelay
