#include "stream/symbol_regenerator.h"

#include <algorithm>

namespace blockrelay {

struct SymbolRegenerator::Pass {
  BlockPtr block;
  StreamGeometry geometry;
  Hash stream_id;
  /// The first round's index within the body.
  std::uint32_t first_round;
  /// One of each round.
  std::vector<Descriptor> descriptors;
  PageBuffer symbols;
  Batches batches;

  std::uint32_t get_first_stream_round() const {
    return geometry.get_first_round(StreamObject::kBody) + first_round;
  }
  std::size_t get_round_bytes() const { return geometry.get_round_symbol_count() * kSymbolBytes; }

  void encode_rounds() {
    symbols = PageBuffer::allocate_recycled(descriptors.size() * get_round_bytes());
    BlockEncoder::create_body_encoder(std::move(block))
        .encode_object(StreamObject::kBody,
                       std::size_t{first_round} * geometry.get_round_symbol_count(),
                       symbols.get_span());
  }

  /// Stops at the first round that differs from the signed one.
  void build_batches() {
    for (std::size_t index = 0; index < descriptors.size(); ++index) {
      Signature signature;
      std::copy_n(&descriptors[index][kSignatureOffset], signature.size(), signature.begin());
      const Batches round_batches = Batch::build_round(
          stream_id, get_first_stream_round() + index,
          symbols.get_span().subspan(index * get_round_bytes(), get_round_bytes()),
          [&](ByteSpan) { return signature; });
      // A descriptor's proof covers the other batches of its round.
      if (std::ranges::count(round_batches, descriptors[index], &Batch::get_descriptor) == 0) break;
      batches.insert(batches.end(), round_batches.begin(), round_batches.end());
    }
    symbols = {};
  }
};

SymbolRegenerator::SymbolRegenerator(const StreamState& state, JobRunner& job_runner,
                                     std::weak_ptr<const Block> block, std::uint32_t own_need,
                                     BatchHandler handle_batches)
    : state_(state),
      job_runner_(job_runner),
      block_(std::move(block)),
      own_need_(own_need),
      handle_batches_(std::make_shared<BatchHandler>(std::move(handle_batches))) {}

const Batch* SymbolRegenerator::find_signed_batch(std::uint32_t round) const {
  const StreamGeometry& geometry = state_.geometry;
  // The limit keeps a faulty producer's signatures from making holders encode the whole code.
  if (round * kBatchSymbolCount >= state_.max_position_counts.body) return nullptr;
  const std::uint32_t first_batch_index =
      (geometry.get_first_round(StreamObject::kBody) + round) * geometry.stripe_count;
  for (std::uint32_t stripe = 0; stripe < geometry.stripe_count; ++stripe) {
    if (const Batch* batch = state_.symbols.find_batch(first_batch_index + stripe)) return batch;
  }
  return nullptr;
}

void SymbolRegenerator::start_pass_if_needed(TimePoint now) {
  const auto needs_symbols = [&](const StreamLink& link) {
    return state_.estimate_peer_need(link) > kRegenerationNeedFactor * own_need_ &&
           state_.predict_peer_deficit(link, kRegenerationRoundTripCount) > 0;
  };
  if (is_pass_running_ || remaining_pass_count_ == 0 || state_.is_overloaded(now) ||
      find_signed_batch(started_round_count_) == nullptr ||
      std::ranges::none_of(state_.links, needs_symbols)) {
    return;
  }
  const auto pass = std::make_shared<Pass>(
      Pass{block_.lock(), state_.geometry, state_.stream_id, started_round_count_});
  if (!pass->block) return;
  for (; const Batch* batch = find_signed_batch(started_round_count_); ++started_round_count_)
    pass->descriptors.push_back(batch->get_descriptor());
  is_pass_running_ = true;
  --remaining_pass_count_;
  job_runner_.submit_job({.kind = JobKind::kEncodeSymbols,
                          .byte_count = state_.geometry.row_counts.body * kSymbolBytes,
                          .run = [pass] { pass->encode_rounds(); },
                          .complete =
                              [this, pass, handler = std::weak_ptr(handle_batches_)](TimePoint) {
                                if (!handler.expired()) hash_rounds(pass);
                              }});
}

void SymbolRegenerator::hash_rounds(std::shared_ptr<Pass> pass) {
  job_runner_.submit_job(
      {.kind = JobKind::kSignBatches,
       .byte_count = pass->symbols.size(),
       .run = [pass] { pass->build_batches(); },
       .complete =
           [this, pass, handler = std::weak_ptr(handle_batches_)](TimePoint now) {
             if (handler.expired()) return;
             const std::uint32_t stripe_count = pass->geometry.stripe_count;
             is_pass_running_ = false;
             // The producer has signed symbols that are not those of the block.
             if (pass->batches.size() < pass->descriptors.size() * stripe_count)
               remaining_pass_count_ = 0;
             (*handle_batches_)(now, pass->get_first_stream_round() * stripe_count, pass->batches);
           }});
}

}  // namespace blockrelay
