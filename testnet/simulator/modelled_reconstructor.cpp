#include "testnet/simulator/modelled_reconstructor.h"
#include "index/early_write_queue.h"

#include "compact/id_sample.h"
#include "testnet/simulator/modelled_match_checker.h"

namespace blockrelay::testnet {
namespace {

/// An early write keeps 40 B for each range, which for large blocks would be half of a modelled
/// node's memory. One range of their bytes and their table entries takes the disk as long.
std::vector<ByteRange> merge_ranges(std::vector<ByteRange> ranges) {
  constexpr std::size_t kMaxRangeCount = 16'384;
  if (ranges.size() <= kMaxRangeCount) return ranges;
  std::size_t byte_count = 0;
  for (const auto [begin, end] : ranges) byte_count += end - begin + kExtentTableBytes;
  return {{0, std::min(byte_count, ranges.back().end)}};
}

class ModelledReconstructor final : public Reconstructor {
 public:
  ModelledReconstructor(const CatalogEntry& entry, GetMissingIndexes get_missing_indexes)
      : entry_(entry),
        body_(entry.block->body),
        get_missing_indexes_(std::move(get_missing_indexes)),
        chunks_(body_.chunk_roots.size()) {
    for (std::size_t index = 0; index < chunks_.size(); ++index) {
      chunks_[index].status.missing = get_full_chunk_mask(body_.get_transaction_count(), index);
    }
  }

  StepResult run_step(StepInput input) override {
    PartialBlockChanges changes;
    if (input.pool) load_misses(*input.pool);
    has_chunk_roots_ |= !input.chunk_roots.empty();
    for (const FetchedTransactions& reply : input.transactions) add_reply(reply, changes);
    if (!input.manifest_symbols.empty()) add_manifest(input, changes);
    if (!input.id_sample.empty()) add_sample(input.id_sample);
    const bool had_matches = has_matches_;
    check_symbols_.insert(check_symbols_.end(), input.check_symbols.begin(),
                          input.check_symbols.end());
    if (input.repeats_match && checker_ && !has_matches_) {
      create_checker(*input.pool);
      input.check_symbols = check_symbols_;
    }
    if (stream_.object == StreamObject::kBody && (!has_matches_ || input.repeats_match))
      check_matches(input, changes);
    for (const FetchedShortIds& reply : input.short_ids) match_chunk(reply.chunk_index, changes);
    std::shared_ptr<const PartialList> partial_list;
    if (has_matches_ && (!had_matches || changes.fetched.count + changes.matched.count > 0)) {
      std::vector<ByteRange> ranges = list_erased_ranges();
      stream_.required_count = count_required_symbols(body_.get_list().size(), ranges);
      stream_.is_decoder_prepared = false;
      if (!had_matches && is_partial_list_useful(stream_.required_count, body_.get_list().size())) {
        partial_list = std::make_shared<PartialList>(PartialList{{entry_.block, body_.get_list()},
                                                                 merge_ranges(std::move(ranges)),
                                                                 {entry_.block, &body_}});
      }
    }
    if (has_matches_) decode_body(input, changes);

    const bool is_complete = report_changed_chunks(changes);
    // The next step that needs them has a pool, and loads them again.
    if (has_matches_) missing_indexes_ = std::vector<std::uint32_t>();
    return {.changes = std::move(changes),
            .stream = stream_,
            .partial_list = std::move(partial_list),
            .block = is_complete ? entry_.block : nullptr};
  }

 private:
  struct Chunk {
    ChunkStatus status;
    bool is_changed = false;
  };

  std::span<const ByteSpan> get_chunk_transactions(std::size_t chunk_index) const {
    const auto rest = std::span(entry_.transactions).subspan(chunk_index * kChunkTransactionCount);
    return rest.first(std::min(rest.size(), kChunkTransactionCount));
  }

  void add_transactions(std::size_t chunk_index, const ChunkMask& mask, TransactionTotal& total) {
    const std::span<const ByteSpan> transactions = get_chunk_transactions(chunk_index);
    chunks_[chunk_index].status.missing &= ~mask;
    total.count += mask.count();
    visit_set_bits(mask, [&](std::size_t index) { total.bytes += transactions[index].size(); });
  }

  void add_reply(const FetchedTransactions& reply, PartialBlockChanges& changes) {
    Chunk& chunk = chunks_[reply.chunk_index];
    chunk.is_changed = true;
    const std::span<const ByteSpan> expected = get_chunk_transactions(reply.chunk_index);
    const ChunkMask mask = reply.contents.get_mask() & chunk.status.missing;
    bool is_correct = true;
    visit_set_bits(mask, [&](std::size_t index) {
      is_correct &= std::ranges::equal(reply.contents.transactions[index], expected[index]);
    });
    if (is_correct) {
      add_transactions(reply.chunk_index, mask, changes.fetched);
    } else {
      changes.verification.faulty_sources.push_back(reply.source_id);
    }
  }

  void add_manifest(const StepInput& input, PartialBlockChanges& changes) {
    stream_.object = StreamObject::kBody;
    stream_.used_manifest_symbol_count = get_row_count(input.layout.manifest_bytes);
    has_chunk_roots_ = true;
    changes.chunk_roots = body_.chunk_roots;
    create_checker(*input.pool);
  }

