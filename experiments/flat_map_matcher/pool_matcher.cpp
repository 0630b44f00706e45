// The rejected first implementation of src/compact/pool_matcher.cpp; see journal/reconstruction.md.
// To measure it, copy it over that file and run compact_bench.
#include "compact/pool_matcher.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "base/parallel.h"

namespace blockrelay {
namespace {

constexpr std::size_t kPoolEntriesPerTask = 8'192;

/// A producer can put any values in a manifest, so a secret seed prevents hash flooding. No result
/// depends on the seed. The table applies its own mixing function to this value.
struct SeededKeyHash {
  static std::uint64_t generate_odd_seed() {
    std::array<std::uint8_t, sizeof(std::uint64_t)> bytes;
    fill_random_bytes(bytes);
    return std::bit_cast<std::uint64_t>(bytes) | 1;
  }
  std::size_t operator()(std::uint64_t key) const { return std::rotl(key * seed, 32) * seed; }

  std::uint64_t seed = generate_odd_seed();
};

/// Maps a short ID and length to the first transaction of the block that has them.
using MatchTable = boost::unordered_flat_map<std::uint64_t, std::uint32_t, SeededKeyHash>;

/// Equal keys with equal lengths imply equal short IDs.
std::uint64_t make_match_key(std::uint64_t short_id, std::uint64_t length) {
  return short_id ^ std::rotl(length, kMaxShortIdBits);
}

struct ProbeTask {
  struct Hit {
    std::uint32_t transaction_index, entry_index;
  };
  std::uint32_t segment_index, first_entry_index;
  std::vector<Hit> hits;
};

void probe_table(const MatchTable& table, const PoolSegment& segment, const ShortIdFormat& format,
                 std::span<const std::uint32_t> lengths, ProbeTask& task) {
  const auto ids = segment.ids.subspan(task.first_entry_index);
  const auto short_ids =
      compute_short_ids(format, ids.first(std::min(ids.size(), kPoolEntriesPerTask)));
  task.hits.reserve(short_ids.size());
  std::uint32_t entry_index = task.first_entry_index;
  for (const std::uint64_t short_id : short_ids) {
    const std::size_t length = lengths.empty() ? 0 : segment.get_transaction(entry_index).size();
    const auto entry = table.find(make_match_key(short_id, length));
    if (entry != table.end() && (lengths.empty() || lengths[entry->second] == length)) {
      task.hits.push_back({entry->second, entry_index});
    }
    ++entry_index;
  }
}

std::vector<ProbeTask> split_pool(const PoolSnapshot& pool) {
  std::vector<ProbeTask> tasks;
  for (std::uint32_t segment_index = 0; segment_index < pool.size(); ++segment_index) {
    const std::size_t entry_count = pool[segment_index].ids.size();
    for (std::size_t index = 0; index < entry_count; index += kPoolEntriesPerTask) {
      tasks.push_back({segment_index, static_cast<std::uint32_t>(index)});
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

  MatchTable table;
  table.reserve(short_ids.size());
  std::vector<std::pair<std::uint32_t, std::uint32_t>> repetitions;
  for (std::size_t index = 0; index < short_ids.size(); ++index) {
    const auto [entry, is_new] = table.try_emplace(
        make_match_key(short_ids[index], lengths.empty() ? 0 : lengths[index]), index);
    if (!is_new && (lengths.empty() || lengths[index] == lengths[entry->second])) {
      repetitions.emplace_back(index, entry->second);
    }
  }

  std::size_t id_bytes = 0;
  for (const PoolSegment& segment : pool) id_bytes += segment.ids.size_bytes();
  run_in_parallel(tasks.size(), id_bytes, [&](std::size_t task_index) {
    probe_table(table, pool[tasks[task_index].segment_index], format, lengths, tasks[task_index]);
  });

  for (const ProbeTask& task : tasks) {
    for (const ProbeTask::Hit& hit : task.hits) {
      const PoolMatch candidate{task.segment_index, hit.entry_index};
      PoolMatch& match = matches[hit.transaction_index];
      if (match.segment_index == PoolMatch::kAbsent) {
        match = candidate;
      } else if (match.is_found() && match.get_id(pool) != candidate.get_id(pool)) {
        match.segment_index = PoolMatch::kAmbiguous;
      }
    }
  }
  for (const auto& [index, first_index] : repetitions) matches[index] = matches[first_index];
  return matches;
}

}  // namespace blockrelay
