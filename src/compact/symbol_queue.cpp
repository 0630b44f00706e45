#include "compact/symbol_queue.h"

namespace blockrelay {
namespace {

/// Symbols beyond twice an object's rows plus this count are dropped; no correct stream needs them.
constexpr std::size_t kSymbolCountMargin = 64;
/// A decoder's memory grows with the highest index. This limit on an index, as a multiple of the
/// symbol count limit, still lets one of 16 stripes supply a whole object.
constexpr std::size_t kMaxIndexFactor = 16;
/// A prepared decoder takes symbols in batches of this size, so that few remain for the last step.
constexpr std::size_t kSymbolBatchCount = 256;
/// Bounds the decoders that are prepared before their symbols suffice.
constexpr std::size_t kMaxPreparationCount = 2;

}  // namespace

SymbolQueue::SymbolQueue(const Header& header)
    : body_{.row_count = get_row_count(header.get_list_bytes())} {}

void SymbolQueue::start_stream(const StreamLayout& layout) {
  layout_ = layout;
  manifest_.row_count = get_row_count(layout.manifest_bytes);
}

void SymbolQueue::add_symbol(StreamObject object, IndexedSymbol symbol) {
  ObjectQueue& queue = object == StreamObject::kManifest ? manifest_ : body_;
  const std::size_t max_count = 2 * queue.row_count + kSymbolCountMargin;
  if (progress_.has_failed || object < progress_.object || queue.received_count >= max_count ||
      symbol.index >= kMaxIndexFactor * max_count) {
    return;
  }
  ++queue.received_count;
  queue.symbols.push_back(std::move(symbol));
}

bool SymbolQueue::fill_step_input(StepInput& input) {
  input.layout = layout_;
  // A fetch of verified chunks continues until the block is complete, and each reply would
  // invalidate a prepared decoder.
  if (!input.transactions.empty() && input.transactions.back().contents.is_verified) {
    preparation_count_ = kMaxPreparationCount;
  }
  const SymbolDemand::Phase phase = get_demand().phase;
  if (phase == SymbolDemand::Phase::kMatching) {
    input.manifest_symbols = std::exchange(manifest_.symbols, {});
    return !input.manifest_symbols.empty();
  }
  // Fetched transactions change the erasures, and more of them are probably in flight.
  if (phase == SymbolDemand::Phase::kAwaitingBody && input.transactions.empty()) {
    if (progress_.is_decoder_prepared) {
      input.decodes_body = body_.symbols.size() >= kSymbolBatchCount;
    } else if (should_prepare_decoder()) {
      input.decodes_body = true;
      ++preparation_count_;
    }
  }
  input.decodes_body |= phase == SymbolDemand::Phase::kDecoding;
  if (input.decodes_body) input.body_symbols = std::exchange(body_.symbols, {});
  return input.decodes_body;
}

void SymbolQueue::handle_step_result(const StreamProgress& progress) {
  progress_ = progress;
  if (progress.object == StreamObject::kBody) manifest_.symbols.clear();
}

SymbolDemand SymbolQueue::get_demand() const {
  using Phase = SymbolDemand::Phase;
  if (progress_.has_failed) return {Phase::kFailed};
  const std::size_t required_count = progress_.required_count;
  if (progress_.object == StreamObject::kBody) {
    return {body_.received_count < required_count ? Phase::kAwaitingBody : Phase::kDecoding,
            required_count};
  }
  const bool has_manifest_symbols =
      manifest_.received_count >= std::max({std::size_t{1}, manifest_.row_count, required_count});
  return {has_manifest_symbols ? Phase::kMatching : Phase::kAwaitingManifest};
}

/// Preparation costs most of the decoding, and is wasted if a fetch supplies the transactions.
/// A stream normally covers misses of up to 1/8, so these prepare at once. Larger misses, and a
/// decoder that a fetch has invalidated, wait until half of the symbols have arrived.
bool SymbolQueue::should_prepare_decoder() const {
  if (preparation_count_ == 0 && 8 * progress_.required_count <= body_.row_count) return true;
  return preparation_count_ < kMaxPreparationCount &&
         2 * body_.received_count >= progress_.required_count;
}

}  // namespace blockrelay
