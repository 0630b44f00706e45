// The choice of when a download asks for short IDs, and when it matches them with the pool.
#pragma once

#include <boost/dynamic_bitset.hpp>

#include "compact/block_assembly.h"

namespace blockrelay {

using ChunkSet = boost::dynamic_bitset<>;

/// A pass requests the short IDs of a set of chunks, which wait for their match.
/// - A match hashes the whole pool, so replies are collected until they are worth it. Rationale:
///   the pool grows with a backlog, and the work per block must not.
/// - While much of the block is missing and the pool changes, one chunk is matched as a sample. If
///   the pool supplies it, another pass follows. Rationale: a ledger refills the pool after a
///   restart.
class MatchPlanner {
 public:
  /// assembly must outlive this object.
  explicit MatchPlanner(BlockAssembly& assembly) : assembly_(assembly) {}

  /// Precedes all other calls. Starts a pass over the whole block if is_matched, or else a sample.
  void start_fetch(TimePoint now, bool is_matched);
  /// The chunks whose short IDs have yet to arrive.
  const ChunkSet& get_needed_chunks() const { return needed_chunks_; }
  bool is_sampling() const { return confirming_count_.has_value(); }
  /// Returns true if the chunk's short IDs have arrived, and await their match.
  bool is_collected(std::size_t chunk_index) const { return collected_chunks_[chunk_index]; }
  /// Removes the chunk from the pass if status shows that a match would gain nothing.
  void update_chunk(std::size_t chunk_index, const ChunkStatus& status);
  void skip_chunk(std::size_t chunk_index) { needed_chunks_.reset(chunk_index); }
  void add_reply(TimePoint now, FetchedShortIds reply);

  /// Passes the collected replies to the assembly if they are due. Returns their chunks.
  std::vector<std::size_t> match_due_replies(TimePoint now);
  /// Call periodically. idle_chunks have missing transactions, of which none has been requested. A
  /// further sample is taken only if is_downloading.
  void plan_next_pass(TimePoint now, const ChunkSet& idle_chunks, bool is_downloading);

 private:
  void start_sample(TimePoint now, std::size_t chunk_index);

  BlockAssembly& assembly_;
  ChunkSet needed_chunks_, collected_chunks_;
  std::vector<FetchedShortIds> replies_;
  TimePoint first_reply_time_;
  TimePoint match_time_ = kDistantPast;
  /// The pool's size when the pass began.
  std::size_t pool_count_ = 0;
  /// The matches of this pass that a timeout has caused.
  unsigned timeout_count_ = 0;
  bool is_first_pass_ = true;
  /// Set while the latest pass is a sample: the matched_transaction_count that confirms it.
  std::optional<std::size_t> confirming_count_;
};

}  // namespace blockrelay
