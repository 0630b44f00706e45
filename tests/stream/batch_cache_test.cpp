#include <gtest/gtest.h>

#include "stream/batch.h"
#include "tests/support/blocks.h"

namespace blockrelay {
namespace {

TEST(BatchCache, VerifiesEachRoundOfALargeBlockOnceAlthoughAStripeIsLate) {
  constexpr std::uint32_t kRoundCount = 400;
  const SigningKey key = make_test_key(0);
  const Bytes symbols(2 * kBatchSymbolCount * kSymbolBytes);
  BatchCache cache;
  std::vector<Descriptor> late_descriptors;
  for (std::uint32_t round = 0; round < kRoundCount; ++round) {
    const auto batches = Batch::sign_round(key, {}, round, symbols);
    ASSERT_TRUE(
        cache.verify_descriptor(key.get_public_key(), {}, round, 0, batches[0]->get_descriptor()));
    late_descriptors.push_back(batches[1]->get_descriptor());
  }
  // Only a second verification would read the key.
  for (std::uint32_t round = 0; round < kRoundCount; ++round) {
    ASSERT_TRUE(cache.verify_descriptor(PublicKey{}, {}, round, 1, late_descriptors[round]));
  }
}

}  // namespace
}  // namespace blockrelay
