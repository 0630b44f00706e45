#include "fetch/match_planner.h"

#include <utility>

#include "block/merkle.h"

namespace blockrelay {
namespace {

/// A smaller block arrives sooner in full than after a round trip for its short IDs.
constexpr std::size_t kMinShortIdListBytes = 128 << 10;
/// Replies are matched at once if the pool has at most this many entries for each short ID. A lower
/// value saves hashing, and requests the first misses later.
constexpr std::size_t kMaxPoolEntriesPerShortId = 8;
/// Fewer replies wait this long for a slow peer. Each timeout of a pass doubles the next one.
constexpr Duration kCollectionTimeout = 100ms;
constexpr unsigned kMaxCollectionBackoff = 5;
/// The time between samples. A large pool extends it, so that hashing takes about a tenth of a
/// core.
constexpr Duration kMinSampleInterval = 200ms;
constexpr Duration kSampleIntervalPerPoolEntry = 50ns;
/// A sampled chunk lacks at least this many transactions, and half as many matches start a pass.
/// Short IDs then cost less than a quarter of the bytes that they save, for nominal transactions.
constexpr std::size_t kMinSampleMissCount = kChunkTransactionCount / 4;

}  // namespace

void MatchPlanner::start_fetch(TimePoint now, bool is_matched) {
  const Header& header = assembly_.get_header().header;
  needed_chunks_.resize(get_chunk_count(header.transaction_count));
  collected_chunks_.resize(needed_chunks_.size());
  if (!is_matched) return start_sample(now, /*chunk_index=*/0);
  if (header.get_list_bytes() < kMinShortIdListBytes) return;
  pool_count_ = assembly_.count_known_transactions();
  if (pool_count_ > 0) needed_chunks_.set();
}

void MatchPlanner::update_chunk(std::size_t chunk_index, const ChunkStatus& status) {
  // A manifest may have supplied the short IDs of the first pass.
  if (status.missing.none() || status.needs_single_source ||
      (is_first_pass_ && status.has_short_ids))
    skip_chunk(chunk_index);
}

void MatchPlanner::add_reply(TimePoint now, FetchedShortIds reply) {
  if (!needed_chunks_.test_set(reply.chunk_index, false)) return;
  if (replies_.empty()) first_reply_time_ = now;
  collected_chunks_.set(reply.chunk_index);
  replies_.push_back(std::move(reply));
}

std::vector<std::size_t> MatchPlanner::match_due_replies(TimePoint now) {
  if (replies_.empty()) return {};
  if (needed_chunks_.any() &&
      kMaxPoolEntriesPerShortId * kChunkTransactionCount * replies_.size() < pool_count_) {
    if (now < first_reply_time_ + kCollectionTimeout * (1 << timeout_count_)) return {};
    timeout_count_ = std::min(timeout_count_ + 1, kMaxCollectionBackoff);
  }
  std::vector<std::size_t> chunk_indexes;
  chunk_indexes.reserve(replies_.size());
  for (const FetchedShortIds& reply : replies_) chunk_indexes.push_back(reply.chunk_index);
  collected_chunks_.reset();
  match_time_ = now;
  assembly_.add_short_ids(now, std::exchange(replies_, {}));
  return chunk_indexes;
}

void MatchPlanner::plan_next_pass(TimePoint now, const ChunkSet& idle_chunks, bool is_downloading) {
  if (needed_chunks_.any() || !replies_.empty() || idle_chunks.none()) return;
  const std::size_t matched_count = assembly_.get_statistics().matched_transaction_count;
  if (confirming_count_ && matched_count >= *confirming_count_) {
    confirming_count_.reset();
    needed_chunks_ = idle_chunks;
    timeout_count_ = 0;
    return;
  }
  const Duration interval =
      std::max<Duration>(kMinSampleInterval, pool_count_ * kSampleIntervalPerPoolEntry);
  if (is_downloading && now >= match_time_ + interval) start_sample(now, idle_chunks.find_first());
}

void MatchPlanner::start_sample(TimePoint now, std::size_t chunk_index) {
  match_time_ = now;
  const std::size_t list_bytes = assembly_.get_header().header.get_list_bytes();
  if (list_bytes < kMinShortIdListBytes ||
      assembly_.get_chunk_status(chunk_index).missing.count() < kMinSampleMissCount)
    return;
  const std::size_t pool_count = assembly_.count_known_transactions();
  // Hashing a pool entry takes about as long as receiving a byte at 1 Gbit/s.
  if (std::exchange(pool_count_, pool_count) == pool_count || pool_count == 0 ||
      pool_count > list_bytes)
    return;
  is_first_pass_ = false;
  confirming_count_ =
      assembly_.get_statistics().matched_transaction_count + kMinSampleMissCount / 2;
  needed_chunks_.set(chunk_index);
}

}  // namespace blockrelay
