// One chunk under reconstruction: its transactions, their origins and its verification.
#pragma once

#include "compact/block_assembly.h"
#include "compact/chunk_tree.h"
#include "compact/pool_matcher.h"

namespace blockrelay {

/// The memory of a PartialChunk, with one entry for each transaction. Its initial bytes are
/// arbitrary.
struct ChunkSlots {
  std::shared_ptr<const void> owner;
  ByteSpan* transactions = nullptr;
  Hash* ids = nullptr;
};

/// The state of a PartialChunk after a job, which the event loop reads during the next job.
struct ChunkSnapshot {
  ChunkStatus status;
  std::shared_ptr<const void> owner;
  /// Only the entries outside status.missing may be accessed.
  std::span<const ByteSpan> transactions;
  std::span<const Hash> ids;

  ChunkContents get_contents() const;
};

struct TransactionTotal {
  std::size_t count = 0;
  std::size_t bytes = 0;

  void operator+=(const TransactionTotal& other) {
    count += other.count;
    bytes += other.bytes;
  }
};

/// What the verification of chunks has proved.
struct ChunkVerificationResult {
  std::vector<SourceId> faulty_sources;
  std::size_t false_match_count = 0;
};

/// References transactions where they are: in the pool, in a reply or in the decoded list.
/// A snapshot reads the slots concurrently, so a job must not add to a chunk after removing from
/// it.
class PartialChunk {
 public:
  explicit PartialChunk(std::size_t transaction_count);

  /// Must precede every addition, and get_snapshot.
  void attach_slots(ChunkSlots slots);
  bool has_slots() const { return slots_.owner != nullptr; }

  std::size_t get_transaction_count() const { return transaction_count_; }
  const ChunkMask& get_present_mask() const { return present_; }
  ChunkMask get_missing_mask() const { return full_mask_ & ~present_; }
  /// Returns the transactions that are present because of a short ID.
  const ChunkMask& get_matched_mask() const { return matched_; }
  const ByteSpan& get_transaction(std::size_t index) const { return slots_.transactions[index]; }
  const Hash& get_id(std::size_t index) const { return slots_.ids[index]; }
  std::size_t get_present_bytes() const { return present_bytes_; }
  bool is_verified() const { return is_verified_; }
  ChunkSnapshot get_snapshot() const;

  // The add functions skip present transactions, and return the total of the others.
  /// transactions and ids are this chunk's part of a MatchedTransactions, and may be its slots.
  TransactionTotal add_matches(const std::shared_ptr<const PoolSnapshot>& pool,
                               const ByteSpan* transactions, const Hash* ids);
  TransactionTotal add_reply(SourceId source_id, const ChunkContents& contents);
  /// Precedes add_decoded, whose transactions decoded_owner owns, and update_chunk_trees. They then
  /// do not allocate, so parallel tasks do not contend for the heap's lock.
  void prepare_hashing(std::shared_ptr<const void> decoded_owner);
  /// transactions and ids have one entry for each missing transaction.
  void add_decoded(std::span<const ByteSpan> transactions, std::span<const Hash> ids);

  /// Returns the tree for update_chunk_trees.
  ChunkTree& get_tree();
  /// On failure, removes the decoded transactions if there are any, and otherwise all of them.
  /// Follows update_chunk_trees.
  void verify_root(const Hash& expected_root, ChunkVerificationResult& verification);

  /// Remembers the removed IDs, so that verify_root can identify the wrong ones later.
  void remove_transactions(ChunkMask mask);
  /// Removes everything, and accepts only whole chunks from now on, so that a further failure
  /// identifies its source.
  void require_single_source();

 private:
  struct Reply {
    SourceId source_id;
    ChunkMask mask;
  };
  struct RemovedTransaction {
    /// Absent for a match.
    std::optional<SourceId> source_id;
    std::size_t index;
    Hash id;
  };

  TransactionTotal set_slots(const ChunkMask& mask, std::span<const ByteSpan> transactions,
                             std::span<const Hash> ids);
  /// The slots of mask have been filled with transactions of byte_count bytes in total.
  TransactionTotal mark_present(const ChunkMask& mask, std::size_t byte_count);
  void retain_memory(std::shared_ptr<const void> owner);

  ChunkSlots slots_;
  ChunkTree tree_;
  /// An immutable list of the owners of slots_ and of every referenced transaction.
  std::shared_ptr<const void> owners_;
  std::size_t transaction_count_;
  std::size_t present_bytes_ = 0;
  ChunkMask full_mask_, present_, matched_, decoded_;
  std::vector<Reply> replies_;
  std::vector<RemovedTransaction> removed_transactions_;
  bool is_verified_ = false;
  bool has_short_ids_ = false;
  bool needs_single_source_ = false;
};

}  // namespace blockrelay
