#include "compact/body_decoder.h"

#include "compact/false_match.h"
#include "compact/matched_body.h"

namespace blockrelay {
namespace {

/// Bounds the computation that a faulty producer can cause.
constexpr std::size_t kMaxRecoveryCount = 3;

/// Stripes advance unevenly, so received indexes reach up to twice the required count. Long stripes
/// differ less, and their margin would take more memory than the block.
std::size_t estimate_index_limit(std::size_t required_count, std::size_t list_bytes) {
  const std::size_t limit = required_count + std::clamp(get_row_count(list_bytes) / 8,
                                                        required_count / 2, required_count);
  // A decoder prepares a power of two for each segment.
  const std::size_t segment_count = get_segment_count(list_bytes);
  return segment_count * std::bit_ceil(divide_rounding_up(limit, segment_count));
}

}  // namespace

void prepare_for_symbols(Decoder& decoder, std::span<IndexedSymbol> symbols,
                         std::size_t added_count, std::size_t min_index_limit) {
  std::ranges::sort(symbols, {}, [](const IndexedSymbol& symbol) { return symbol.index; });
  const std::size_t required_count = decoder.get_required_count();
  const std::size_t used_count =
      std::min(symbols.size(), required_count - std::min(required_count, added_count));
  decoder.prepare_symbols(
      std::max(min_index_limit, used_count == 0 ? 0 : symbols[used_count - 1].index + 1));
}

BodyDecoder::BodyDecoder(PartialBlock& partial_block, PageBuffer list)
    : partial_block_(partial_block),
      gatherer_(partial_block, partial_block.get_manifest()->lengths, std::move(list)) {}

void BodyDecoder::update_erasures() {
  gatherer_.invalidate_removed_transactions();
  if (has_failed_ && !is_list_shared_) return;
  std::vector<ChunkMask> masks;
  masks.reserve(partial_block_.get_chunks().size());
  for (const PartialChunk& chunk : partial_block_.get_chunks())
    masks.push_back(chunk.get_missing_mask());
  if (masks == erased_masks_) return;
  erased_masks_ = std::move(masks);
  std::vector<std::uint32_t> missing_indexes = partial_block_.list_missing_transactions();
  decoder_.reset();
  if (is_list_shared_ && !std::ranges::includes(erased_indexes_, missing_indexes)) {
    gatherer_.move_to_new_list();
    is_list_shared_ = false;
  }
  erased_indexes_ = std::move(missing_indexes);
  erased_ranges_.clear();
  erased_ranges_.reserve(erased_indexes_.size());
  const auto body = gatherer_.get_body();
  for (const std::uint32_t index : erased_indexes_) {
    erased_ranges_.push_back({body->offsets[index] + kLengthPrefixBytes, body->offsets[index + 1]});
  }
  required_count_ = count_required_symbols(body->offsets.back(), erased_ranges_);
}

std::shared_ptr<const PartialList> BodyDecoder::share_partial_list() {
  const auto body = gatherer_.get_body();
  is_list_shared_ = is_partial_list_useful(required_count_, body->offsets.back()) &&
                    gatherer_.gather_transactions();
  if (!is_list_shared_) return nullptr;
  // The decoder is about to change the chunks' IDs, so the save gets a copy.
  const auto layout = std::make_shared<BlockBody>(BlockBody{.offsets = body->offsets});
  layout->transaction_ids.resize(body->get_transaction_count());
  Hash* ids = layout->transaction_ids.data();
  for (const PartialChunk& chunk : partial_block_.get_chunks()) {
    if (chunk.has_slots()) std::copy_n(&chunk.get_id(0), chunk.get_transaction_count(), ids);
    visit_set_bits(chunk.get_missing_mask(), [&](std::size_t index) { ids[index] = {}; });
    ids += chunk.get_transaction_count();
  }
  layout->log_sequences = load_log_sequences(partial_block_);
  return std::make_shared<PartialList>(
      PartialList{{body, body->get_list()}, erased_ranges_, layout});
}

void BodyDecoder::add_symbols(std::vector<IndexedSymbol> symbols) {
  std::ranges::move(symbols, std::back_inserter(symbols_));
}

void BodyDecoder::decode_symbols() {
  if (has_failed_ || erased_indexes_.empty()) return;
  if (!decoder_ && !prepare_decoder()) {
    has_failed_ = true;
    return;
  }
  std::span new_symbols = std::span(symbols_).subspan(added_symbol_count_);
  std::size_t index_limit = 0;
  if (symbols_.size() < required_count_) {
    // A higher index would repeat the preparation. It waits, because lower ones may yet suffice.
    index_limit = estimate_index_limit(required_count_, gatherer_.get_list().size());
    const auto first_deferred =
        std::partition(new_symbols.begin(), new_symbols.end(),
                       [&](const IndexedSymbol& symbol) { return symbol.index < index_limit; });
    new_symbols = {new_symbols.begin(), first_deferred};
  }
  prepare_for_symbols(*decoder_, new_symbols, added_symbol_count_, index_limit);
  for (const auto& [index, symbol] : new_symbols) {
    if (decoder_->can_recover()) break;
    ++added_symbol_count_;
    decoder_->add_symbol(index, symbol.bytes);
  }
  if (decoder_->can_recover()) {
    recover_transactions();
  } else {
    required_count_ = std::max(decoder_->get_required_count(), symbols_.size() + 1);
  }
}

bool BodyDecoder::prepare_decoder() {
  if (!gatherer_.gather_transactions()) return false;
  decoder_ = create_decoder(gatherer_.get_list(), erased_ranges_);
  added_symbol_count_ = 0;
  if (symbols_.size() < required_count_) partial_block_.precompute_trees();
  return true;
}

void BodyDecoder::recover_transactions() {
  decoder_->recover_object();
  used_symbol_count_ = added_symbol_count_;
  if (partial_block_.add_decoded_transactions(gatherer_.get_body())) return;

  std::vector<std::uint32_t> candidates;
  if (++recovery_count_ < kMaxRecoveryCount) {
    candidates =
        find_false_match_candidates(partial_block_, *gatherer_.get_body(), erased_indexes_);
  }
  for (const std::uint32_t index : candidates) partial_block_.remove_transaction(index);
  has_failed_ = candidates.empty();
  decoder_.reset();
  update_erasures();
  if (has_failed_) return;
  const auto body = gatherer_.get_body();
  erased_ranges_ = clip_to_candidate_columns(erased_ranges_, *body, candidates);
  required_count_ = count_required_symbols(body->offsets.back(), erased_ranges_);
}

}  // namespace blockrelay
