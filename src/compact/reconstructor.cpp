#include "compact/reconstructor.h"

#include <fmt/core.h>

#include "block/list_segment.h"
#include "block/merkle.h"
#include "compact/id_sample.h"
#include "compact/match_checker.h"
#include "compact/matched_body.h"
#include "compact/segment_group.h"

namespace blockrelay {
namespace {

/// A list refers to the pool only if it pins at most this multiple of its size. With a higher
/// limit, successive blocks would keep the pool from compacting for longer.
constexpr std::size_t kMaxPinnedBytesFactor = 4;

/// Returns a lower bound, which lacks the false matches.
std::size_t count_symbols_for_absent(const Manifest& manifest, std::span<const PoolMatch> matches) {
  UninitializedVector<ByteRange> ranges(matches.size());
  std::size_t offset = 0, range_count = 0;
  for (std::size_t index = 0; index < matches.size(); ++index) {
    offset += kLengthPrefixBytes + manifest.lengths[index];
    ranges[range_count] = {offset - manifest.lengths[index], offset};
    range_count += matches[index].segment_index == PoolMatch::kAbsent;
  }
  return count_required_symbols(offset, std::span(ranges).first(range_count));
}

class PartialBlockReconstructor final : public Reconstructor {
 public:
  explicit PartialBlockReconstructor(const SignedHeader& signed_header)
      : signed_header_(signed_header) {}

  StepResult run_step(StepInput input) override;

 private:
  void decode_manifest(StepInput& input);
  void match_manifest(const StepInput& input);
  void repeat_match(const StepInput& input);
  void check_matches(std::span<const IndexedSymbol> symbols);
  void decode_body(StepInput& input, bool has_kept_all, StepResult& result);
  void check_completion(StepResult& result);

