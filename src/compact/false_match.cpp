#include "compact/false_match.h"

#include <numeric>

#include "block/merkle.h"

namespace blockrelay {
namespace {

/// The code does not spread the error of one byte beyond its aligned group of this size.
constexpr std::size_t kErrorColumnBytes = 8;
/// The first and last column of two transactions may be equal, for example in a version field.
constexpr std::size_t kMaxColumnDistance = 2;
/// Each candidate is one more erasure in its columns; beyond this count, a fetch is faster.
constexpr std::size_t kMaxCandidateCount = 256;

/// List offsets that are equal modulo the result belong to one codeword.
std::size_t get_period_bytes(const BlockBody& body) {
  return get_segment_count(body.get_list().size()) * kSymbolBytes;
}

/// Returns for each column the number of corrupt columns before it, followed by their total.
std::vector<std::size_t> count_corrupt_columns(const Manifest& manifest, const BlockBody& body,
                                               std::span<const std::uint32_t> decoded_indexes) {
  const std::size_t period_bytes = get_period_bytes(body);
  std::vector<ByteSpan> transactions;
  for (const std::uint32_t index : decoded_indexes) {
    transactions.push_back(body.get_transaction(index));
  }
  std::vector<Hash> ids(transactions.size());
  compute_transaction_ids(transactions, ids);
  const std::vector<std::uint64_t> short_ids = compute_short_ids(manifest.format, ids);

  enum class ByteState : std::uint8_t { kUnknown, kSuspect, kCorrect };
  std::vector<ByteState> states(period_bytes);
  auto short_id = short_ids.begin();
  for (const std::uint32_t index : decoded_indexes) {
    const auto state =
        *short_id++ == manifest.short_ids[index] ? ByteState::kCorrect : ByteState::kSuspect;
    std::size_t offset = (body.offsets[index] + kLengthPrefixBytes) % period_bytes;
    for (auto count = std::min(period_bytes, body.get_transaction(index).size()); count > 0;
         --count) {
      states[offset] = std::max(states[offset], state);
      if (++offset == period_bytes) offset = 0;
    }
  }
  std::vector<std::size_t> counts(period_bytes / kErrorColumnBytes + 1);
  for (std::size_t offset = 0; offset < period_bytes; ++offset) {
    if (states[offset] == ByteState::kSuspect) counts[offset / kErrorColumnBytes + 1] = 1;
  }
  std::partial_sum(counts.begin(), counts.end(), counts.begin());
  return counts;
}

/// Returns the number of columns that are either corrupt or occupied by the transaction, not both.
std::size_t get_column_distance(std::span<const std::size_t> corrupt_counts, const BlockBody& body,
                                std::size_t index) {
  const std::size_t column_count = corrupt_counts.size() - 1;
  const std::size_t begin = (body.offsets[index] + kLengthPrefixBytes) / kErrorColumnBytes;
  const std::size_t end = std::min(begin + column_count,
                                   divide_rounding_up(body.offsets[index + 1], kErrorColumnBytes));
  const auto count_before = [&](std::size_t column) {
    return column / column_count * corrupt_counts.back() + corrupt_counts[column % column_count];
  };
  return corrupt_counts.back() + end - begin - 2 * (count_before(end) - count_before(begin));
}

}  // namespace

std::vector<std::uint32_t> find_false_match_candidates(
    const PartialBlock& partial_block, const BlockBody& body,
    std::span<const std::uint32_t> decoded_indexes) {
  const std::vector<std::size_t> corrupt_counts =
      count_corrupt_columns(*partial_block.get_manifest(), body, decoded_indexes);
  if (corrupt_counts.back() == 0) return {};

  std::vector<std::uint32_t> candidates;
  std::size_t min_distance = kMaxColumnDistance;
  for (std::size_t chunk_index = 0; chunk_index < partial_block.get_chunks().size();
       ++chunk_index) {
    const PartialChunk& chunk = partial_block.get_chunks()[chunk_index];
    if (chunk.is_verified()) continue;
    visit_set_bits(chunk.get_matched_mask(), [&](std::size_t index) {
      index += chunk_index * kChunkTransactionCount;
      const std::size_t distance = get_column_distance(corrupt_counts, body, index);
      if (distance > min_distance) return;
      if (distance < std::exchange(min_distance, distance)) candidates.clear();
      candidates.push_back(index);
    });
  }
  if (candidates.size() > kMaxCandidateCount) candidates.clear();
  return candidates;
}

std::vector<ByteRange> clip_to_candidate_columns(std::span<const ByteRange> ranges,
                                                 const BlockBody& body,
                                                 std::span<const std::uint32_t> candidates) {
  std::vector<bool> is_occupied(get_period_bytes(body) / kErrorColumnBytes);
  for (const std::uint32_t index : candidates) {
    const std::size_t begin = (body.offsets[index] + kLengthPrefixBytes) / kErrorColumnBytes;
    const std::size_t end = divide_rounding_up(body.offsets[index + 1], kErrorColumnBytes);
    for (std::size_t column = begin; column < std::min(end, begin + is_occupied.size()); ++column) {
      is_occupied[column % is_occupied.size()] = true;
    }
  }
  std::vector<ByteRange> parts;
  for (const ByteRange& range : ranges) {
    for (std::size_t begin = range.begin, end = 0; begin < range.end; begin = end) {
      const std::size_t column = begin / kErrorColumnBytes;
      end = std::min(range.end, (column + 1) * kErrorColumnBytes);
      if (!is_occupied[column % is_occupied.size()]) continue;
      if (parts.empty() || parts.back().end != begin) parts.push_back({begin, end});
      parts.back().end = end;
    }
  }
  return parts;
}

}  // namespace blockrelay
