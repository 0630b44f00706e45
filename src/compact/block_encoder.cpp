#include "compact/block_encoder.h"

#include "compact/manifest.h"

namespace blockrelay {

BlockEncoder::BlockEncoder(BlockPtr block, CodeKind code)
    : block_(std::move(block)),
      manifest_(serialize_manifest(*block_, choose_short_id_bits(block_->body))),
      layout_{code, static_cast<std::uint32_t>(manifest_.size()), compute_sha256({manifest_})} {}

void BlockEncoder::encode_object(StreamObject object, std::size_t first_index,
                                 MutableByteSpan symbols) const {
  const ByteSpan bytes = object == StreamObject::kManifest ? manifest_ : block_->body.get_list();
  encode_symbols(layout_.code, bytes, first_index, symbols);
}

}  // namespace blockrelay
