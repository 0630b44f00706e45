// Seeded transactions, keys and blocks.
#pragma once

#include "block/list_segment.h"
#include "tests/support/random.h"

namespace blockrelay {

constexpr std::string_view kTestChainName = "test";

/// Sizes are uniform in [min_bytes, max_bytes]; the default mean is that of a nominal block.
std::vector<Bytes> make_random_transactions(TestRandom& random, std::size_t transaction_count,
                                            std::size_t min_bytes = 26,
                                            std::size_t max_bytes = 400);
void sort_by_transaction_id(std::vector<Bytes>& transactions);
Bytes make_transaction_list(std::span<const Bytes> transactions);

/// Equal indexes give equal keys.
SigningKey make_test_key(std::uint64_t key_index = 0);

struct TestBlockOptions {
  /// Null gives a block at height 1 of the chain kTestChainName.
  const SignedHeader* parent = nullptr;
  /// Selects the producer key, which is also the stream key.
  std::uint64_t key_index = 0;
  Bytes extra;
};

BlockPtr make_test_block(std::span<const Bytes> transactions, const TestBlockOptions& options = {});
/// Cuts body after every segment_transaction_count transactions.
std::vector<ListSegment> cut_test_segments(BlockBody& body, std::size_t segment_transaction_count);
/// Returns the body with a ScatteredList, as a received segment has. addresses is its memory, or
/// empty.
BlockBody scatter_test_body(BlockBody body, SharedArray<const std::uint8_t*> addresses = {});
BlockPtr scatter_test_block(const Block& block);
BlockPtr make_random_block(TestRandom& random, std::size_t transaction_count,
                           const TestBlockOptions& options = {});

}  // namespace blockrelay
