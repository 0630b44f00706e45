// Writing a block's known bytes before the block is complete.
#pragma once

#include "base/bytes.h"

namespace blockrelay {

/// A part of a transaction list, and its position among the bytes of an EarlyWrite.
struct ListExtent {
  std::size_t list_offset = 0;
  std::size_t data_offset = 0;
  std::size_t byte_count = 0;
};

/// Bytes on disk that one block can adopt, so that its save writes only the rest. They are not part
/// of the store's state. Thread safety: any thread.
class EarlyWrite {
 public:
  virtual ~EarlyWrite() = default;
  /// Appends the concatenation of parts, and blocks like a BlockStore function. Does nothing after
  /// the adoption or a failure; a save then writes the whole block.
  virtual void append_bytes(std::span<const ByteSpan> parts) = 0;
};

}  // namespace blockrelay
