// All chunks of a block under reconstruction.
#pragma once

#include "compact/manifest.h"
#include "compact/partial_chunk.h"

namespace blockrelay {

struct FetchedTransactions {
  std::size_t chunk_index;
  SourceId source_id;
  ChunkContents contents;
};

/// What has happened since the last take_changes.
struct PartialBlockChanges {
  std::vector<std::pair<std::uint32_t, ChunkSnapshot>> chunks;
  /// Set if a manifest has supplied them.
  std::vector<Hash> chunk_roots;
  ChunkVerificationResult verification;
  TransactionTotal matched, fetched;
};

/// Collects transactions and verifies the chunks that they complete. Within one job, every addition
/// must precede every function that can remove published transactions (see PartialChunk).
/// Thread safety: one job at a time.
class PartialBlock {
 public:
  explicit PartialBlock(const SignedHeader& signed_header);

  const SignedHeader& get_header() const { return signed_header_; }
  std::span<const PartialChunk> get_chunks() const { return chunks_; }
  const std::vector<Hash>& get_chunk_roots() const { return chunk_roots_; }
  /// Null until add_manifest.
  const Manifest* get_manifest() const { return manifest_ ? &*manifest_ : nullptr; }
  /// Returns the block indexes of the missing transactions, in ascending order.
  std::vector<std::uint32_t> list_missing_transactions() const;
  /// Returns the entry of get_matched_pool that has supplied a present transaction, if it is known.
  PoolMatch find_match(std::size_t index) const {
    const ChunkMask& mask = chunks_[index / kChunkTransactionCount].get_matched_mask();
    return !matches_.empty() && mask[index % kChunkTransactionCount] ? matches_[index]
                                                                     : PoolMatch{};
  }
  const PoolSnapshot& get_matched_pool() const { return *matched_pool_; }

  /// chunk_roots come from read_chunk_roots, which has verified them.
  void add_chunk_roots(std::vector<Hash> chunk_roots) { chunk_roots_ = std::move(chunk_roots); }
  void add_manifest(Manifest manifest);
  /// matches and transactions have one entry for each transaction of the block.
  void add_block_matches(const PoolSnapshot& pool, RecycledVector<PoolMatch> matches,
                         MatchedTransactions transactions);
  void add_short_ids(std::span<const FetchedShortIds> replies,
                     const std::shared_ptr<const PoolSnapshot>& pool);
  void add_reply(const FetchedTransactions& reply);
  /// Adds every missing transaction from body, and keeps those whose chunk then matches its root.
  /// Returns whether all were kept.
  bool add_decoded_transactions(const std::shared_ptr<const BlockBody>& body);

  /// Hashes the subtrees that are already complete, which shortens the later verification.
  void precompute_trees();
  /// Verifies or empties each complete chunk. Returns false if any chunk was emptied.
  bool verify_complete_chunks();
  void remove_transaction(std::size_t transaction_index);

  PartialBlockChanges take_changes();
  /// Returns the transaction IDs, usually without a copy. Every chunk is verified.
  SharedArray<Hash> share_ids() const;

 private:
  /// Does nothing if the chunk has slots.
  void allocate_slots(std::size_t chunk_index);
  void attach_next_slots(std::size_t chunk_index);
  /// matches covers the transactions of the distinct chunk_indexes, in that order.
  void add_matches(std::span<const std::size_t> chunk_indexes,
                   const std::shared_ptr<const PoolSnapshot>& pool,
                   const MatchedTransactions& matches);
  bool exceeds_memory_limit(const FetchedTransactions& reply) const;
  std::vector<std::size_t> select_unverified_chunks(bool is_complete) const;
  /// In parallel: fills the chunks from decoded_body if it is set, updates the trees and verifies
  /// complete chunks. Returns whether all of chunk_indexes are verified.
  bool hash_chunks(std::span<const std::size_t> chunk_indexes,
                   const std::shared_ptr<const BlockBody>& decoded_body);
  void fill_chunks(std::span<const std::size_t> chunk_indexes,
                   const std::shared_ptr<const BlockBody>& decoded_body);

  SignedHeader signed_header_;
  std::vector<PartialChunk> chunks_;
  /// The latest buffer of slots, the number of its used ones, and the number in all buffers. A slot
  /// serves one chunk.
  std::shared_ptr<MatchedTransactions> slot_buffer_;
  std::size_t used_slot_count_ = 0, slot_count_ = 0;
  /// slot_buffer_ is the result of the match, so it has all chunks in their order.
  bool has_contiguous_slots_ = false;
  std::vector<Hash> chunk_roots_;
  std::optional<Manifest> manifest_;
  /// The manifest's matches. Empty if fetched short IDs may have supplied other entries.
  RecycledVector<PoolMatch> matches_;
  std::shared_ptr<const PoolSnapshot> matched_pool_ = std::make_shared<PoolSnapshot>();
  std::vector<bool> is_chunk_changed_;
  /// Chunks for which a reply was refused by exceeds_memory_limit.
  std::vector<std::size_t> overflowed_chunks_;
  PartialBlockChanges changes_;
};

}  // namespace blockrelay
