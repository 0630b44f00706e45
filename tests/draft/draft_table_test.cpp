// The limits of the memory and the bandwidth that drafts take.
#include "draft/draft_table.h"

#include <gtest/gtest.h>

#include "stream/stream_propagation.h"
#include "testnet/disk/memory_block_store.h"
#include "tests/support/blocks.h"
#include "tests/support/stub_transport.h"

namespace blockrelay {
namespace {

struct DraftTableTest : testing::Test, JobRunner, StubTransport {
  static constexpr std::uint64_t kPartBytes = 1 << 20;
  static constexpr int kMaxPartCount = 100;

  void submit_job(Job job) override { job.run(); }
  const LinkStatistics& get_link_statistics(LinkId) const override {
    throw std::logic_error("the fixture has no links");
  }

  static DraftOrigin make_origin(std::uint8_t producer, std::uint8_t nonce = 0) {
    return {.height = 1, .authorization = {{producer}}, .nonce = {nonce}};
  }

  /// Returns the number of accepted parts.
  int reserve_parts(const DraftOrigin& origin, int part_count,
                    std::uint64_t part_bytes = kPartBytes) {
    int accepted_count = 0;
    while (part_count-- > 0)
      accepted_count += table.reserve_part(now, {origin}, part_bytes) != nullptr;
    EXPECT_LE(table.get_total_bytes(), kMaxPartCount * kPartBytes);
    return accepted_count;
  }

  /// The segment is one transaction of segment_bytes, including its length prefix.
  bool reserve_segment(const DraftOrigin& origin, SegmentPosition position,
                       std::size_t segment_bytes = 100) {
    const Header header{.transaction_count = 1,
                        .transaction_bytes = segment_bytes - kLengthPrefixBytes};
    return table.reserve_segment(now, {.origin = origin, .segment = position}, header) != nullptr;
  }

