#include <gtest/gtest.h>

#include <thread>

#include "compact/block_encoder.h"
#include "tests/compact/harness/assembly_harness.h"

namespace blockrelay {
namespace {

TEST(BlockAssembly, DecodesEveryMissRateWithoutAFetch) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 2'000);
  for (const double miss_rate : {0.0, 0.001, 0.05, 0.3, 0.9, 1.0}) {
    SCOPED_TRACE(miss_rate);
    AssemblyHarness harness(block, make_partial_pool(random, *block, miss_rate));
    harness.send_manifest();
    harness.satisfy_demand();
    ASSERT_TRUE(harness.has_source_block());
    const AssemblyStatistics& statistics = harness.assembly->get_statistics();
    EXPECT_NEAR(statistics.missing_transaction_count, 2'000 * miss_rate, 80);
    EXPECT_GT(statistics.used_symbol_count, harness.sent_symbol_count);
    EXPECT_LT(statistics.manifest_time.value(), statistics.matched_time.value());
    EXPECT_LE(harness.sent_symbol_count * kSymbolBytes, 1.2 * statistics.missing_bytes + 20'000);
  }
}

TEST(BlockAssembly, DecodesTheOutputOfBlockEncoderWithTheBodyFirst) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 1'000);
  const BlockEncoder encoder(block);
  AssemblyHarness harness(block, make_partial_pool(random, *block, 0.05));
  harness.assembly->start_stream(harness.now, encoder.get_layout());
  for (const StreamObject object : {StreamObject::kBody, StreamObject::kManifest}) {
    for (std::size_t index = 0; index < 120; index += 3) {
      Bytes symbol(kSymbolBytes);
      encoder.encode_object(object, index, symbol);
      harness.assembly->add_symbol(harness.now, object, index, share_bytes(symbol));
    }
  }
  harness.run_jobs();
  EXPECT_TRUE(harness.has_source_block());
}

TEST(BlockAssembly, RetainsOnlyThePoolSegmentsThatItUses) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 1'000);
  PoolSnapshot pool = make_partial_pool(random, *block, 0.05);
  pool.push_back(make_block_segment(make_random_block(random, 100)));
  const std::weak_ptr<const void> used_owner = pool.front().owner, unused_owner = pool.back().owner;
  AssemblyHarness harness(block, {});
  harness.assembly = create_block_assembly(
      *block, {&harness, [&] { return pool; }, [](TimePoint, const auto&) {}});
  harness.send_manifest();
  pool.clear();
  EXPECT_FALSE(used_owner.expired());
  EXPECT_TRUE(unused_owner.expired());
}

TEST(BlockAssembly, OnlyQueuesSymbolsWhileItsMemoryIsRefused) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 1'000);
  AssemblyHarness harness(block, {});
  int request_count = 0;
  harness.assembly = create_block_assembly(
      *block, {&harness, [] { return PoolSnapshot(); }, [](TimePoint, const auto&) {},
               [&] { return ++request_count > 1; }});
  harness.run_jobs();
  harness.completed_job_kinds.clear();
  harness.send_manifest();
  harness.send_body_symbols(get_row_count(block->header.get_list_bytes()));
  EXPECT_EQ(request_count, 1);
  EXPECT_TRUE(harness.completed_job_kinds.empty());
  harness.assembly->resume_match();
  harness.run_jobs();
  EXPECT_TRUE(harness.assembly->get_statistics().verified_time);
}

TEST(BlockAssembly, HandlesExtremeAndRepeatedTransactionsOnBothPaths) {
  TestRandom random(1);
  const Bytes largest = make_random_bytes(random, kMaxTransactionBytes);
  const std::vector<std::vector<Bytes>> cases{
      {Bytes{7}}, {Bytes{1}, largest, Bytes{2}}, std::vector<Bytes>(513, Bytes{9, 9})};
  for (const auto& transactions : cases) {
    const BlockPtr block = make_test_block(transactions);
    for (const double miss_rate : {0.0, 1.0}) {
      AssemblyHarness harness(block, make_partial_pool(random, *block, miss_rate));
      harness.send_manifest();
      harness.satisfy_demand();
      EXPECT_TRUE(harness.has_source_block());
    }
    AssemblyHarness harness(block, {});
    harness.fetch_remainder();
    EXPECT_TRUE(harness.has_source_block());
  }
}

