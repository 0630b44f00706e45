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
    : check_geometry_(header), body_{.row_count = get_row_count(header.get_list_bytes())} {}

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
  if (progress_.has_check_symbols && check_geometry_.is_check_symbol(symbol.index)) {
    ++checks_.received_count;
    if (progress_.missing_check_count > 0) checks_.symbols.push_back(std::move(symbol));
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
  if (progress_.missing_check_count > 0) {
    if (checks_.symbols.size() < progress_.missing_check_count && !input.repeats_match)
      return false;
    input.check_symbols = std::exchange(checks_.symbols, {});
    return true;
  }
  // Fetched transactions change the erasures, and more of them are probably in flight.
  if (phase == SymbolDemand::Phase::kAwaitingBody && input.transactions.empty() &&
      !input.repeats_match) {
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
  if (progress.has_check_symbols && !progress_.has_check_symbols) separate_check_symbols();
  progress_ = progress;
  if (progress.object == StreamObject::kBody) manifest_.symbols.clear();
}

void SymbolQueue::separate_check_symbols() {
  const auto is_check_symbol = [this](const IndexedSymbol& symbol) {
    return check_geometry_.is_check_symbol(symbol.index);
  };
  std::ranges::copy_if(body_.symbols, std::back_inserter(checks_.symbols), is_check_symbol);
  checks_.received_count = std::erase_if(body_.symbols, is_check_symbol);
  body_.received_count -= checks_.received_count;
}

SymbolDemand SymbolQueue::get_demand() const {
  using Phase = SymbolDemand::Phase;
  if (progress_.has_failed) return {Phase::kFailed};
  const std::size_t required_count = progress_.required_count;
  if (progress_.object == StreamObject::kBody) {
    std::size_t missing_count = required_count - std::min(required_count, body_.received_count);
    std::size_t used_count = required_count - missing_count + checks_.received_count;
    std::size_t base_count = required_count;
    if (progress_.has_check_symbols) {
      const std::size_t stride = check_geometry_.symbol_stride;
      missing_count += missing_count / stride;
      base_count = used_count + missing_count;
      if (checks_.symbols.size() < progress_.missing_check_count) {
        used_count = body_.received_count + checks_.received_count;
        missing_count = std::max(missing_count,
                                 (progress_.missing_check_count - checks_.symbols.size()) * stride);
      }
    }
    return {missing_count > 0 ? Phase::kAwaitingBody : Phase::kDecoding, used_count + missing_count,
            progress_.sampled_miss_fraction, used_count + missing_count - base_count};
  }
  const bool has_manifest_symbols =
      manifest_.received_count >= std::max({std::size_t{1}, manifest_.row_count, required_count});
  return {has_manifest_symbols ? Phase::kMatching : Phase::kAwaitingManifest, 0,
          progress_.sampled_miss_fraction};
}

std::size_t SymbolQueue::count_missing_body_symbols() const {
  const SymbolDemand demand = get_demand();
  if (demand.phase != SymbolDemand::Phase::kAwaitingBody) return 0;
  return demand.required_body_count -
         std::min(demand.required_body_count, body_.received_count + checks_.received_count);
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