  TimePoint now{1h};
  BlockIndex index{{}, 1};
  MemoryBlockStore store;
  StoreClient client{store, *this};
  EarlyWriteQueue early_writes{client};
  std::unique_ptr<Propagation> propagation = create_stream_factory({})(*this, *this);
  DraftTable table{index, early_writes, *propagation, *this, kMaxPartCount* kPartBytes};
};

TEST_F(DraftTableTest, EndlessDraftsGetHalfOfTheMemoryOncePerMinute) {
  int accepted_count = 0;
  for (std::uint8_t second = 0; second <= 180; ++second, now += 1s) {
    accepted_count += reserve_parts(make_origin(1, second), 2 * kMaxPartCount);
    EXPECT_LE(table.get_total_bytes(), kMaxPartCount / 2 * kPartBytes);
  }
  EXPECT_NEAR(accepted_count, 4 * kMaxPartCount / 2.0, 1);
}

TEST_F(DraftTableTest, TinyPartsAreLimitedByTheirCount) {
  EXPECT_EQ(reserve_parts(make_origin(1), 5'000, 1), 600);
}

TEST_F(DraftTableTest, FaultyProducersDisplaceNoSmallerDraft) {
  const DraftOrigin correct_origin = make_origin(0);
  for (int round = 0; round < 10; ++round, now += 10s) {
    for (const std::uint8_t producer : {1, 2, 3})
      reserve_parts(make_origin(producer), kMaxPartCount);
    ASSERT_EQ(table.find_sequence(correct_origin.compute_draft_id()) != nullptr, round > 0);
    ASSERT_EQ(reserve_parts(correct_origin, 1), 1);
  }
}

TEST_F(DraftTableTest, NoTwoSegmentsGetTheSameBytes) {
  const DraftOrigin origin = make_origin(1);
  ASSERT_TRUE(reserve_segment(origin, {200, 1'000}));
  for (const std::size_t list_offset : {101, 200, 299}) {
    EXPECT_FALSE(reserve_segment(origin, {list_offset, 1'000})) << list_offset;
  }
  EXPECT_FALSE(reserve_segment(origin, {0, 1'000}, /*segment_bytes=*/1'000));
  EXPECT_FALSE(reserve_segment(origin, {900, 2'000}));
  EXPECT_TRUE(reserve_segment(origin, {100, 1'000}));
  EXPECT_TRUE(reserve_segment(origin, {300, 1'000}));
}

TEST_F(DraftTableTest, BlockReturnsTheRateOfNoMoreSegmentBytesThanItHas) {
  constexpr std::size_t kListBytes = 500'000'000;
  std::uint8_t nonce = 0;
  const auto count_accepted_lists = [&](std::size_t block_list_bytes) {
    int accepted_count = 0;
    for (int index = 0; index < 10; ++index) {
      const DraftOrigin origin = make_origin(1, ++nonce);
      accepted_count += reserve_segment(origin, {0, kListBytes});
      table.complete_draft(origin.compute_draft_id(), {.transaction_bytes = block_list_bytes});
      EXPECT_LE(table.get_total_bytes(), kDefaultMaxDraftBytes);
    }
    return accepted_count;
  };
  EXPECT_EQ(count_accepted_lists(kListBytes), 10);
  EXPECT_EQ(count_accepted_lists(kListBytes / 2), 4);
  now += 1min;
  EXPECT_EQ(count_accepted_lists(1), 2);
}

TEST_F(DraftTableTest, DraftsThatBlocksUseHaveNoRateLimit) {
  constexpr int kPartCount = 20;
  for (std::uint8_t nonce = 0; nonce < 10; ++nonce) {
    const DraftOrigin origin = make_origin(1, nonce);
    ASSERT_EQ(reserve_parts(origin, kPartCount), kPartCount);
    table.complete_draft(origin.compute_draft_id(), {.transaction_bytes = kPartCount * kPartBytes});
  }
}

TEST_F(DraftTableTest, SmallBlockReturnsTheRateOfNoTinyPart) {
  const DraftOrigin origin = make_origin(1);
  ASSERT_EQ(reserve_parts(origin, 600, 1), 600);
  for (int count = 0; count < 200; ++count)
    table.complete_draft(origin.compute_draft_id(), {.transaction_bytes = 600});
  EXPECT_EQ(reserve_parts(origin, 1, 1), 0);
}

TEST_F(DraftTableTest, SegmentsOfOneGibibyteFitAnyLimitAndNoDraftEvictsThem) {
  const DraftOrigin origin = make_origin(1);
  ASSERT_TRUE(reserve_segment(origin, {0, (1 << 30) + 150'000'000}));
  for (const std::uint8_t producer : {1, 2})
    EXPECT_FALSE(table.reserve_part(now, {make_origin(producer, 1)}, kPartBytes));
  EXPECT_NE(table.find_segments(origin.compute_draft_id()), nullptr);
}

TEST_F(DraftTableTest, SegmentsEvictDraftsAndThenOnlyLargerSegments) {
  ASSERT_EQ(reserve_parts(make_origin(1), 50), 50);
  ASSERT_TRUE(reserve_segment(make_origin(2), {0, 1'000'000'000}));
  ASSERT_TRUE(reserve_segment(make_origin(3), {0, 300'000'000}));
  EXPECT_EQ(table.find_sequence(make_origin(1).compute_draft_id()), nullptr);
  EXPECT_FALSE(reserve_segment(make_origin(4), {0, 1'100'000'000}));
  EXPECT_TRUE(reserve_segment(make_origin(5), {0, 300'000'000}));
  EXPECT_EQ(table.find_segments(make_origin(2).compute_draft_id()), nullptr);
  EXPECT_NE(table.find_segments(make_origin(3).compute_draft_id()), nullptr);
}

TEST_F(DraftTableTest, FinishedTransferLastsAsLongAsItsStream) {
  const BlockPtr object = make_test_block(std::vector(1, Bytes(1)));
  const std::weak_ptr transfer = table.reserve_part(now, {make_origin(1)}, kPartBytes);
  table.attach_stream(*transfer.lock(), object->block_id);
  propagation->publish_block(now, object, make_test_key(0));
  table.expire_drafts(now += 1min);
  EXPECT_TRUE(propagation->has_stream(object->block_id));
  propagation->release_block(object->block_id);
  table.expire_drafts(now);
  EXPECT_TRUE(transfer.expired());
}

TEST_F(DraftTableTest, PartOfAnErasedDraftIsChargedWhileAReconstructionHasIt) {
  const BlockPtr part = make_test_block(std::vector(1, Bytes(kPartBytes)));
  const std::uint64_t part_bytes = DraftTable::get_part_bytes(1, part->header.get_list_bytes());
  const DraftOrigin origin = make_origin(1);
  table.add_part(*table.reserve_part(now, {origin}, part_bytes), part, /*is_received=*/false);
  auto user = std::make_shared<PartUser>();
  PoolSnapshot snapshot;
  table.append_segments(origin.authorization.producer_key, origin.height, user, snapshot);
  table.expire_drafts(now += kDraftLifetime);
  EXPECT_EQ(table.get_draft_count(), 0u);
  EXPECT_EQ(table.get_total_bytes(), part_bytes);
  EXPECT_EQ(reserve_parts(make_origin(1, 1), 1, table.get_producer_limit()), 0);
  user.reset();
  table.expire_drafts(now);
  EXPECT_EQ(table.get_total_bytes(), 0u);
}

TEST_F(DraftTableTest, DraftEndsAfterItsLifetimeOrBelowTheTip) {
  reserve_parts(make_origin(1), 1);
  table.expire_drafts(now += kDraftLifetime);
  EXPECT_EQ(table.get_total_bytes(), 0u);
  reserve_parts(make_origin(1), 1);
  for (const std::uint64_t tip_height : {1, 2}) {
    EXPECT_EQ(table.get_draft_count(), 1u);
    index.apply_decision({.tip = {tip_height}});
    table.expire_drafts(now);
  }
  EXPECT_EQ(table.get_draft_count(), 0u);
  EXPECT_EQ(reserve_parts(make_origin(1), 1), 0);
}

}  // namespace
}  // namespace blockrelay
