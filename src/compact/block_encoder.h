// The producer's side of a compact block.
#pragma once

#include <optional>

#include "compact/manifest.h"
#include "compact/stream_layout.h"

namespace blockrelay {

/// Builds a block's manifest and generates the symbols of both objects. Construction and encoding
/// take milliseconds, so they belong in jobs. Thread safety: immutable.
class BlockEncoder {
 public:
  explicit BlockEncoder(BlockPtr block, const ReceiverProfile& receivers = {});
  /// Omits the manifest, so the result encodes only StreamObject::kBody.
  static BlockEncoder create_body_encoder(BlockPtr block);

  const StreamLayout& get_layout() const { return layout_; }
  const ShortIdFormat& get_format() const { return format_; }
  /// Returns the argument of SymbolSink::add_sample.
  Bytes get_sample() const;
  /// symbols.size() is a multiple of kSymbolBytes.
  void encode_object(StreamObject object, std::size_t first_index, MutableByteSpan symbols) const;

 private:
  BlockEncoder(BlockPtr block, const ShortIdFormat& format);

  void encode_check_symbols(std::size_t first_index, MutableByteSpan symbols) const;

  BlockPtr block_;
  ShortIdFormat format_;
  std::optional<CheckMatrix> check_matrix_;
  Bytes manifest_;
  StreamLayout layout_;
};

}  // namespace blockrelay
