// The producer's side of a compact block.
#pragma once

#include "block/block.h"
#include "compact/stream_layout.h"

namespace blockrelay {

/// Builds a block's manifest and generates the symbols of both objects. Construction and encoding
/// take milliseconds, so they belong in jobs. Thread safety: immutable.
class BlockEncoder {
 public:
  BlockEncoder(BlockPtr block, CodeKind code);

  const StreamLayout& get_layout() const { return layout_; }
  /// symbols.size() is a multiple of kSymbolBytes.
  void encode_object(StreamObject object, std::size_t first_index, MutableByteSpan symbols) const;

 private:
  BlockPtr block_;
  Bytes manifest_;
  StreamLayout layout_;
};

}  // namespace blockrelay