TEST(BlockAssembly, CompletesAnEmptyBlockFromItsHeader) {
  AssemblyHarness harness(make_test_block({}), {});
  harness.run_jobs();
  EXPECT_TRUE(harness.has_source_block());
}

TEST(BlockAssembly, CombinesTooFewSymbolsWithAPartialFetch) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 20 * kChunkTransactionCount);
  AssemblyHarness harness(block, make_partial_pool(random, *block, 0.08));
  harness.send_manifest();
  harness.send_body_symbols(harness.assembly->get_symbol_demand().required_body_count * 3 / 4);
  ASSERT_FALSE(harness.result.block);
  for (std::size_t index = 0; index < 10; ++index) harness.send_reply(index, 1, block);
  ASSERT_TRUE(harness.has_source_block());
  const AssemblyStatistics& statistics = harness.assembly->get_statistics();
  EXPECT_GT(statistics.fetched_bytes, 0);
  EXPECT_LT(statistics.fetched_bytes, statistics.missing_bytes / 2);
}

TEST(BlockAssembly, SharesTheKnownBytesOfItsListBeforeAnyBodySymbol) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 2'000);
  AssemblyHarness harness(block, make_partial_pool(random, *block, 0.05));
  harness.send_manifest();
  ASSERT_TRUE(harness.result.partial_list);
  const auto& [list, missing_ranges, layout] = *harness.result.partial_list;
  Bytes saved(list.bytes.begin(), list.bytes.end());
  harness.satisfy_demand();
  ASSERT_EQ(harness.result.block->body.get_list().data(), list.bytes.data());
  for (const auto [begin, end] : missing_ranges) {
    std::ranges::copy(list.bytes.subspan(begin, end - begin), &saved[begin]);
  }
  EXPECT_TRUE(std::ranges::equal(saved, block->body.get_list()));
  EXPECT_EQ(layout->offsets, block->body.offsets);
  std::size_t known_count = 0;
  for (std::size_t index = 0; const Hash& id : layout->transaction_ids) {
    const Hash& expected_id = block->body.transaction_ids[index++];
    EXPECT_TRUE(id == Hash{} || id == expected_id);
    known_count += id == expected_id;
  }
  EXPECT_NEAR(known_count, 1'900, 50);
}

TEST(BlockAssembly, ReusesTheTransactionsOfACompetitor) {
  TestRandom random(1);
  auto transactions = make_random_transactions(random, 1'000);
  const BlockPtr competitor = make_test_block(transactions);
  transactions[500] = make_random_bytes(random, 100);
  PoolSnapshot pool = make_partial_pool(random, *competitor, 0.5);
  pool.push_back(make_block_segment(competitor));
  AssemblyHarness harness(make_test_block(transactions), pool);
  harness.send_manifest();
  EXPECT_EQ(harness.assembly->get_statistics().missing_bytes, 100);
}

TEST(BlockAssembly, PreparesNoDecoderForAnEmptyPoolThatFetches) {
  TestRandom random(1);
  AssemblyHarness harness(make_random_block(random, 2'000), {});
  harness.send_manifest();
  harness.send_body_symbols(30);
  harness.fetch_remainder();
  EXPECT_TRUE(harness.has_source_block());
  EXPECT_EQ(std::ranges::count(harness.completed_job_kinds, JobKind::kPrepareDecoder), 0);
}

TEST(BlockAssembly, ServesAndCanBeDestroyedWhileAJobRuns) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 200);
  AssemblyHarness harness(block, make_partial_pool(random, *block, 0.5));
  harness.send_manifest();
  harness.assembly->add_transactions(harness.now, 0, 1, get_block_chunk(block, 0));
  const Job job = harness.jobs.at(0);
  harness.jobs.clear();
  std::thread worker(job.run);
  const ChunkContents contents = harness.assembly->get_chunk_contents(0);
  harness.assembly.reset();
  harness.run_jobs();
  worker.join();
  job.complete(harness.now);

  EXPECT_FALSE(harness.result.block);
  EXPECT_FALSE(contents.is_verified);
  EXPECT_TRUE(contents.get_mask().any());
  visit_set_bits(contents.get_mask(), [&](std::size_t index) {
    EXPECT_TRUE(
        std::ranges::equal(contents.transactions[index], block->body.get_transaction(index)));
  });
}

}  // namespace
}  // namespace blockrelay
