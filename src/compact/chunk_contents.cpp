#include "compact/chunk_contents.h"

#include "block/merkle.h"
#include "block/transaction_list.h"

namespace blockrelay {

ChunkMask get_full_chunk_mask(std::size_t transaction_count, std::size_t chunk_index) {
  return ChunkMask().set() >>
         (kChunkTransactionCount - get_chunk_transaction_count(transaction_count, chunk_index));
}

ChunkMask ChunkContents::get_mask() const {
  ChunkMask mask;
  for (std::size_t index = 0; index < transactions.size(); ++index) {
    if (!transactions[index].empty()) mask.set(index);
  }
  return mask;
}

std::size_t ChunkContents::get_byte_count() const {
  std::size_t byte_count = 0;
  for (const ByteSpan transaction : transactions) byte_count += transaction.size();
  return byte_count;
}

ChunkContents get_block_chunk(const BlockPtr& block, std::size_t chunk_index) {
  const BlockBody& body = block->body;
  const std::size_t first_index = chunk_index * kChunkTransactionCount;
  const std::size_t count = get_chunk_transaction_count(body.get_transaction_count(), chunk_index);
  ChunkContents contents{.owner = block,
                         .transactions = std::vector<ByteSpan>(count),
                         .ids = std::span(body.transaction_ids).subspan(first_index, count),
                         .is_verified = true};
  for (std::size_t index = 0; index < count; ++index) {
    contents.transactions[index] = body.get_transaction(first_index + index);
  }
  return contents;
}

ChunkContents parse_verified_chunk(const SharedBytes& chunk_list) {
  return {.owner = chunk_list.owner,
          .transactions = parse_transaction_list(chunk_list.bytes),
          .is_verified = true};
}

}  // namespace blockrelay
