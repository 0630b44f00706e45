// The rejected first implementation of src/compact/match_table.cpp; see journal/reconstruction.md.
// To measure it, copy it over that file and run compact_bench.
#include "compact/match_table.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "compact/short_id.h"
#include "crypto/random.h"

namespace blockrelay {
namespace {

/// A producer can put any values in a manifest, so a secret seed prevents hash flooding. No result
/// depends on the seed. The table applies its own mixing function to this value.
struct SeededKeyHash {
  std::size_t operator()(std::uint64_t key) const { return std::rotl(key * seed, 32) * seed; }

  std::uint64_t seed = generate_random_integer() | 1;
};

/// Equal keys with equal lengths imply equal short IDs.
std::uint64_t make_match_key(std::uint64_t short_id, std::uint64_t length) {
  return short_id ^ std::rotl(length, kMaxShortIdBits);
}

class FlatMapTable final : public MatchTable {
 public:
  FlatMapTable(std::span<const std::uint64_t> short_ids, std::span<const std::uint32_t> lengths)
      : lengths_(lengths) {
    indexes_.reserve(short_ids.size());
    for (std::size_t index = 0; index < short_ids.size(); ++index) {
      const auto [entry, is_new] = indexes_.try_emplace(
          make_match_key(short_ids[index], lengths.empty() ? 0 : lengths[index]), index);
      if (!is_new && (lengths.empty() || lengths[index] == lengths[entry->second])) {
        repetitions_.emplace_back(index, entry->second);
      }
    }
  }

  std::vector<PoolHit> find_hits(const PoolSegment& segment, std::uint32_t first_entry_index,
                                 std::span<const std::uint64_t> entry_short_ids) const override {
    std::vector<PoolHit> hits;
    hits.reserve(entry_short_ids.size());
    std::uint32_t entry_index = first_entry_index;
    for (const std::uint64_t short_id : entry_short_ids) {
      const std::size_t length = lengths_.empty() ? 0 : segment.get_transaction(entry_index).size();
      const auto entry = indexes_.find(make_match_key(short_id, length));
      if (entry != indexes_.end() && (lengths_.empty() || lengths_[entry->second] == length)) {
        hits.push_back({entry->second, entry_index});
      }
      ++entry_index;
    }
    return hits;
  }

  const Repetitions& get_repetitions() const override { return repetitions_; }

 private:
  std::span<const std::uint32_t> lengths_;
  /// Maps a short ID and length to the first transaction of the block that has them.
  boost::unordered_flat_map<std::uint64_t, std::uint32_t, SeededKeyHash> indexes_;
  Repetitions repetitions_;
};

}  // namespace

std::unique_ptr<MatchTable> create_match_table(std::span<const std::uint64_t> short_ids,
                                               std::span<const std::uint32_t> lengths) {
  return std::make_unique<FlatMapTable>(short_ids, lengths);
}

}  // namespace blockrelay
