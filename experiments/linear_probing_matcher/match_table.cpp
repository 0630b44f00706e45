// The second implementation of src/compact/match_table.cpp; see journal/block-cpu.md.
// To measure it, copy it over that file and run compact_bench.
#include "compact/match_table.h"

#include "crypto/random.h"

namespace blockrelay {
namespace {

/// In table accesses; covers the latency of main memory.
constexpr std::size_t kSlotPrefetchDistance = 24;

/// A linear-probing index of the block's transactions by short ID and length. Its 4-byte slots and
/// batched lookups avoid the cache misses of a general hash map; see journal/reconstruction.md.
class LinearProbingTable final : public MatchTable {
 public:
  LinearProbingTable(std::span<const std::uint64_t> short_ids,
                     std::span<const std::uint32_t> lengths);

  std::vector<PoolHit> find_hits(const PoolSegment& segment, std::uint32_t first_entry_index,
                                 std::span<const std::uint64_t> entry_short_ids) const override;
  const Repetitions& get_repetitions() const override { return repetitions_; }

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
  Repetitions repetitions_;
};

void LinearProbingTable::probe_slots(std::span<const std::uint64_t> short_ids, auto get_length,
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

LinearProbingTable::LinearProbingTable(std::span<const std::uint64_t> short_ids,
                                       std::span<const std::uint32_t> lengths)
    : short_ids_(short_ids), lengths_(lengths), slots_(3 * short_ids.size() + 1) {
  for (std::uint64_t& multiplier : multipliers_) multiplier = generate_random_integer() | 1;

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

std::vector<PoolHit> LinearProbingTable::find_hits(
    const PoolSegment& segment, std::uint32_t first_entry_index,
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

}  // namespace

std::unique_ptr<MatchTable> create_match_table(std::span<const std::uint64_t> short_ids,
                                               std::span<const std::uint32_t> lengths) {
  return std::make_unique<LinearProbingTable>(short_ids, lengths);
}

}  // namespace blockrelay
