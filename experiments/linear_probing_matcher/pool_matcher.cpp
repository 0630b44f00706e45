// The second implementation of src/compact/pool_matcher.cpp; see journal/block-cpu.md.
// To measure it, copy it over that file and run compact_bench.
#include "compact/pool_matcher.h"

#include "base/parallel.h"

namespace blockrelay {
namespace {

constexpr std::size_t kPoolEntriesPerTask = 8'192;
/// In table accesses; covers the latency of main memory.
constexpr std::size_t kSlotPrefetchDistance = 24;

struct PoolHit {
  std::uint32_t transaction_index, entry_index;
};

/// A linear-probing index of the block's transactions by short ID and length. Its 4-byte slots and
/// batched lookups avoid the cache misses of a general hash map; see journal/reconstruction.md.
class MatchTable {
 public:
  MatchTable(std::span<const std::uint64_t> short_ids, std::span<const std::uint32_t> lengths);

  /// Returns the hits of the entries from first_entry_index on, which have entry_short_ids.
  std::vector<PoolHit> find_hits(const PoolSegment& segment, std::uint32_t first_entry_index,
                                 std::span<const std::uint64_t> entry_short_ids) const;
  /// Pairs each transaction that is not in the table with the earlier one that represents it.
  const auto& get_repetitions() const { return repetitions_; }

 private:
  /// A slot is 0, or a nonzero tag from the hash above the transaction's index.
  static constexpr std::uint32_t kIndexMask = kMaxTransactionCount - 1;
  static_assert(std::has_single_bit(kMaxTransactionCount));

  /// For each key, calls visit_candidate(key_index, transaction_index) for every slot
  /// with the key's tag, then visit_end(key_index, slot_index, tag) for the first empty slot.
  void probe_slots(std::span<const std::uint64_t> short_ids, auto get_length, auto visit_candidate,
                   auto visit_end) const;
  bool has_key(std::size_t index, std::uint64_t short_id, std::size_t length) const {
    return short_ids_[index] == short_id && (lengths_.empty() || lengths_[index] == length);
  }

  std::span<const std::uint64_t> short_ids_;
  std::span<const std::uint32_t> lengths_;
  /// A producer can put any values in a manifest, so secret multipliers prevent hash flooding. No
  /// result depends on them.
  std::array<std::uint64_t, 3> multipliers_;
  std::vector<std::uint32_t> slots_;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> repetitions_;
};

void MatchTable::probe_slots(std::span<const std::uint64_t> short_ids, auto get_length,
                             auto visit_candidate, auto visit_end) const {
  const auto hash_key = [&](std::size_t index) {
    const std::uint64_t length = lengths_.empty() ? 0 : get_length(index);
    const std::uint64_t sum = short_ids[index] * multipliers_[0] + length * multipliers_[1];
    return (sum ^ sum >> 32) * multipliers_[2];
  };
  const auto find_first_slot = [&](std::uint64_t hash) {
    return (hash >> 32) * slots_.size() >> 32;
  };
  for (std::size_t index = 0; index < short_ids.size(); ++index) {
    const std::size_t later_index = std::min(index + kSlotPrefetchDistance, short_ids.size() - 1);
    __builtin_prefetch(&slots_[find_first_slot(hash_key(later_index))]);
    const std::uint64_t hash = hash_key(index);
    const std::uint32_t tag = (hash & ~kIndexMask) | (kIndexMask + 1);
    std::size_t slot_index = find_first_slot(hash);
    while (const std::uint32_t slot = slots_[slot_index]) {
      if ((slot & ~kIndexMask) == tag) visit_candidate(index, slot & kIndexMask);
      if (++slot_index == slots_.size()) slot_index = 0;
    }
    visit_end(index, slot_index, tag);
  }
}

MatchTable::MatchTable(std::span<const std::uint64_t> short_ids,
                       std::span<const std::uint32_t> lengths)
    : short_ids_(short_ids), lengths_(lengths), slots_(3 * short_ids.size() + 1) {
  fill_random_bytes({reinterpret_cast<std::uint8_t*>(multipliers_.data()), sizeof(multipliers_)});
  for (std::uint64_t& multiplier : multipliers_) multiplier |= 1;

  const auto get_length = [&](std::size_t index) { return lengths.empty() ? 0 : lengths[index]; };
  const auto detect_repetition = [&](std::size_t index, std::uint32_t earlier_index) {
    if (has_key(earlier_index, short_ids[index], get_length(index))) {
      repetitions_.emplace_back(index, earlier_index);
    }
  };
  const auto fill_slot = [&](std::size_t index, std::size_t slot_index, std::uint32_t tag) {
    if (repetitions_.empty() || repetitions_.back().first != index)
      slots_[slot_index] = tag | index;
  };
  probe_slots(short_ids, get_length, detect_repetition, fill_slot);
}

std::vector<PoolHit> MatchTable::find_hits(const PoolSegment& segment,
                                           std::uint32_t first_entry_index,
                                           std::span<const std::uint64_t> entry_short_ids) const {
  std::vector<PoolHit> hits;
  hits.reserve(entry_short_ids.size());
  const auto get_length = [&](std::size_t index) {
    return segment.get_transaction(first_entry_index + index).size();
  };
  const auto add_hit = [&](std::uint32_t index, std::uint32_t transaction_index) {
    __builtin_prefetch(&short_ids_[transaction_index]);
    if (!lengths_.empty()) __builtin_prefetch(&lengths_[transaction_index]);
    hits.push_back({transaction_index, first_entry_index + index});
  };
  probe_slots(entry_short_ids, get_length, add_hit, [](auto...) {});
  std::erase_if(hits, [&](const PoolHit& hit) {
    const std::size_t index = hit.entry_index - first_entry_index;
    return !has_key(hit.transaction_index, entry_short_ids[index], get_length(index));
  });
  return hits;
}

struct ProbeTask {
  std::uint32_t segment_index, first_entry_index;
  std::span<const Hash> ids;
  std::vector<PoolHit> hits;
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

  const MatchTable table(short_ids, lengths);
  std::size_t id_bytes = 0;
  for (const ProbeTask& task : tasks) id_bytes += task.ids.size_bytes();
  run_in_parallel(tasks.size(), id_bytes, [&](std::size_t task_index) {
    ProbeTask& task = tasks[task_index];
    task.hits = table.find_hits(pool[task.segment_index], task.first_entry_index,
                                compute_short_ids(format, task.ids));
  });

  for (const ProbeTask& task : tasks) {
    for (const PoolHit& hit : task.hits) {
      const PoolMatch candidate{task.segment_index, hit.entry_index};
      PoolMatch& match = matches[hit.transaction_index];
      if (match.segment_index == PoolMatch::kAbsent) {
        match = candidate;
      } else if (match.is_found() && match.get_id(pool) != candidate.get_id(pool)) {
        match.segment_index = PoolMatch::kAmbiguous;
      }
    }
  }
  for (const auto& [index, earlier_index] : table.get_repetitions()) {
    matches[index] = matches[earlier_index];
  }
  return matches;
}

}  // namespace blockrelay
