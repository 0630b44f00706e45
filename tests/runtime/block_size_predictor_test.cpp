#include "runtime/block_size_predictor.h"

#include <gtest/gtest.h>

#include "tests/support/blocks.h"

namespace blockrelay {
namespace {

/// Every transaction has kEntryBytes in a list, so sizes are transaction counts.
struct BlockSizePredictorTest : testing::Test {
  static constexpr std::size_t kEntryBytes = 100, kBytes = kEntryBytes - kLengthPrefixBytes;

  void add_transactions(std::size_t count) {
    pool.add_transactions(
        make_transaction_list(make_random_transactions(random, count, kBytes, kBytes)));
  }
  void add_block(std::uint64_t height, std::uint32_t count) {
    predictor.add_block(
        {.height = height, .transaction_count = count, .transaction_bytes = count * kBytes});
  }
  double predict_count() const {
    const BlockSize size = predictor.predict_block_size();
    EXPECT_EQ(size.list_bytes / kEntryBytes, size.transaction_count);
    return size.transaction_count;
  }

  TestRandom random{1};
  TransactionPool pool{/*max_bytes=*/3'000 * (kBytes + kPoolEntryOverheadBytes)};
  BlockSizePredictor predictor{pool};
};

TEST_F(BlockSizePredictorTest, ExpectsHalfOfThePoolBeforeTheFirstBlock) {
  EXPECT_EQ(predict_count(), 0);
  add_transactions(200);
  EXPECT_EQ(predict_count(), 100);
}

TEST_F(BlockSizePredictorTest, FollowsTheArrivalsAlsoOfAFullPool) {
  std::uint32_t last_count = 0;
  for (const std::uint32_t count : {200, 800, 2'000, 3'000}) {
    add_transactions(count * 95 / 100);
    if (last_count > 0) {
      EXPECT_NEAR(predict_count(), count, 1);
    }
    add_block(/*height=*/count, last_count = count);
    EXPECT_EQ(predict_count(), count);
  }
}

TEST_F(BlockSizePredictorTest, ExpectsNoGrowthFromABacklogThatBlocksLeave) {
  for (std::uint64_t height = 1; height <= 3; ++height) {
    add_transactions(500);
    if (height > 1) {
      EXPECT_EQ(predict_count(), 100);
    }
    add_block(height, 100);
    add_transactions(1);
    add_block(height, 100);  // A competitor.
  }
}

TEST_F(BlockSizePredictorTest, ExpectsNoGrowthFromThePoolOfARestartedNode) {
  add_block(/*height=*/7, 100);
  add_transactions(2'000);
  EXPECT_EQ(predict_count(), 100);
}

TEST_F(BlockSizePredictorTest, LimitsTheGrowth) {
  add_transactions(10);
  add_block(/*height=*/1, 10);
  add_transactions(2'000);
  EXPECT_EQ(predict_count(), 10 * BlockSizePredictor::kMaxGrowthFactor);
}

}  // namespace
}  // namespace blockrelay
