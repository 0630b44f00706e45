#include "stream/batch_generator.h"

#include <algorithm>

#include "base/parallel.h"
#include "block/list_segment.h"

namespace blockrelay {

/// Immutable, so jobs may share it.
struct BatchGenerator::Inputs {
  std::shared_ptr<const BlockEncoder> encoder;
  StreamObject object;
  StreamGeometry geometry;
  Hash stream_id;
  SigningKey stream_key;

  /// Returns the symbols with the indexes [begin, end).
  PageBuffer encode_range(std::size_t begin, std::size_t end) const {
    PageBuffer symbols = PageBuffer::allocate_recycled((end - begin) * kSymbolBytes);
    encoder->encode_object(object, begin, symbols.get_span());
    return symbols;
  }

  /// symbols holds whole rounds, the first of which starts with batch first_batch_index.
  std::vector<std::shared_ptr<Batch>> sign_batches(ByteSpan symbols,
                                                   std::uint32_t first_batch_index) const {
    std::vector<std::shared_ptr<Batch>> batches(symbols.size() / kSymbolBytes / kBatchSymbolCount);
    const std::size_t round_bytes = geometry.get_round_symbol_count() * kSymbolBytes;
    run_in_parallel(symbols.size() / round_bytes, symbols.size(), [&](std::size_t index) {
      const std::uint32_t round = first_batch_index / geometry.stripe_count + index;
      std::ranges::move(Batch::sign_round(stream_key, stream_id, round,
                                          symbols.subspan(index * round_bytes, round_bytes)),
                        &batches[index * geometry.stripe_count]);
    });
    return batches;
  }
};

BatchGenerator::BatchGenerator(JobRunner& job_runner, std::shared_ptr<const BlockEncoder> encoder,
                               StreamObject object, const Announcement& announcement,
                               const SigningKey& stream_key, BatchHandler handle_batches)
    : job_runner_(job_runner),
      inputs_(std::make_shared<Inputs>(Inputs{std::move(encoder), object,
                                              compute_geometry(announcement),
                                              compute_stream_id(announcement), stream_key})),
      handle_batches_(std::make_shared<BatchHandler>(std::move(handle_batches))),
      growth_factor_(is_segment(announcement.signed_header.header) ? 1.25 : 2) {}

void BatchGenerator::request_positions(std::uint32_t position_count) {
  requested_round_count_ = std::clamp<std::uint32_t>(
      divide_rounding_up(position_count, kBatchSymbolCount), requested_round_count_,
      inputs_->geometry.round_counts[inputs_->object]);
  if (!is_generating_ && generated_round_count_ < requested_round_count_) encode_rounds();
}

void BatchGenerator::encode_rounds() {
  const StreamGeometry& geometry = inputs_->geometry;
  const std::uint32_t round_size = geometry.get_round_symbol_count();
  const std::uint32_t end_round =
      std::clamp<std::uint32_t>(growth_factor_ * generated_round_count_, requested_round_count_,
                                geometry.round_counts[inputs_->object]);
  const auto symbols = std::make_shared<PageBuffer>();
  is_generating_ = true;
  job_runner_.submit_job(
      {.kind = JobKind::kEncodeSymbols,
       .byte_count = geometry.row_counts[inputs_->object] * kSymbolBytes,
       .run = [inputs = inputs_, symbols, begin = generated_round_count_ * round_size,
               end = end_round * round_size] { *symbols = inputs->encode_range(begin, end); },
       .complete =
           [this, handler = std::weak_ptr(handle_batches_), symbols, end_round](TimePoint) {
             if (!handler.expired()) sign_rounds(symbols, end_round);
           }});
}

void BatchGenerator::sign_rounds(std::shared_ptr<const PageBuffer> symbols,
                                 std::uint32_t end_round) {
  const std::uint32_t first_batch_index =
      (inputs_->geometry.get_first_round(inputs_->object) + generated_round_count_) *
      inputs_->geometry.stripe_count;
  const auto batches = std::make_shared<std::vector<std::shared_ptr<Batch>>>();
  job_runner_.submit_job({.kind = JobKind::kSignBatches,
                          .byte_count = symbols->size(),
                          .run =
                              [inputs = inputs_, symbols, batches, first_batch_index] {
                                *batches =
                                    inputs->sign_batches(symbols->get_span(), first_batch_index);
                              },
                          .complete =
                              [this, handler = std::weak_ptr(handle_batches_), batches,
                               first_batch_index, end_round](TimePoint now) {
                                if (handler.expired()) return;
                                is_generating_ = false;
                                generated_round_count_ = end_round;
                                (*handle_batches_)(now, first_batch_index, *batches);
                                request_positions(0);
                              }});
}

}  // namespace blockrelay
