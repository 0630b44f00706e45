#include "compact/block_encoder.h"

#include "compact/id_sample.h"

namespace blockrelay {

BlockEncoder::BlockEncoder(BlockPtr block, const ReceiverProfile& receivers)
    : BlockEncoder(block, choose_short_id_format(*block, receivers)) {
  manifest_ = serialize_manifest(*block_, format_, check_matrix_ ? &*check_matrix_ : nullptr);
  layout_.manifest_bytes = manifest_.size();
  layout_.manifest_hash = compute_sha256({manifest_});
}

BlockEncoder::BlockEncoder(BlockPtr block, const ShortIdFormat& format)
    : block_(std::move(block)), format_(format) {
  if (format_.is_checked) check_matrix_ = build_check_matrix(*block_);
}

// The ReceiverProfile changes the short IDs, but not the body's symbols.
BlockEncoder BlockEncoder::create_body_encoder(BlockPtr block) {
  const ShortIdFormat format = choose_short_id_format(*block);
  return {std::move(block), format};
}

Bytes BlockEncoder::get_sample() const { return build_id_sample(block_->body); }

void BlockEncoder::encode_object(StreamObject object, std::size_t first_index,
                                 MutableByteSpan symbols) const {
  const ByteSpan bytes = object == StreamObject::kManifest ? manifest_ : block_->body.get_list();
  encode_symbols(bytes, first_index, symbols);
  if (object == StreamObject::kBody && check_matrix_) encode_check_symbols(first_index, symbols);
}

void BlockEncoder::encode_check_symbols(std::size_t first_index, MutableByteSpan symbols) const {
  const CheckGeometry& geometry = check_matrix_->get_geometry();
  std::vector<std::size_t> indexes;
  for (std::size_t offset = 0; offset < symbols.size() / kSymbolBytes; ++offset) {
    if (geometry.is_check_symbol(first_index + offset)) indexes.push_back(first_index + offset);
  }
  if (indexes.empty()) return;
  Bytes elements(indexes.size() * kSymbolBytes);
  check_matrix_->encode_elements(geometry.get_first_element(indexes[0]), elements);
  for (std::size_t position = 0; position < indexes.size(); ++position) {
    std::copy_n(&elements[position * kSymbolBytes], kSymbolBytes,
                &symbols[(indexes[position] - first_index) * kSymbolBytes]);
  }
}

}  // namespace blockrelay
