#include "block/merkle.h"

#include <utility>

#include "base/parallel.h"

namespace blockrelay {
namespace {

constexpr std::uint8_t kLeafPrefix = 0;

}  // namespace

Hash compute_transaction_id(ByteSpan transaction) {
  return compute_sha256({ByteSpan(&kLeafPrefix, 1), transaction});
}

void compute_transaction_ids(std::span<const ByteSpan> transactions, std::span<Hash> ids) {
  BLOCKRELAY_CHECK(transactions.size() == ids.size());
  compute_sha256_batch(kLeafPrefix, transactions, ids);
}

Hash compute_merkle_root(std::span<const Hash> nodes) {
  if (nodes.empty()) return compute_sha256({});
  if (nodes.size() > kChunkTransactionCount) return compute_merkle_root(compute_chunk_roots(nodes));
  std::array<Hash, kChunkTransactionCount / 2> parents;
  while (nodes.size() > 1) {
    const std::size_t pair_count = nodes.size() / 2;
    compute_sha256_pairs(kInteriorPrefix, nodes.first(2 * pair_count),
                         std::span(parents).first(pair_count));
    if (nodes.size() % 2 == 1) parents[pair_count] = nodes.back();
    nodes = std::span(parents).first(nodes.size() - pair_count);
  }
  return nodes.front();
}

std::vector<Hash> compute_chunk_roots(std::span<const Hash> transaction_ids) {
  std::vector<Hash> chunk_roots(get_chunk_count(transaction_ids.size()));
  run_in_parallel(chunk_roots.size(), transaction_ids.size_bytes(), [&](std::size_t chunk_index) {
    chunk_roots[chunk_index] = compute_merkle_root(
        transaction_ids.subspan(chunk_index * kChunkTransactionCount,
                                get_chunk_transaction_count(transaction_ids.size(), chunk_index)));
  });
  return chunk_roots;
}

bool verify_chunk_roots(const Header& header, std::span<const Hash> chunk_roots) {
  return chunk_roots.size() == get_chunk_count(header.transaction_count) &&
         compute_merkle_root(chunk_roots) == header.transaction_root;
}

void compute_chunk_roots_into(std::span<const Hash> transaction_ids, std::span<Hash> chunk_roots) {
  BLOCKRELAY_CHECK(chunk_roots.size() == get_chunk_count(transaction_ids.size()));
  std::array<Hash, kMaxBatchChunkCount * kChunkTransactionCount / 2> buffer;
  while (const std::size_t count =
             std::min(kMaxBatchChunkCount, transaction_ids.size() / kChunkTransactionCount)) {
    std::span<const Hash> nodes = transaction_ids.first(count * kChunkTransactionCount);
    transaction_ids = transaction_ids.subspan(nodes.size());
    while (nodes.size() > count) {
      const std::span<Hash> parents = std::span(buffer).first(nodes.size() / 2);
      compute_sha256_pairs(kInteriorPrefix, std::exchange(nodes, parents), parents);
    }
    std::ranges::copy(nodes, chunk_roots.begin());
    chunk_roots = chunk_roots.subspan(count);
  }
  if (!transaction_ids.empty()) chunk_roots.front() = compute_merkle_root(transaction_ids);
}

void hash_list_entries(ByteSpan list, std::span<const std::uint32_t> offsets, std::span<Hash> ids) {
  BLOCKRELAY_CHECK(offsets.size() == ids.size() + 1);
  // The more transactions are sorted by length at once, the fewer lanes of the kernel are idle.
  std::array<ByteSpan, 4 * kChunkTransactionCount> transactions;
  for (std::size_t first = 0; first < ids.size(); first += transactions.size()) {
    const std::size_t count = std::min(transactions.size(), ids.size() - first);
    for (std::size_t index = first; index < first + count; ++index) {
      transactions[index - first] =
          list.first(offsets[index + 1]).subspan(offsets[index] + kLengthPrefixBytes);
    }
    compute_transaction_ids(std::span(transactions).first(count), ids.subspan(first, count));
  }
}

}  // namespace blockrelay
