#include "compact/pool_matcher.h"

#include <mutex>

#include "base/parallel.h"
#include "compact/check_code.h"
#include "compact/match_table.h"

namespace blockrelay {
namespace {

/// A task's temporary arrays stay in the L2 cache, and below the size at which glibc trims the
/// heap.
constexpr std::size_t kPoolEntriesPerTask = 4'096;
/// The probe of an entry takes as long as a sequential pass over this many bytes.
constexpr std::size_t kProbeCostBytes = 48;

struct ProbeTask {
  std::uint32_t segment_index, first_entry_index;
  std::span<const Hash> ids;
};

std::vector<ProbeTask> split_pool(const PoolSnapshot& pool) {
  std::vector<ProbeTask> tasks;
  for (std::uint32_t segment_index = 0; segment_index < pool.size(); ++segment_index) {
    const std::span<const Hash> ids = pool[segment_index].ids;
    for (std::uint32_t index = 0; index < ids.size(); index += kPoolEntriesPerTask) {
      tasks.push_back({segment_index, index,
                       ids.subspan(index, std::min(ids.size() - index, kPoolEntriesPerTask))});
    }
  }
  return tasks;
}

std::vector<std::uint64_t> compute_entry_short_ids(const ShortIdFormat format,
                                                   const PoolSegment& segment,
                                                   const ProbeTask& task) {
  if (!format.is_checked) return compute_short_ids(format, task.ids);
  std::vector<std::uint64_t> short_ids(task.ids.size());
  segment.visit_id_prefixes(task.first_entry_index, task.first_entry_index + task.ids.size(),
                            [format, output = short_ids.data()](std::uint64_t prefix) mutable {
                              *output++ = compute_checked_short_id(format, prefix);
                            });
  return short_ids;
}

/// Calls handle_ids with the first index and the IDs of each part, while they are in the cache.
MatchedTransactions load_in_parts(const PoolSnapshot& pool, std::span<const PoolMatch> matches,
                                  SharedArray<Hash> id_memory, const auto& handle_ids) {
  MatchedTransactions result(matches.size(), std::move(id_memory));
  const auto load_part = [&](std::size_t task_index) {
    const std::size_t begin = task_index * kPoolEntriesPerTask;
    const std::size_t end = std::min(matches.size(), begin + kPoolEntriesPerTask);
    for (std::size_t index = begin; index < end; ++index) {
      const PoolMatch later_match = matches[std::min(index + kLookupPrefetchDistance, end - 1)];
      if (later_match.is_found()) later_match.prefetch_entry(pool);
      prefetch_line(&matches[index], kScanPrefetchBytes);
      result.prefetch_slot(index);
      result.set_match(index, pool, matches[index]);
    }
    handle_ids(begin, {&result.ids[begin], end - begin});
  };
  run_in_parallel(divide_rounding_up(matches.size(), kPoolEntriesPerTask),
                  matches.size() * (kCacheLineBytes + sizeof(Hash)) / kOverlappedWorkDivisor,
                  load_part);
  return result;
}

}  // namespace

[[gnu::noinline]] void MatchCandidates::add_further_candidate(const PoolSnapshot& pool,
                                                              const ShortIdFormat& format,
                                                              std::uint32_t index,
                                                              PoolMatch candidate) {
  PoolMatch& match = matches[index];
  if (match.is_found()) {
    if (match.get_id(pool) == candidate.get_id(pool)) return;
    if (format.is_checked) alternatives.push_back({.ambiguity_id = index, .match = match});
    match = {PoolMatch::kAmbiguous, index};
  }
  if (format.is_checked) alternatives.push_back({.ambiguity_id = index, .match = candidate});
}

void MatchCandidates::sort_alternatives(const PoolSnapshot& pool, const BlockId& block_id) {
  std::vector<Hash> ids(alternatives.size());
  for (std::size_t index = 0; index < ids.size(); ++index)
    ids[index] = alternatives[index].match.get_id(pool);
  const std::vector<CheckValue> check_values = compute_check_values(block_id, ids);
  for (std::size_t index = 0; index < ids.size(); ++index)
    alternatives[index].check_value = check_values[index];
  std::ranges::sort(alternatives, {},
                    [](const auto& alternative) { return alternative.get_key(); });
  for (auto first = alternatives.begin(), other = first; other != alternatives.end(); ++other) {
    if (other->get_key() != first->get_key()) {
      first = other;
    } else if (first->match.is_found() && first->match.get_id(pool) != other->match.get_id(pool)) {
      first->match = {};
    }
  }
}

PoolMatch MatchCandidates::find_alternative(std::size_t transaction_index,
                                            std::uint16_t check_value) const {
  const std::uint64_t key =
      Alternative{matches[transaction_index].entry_index, check_value}.get_key();
  const auto found = std::ranges::lower_bound(
      alternatives, key, {}, [](const Alternative& alternative) { return alternative.get_key(); });
  return found != alternatives.end() && found->get_key() == key ? found->match : PoolMatch{};
}

MatchCandidates match_pool(const PoolSnapshot& pool, const ShortIdFormat& format,
                           std::span<const std::uint64_t> short_ids,
                           std::span<const std::uint32_t> lengths) {
  MatchCandidates result;
  result.matches.resize(short_ids.size());
  const std::vector<ProbeTask> tasks = split_pool(pool);
  if (tasks.empty()) return result;

  const std::unique_ptr<MatchTable> table = create_match_table(short_ids, lengths);
  std::mutex result_mutex;
  run_in_parallel(tasks.size(), count_entries(pool) * kProbeCostBytes, [&](std::size_t task_index) {
    const ProbeTask& task = tasks[task_index];
    const PoolSegment& segment = pool[task.segment_index];
    const std::vector<PoolHit> hits = table->find_hits(
        segment, task.first_entry_index, compute_entry_short_ids(format, segment, task));
    const std::lock_guard lock(result_mutex);
    for (std::size_t index = 0; index < hits.size(); ++index) {
      const PoolHit later_hit = hits[std::min(index + kLookupPrefetchDistance, hits.size() - 1)];
      __builtin_prefetch(&result.matches[later_hit.transaction_index]);
      const auto [transaction_index, entry_index] = hits[index];
      const PoolMatch candidate{task.segment_index, entry_index};
      if (result.matches[transaction_index].segment_index == PoolMatch::kAbsent) [[likely]] {
        result.matches[transaction_index] = candidate;
      } else {
        result.add_further_candidate(pool, format, transaction_index, candidate);
      }
    }
  });
  for (const auto& [index, earlier_index] : table->get_repetitions()) {
    result.matches[index] = result.matches[earlier_index];
  }
  result.sort_alternatives(pool, format.block_id);
  return result;
}

std::shared_ptr<const PoolSnapshot> select_matched_segments(const PoolSnapshot& pool,
                                                            std::span<const PoolMatch> matches) {
  // The last entry stands for the misses.
  std::vector<std::uint8_t> is_matched(pool.size() + 1);
  for (const PoolMatch& match : matches)
    is_matched[std::min<std::size_t>(match.segment_index, pool.size())] = true;
  auto segments = std::make_shared<PoolSnapshot>(pool.size());
  for (std::size_t index = 0; index < pool.size(); ++index) {
    if (is_matched[index]) (*segments)[index] = pool[index];
  }
  return segments;
}

MatchedTransactions load_matches(const PoolSnapshot& pool, std::span<const PoolMatch> matches,
                                 SharedArray<Hash> id_memory) {
  return load_in_parts(pool, matches, std::move(id_memory),
                       [](std::size_t, std::span<const Hash>) {});
}

LoadedCandidates load_candidates(const PoolSnapshot& pool, MatchCandidates candidates,
                                 const BlockId& block_id, SharedArray<Hash> id_memory) {
  std::vector<CheckValue> check_values(candidates.matches.size());
  MatchedTransactions transactions =
      load_in_parts(pool, candidates.matches, std::move(id_memory),
                    [&](std::size_t begin, std::span<const Hash> ids) {
                      std::ranges::copy(compute_check_values(block_id, ids), &check_values[begin]);
                    });
  return {std::move(candidates), std::move(transactions), std::move(check_values)};
}

}  // namespace blockrelay
