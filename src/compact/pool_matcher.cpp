#include "compact/pool_matcher.h"

#include <mutex>

#include "base/parallel.h"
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

}  // namespace

RecycledVector<PoolMatch> match_pool(const PoolSnapshot& pool, const ShortIdFormat& format,
                                     std::span<const std::uint64_t> short_ids,
                                     std::span<const std::uint32_t> lengths) {
  RecycledVector<PoolMatch> matches(short_ids.size());
  std::vector<ProbeTask> tasks = split_pool(pool);
  if (tasks.empty()) return matches;

  const std::unique_ptr<MatchTable> table = create_match_table(short_ids, lengths);
  std::size_t id_bytes = 0;
  for (const ProbeTask& task : tasks) id_bytes += task.ids.size_bytes();
  std::mutex matches_mutex;
  run_in_parallel(tasks.size(), id_bytes, [&](std::size_t task_index) {
    const ProbeTask& task = tasks[task_index];
    const std::vector<PoolHit> hits = table->find_hits(
        pool[task.segment_index], task.first_entry_index, compute_short_ids(format, task.ids));
    for (const PoolHit& hit : hits) __builtin_prefetch(&matches[hit.transaction_index]);
    const std::lock_guard lock(matches_mutex);
    for (const PoolHit& hit : hits) {
      const PoolMatch candidate{task.segment_index, hit.entry_index};
      PoolMatch& match = matches[hit.transaction_index];
      if (match.segment_index == PoolMatch::kAbsent) {
        match = candidate;
      } else if (match.is_found() && match.get_id(pool) != candidate.get_id(pool)) {
        match.segment_index = PoolMatch::kAmbiguous;
      }
    }
  });
  for (const auto& [index, earlier_index] : table->get_repetitions()) {
    matches[index] = matches[earlier_index];
  }
  return matches;
}

}  // namespace blockrelay
