// Reads a stored block, from its file or from memory.
#pragma once

#include "block/block.h"

namespace blockrelay {

/// Thread safety: any thread.
class BlockContents {
 public:
  virtual ~BlockContents() = default;

  virtual const SignedHeader& get_signed_header() const = 0;
  virtual const std::vector<Hash>& get_chunk_roots() const = 0;
  /// Returns the offset of each chunk in the transaction list, followed by the list's size.
  virtual const std::vector<std::uint32_t>& get_chunk_offsets() const = 0;
  /// Returns up to max_bytes of the transaction list from offset.
  virtual SharedBytes read_list(std::size_t offset, std::size_t max_bytes) const = 0;
  /// Throws InputError if there is no chunk with chunk_index.
  virtual Bytes read_chunk(std::size_t chunk_index) const = 0;
  virtual BlockPtr read_block() const = 0;

 protected:
  void check_chunk_index(std::size_t chunk_index) const;
};

std::shared_ptr<const BlockContents> wrap_block_in_memory(BlockPtr block);

}  // namespace blockrelay
