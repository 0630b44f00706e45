// The lookup of a block's short IDs among the known transactions.
#pragma once

#include "compact/short_id.h"
#include "pool/pool_snapshot.h"

namespace blockrelay {

/// An entry of a PoolSnapshot, or a miss.
struct PoolMatch {
  static constexpr std::uint32_t kAbsent = UINT32_MAX;
  /// Two different transactions match. Without check values, that is a miss.
  static constexpr std::uint32_t kAmbiguous = UINT32_MAX - 1;

  std::uint32_t segment_index = kAbsent;
  std::uint32_t entry_index = 0;

  bool is_found() const { return segment_index < kAmbiguous; }
  const Hash& get_id(const PoolSnapshot& pool) const {
    return pool[segment_index].ids[entry_index];
  }
  ByteSpan get_transaction(const PoolSnapshot& pool) const {
    return pool[segment_index].get_transaction(entry_index);
  }
  /// Block order is unrelated to pool order, so each access would otherwise wait for main memory.
  [[gnu::always_inline]] void prefetch_entry(const PoolSnapshot& pool) const {
    __builtin_prefetch(&get_id(pool));
    __builtin_prefetch(pool[segment_index].boundaries + entry_index);
    __builtin_prefetch(pool[segment_index].boundaries + entry_index + 1);
  }
};

struct MatchCandidates {
  /// One of the different transactions that match a short ID.
  struct Alternative {
    /// Equals the entry_index of each ambiguous match for that short ID.
    std::uint32_t ambiguity_id;
    std::uint16_t check_value;
    PoolMatch match;

    std::uint64_t get_key() const { return std::uint64_t{ambiguity_id} << 16 | check_value; }
  };

  RecycledVector<PoolMatch> matches;
  /// Sorted by key. Empty unless the format is checked.
  std::vector<Alternative> alternatives;

  /// Returns the alternative with check_value of an ambiguous match, or a miss.
  PoolMatch find_alternative(std::size_t transaction_index, std::uint16_t check_value) const;
  /// The transaction at index already has a candidate.
  void add_further_candidate(const PoolSnapshot& pool, const ShortIdFormat& format,
                             std::uint32_t index, PoolMatch candidate);
  /// Also sets the check values. Different transactions with equal keys remain ambiguous.
  void sort_alternatives(const PoolSnapshot& pool, const BlockId& block_id);
};

/// The pool's entries for a sequence of matches. A miss has an empty transaction and a zero ID.
struct MatchedTransactions {
  UninitializedVector<ByteSpan> transactions;
  SharedArray<Hash> ids;

  /// id_memory is used if it has count elements.
  explicit MatchedTransactions(std::size_t count = 0, SharedArray<Hash> id_memory = {})
      : transactions(count), ids(std::move(id_memory)) {
    ids.resize(count);
  }

  /// For a pass in ascending order.
  [[gnu::always_inline]] void prefetch_slot(std::size_t index) const {
    prefetch_line(&ids[index], kScanPrefetchBytes);
    prefetch_line(&transactions[index], kScanPrefetchBytes);
  }
  void set_match(std::size_t index, const PoolSnapshot& pool, PoolMatch match) {
    if (match.is_found()) {
      transactions[index] = match.get_transaction(pool);
      ids[index] = match.get_id(pool);
    } else {
      transactions[index] = {};
      ids[index] = {};
    }
  }
};

/// The input of a MatchChecker.
struct LoadedCandidates {
  MatchCandidates candidates;
  MatchedTransactions transactions;
  /// Those of transactions.ids.
  std::vector<std::uint16_t> check_values;
};

/// Returns for each short ID the transaction of pool that has it. lengths is either empty, or has
/// the length that each match must also have. Short IDs may repeat, and so may the pool's IDs.
/// Complexity: linear in both inputs, on several cores.
MatchCandidates match_pool(const PoolSnapshot& pool, const ShortIdFormat& format,
                           std::span<const std::uint64_t> short_ids,
                           std::span<const std::uint32_t> lengths = {});

/// Returns pool with only the segments that own matches; the others are empty. A block that
/// retained all of pool would keep the transactions of other blocks in memory after their removal.
std::shared_ptr<const PoolSnapshot> select_matched_segments(const PoolSnapshot& pool,
                                                            std::span<const PoolMatch> matches);

// These pass id_memory to the MatchedTransactions.
MatchedTransactions load_matches(const PoolSnapshot& pool, std::span<const PoolMatch> matches,
                                 SharedArray<Hash> id_memory = {});
LoadedCandidates load_candidates(const PoolSnapshot& pool, MatchCandidates candidates,
                                 const BlockId& block_id, SharedArray<Hash> id_memory = {});

}  // namespace blockrelay
