#include "testnet/simulator/modelled_reconstructor.h"

namespace blockrelay::testnet {
namespace {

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
    has_chunk_roots_ |= !input.chunk_roots.empty();
    for (const FetchedTransactions& reply : input.transactions) add_reply(reply, changes);
    if (!input.manifest_symbols.empty()) add_manifest(input.layout, changes);
    for (const FetchedShortIds& reply : input.short_ids) match_chunk(reply.chunk_index, changes);
    if (stream_.object == StreamObject::kBody) decode_body(input, changes);

    const bool is_complete = report_changed_chunks(changes);
    return {.changes = std::move(changes),
            .stream = stream_,
            .block = is_complete ? entry_.block : nullptr};
  }

 private:
  struct Chunk {
    ChunkStatus status;
    ChunkMask pool_misses;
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
    } else if (reply.contents.is_verified) {
      changes.verification.faulty_sources.push_back(reply.source_id);
    }
  }

  void add_manifest(const StreamLayout& layout, PartialBlockChanges& changes) {
    stream_.object = StreamObject::kBody;
    stream_.used_manifest_symbol_count = get_row_count(layout.manifest_bytes);
    has_chunk_roots_ = true;
    changes.chunk_roots = body_.chunk_roots;
    for (std::size_t index = 0; index < chunks_.size(); ++index) match_chunk(index, changes);
  }

  void match_chunk(std::size_t chunk_index, PartialBlockChanges& changes) {
    if (get_missing_indexes_) {
      for (const std::uint32_t index : std::exchange(get_missing_indexes_, {})()) {
        chunks_[index / kChunkTransactionCount].pool_misses.set(index % kChunkTransactionCount);
      }
    }
    Chunk& chunk = chunks_[chunk_index];
    chunk.is_changed = chunk.status.has_short_ids = true;
    add_transactions(chunk_index, chunk.status.missing & ~chunk.pool_misses, changes.matched);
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

  void decode_body(const StepInput& input, const PartialBlockChanges& changes) {
    if (!input.manifest_symbols.empty() || changes.fetched.count > 0) {
      stream_.required_count =
          count_required_symbols(input.layout.code, body_.get_list().size(), list_erased_ranges());
      stream_.is_decoder_prepared = false;
    }
    body_symbol_count_ += input.body_symbols.size();
    if (!input.decodes_body) return;
    stream_.is_decoder_prepared = true;
    if (body_symbol_count_ < stream_.required_count) return;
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
  /// Empty once pool_misses is set.
  GetMissingIndexes get_missing_indexes_;
  std::vector<Chunk> chunks_;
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