  void create_checker(const PoolSnapshot& pool) {
    // The producer's pool is assumed to have the size of this node's.
    const std::size_t pool_entry_count = count_entries(pool);
    const ShortIdFormat format = choose_short_id_format(*entry_.block, {pool_entry_count});
    stream_.has_check_symbols = format.is_checked;
    if (format.is_checked) checker_.emplace(entry_, format, pool_entry_count, missing_indexes_);
    has_false_match_ = draw_false_match(entry_, format, pool_entry_count, missing_indexes_);
  }

  void add_sample(ByteSpan sample) {
    std::vector<Hash> missing_ids;
    for (const std::uint32_t index : missing_indexes_) {
      missing_ids.push_back(body_.transaction_ids[index]);
    }
    stream_.sampled_miss_fraction =
        static_cast<double>(count_known_sampled_ids({{.ids = missing_ids}}, sample)) /
        kSampledIdCount;
  }

  void check_matches(const StepInput& input, PartialBlockChanges& changes) {
    if (checker_ && !has_matches_)
      stream_.missing_check_count = checker_->add_symbols(input.check_symbols);
    has_matches_ = stream_.missing_check_count == 0;
    if (has_matches_) {
      for (std::size_t index = 0; index < chunks_.size(); ++index) match_chunk(index, changes);
    } else if (!input.manifest_symbols.empty() || input.repeats_match) {
      std::vector<ByteRange> ranges;
      for (const std::uint32_t index : missing_indexes_) {
        ranges.push_back({body_.offsets[index] + kLengthPrefixBytes, body_.offsets[index + 1]});
      }
      stream_.required_count = count_required_symbols(body_.get_list().size(), ranges);
    }
  }

  void load_misses(const PoolSnapshot& known_transactions) {
    missing_indexes_ = get_missing_indexes_();
    remove_reused_transactions(entry_, known_transactions, missing_indexes_);
  }

  void match_chunk(std::size_t chunk_index, PartialBlockChanges& changes) {
    Chunk& chunk = chunks_[chunk_index];
    chunk.is_changed = chunk.status.has_short_ids = true;
    ChunkMask matches = chunk.status.missing;
    const std::size_t first_index = chunk_index * kChunkTransactionCount;
    for (auto miss = std::ranges::lower_bound(missing_indexes_, first_index);
         miss != missing_indexes_.end() && *miss < first_index + kChunkTransactionCount; ++miss) {
      matches.reset(*miss - first_index);
    }
    add_transactions(chunk_index, matches, changes.matched);
  }

  std::vector<ByteRange> list_erased_ranges() const {
    std::vector<ByteRange> ranges;
    for (std::size_t chunk_index = 0; chunk_index < chunks_.size(); ++chunk_index) {
      const std::uint32_t* offsets = &body_.offsets[chunk_index * kChunkTransactionCount];
      visit_set_bits(chunks_[chunk_index].status.missing, [&](std::size_t index) {
        ranges.push_back({offsets[index] + kLengthPrefixBytes, offsets[index + 1]});
      });
    }
    return ranges;
  }

  void decode_body(const StepInput& input, PartialBlockChanges& changes) {
    body_symbol_count_ += input.body_symbols.size();
    if (!input.decodes_body) return;
    stream_.is_decoder_prepared = true;
    if (body_symbol_count_ < stream_.required_count) return;
    if (std::exchange(has_false_match_, false) && stream_.required_count > 0) {
      ++changes.verification.false_match_count;
      stream_.is_decoder_prepared = false;
      return;
    }
    stream_.used_body_symbol_count = stream_.required_count;
    for (Chunk& chunk : chunks_) {
      chunk.is_changed |= chunk.status.missing.any();
      chunk.status.missing.reset();
    }
  }

  /// Returns whether every chunk is verified.
  bool report_changed_chunks(PartialBlockChanges& changes) {
    bool is_complete = true;
    for (std::uint32_t index = 0; index < chunks_.size(); ++index) {
      Chunk& chunk = chunks_[index];
      const bool is_verified = has_chunk_roots_ && chunk.status.missing.none();
      is_complete &= is_verified;
      chunk.is_changed |= std::exchange(chunk.status.is_verified, is_verified) != is_verified;
      if (!std::exchange(chunk.is_changed, false)) continue;
      const std::span<const ByteSpan> transactions = get_chunk_transactions(index);
      const Hash* ids = &body_.transaction_ids[index * kChunkTransactionCount];
      changes.chunks.emplace_back(index, ChunkSnapshot{.status = chunk.status,
                                                       .transactions = transactions,
                                                       .ids = {ids, transactions.size()}});
    }
    return is_complete;
  }

  const CatalogEntry& entry_;
  const BlockBody& body_;
  GetMissingIndexes get_missing_indexes_;
  std::vector<Chunk> chunks_;
  std::vector<std::uint32_t> missing_indexes_;
  std::optional<ModelledMatchChecker> checker_;
  std::vector<IndexedSymbol> check_symbols_;
  bool has_false_match_ = false;
  bool has_matches_ = false;
  bool has_chunk_roots_ = false;
  StreamProgress stream_;
  std::size_t body_symbol_count_ = 0;
};

}  // namespace

std::unique_ptr<Reconstructor> create_modelled_reconstructor(
    const CatalogEntry& entry, GetMissingIndexes get_missing_indexes) {
  return std::make_unique<ModelledReconstructor>(entry, std::move(get_missing_indexes));
}

}  // namespace blockrelay::testnet
