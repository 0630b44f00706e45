#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "block/body_builder.h"
#include "block/merkle.h"
#include "compact/false_match.h"
#include "tests/compact/harness/assembly_harness.h"

namespace blockrelay {
namespace {

/// Returns a block that pairs header with transactions, whether they match it or not.
BlockPtr forge_block(const Header& header, std::span<const Bytes> transactions) {
  return std::make_shared<Block>(Block{sign_header(header, make_test_key()),
                                       build_block_body(make_transaction_list(transactions))});
}

void expect_completion_by_fetch(AssemblyHarness& harness) {
  EXPECT_EQ(harness.assembly->get_symbol_demand().phase, SymbolDemand::Phase::kFailed);
  harness.fetch_remainder();
  EXPECT_TRUE(harness.has_source_block());
  EXPECT_TRUE(harness.result.faulty_sources.empty());
}

struct AssemblyFault : testing::Test {
  BlockPtr alter_transaction(std::size_t index) const {
    std::vector<Bytes> altered = transactions;
    altered[index][0] ^= 1;
    return forge_block(block->header, altered);
  }

  TestRandom random{1};
  std::vector<Bytes> transactions = make_random_transactions(random, 2'000);
  const BlockPtr block = make_test_block(transactions);
};

TEST(FalseMatch, IsLocatedWithoutAFetch) {
  for (const std::uint64_t seed : get_test_seeds(/*default_seed_count=*/10)) {
    SCOPED_TRACE(describe_seed(seed));
    TestRandom random(seed);
    auto transactions = make_random_transactions(random, 20'000);
    const BlockPtr block = make_test_block(transactions);
    // Giving the decoy's short ID to the manifest has the same effect as a collision.
    Bytes& decoy = transactions[random() % transactions.size()];
    decoy = make_random_bytes(random, decoy.size());
    AssemblyHarness harness(block, make_partial_pool(random, *block, 0.1, {&decoy, 1}));
    harness.send_manifest(forge_manifest(*block, transactions));
    const std::size_t required_count = harness.assembly->get_symbol_demand().required_body_count;
    harness.satisfy_demand();
    ASSERT_TRUE(harness.has_source_block());
    EXPECT_EQ(harness.assembly->get_statistics().false_match_count, 1);
    EXPECT_LE(harness.sent_symbol_count, 1.1 * required_count);
  }
}

TEST(FalseMatch, IsLocatedInABlockOfSeveralSegmentsWithoutChangingThePartialList) {
  TestRandom random(1);
  auto transactions = make_random_transactions(random, 40'000, 500, 1'500);
  const BlockPtr block = make_test_block(transactions);
  Bytes& decoy = transactions[0];
  decoy = make_random_bytes(random, decoy.size());
  AssemblyHarness harness(block, make_partial_pool(random, *block, 0.05, {&decoy, 1}));
  harness.send_manifest(forge_manifest(*block, transactions));
  harness.satisfy_demand();
  ASSERT_TRUE(harness.has_source_block() && harness.result.partial_list);
  EXPECT_TRUE(std::ranges::equal(
      harness.result.partial_list->list.bytes.subspan(kLengthPrefixBytes, decoy.size()), decoy));
}

/// Expected to fail: see docs/known-issues.md.
TEST(FalseMatch, IsLocatedAmongManyTransactionsOfEqualLength) {
  const auto completes_without_fetch = [](std::size_t transaction_count) {
    TestRandom random(1);
    // Every ninth transaction occupies the same columns.
    auto transactions = make_random_transactions(random, transaction_count, 124, 124);
    const BlockPtr block = make_test_block(transactions);
    Bytes& decoy = transactions[0];
    decoy = make_random_bytes(random, decoy.size());
    AssemblyHarness harness(block, make_partial_pool(random, *block, 0.05, {&decoy, 1}));
    harness.send_manifest(forge_manifest(*block, transactions));
    harness.satisfy_demand();
    const bool is_complete = harness.has_source_block();
    if (!is_complete) harness.fetch_remainder();
    EXPECT_TRUE(harness.has_source_block());
    return is_complete;
  };
  EXPECT_TRUE(completes_without_fetch(2'000));
  const bool is_located = completes_without_fetch(8'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_located), "is_located");
}

TEST(FalseMatch, OnlyTheColumnsOfTheCandidatesAreDecodedAgain) {
  // The first transaction has the offsets 4 to 24, so it occupies the first three 8-byte columns.
  const BlockPtr block = make_test_block(std::vector{Bytes(20, 1), Bytes(5'000, 2)});
  const std::vector<ByteRange> ranges{
      {4, 24}, {100, 200}, {kSymbolBytes + 20, 3 * kSymbolBytes + 1}};
  std::vector<std::size_t> boundaries;
  for (const auto [begin, end] : clip_to_candidate_columns(ranges, block->body, std::array{0U})) {
    boundaries.insert(boundaries.end(), {begin, end});
  }
  EXPECT_EQ(boundaries, (std::vector<std::size_t>{4, 24, kSymbolBytes + 20, kSymbolBytes + 24,
                                                  2 * kSymbolBytes, 2 * kSymbolBytes + 24,
                                                  3 * kSymbolBytes, 3 * kSymbolBytes + 1}));
}

TEST(FalseMatch, SeveralRealCollisionsCostOneChunkEach) {
  TestRandom random(1);
  const BlockPtr block = make_test_block(make_random_transactions(random, 40'000, 32, 32));
  const auto unrelated = make_random_transactions(random, 40'000, 32, 32);
  AssemblyHarness harness(block, make_partial_pool(random, *block, 0.05, unrelated));
  harness.send_manifest(serialize_manifest(*block, kMinShortIdBits));
  harness.satisfy_demand();
  harness.fetch_remainder();
  ASSERT_TRUE(harness.has_source_block());
  EXPECT_TRUE(harness.result.faulty_sources.empty());
  const AssemblyStatistics& statistics = harness.assembly->get_statistics();
  EXPECT_GT(statistics.false_match_count, 1);
  EXPECT_LE(
      statistics.fetched_transaction_count,
      statistics.missing_transaction_count + kChunkTransactionCount * statistics.false_match_count);
}

TEST_F(AssemblyFault, FetchCompletesTheBlockAfterAWrongManifest) {
  std::swap(transactions[10], transactions[1'500]);  // Wrong lengths with the correct sum.
  for (const Bytes& manifest :
       {make_random_bytes(random, 5'000), forge_manifest(*block, transactions),
        serialize_manifest(*alter_transaction(0), kMaxShortIdBits)}) {
    for (const double miss_rate : {0.05, 1.0}) {
      AssemblyHarness harness(block, make_partial_pool(random, *block, miss_rate));
      harness.send_manifest(manifest);
      harness.satisfy_demand();
      expect_completion_by_fetch(harness);
    }
  }
}

TEST_F(AssemblyFault, ManifestWithFalseRootsWidthCountOrLengthSumIsDiscarded) {
  Bytes false_width = serialize_manifest(*block, kMaxShortIdBits);
  --false_width[0];
  std::vector<Bytes> longer = transactions;
  longer[0].push_back(0);
  for (const Bytes& manifest :
       {serialize_manifest(*alter_transaction(0), kMaxShortIdBits), false_width,
        forge_manifest(*block, std::span(transactions).subspan(1)),
        forge_manifest(*block, longer)}) {
    AssemblyHarness harness(block, make_partial_pool(random, *block, 0.05));
    harness.send_manifest(manifest);
    EXPECT_FALSE(harness.assembly->get_statistics().matched_time);
    expect_completion_by_fetch(harness);
  }
}

// Errors in as many columns as a transaction has resemble a false match after every decode.
TEST(FalseMatch, SearchEndsAfterThreeDecodes) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 20'000);
  Bytes list(block->body.get_list().begin(), block->body.get_list().end());
  for (std::size_t offset = 0; offset < list.size(); ++offset) {
    if (offset % kSymbolBytes < 200) list[offset] = random();
  }
  AssemblyHarness harness(block, make_partial_pool(random, *block, 0.1));
  harness.streamed_list = list;
  harness.send_manifest();
  // With surplus symbols, each job from the first decode on is one decode.
  harness.send_body_symbols(2 * harness.assembly->get_symbol_demand().required_body_count);
  const std::vector<JobKind>& kinds = harness.completed_job_kinds;
  EXPECT_EQ(kinds.end() - std::ranges::find(kinds, JobKind::kRecoverBlock), 3);
  expect_completion_by_fetch(harness);
}

TEST_F(AssemblyFault, FetchCompletesTheBlockAfterInconsistentSymbols) {
  AssemblyHarness harness(block, make_partial_pool(random, *block, 0.05));
  const Bytes other_list = make_random_bytes(random, block->header.get_list_bytes());
  harness.send_manifest();
  harness.send_body_symbols(3);
  harness.streamed_list = other_list;
  harness.satisfy_demand();
  EXPECT_EQ(harness.assembly->get_symbol_demand().phase, SymbolDemand::Phase::kFailed);
  harness.fetch_remainder();
  ASSERT_TRUE(harness.has_source_block());
  const AssemblyStatistics& statistics = harness.assembly->get_statistics();
  EXPECT_EQ(statistics.fetched_bytes, statistics.missing_bytes);
}

TEST_F(AssemblyFault, UnusableManifestSymbolsDoNotLeaveThePhaseAtMatching) {
  AssemblyHarness harness(block, {});
  harness.assembly->start_stream(harness.now, {.manifest_bytes = 2 * kSymbolBytes});
  for (const std::size_t index : {0, 0, 30'000, 1'000'000}) {
    harness.assembly->add_symbol(harness.now, StreamObject::kManifest, index,
                                 share_bytes(Bytes(kSymbolBytes)));
  }
  harness.run_jobs();
  EXPECT_EQ(harness.assembly->get_symbol_demand().phase, SymbolDemand::Phase::kAwaitingManifest);
}

TEST_F(AssemblyFault, BlamesTheOnlySourceOfAWrongChunkAtOnce) {
  AssemblyHarness harness(block, {});
  harness.send_reply(0, 7, alter_transaction(3));
  harness.assembly->add_chunk_roots(harness.now, block->body.chunk_roots);
  harness.run_jobs();
  EXPECT_EQ(harness.result.faulty_sources, std::vector<SourceId>{7});
  harness.fetch_remainder();
  EXPECT_TRUE(harness.has_source_block());
}

TEST_F(AssemblyFault, BlamesOneOfSeveralSourcesOnlyAfterTheChunkIsVerified) {
  AssemblyHarness harness(block, {});
  harness.assembly->add_chunk_roots(harness.now, block->body.chunk_roots);
  ChunkContents correct_part = get_block_chunk(block, 0);
  correct_part.transactions.resize(100);
  harness.assembly->add_transactions(harness.now, 0, 6, correct_part);
  harness.send_reply(0, 7, alter_transaction(200));
  EXPECT_TRUE(harness.result.faulty_sources.empty());
  EXPECT_TRUE(harness.assembly->get_chunk_status(0).needs_single_source);
  harness.fetch_remainder();
  EXPECT_TRUE(harness.has_source_block());
  EXPECT_EQ(harness.result.faulty_sources, std::vector<SourceId>{7});
}

TEST_F(AssemblyFault, DiscardsUnverifiableRepliesBeyondTwiceTheBlockSize) {
  const BlockPtr oversized =
      make_test_block(std::vector<Bytes>{Bytes(block->header.transaction_bytes)});
  AssemblyHarness harness(block, {});
  std::size_t retained_bytes = 0;
  for (std::size_t index = 0; index < block->body.chunk_roots.size(); ++index) {
    harness.assembly->add_transactions(harness.now, index, 7, get_block_chunk(oversized, 0));
    harness.run_jobs();
    retained_bytes += harness.assembly->get_chunk_contents(index).get_byte_count();
  }
  EXPECT_LE(retained_bytes, 2 * block->header.transaction_bytes);
  harness.fetch_remainder();
  EXPECT_TRUE(harness.has_source_block());
}

TEST_F(AssemblyFault, AWrongByteTotalInvalidatesTheBlockAndBlamesNoPeer) {
  for (const int difference : {-1, 1}) {
    Header header = block->header;
    header.transaction_bytes += difference;
    AssemblyHarness harness(forge_block(header, transactions), {});
    harness.fetch_remainder();
    EXPECT_FALSE(harness.result.block);
    EXPECT_TRUE(harness.result.invalid_reason.starts_with("transaction_bytes="));
    EXPECT_TRUE(harness.result.faulty_sources.empty());
  }
}

TEST_F(AssemblyFault, AnEmptyBlockWithAWrongRootIsInvalid) {
  Header header = make_test_block({})->header;
  header.transaction_root = block->header.transaction_root;
  AssemblyHarness harness(forge_block(header, {}), {});
  harness.run_jobs();
  EXPECT_FALSE(harness.result.block);
  EXPECT_TRUE(harness.result.invalid_reason.starts_with("transaction_root="));
}

TEST_F(AssemblyFault, AnyOrderOfCorrectAndWrongInputEndsWithTheCorrectBlock) {
  constexpr SourceId kFaultySource = 7;
  const BlockPtr other_block = make_random_block(random, transactions.size());
  std::swap(transactions[10], transactions[700]);
  const Bytes wrong_manifest = forge_manifest(*block, transactions);
  for (const std::uint64_t seed : get_test_seeds(/*default_seed_count=*/100)) {
    SCOPED_TRACE(describe_seed(seed));
    random.seed(seed);
    AssemblyHarness harness(block, make_partial_pool(random, *block, (random() % 50) / 100.0));
    const std::size_t manifest_step = random() % 30;
    for (std::size_t step = 0; step < 25; ++step) {
      if (step == manifest_step) harness.send_manifest(random() % 4 ? Bytes() : wrong_manifest);
      if (step >= manifest_step && random() % 2) harness.send_body_symbols(1 + random() % 60);
      const std::size_t chunk_index = random() % block->body.chunk_roots.size();
      const bool is_faulty = random() % 3 == 0;
      ChunkContents contents = get_block_chunk(is_faulty ? other_block : block, chunk_index);
      if (random() % 4 == 0) {
        harness.assembly->add_short_ids(
            harness.now, {{chunk_index, compute_short_ids({block->block_id}, contents.ids)}});
        continue;
      }
      if (random() % 2) contents.transactions.resize(random() % contents.transactions.size());
      harness.assembly->add_transactions(harness.now, chunk_index, is_faulty ? kFaultySource : 1,
                                         contents);
      if (random() % 2) harness.run_jobs();
    }
    harness.fetch_remainder();
    ASSERT_TRUE(harness.has_source_block());
    for (const SourceId source_id : harness.result.faulty_sources)
      ASSERT_EQ(source_id, kFaultySource);
  }
}

}  // namespace
}  // namespace blockrelay
