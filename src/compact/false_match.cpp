#include "compact/false_match.h"

#include "block/merkle.h"

namespace blockrelay {
namespace {

/// No code spreads the error of one byte beyond its aligned group of this size.
constexpr std::size_t kErrorColumnBytes = 8;
/// The first and last column of two transactions may be equal, for example in a version field.
constexpr std::size_t kMaxColumnDistance = 2;
/// Each candidate is one more erasure in its columns; beyond this count, a fetch is faster.
constexpr std::size_t kMaxCandidateCount = 256;

using ColumnSet = std::bitset<kSymbolBytes / kErrorColumnBytes>;

/// Returns the columns, of kColumnBytes each, that a transaction occupies.
template <std::size_t kColumnBytes>
std::bitset<kSymbolBytes / kColumnBytes> get_occupied_columns(const BlockBody& body,
                                                              std::size_t index) {
  constexpr std::size_t kCount = kSymbolBytes / kColumnBytes;
  const std::size_t begin = (body.offsets[index] + kLengthPrefixBytes) / kColumnBytes;
  const std::size_t end = divide_rounding_up(body.offsets[index + 1], kColumnBytes);
  const auto columns = std::bitset<kCount>().set() >> (kCount - std::min(kCount, end - begin));
  return columns << (begin % kCount) | columns >> (kCount - begin % kCount);
}

ColumnSet find_corrupt_columns(const Manifest& manifest, const BlockBody& body,
                               std::span<const std::uint32_t> decoded_indexes) {
  std::vector<ByteSpan> transactions;
  for (const std::uint32_t index : decoded_indexes) {
    transactions.push_back(body.get_transaction(index));
  }
  std::vector<Hash> ids(transactions.size());
  compute_transaction_ids(transactions, ids);
  const std::vector<std::uint64_t> short_ids = compute_short_ids(manifest.format, ids);

  std::bitset<kSymbolBytes> correct_bytes, suspect_bytes;
  auto short_id = short_ids.begin();
  for (const std::uint32_t index : decoded_indexes) {
    const bool is_correct = *short_id++ == manifest.short_ids[index];
    (is_correct ? correct_bytes : suspect_bytes) |= get_occupied_columns<1>(body, index);
  }
  ColumnSet columns;
  for (std::size_t offset = 0; offset < kSymbolBytes; ++offset) {
    if (suspect_bytes[offset] && !correct_bytes[offset]) columns.set(offset / kErrorColumnBytes);
  }
  return columns;
}

}  // namespace

std::vector<std::uint32_t> find_false_match_candidates(
    const PartialBlock& partial_block, const BlockBody& body,
    std::span<const std::uint32_t> decoded_indexes) {
  const ColumnSet corrupt_columns =
      find_corrupt_columns(*partial_block.get_manifest(), body, decoded_indexes);
  if (corrupt_columns.none()) return {};

  std::vector<std::uint32_t> candidates;
  std::size_t min_distance = kMaxColumnDistance;
  for (std::size_t chunk_index = 0; chunk_index < partial_block.get_chunks().size();
       ++chunk_index) {
    const PartialChunk& chunk = partial_block.get_chunks()[chunk_index];
    if (chunk.is_verified()) continue;
    visit_set_bits(chunk.get_matched_mask(), [&](std::size_t index) {
      index += chunk_index * kChunkTransactionCount;
      const std::size_t distance =
          (get_occupied_columns<kErrorColumnBytes>(body, index) ^ corrupt_columns).count();
      if (distance > min_distance) return;
      if (distance < std::exchange(min_distance, distance)) candidates.clear();
      candidates.push_back(index);
    });
  }
  if (candidates.size() > kMaxCandidateCount) candidates.clear();
  return candidates;
}

}  // namespace blockrelay
