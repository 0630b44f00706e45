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
