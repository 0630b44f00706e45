#include "compact/reconstructor.h"

#include <fmt/core.h>

#include "block/merkle.h"

namespace blockrelay {
namespace {

class PartialBlockReconstructor final : public Reconstructor {
 public:
  explicit PartialBlockReconstructor(const SignedHeader& signed_header)
      : partial_block_(signed_header) {}

  StepResult run_step(StepInput input) override;

 private:
  void decode_manifest(StepInput& input);
  void decode_body(std::vector<IndexedSymbol> symbols, bool runs_decoder);
  void check_completion(StepResult& result);

  PartialBlock partial_block_;
  StreamProgress stream_;
  RecycledVector<std::uint8_t> manifest_bytes_;
  std::size_t manifest_symbol_count_ = 0;
  std::unique_ptr<Decoder> manifest_decoder_;
  std::optional<BodyDecoder> body_decoder_;
};

StepResult PartialBlockReconstructor::run_step(StepInput input) {
  if (!input.chunk_roots.empty()) partial_block_.add_chunk_roots(std::move(input.chunk_roots));
  for (const FetchedTransactions& reply : input.transactions) partial_block_.add_reply(reply);
  if (!input.manifest_symbols.empty()) decode_manifest(input);
  if (!input.short_ids.empty()) partial_block_.add_short_ids(input.short_ids, input.pool);
  // The event loop may still be reading an emptied chunk, so only the next step can refill it.
  const bool has_kept_all = partial_block_.verify_complete_chunks();
  if (body_decoder_) decode_body(std::move(input.body_symbols), input.decodes_body && has_kept_all);

  StepResult result{.changes = partial_block_.take_changes(), .stream = stream_};
  check_completion(result);
  return result;
}

void PartialBlockReconstructor::decode_manifest(StepInput& input) {
  const StreamLayout& layout = input.layout;
  if (!manifest_decoder_) {
    manifest_bytes_.resize(layout.manifest_bytes);
    const ByteRange whole_object{0, layout.manifest_bytes};
    manifest_decoder_ = create_decoder(layout.code, manifest_bytes_, {&whole_object, 1});
  }
  prepare_for_symbols(*manifest_decoder_, input.manifest_symbols, manifest_symbol_count_);
  for (const auto& [index, symbol] : input.manifest_symbols) {
    if (manifest_decoder_->can_recover()) break;
    manifest_decoder_->add_symbol(index, symbol.bytes);
    ++manifest_symbol_count_;
  }
  if (!manifest_decoder_->can_recover()) {
    // The decoder does not count the symbols that it has ignored.
    stream_.required_count =
        std::max(manifest_decoder_->get_required_count(), manifest_symbol_count_ + 1);
    return;
  }

  std::exchange(manifest_decoder_, nullptr)->recover_object();
  stream_.used_manifest_symbol_count = manifest_symbol_count_;
  const auto bytes = std::exchange(manifest_bytes_, {});
  try {
    if (compute_sha256({bytes}) != layout.manifest_hash) {
      throw InputError("the symbols contradict manifest_hash=" + to_hex(layout.manifest_hash));
    }
    partial_block_.add_manifest(parse_manifest(partial_block_.get_header(), bytes), input.pool);
  } catch (const InputError&) {
    stream_.has_failed = true;
    return;
  }
  body_decoder_.emplace(partial_block_, layout.code);
}

void PartialBlockReconstructor::decode_body(std::vector<IndexedSymbol> symbols, bool runs_decoder) {
  body_decoder_->update_erasures();
  body_decoder_->add_symbols(std::move(symbols));
  if (runs_decoder) body_decoder_->decode_symbols();
  stream_.object = StreamObject::kBody;
  stream_.required_count = body_decoder_->get_required_count();
  stream_.is_decoder_prepared = body_decoder_->is_prepared();
  stream_.has_failed = body_decoder_->has_failed();
  stream_.used_body_symbol_count = body_decoder_->get_used_symbol_count();
}

void PartialBlockReconstructor::check_completion(StepResult& result) {
  bool is_complete = true;
  std::size_t verified_bytes = 0;
  for (const PartialChunk& chunk : partial_block_.get_chunks()) {
    is_complete &= chunk.is_verified();
    if (chunk.is_verified()) verified_bytes += chunk.get_present_bytes();
  }
  const Header& header = partial_block_.get_header().header;
  if (verified_bytes > header.transaction_bytes ||
      (is_complete && verified_bytes < header.transaction_bytes)) {
    result.invalid_reason =
        fmt::format("transaction_bytes={} contradicts the verified transactions of {} bytes",
                    header.transaction_bytes, verified_bytes);
  } else if (header.transaction_count == 0 && header.transaction_root != compute_merkle_root({})) {
    result.invalid_reason = fmt::format("transaction_root={} contradicts transaction_count=0",
                                        to_hex(header.transaction_root));
  } else if (is_complete) {
    if (body_decoder_) result.block = body_decoder_->finish_block();
    if (!result.block) result.block = gather_verified_block(partial_block_);
  }
}

}  // namespace

std::unique_ptr<Reconstructor> create_reconstructor(const SignedHeader& signed_header) {
  return std::make_unique<PartialBlockReconstructor>(signed_header);
}

}  // namespace blockrelay
