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
  for (std::size_t index = 0; index < short_ids.size(); ++index) {
    short_ids[index] =
        compute_checked_short_id(format, segment.get_entry_prefix(task.first_entry_index + index));
  }
  return short_ids;
}

std::vector<CheckValue> compute_hit_check_values(const ShortIdFormat& format,
                                                 const PoolSegment& segment,
                                                 std::span<const PoolHit> hits) {
  if (!format.is_checked) return {};
  std::vector<Hash> ids;
  ids.reserve(hits.size());
  for (const PoolHit& hit : hits) ids.push_back(segment.ids[hit.entry_index]);
  return compute_check_values(format.block_id, ids);
}

/// check_value is null unless the format is checked.
void add_candidate(MatchCandidates& result, const PoolSnapshot& pool, std::uint32_t index,
                   PoolMatch candidate, const CheckValue* check_value) {
  PoolMatch& match = result.matches[index];
  if (match.segment_index == PoolMatch::kAbsent) [[likely]] {
    match = candidate;
    if (check_value) result.check_values[index] = *check_value;
    return;
  }
  if (match.is_found()) {
    if (match.get_id(pool) == candidate.get_id(pool)) return;
    if (check_value) result.alternatives.push_back({index, result.check_values[index], match});
    match = {PoolMatch::kAmbiguous, index};
  }
  if (check_value) result.alternatives.push_back({index, *check_value, candidate});
}

/// Different transactions with equal keys remain ambiguous.
void sort_alternatives(std::span<MatchCandidates::Alternative> alternatives,
                       const PoolSnapshot& pool) {
  std::ranges::sort(alternatives, {}, &MatchCandidates::Alternative::get_key);
  for (auto first = alternatives.begin(), other = first; other != alternatives.end(); ++other) {
    if (other->get_key() != first->get_key()) {
      first = other;
    } else if (first->match.is_found() && first->match.get_id(pool) != other->match.get_id(pool)) {
      first->match = {};
    }
  }
}

}  // namespace

void MatchCandidates::resolve_ambiguity(std::size_t transaction_index, std::uint16_t check_value) {
  PoolMatch& match = matches[transaction_index];
  if (match.segment_index != PoolMatch::kAmbiguous) return;
  const std::pair key(match.entry_index, check_value);
  const auto found = std::ranges::lower_bound(alternatives, key, {}, &Alternative::get_key);
  if (found != alternatives.end() && found->get_key() == key) match = found->match;
}

MatchCandidates match_pool(const PoolSnapshot& pool, const ShortIdFormat& format,
                           std::span<const std::uint64_t> short_ids,
                           std::span<const std::uint32_t> lengths) {
  MatchCandidates result;
  result.matches.resize(short_ids.size());
  if (format.is_checked) result.check_values.resize(short_ids.size());
  const std::vector<ProbeTask> tasks = split_pool(pool);
  if (tasks.empty()) return result;

  const std::unique_ptr<MatchTable> table = create_match_table(short_ids, lengths);
  std::mutex result_mutex;
  run_in_parallel(tasks.size(), count_entries(pool) * sizeof(Hash), [&](std::size_t task_index) {
    const ProbeTask& task = tasks[task_index];
    const PoolSegment& segment = pool[task.segment_index];
    const std::vector<PoolHit> hits = table->find_hits(
        segment, task.first_entry_index, compute_entry_short_ids(format, segment, task));
    const std::vector<CheckValue> check_values = compute_hit_check_values(format, segment, hits);
    for (const PoolHit& hit : hits) {
      __builtin_prefetch(&result.matches[hit.transaction_index]);
      if (format.is_checked) __builtin_prefetch(&result.check_values[hit.transaction_index]);
    }
    const std::lock_guard lock(result_mutex);
    for (std::size_t index = 0; index < hits.size(); ++index) {
      add_candidate(result, pool, hits[index].transaction_index,
                    {task.segment_index, hits[index].entry_index},
                    format.is_checked ? &check_values[index] : nullptr);
    }
  });
  for (const auto& [index, earlier_index] : table->get_repetitions()) {
    result.matches[index] = result.matches[earlier_index];
  }
  sort_alternatives(result.alternatives, pool);
  return result;
}

}  // namespace blockrelay
