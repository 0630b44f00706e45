#include <gtest/gtest.h>

#include "block/body_builder.h"
#include "compact/block_encoder.h"
#include "tests/compact/harness/assembly_harness.h"

namespace blockrelay {
namespace {

/// Sends symbols, of which a fifth are lost, for as long as the assembly demands them.
std::size_t stream_object(AssemblyHarness& harness, const BlockEncoder& encoder,
                          StreamObject object) {
  using Phase = SymbolDemand::Phase;
  constexpr std::size_t kBatchCount = 512;
  if (object == StreamObject::kManifest)
    harness.assembly->start_stream(harness.now, encoder.get_layout());
  const Phase phase =
      object == StreamObject::kBody ? Phase::kAwaitingBody : Phase::kAwaitingManifest;
  TestRandom random(1);
  std::shared_ptr<Bytes> batch;
  std::size_t sent_count = 0;
  for (std::size_t index = 0; harness.assembly->get_symbol_demand().phase == phase; ++index) {
    if (index % kBatchCount == 0) {
      batch = std::make_shared<Bytes>(kBatchCount * kSymbolBytes);
      encoder.encode_object(object, index, *batch);
    }
    if (random() % 5 == 0) continue;
    harness.assembly->add_symbol(
        harness.now, object, index,
        {batch, ByteSpan(*batch).subspan(index % kBatchCount * kSymbolBytes, kSymbolBytes)});
    harness.run_jobs();
    ++sent_count;
  }
  return sent_count;
}

struct CheckedManifest : testing::Test {
  TestRandom random{1};
  const BlockPtr block = make_test_block(make_random_transactions(random, 20'000, 100, 160));
  const BlockEncoder encoder{block};
};

TEST_F(CheckedManifest, RepairsManyFalseMatchesWithoutAFetchAtEveryMissRate) {
  ASSERT_TRUE(encoder.get_format().is_checked);
  EXPECT_LT(encoder.get_layout().manifest_bytes, 20'000 * 30 / 8);
  const auto unrelated = make_random_transactions(random, 200'000, 100, 160);
  const PoolSegment unrelated_segment = make_block_segment(make_test_block(unrelated));
  std::size_t false_match_count = 0;
  for (const double miss_rate : {0.0, 0.05, 0.3, 0.6, 0.9, 1.0}) {
    SCOPED_TRACE(miss_rate);
    PoolSnapshot pool = make_partial_pool(random, *block, miss_rate);
    pool.push_back(unrelated_segment);
    AssemblyHarness harness(block, pool);
    stream_object(harness, encoder, StreamObject::kManifest);
    const std::size_t body_count = stream_object(harness, encoder, StreamObject::kBody);
    ASSERT_TRUE(harness.has_source_block());
    const AssemblyStatistics& statistics = harness.assembly->get_statistics();
    EXPECT_LE(body_count * kSymbolBytes,
              (miss_rate < 0.1 ? 1.4 : 1.15) * miss_rate * block->header.get_list_bytes());
    false_match_count += statistics.false_match_count;
  }
  EXPECT_GT(false_match_count, 200);
}

TEST_F(CheckedManifest, ASecondMatchUsesACompetitorWhetherOrNotTheFirstAwaitsCheckSymbols) {
  for (const double miss_rate : {0.04, 0.5}) {
    SCOPED_TRACE(miss_rate);
    AssemblyHarness harness(block, make_partial_pool(random, *block, miss_rate));
    stream_object(harness, encoder, StreamObject::kManifest);
    const std::size_t first_count = harness.assembly->get_symbol_demand().required_body_count;
    for (const PoolSegment& segment : make_partial_pool(random, *block, 0.1))
      harness.pool.push_back(segment);
    for (int count = 0; count < 2; ++count) {
      harness.completed_job_kinds.clear();
      harness.assembly->repeat_match();
      harness.run_jobs();
      EXPECT_EQ(std::ranges::count(harness.completed_job_kinds, JobKind::kMatchPool), 1 - count);
    }
    EXPECT_LT(stream_object(harness, encoder, StreamObject::kBody), first_count / 4);
    EXPECT_TRUE(harness.has_source_block());
  }
}

TEST_F(CheckedManifest, ASecondMatchInAnEmptiedPoolKeepsTheFirstMatches) {
  AssemblyHarness harness(block, make_partial_pool(random, *block, 0.04));
  stream_object(harness, encoder, StreamObject::kManifest);
  const std::size_t first_count = harness.assembly->get_symbol_demand().required_body_count;
  harness.pool = make_partial_pool(random, *block, 0.8);
  harness.assembly->repeat_match();
  harness.run_jobs();
  EXPECT_LE(stream_object(harness, encoder, StreamObject::kBody), 1.1 * first_count);
  EXPECT_TRUE(harness.has_source_block());
}

TEST(FalseMatch, ManyAreRepairedInABlockOfSeveralSegments) {
  TestRandom random(1);
  const BlockPtr block = make_test_block(make_random_transactions(random, 160'000, 240, 240));
  ASSERT_EQ(get_segment_count(block->header.get_list_bytes()), 2);
  const BlockEncoder encoder(block);
  AssemblyHarness harness(block, make_partial_pool(random, *block, 0.1));
  stream_object(harness, encoder, StreamObject::kManifest);
  stream_object(harness, encoder, StreamObject::kBody);
  EXPECT_TRUE(harness.has_source_block());
  EXPECT_GT(harness.assembly->get_statistics().false_match_count, 30);
}

TEST_F(CheckedManifest, AProducerWithALargePoolUsesWiderShortIds) {
  const BlockEncoder producer(block, ReceiverProfile{.pool_transaction_count = 4'000'000});
  EXPECT_GT(producer.get_format().bit_count, encoder.get_format().bit_count);
}

TEST(SegmentShortIds, AreSizedForTheWholeListIfTheProducersPoolIsSmaller) {
  TestRandom random(1);
  // Transactions of 20 B have unchecked short IDs.
  for (const std::size_t transaction_bytes : {20, 256}) {
    SCOPED_TRACE(transaction_bytes);
    const BlockPtr block = make_test_block(
        make_random_transactions(random, 4'096, transaction_bytes, transaction_bytes));
    const auto get_segment_width = [&](std::size_t segment_count, std::size_t pool_count) {
      Block segment{*block, build_block_body(block->body.get_list())};
      segment.header.chain_id = kSegmentChainId;
      segment.header.extra.resize(sizeof(Signature));
      WireWriter writer(segment.header.extra);
      writer.write_varint(0);  // first_index
      writer.write_varint(segment_count * block->header.get_list_bytes());
      writer.write_varint(0);  // list_offset
      return choose_short_id_format(segment, {pool_count}).bit_count;
    };
    const auto get_block_width = [&](std::size_t pool_count) {
      return choose_short_id_format(*block, {pool_count}).bit_count;
    };
    ASSERT_GT(get_block_width(4'000'000), get_block_width(0));
    EXPECT_EQ(get_segment_width(1'024, 0), get_block_width(4'000'000));
    for (const std::size_t pool_count : {4'000'000, 16'000'000})
      EXPECT_EQ(get_segment_width(1'024, pool_count), get_block_width(pool_count));
    EXPECT_EQ(get_segment_width(128, 0), get_block_width(0));
  }
}

TEST_F(CheckedManifest, WrongCheckValuesCostOnlyTheMatches) {
  Bytes manifest = serialize_manifest(*block, encoder.get_format());
  std::ranges::copy(make_random_bytes(random, 4'000),
                    &manifest[1 + sizeof(Hash) * block->body.chunk_roots.size()]);
  AssemblyHarness harness(block, make_partial_pool(random, *block, 0.05));
  harness.send_manifest(manifest);
  harness.send_body_symbols(3'000);  // These have no check values.
  EXPECT_FALSE(harness.result.partial_list);
  harness.fetch_remainder();
  EXPECT_TRUE(harness.has_source_block());
  EXPECT_TRUE(harness.result.faulty_sources.empty());
}

TEST_F(CheckedManifest, TheIdSampleEstimatesTheMissFraction) {
  for (const double miss_rate : {0.0, 0.05, 0.5, 1.0}) {
    AssemblyHarness harness(block, make_partial_pool(random, *block, miss_rate));
    harness.assembly->add_sample(harness.now, Bytes(2));
    harness.assembly->add_sample(harness.now, encoder.get_sample());
    harness.run_jobs();
    EXPECT_NEAR(harness.assembly->get_symbol_demand().sampled_miss_fraction.value(), miss_rate,
                0.16 * std::sqrt(miss_rate * (1 - miss_rate)));
  }
}

TEST(ColumnCorrector, RequiresOneElementPerErasureTwoPerErrorAndOneMore) {
  const CheckGeometry geometry(Header{.transaction_count = CheckGeometry::kRowCount});
  fec::ColumnCorrector corrector;
  for (const std::uint64_t seed : get_test_seeds(300)) {
    SCOPED_TRACE(describe_seed(seed));
    TestRandom random(seed);
    const std::size_t erasure_count = random() % 200, error_count = random() % 20;
    // The code is linear, so zeros stand for any column.
    std::array<CheckValue, CheckGeometry::kRowCount> column{};
    std::bitset<CheckGeometry::kRowCount> erased_rows;
    for (std::size_t index = 0; index < erasure_count + error_count; ++index) {
      const std::size_t row = (seed + index * 37) % column.size();
      column[row] = 1 + random() % 65'535;
      erased_rows[row] = index < erasure_count;
    }
    Bytes elements(fec::ColumnCorrector::kRepairCount * sizeof(CheckValue));
    CheckMatrix(geometry, column).encode_elements(0, elements);
    std::vector<fec::ColumnCorrector::RepairElement> repairs;
    for (WireReader reader(elements); !reader.is_empty();) {
      repairs.push_back(
          {static_cast<std::uint16_t>(repairs.size()), reader.read_integer<CheckValue>("element")});
    }
    std::ranges::shuffle(repairs, random);
    repairs.resize(erasure_count + 2 * error_count + 1);
    ASSERT_FALSE(
        corrector.find_corrections(erased_rows, erased_rows, std::span(repairs).subspan(1)));
    ASSERT_EQ(corrector.find_corrections(erased_rows, {}, repairs).value().size(), error_count);
    const auto corrections = corrector.find_corrections(erased_rows, erased_rows, repairs);
    for (const auto [row, error] : corrections.value()) column[row] ^= error;
    ASSERT_EQ(column, decltype(column){});
  }
}

}  // namespace
}  // namespace blockrelay
