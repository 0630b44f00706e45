#include "storage/block_contents.h"

#include <fmt/core.h>

namespace blockrelay {
namespace {

class BlockInMemory final : public BlockContents {
 public:
  explicit BlockInMemory(BlockPtr block) : block_(std::move(block)) {
    const BlockBody& body = block_->body;
    for (std::size_t index = 0; index < body.get_transaction_count();
         index += kChunkTransactionCount) {
      chunk_offsets_.push_back(body.offsets[index]);
    }
    chunk_offsets_.push_back(body.offsets.back());
  }

  const SignedHeader& get_signed_header() const override { return *block_; }
  const std::vector<Hash>& get_chunk_roots() const override { return block_->body.chunk_roots; }
  const std::vector<std::uint32_t>& get_chunk_offsets() const override { return chunk_offsets_; }

  /// Returns a copy, so that a slow reader does not retain the whole block.
  SharedBytes read_list(std::size_t offset, std::size_t max_bytes) const override {
    const std::size_t list_bytes = block_->body.get_list_bytes();
    if (offset >= list_bytes) return {};
    const auto buffer = std::make_shared<PageBuffer>(
        PageBuffer::allocate_recycled(std::min(max_bytes, list_bytes - offset)));
    block_->body.copy_list(offset, buffer->get_span());
    return {buffer, buffer->get_span()};
  }

  Bytes read_chunk(std::size_t chunk_index) const override {
    check_chunk_index(chunk_index);
    Bytes chunk(chunk_offsets_[chunk_index + 1] - chunk_offsets_[chunk_index]);
    block_->body.copy_list(chunk_offsets_[chunk_index], chunk);
    return chunk;
  }

  BlockPtr read_block() const override { return block_; }

 private:
  const BlockPtr block_;
  std::vector<std::uint32_t> chunk_offsets_;
};

}  // namespace

void BlockContents::check_chunk_index(std::size_t chunk_index) const {
  if (chunk_index < get_chunk_roots().size()) return;
  throw InputError(fmt::format("chunk_index={} is not below chunk_count={}", chunk_index,
                               get_chunk_roots().size()));
}

std::shared_ptr<const BlockContents> wrap_block_in_memory(BlockPtr block) {
  return std::make_shared<BlockInMemory>(std::move(block));
}

}  // namespace blockrelay
