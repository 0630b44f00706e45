// Memory and address space grow with the received data, not with the sizes that a header claims.
#include <gtest/gtest.h>

#include "block/body_builder.h"
#include "compact/id_sample.h"
#include "draft/composition.h"
#include "fetch/block_download.h"
#include "tests/compact/harness/assembly_harness.h"
#include "tests/faults/allocation_counter.h"

namespace blockrelay {
namespace {

BlockPtr make_bodyless_block(std::uint32_t transaction_count) {
  const Header header{.transaction_count = transaction_count, .transaction_bytes = kMaxBlockBytes};
  return std::make_shared<Block>(Block{sign_header(header, make_test_key())});
}

TEST(Reservation, HeaderAndSampleOfTheLargestBlockTakeNoMemoryPerTransaction) {
  const std::int64_t initial_bytes = measure_allocated_bytes();
  AssemblyHarness harness(make_bodyless_block(kMaxTransactionCount), {});
  harness.assembly->add_sample(harness.now, Bytes(kSampledIdCount * kSampledIdBytes));
  harness.run_jobs();
  ASSERT_EQ(harness.assembly->get_symbol_demand().sampled_miss_fraction, 1.0);
  EXPECT_LT(measure_allocated_bytes() - initial_bytes, 20'000);
}

TEST(Reservation, FetchOfTheLargestBlockTakesOnlyBitsPerChunk) {
  AssemblyHarness harness(make_bodyless_block(kMaxTransactionCount), {});
  const std::int64_t initial_bytes = measure_allocated_bytes();
  BlockDownload download(*harness.assembly, /*seed=*/1);
  download.add_holder(0);
  download.start_fetch(harness.now, FetchMode::kMatched);
  for (int count = 0; count < 8; ++count) {
    ASSERT_TRUE(download.claim_request(download.select_request(harness.now, 0, 1 << 20).value()));
  }
  EXPECT_LT(measure_allocated_bytes() - initial_bytes, 20'000);
}

TEST(Reservation, OneChunkOfTheLargestBlockTakesNoSlotsForTheOthers) {
  TestRandom random(1);
  const BlockPtr reply = make_random_block(random, kChunkTransactionCount);
  const std::int64_t initial_bytes = measure_allocated_bytes();
  AssemblyHarness harness(make_bodyless_block(kMaxTransactionCount), {});
  harness.send_reply(0, 0, reply);
  ASSERT_TRUE(harness.assembly->get_chunk_status(0).missing.none());
  EXPECT_LT(measure_allocated_bytes() - initial_bytes, 8'000'000);
}

TEST(Reservation, ManifestOfUnknownTransactionsMapsNoList) {
  constexpr std::size_t kTransactionCount = kMaxBlockBytes / kMaxTransactionBytes;
  TestRandom random(1);
  BlockBody body =
      build_block_body(make_transaction_list(make_random_transactions(random, kTransactionCount)));
  for (std::size_t index = 0; index <= kTransactionCount; ++index) {
    body.offsets[index] = index * (kLengthPrefixBytes + kMaxTransactionBytes);
  }
  body.buffer = PageBuffer(body.offsets.back());
  Header header;
  set_header_commitment(header, body);
  AssemblyHarness harness(
      std::make_shared<Block>(Block{sign_header(header, make_test_key()), std::move(body)}), {});
  const std::int64_t initial_bytes = measure_allocated_bytes();
  harness.send_manifest();
  ASSERT_EQ(harness.assembly->get_symbol_demand().phase, SymbolDemand::Phase::kAwaitingBody);
  EXPECT_LT(measure_allocated_bytes() - initial_bytes, 1'000'000);
}

TEST(Reservation, PreparedBodyGrowsWithItsDraft) {
  TestRandom random(1);
  const BodyPtr part =
      share_body(make_test_block(make_random_transactions(random, 100, 10'000, 10'000)));
  const std::int64_t initial_bytes = measure_allocated_bytes();
  TransactionSequence draft;
  PreparedBody prepared;
  for (int count = 0; count < 10; ++count) {
    draft.append_body(part);
    prepared.extend_body(draft);
    ASSERT_LT(measure_allocated_bytes() - initial_bytes, 2.5 * draft.get_list_bytes());
  }
  EXPECT_TRUE(std::ranges::equal(prepared.take_body().value().get_list(),
                                 concatenate_body(draft, {}).get_list()));
}

}  // namespace
}  // namespace blockrelay
