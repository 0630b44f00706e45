#include "testnet/simulator/modelled_matches.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "compact/check_code.h"

namespace blockrelay::testnet {
namespace {

/// Returns for each transaction of entry whether segment has it. All nodes share the result.
const std::vector<bool>& find_segment_overlap(const CatalogEntry& entry,
                                              const PoolSegment& segment) {
  const std::lock_guard lock(*entry.cache_mutex);
  const auto [overlap, is_new] = entry.segment_overlaps.try_emplace(
      {segment.ids.front(), segment.ids.back(), segment.ids.size()});
  if (is_new) {
    std::vector<std::uint64_t> prefixes(segment.ids.size());
    std::ranges::transform(segment.ids, prefixes.begin(), get_id_prefix);
    std::ranges::sort(prefixes);
    for (const Hash& id : entry.block->body.transaction_ids) {
      overlap->second.push_back(std::ranges::binary_search(prefixes, get_id_prefix(id)));
    }
  }
  return overlap->second;
}

}  // namespace

void remove_reused_transactions(const CatalogEntry& entry, const PoolSnapshot& known_transactions,
                                std::vector<std::uint32_t>& missing_indexes) {
  for (const PoolSegment& segment : known_transactions) {
    if (!segment.data || segment.ids.empty()) continue;
    const std::vector<bool>& overlap = find_segment_overlap(entry, segment);
    std::erase_if(missing_indexes, [&](std::uint32_t index) { return overlap[index]; });
  }
}

double compute_collision_probability(const CatalogEntry& entry, const ShortIdFormat& format,
                                     std::size_t pool_entry_count) {
  return -std::expm1(-entry.equal_length_probability * (pool_entry_count + 1.0) /
                     std::exp2(format.bit_count));
}

std::uint64_t derive_match_seed(const CatalogEntry& entry,
                                std::span<const std::uint32_t> missing_indexes) {
  return std::accumulate(missing_indexes.begin(), missing_indexes.end(),
                         get_id_prefix(entry.block->block_id));
}

bool draw_false_match(const CatalogEntry& entry, const ShortIdFormat& format,
                      std::size_t pool_entry_count,
                      std::span<const std::uint32_t> missing_indexes) {
  const double pass_probability = format.is_checked ? std::exp2(-8.0 * sizeof(CheckValue)) : 1;
  const double mean_count = missing_indexes.size() * pass_probability *
                            compute_collision_probability(entry, format, pool_entry_count);
  return Random(derive_match_seed(entry, missing_indexes)).draw_boolean(-std::expm1(-mean_count));
}

}  // namespace blockrelay::testnet