  SignedHeader signed_header_;
  /// Absent while only the sample has arrived.
  std::optional<PartialBlock> partial_block_;
  StreamProgress stream_;
  RecycledVector<std::uint8_t> manifest_bytes_;
  std::size_t manifest_symbol_count_ = 0;
  std::unique_ptr<Decoder> manifest_decoder_;
  /// These two exist from a checked manifest until its matches are added.
  std::optional<MatchChecker> checker_;
  std::shared_ptr<const PoolSnapshot> checked_pool_;
  /// Kept for repeat_match.
  std::vector<IndexedSymbol> check_symbols_;
  std::size_t unreported_false_match_count_ = 0;
  std::optional<BodyDecoder> body_decoder_;
  SegmentArrays segment_arrays_;
};

StepResult PartialBlockReconstructor::run_step(StepInput input) {
  if (!input.id_sample.empty()) {
    stream_.sampled_miss_fraction =
        input.segment.group
            ? input.segment.group->estimate_miss_fraction(*input.pool, input.id_sample)
            : estimate_miss_fraction(*input.pool, input.id_sample);
  }
  if (!partial_block_) {
    const bool has_only_sample = !input.id_sample.empty() && input.chunk_roots.empty() &&
                                 input.transactions.empty() && input.manifest_symbols.empty() &&
                                 input.short_ids.empty();
    if (has_only_sample) return {.stream = stream_};
    partial_block_.emplace(signed_header_);
  }
  if (!input.chunk_roots.empty()) partial_block_->add_chunk_roots(std::move(input.chunk_roots));
  for (const FetchedTransactions& reply : input.transactions) partial_block_->add_reply(reply);
  if (!input.manifest_symbols.empty()) decode_manifest(input);
  check_symbols_.insert(check_symbols_.end(), input.check_symbols.begin(),
                        input.check_symbols.end());
  if (input.repeats_match) {
    repeat_match(input);
  } else if (checker_) {
    check_matches(input.check_symbols);
  }
  if (!input.short_ids.empty()) partial_block_->add_short_ids(input.short_ids, input.pool);
  // The event loop may still be reading an emptied chunk, so only the next step can refill it.
  const bool has_kept_all = partial_block_->verify_complete_chunks();
  StepResult result;
  if (stream_.object == StreamObject::kBody && !checker_) decode_body(input, has_kept_all, result);

  result.changes = partial_block_->take_changes();
  result.changes.verification.false_match_count += std::exchange(unreported_false_match_count_, 0);
  result.stream = stream_;
  check_completion(result);
  if (const auto& group = input.segment.group; group && result.block) {
    result.decoded_segment = result.block;
    result.block = scatter_segment(*partial_block_, result.decoded_segment,
                                   kMaxPinnedBytesFactor * group->get_list_bytes(),
                                   std::move(segment_arrays_.addresses));
    group->add_verified_bytes(signed_header_.header.get_list_bytes());
  }
  return result;
}

void PartialBlockReconstructor::decode_manifest(StepInput& input) {
  const StreamLayout& layout = input.layout;
  if (!manifest_decoder_) {
    manifest_bytes_.resize(layout.manifest_bytes);
    const ByteRange whole_object{0, layout.manifest_bytes};
    manifest_decoder_ = create_decoder(manifest_bytes_, {&whole_object, 1});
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
    partial_block_->add_manifest(parse_manifest(partial_block_->get_header(), bytes));
  } catch (const InputError&) {
    stream_.has_failed = true;
    return;
  }
  stream_.object = StreamObject::kBody;
  match_manifest(input);
}

void PartialBlockReconstructor::repeat_match(const StepInput& input) {
  const bool has_matches = !checker_;
  checker_.reset();
  stream_.missing_check_count = 0;
  match_manifest(input);
  if (checker_) check_matches(check_symbols_);
  if (!has_matches) return;
  // A pool that has lost transactions must not make the earlier matches wait for check symbols.
  checker_.reset();
  checked_pool_.reset();
  stream_.missing_check_count = 0;
}

void PartialBlockReconstructor::match_manifest(const StepInput& input) {
  const Manifest& manifest = *partial_block_->get_manifest();
  const ShortIdFormat& format = manifest.format;
  const std::shared_ptr<SegmentGroup>& group = input.segment.group;
  if (group)
    segment_arrays_ = group->share_arrays(input.segment.first_index, signed_header_.header);
  SharedArray<Hash> ids = std::move(segment_arrays_.ids);
  const auto scan_pool = [&] {
    return match_pool(*input.pool, format, manifest.short_ids, manifest.lengths);
  };
  if (!format.is_checked) {
    RecycledVector<PoolMatch> matches = scan_pool().matches;
    MatchedTransactions transactions = load_matches(*input.pool, matches, std::move(ids));
    return partial_block_->add_block_matches(*input.pool, std::move(matches),
                                             std::move(transactions));
  }
  const auto index = group ? group->find_index(input.pool, format) : nullptr;
  stream_.has_check_symbols = true;
  checked_pool_ = index != nullptr ? index->get_pool() : input.pool;
  checker_.emplace(
      partial_block_->get_header(), *checked_pool_,
      index != nullptr
          ? index->match_manifest(format, manifest.short_ids, manifest.lengths, std::move(ids))
          : load_candidates(*input.pool, scan_pool(), format.block_id, std::move(ids)),
      manifest.check_elements);
}

void PartialBlockReconstructor::check_matches(std::span<const IndexedSymbol> symbols) {
  const bool is_first_check = stream_.missing_check_count == 0;
  if (!is_first_check && symbols.empty()) return;
  stream_.missing_check_count = checker_->add_symbols(symbols);
  if (stream_.missing_check_count == 0) {
    partial_block_->add_block_matches(*checked_pool_, checker_->take_matches(),
                                      checker_->take_transactions());
    unreported_false_match_count_ = checker_->count_false_matches();
    checker_.reset();
    checked_pool_.reset();
  } else if (is_first_check) {
    stream_.required_count =
        count_symbols_for_absent(*partial_block_->get_manifest(), checker_->get_matches());
  }
}

void PartialBlockReconstructor::decode_body(StepInput& input, bool has_kept_all,
                                            StepResult& result) {
  const bool is_first_call = !body_decoder_;
  const auto& [group, list_offset, first_index] = input.segment;
  if (is_first_call) {
    const std::size_t list_bytes = signed_header_.header.get_list_bytes();
    body_decoder_.emplace(*partial_block_,
                          group ? allocate_segment_list(list_offset, list_bytes) : PageBuffer());
  }
  body_decoder_->update_erasures();
  // A segment is written once it is verified.
  if (is_first_call && !group) result.partial_list = body_decoder_->share_partial_list();
  body_decoder_->add_symbols(std::move(input.body_symbols));
  if (input.decodes_body && has_kept_all) body_decoder_->decode_symbols();
  stream_.required_count = body_decoder_->get_required_count();
  stream_.is_decoder_prepared = body_decoder_->is_prepared();
  stream_.has_failed = body_decoder_->has_failed();
  stream_.used_body_symbol_count = body_decoder_->get_used_symbol_count();
}

void PartialBlockReconstructor::check_completion(StepResult& result) {
  bool is_complete = true;
  std::size_t verified_bytes = 0;
  for (const PartialChunk& chunk : partial_block_->get_chunks()) {
    is_complete &= chunk.is_verified();
    if (chunk.is_verified()) verified_bytes += chunk.get_present_bytes();
  }
  const Header& header = partial_block_->get_header().header;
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
    if (!result.block) result.block = gather_verified_block(*partial_block_);
  }
}

}  // namespace

std::unique_ptr<Reconstructor> create_reconstructor(const SignedHeader& signed_header) {
  return std::make_unique<PartialBlockReconstructor>(signed_header);
}

}  // namespace blockrelay
