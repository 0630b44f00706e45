#include "compact/short_id_index.h"

#include <numeric>

namespace blockrelay {
namespace {

constexpr std::size_t kLocatorStride = 1'024;
/// The temporary arrays of a batch stay in the L2 cache.
constexpr std::size_t kLookupBatchCount = 4'096;
/// A key of more entries counts as a miss. Rationale: a faulty producer could otherwise make each
/// transaction of a manifest a candidate for a large share of the pool.
constexpr std::size_t kMaxRepetitionCount = 8;

}  // namespace

ShortIdIndex::ShortIdIndex(std::shared_ptr<const PoolSnapshot> pool, const ShortIdFormat& format)
    : pool_(std::move(pool)), bit_count_(format.bit_count), is_repeated_(count_entries(*pool_)) {
  UninitializedVector<std::uint64_t> keys(is_repeated_.size());
  for (const PoolSegment& segment : *pool_) {
    segment.visit_id_prefixes(0, segment.ids.size(),
                              [format, &segment, output = keys.data() + first_numbers_.back(),
                               index = std::size_t{0}](std::uint64_t prefix) mutable {
                                output[index] =
                                    MatchTable::make_key(compute_checked_short_id(format, prefix),
                                                         segment.get_transaction(index).size());
                                ++index;
                              });
    const std::size_t end_number = first_numbers_.back() + segment.ids.size();
    segment_indexes_.resize(divide_rounding_up(end_number, kLocatorStride),
                            first_numbers_.size() - 1);
    first_numbers_.push_back(end_number);
  }
  table_ = create_match_table(std::move(keys));
  repetitions_ = table_->get_repetitions();
  std::ranges::stable_sort(repetitions_, {}, &MatchTable::Repetitions::value_type::second);
  for (const auto& [number, first_number] : repetitions_) is_repeated_[first_number] = true;
}

PoolMatch ShortIdIndex::locate_entry(std::uint32_t entry_number) const {
  std::uint32_t segment_index = segment_indexes_[entry_number / kLocatorStride];
  while (first_numbers_[segment_index + 1] <= entry_number) ++segment_index;
  return {segment_index, entry_number - first_numbers_[segment_index]};
}

MatchCandidates ShortIdIndex::match_manifest(const ShortIdFormat& format,
                                             std::span<const std::uint64_t> short_ids,
                                             std::span<const std::uint32_t> lengths) const {
  MatchCandidates result;
  result.matches.resize(short_ids.size());
  UninitializedVector<std::uint32_t> boundaries(lengths.size() + 1);
  boundaries[0] = 0;
  std::partial_sum(lengths.begin(), lengths.end(), boundaries.begin() + 1);
  for (std::size_t begin = 0; begin < short_ids.size(); begin += kLookupBatchCount) {
    const std::size_t count = std::min(kLookupBatchCount, short_ids.size() - begin);
    // The table has the pool's entries, so the fields of a hit have each other's meaning.
    for (const auto [entry_number, index] : table_->find_hits(
             {.boundaries = boundaries.data()}, begin, short_ids.subspan(begin, count))) {
      result.matches[index] = locate_entry(entry_number);
      if (!is_repeated_[entry_number]) [[likely]]
        continue;
      const auto representative = &MatchTable::Repetitions::value_type::second;
      const std::span others(
          std::ranges::lower_bound(repetitions_, entry_number, {}, representative),
          std::ranges::upper_bound(repetitions_, entry_number, {}, representative));
      if (others.size() > kMaxRepetitionCount) {
        result.matches[index] = {};
        continue;
      }
      for (const auto& [number, first_number] : others) {
        result.add_further_candidate(*pool_, format, index, locate_entry(number));
      }
    }
  }
  result.sort_alternatives(*pool_, format.block_id);
  return result;
}

}  // namespace blockrelay
