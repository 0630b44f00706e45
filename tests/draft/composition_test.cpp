#include "draft/composition.h"

#include <gtest/gtest.h>

#include "block/body_builder.h"
#include "tests/support/blocks.h"

namespace blockrelay {
namespace {

TEST(SegmentComposition, CopiesNoBytesAndUsesTheSharedArraysOnlyIfTheSegmentsFillThemInOrder) {
  TestRandom random(1);
  const Bytes list = make_transaction_list(make_random_transactions(random, 10'000));
  for (const std::size_t segment_transaction_count : {3'840, 3'999}) {
    BlockBody source = build_block_body(list);
    const SharedArray<const std::uint8_t*> addresses(10'000);
    std::vector<BodyPtr> bodies;
    for (ListSegment& segment : cut_test_segments(source, segment_transaction_count)) {
      auto range = addresses.share_range(segment.first_index, segment.body.get_transaction_count());
      bodies.push_back(std::make_shared<BlockBody>(
          scatter_test_body(std::move(segment.body), std::move(range))));
    }
    for (const std::vector<int>& order :
         {std::vector{0, 1, 2}, {0, 1}, {1, 2}, {1, 0, 2}, {0, 1, 2, 2}}) {
      TransactionSequence sequence;
      Bytes expected_list;
      for (const int index : order) {
        sequence.append_body(bodies[index]);
        WireWriter(expected_list).write_bytes(bodies[index]->get_list());
      }
      const BlockBody body = compose_body(sequence, std::array{sequence.get_whole_run()});
      const BlockBody expected = build_block_body(expected_list);
      const bool is_prefix = order == std::vector{0, 1} || expected_list == list;
      EXPECT_EQ(body.get_transaction(0).data(), bodies[order[0]]->get_transaction(0).data());
      EXPECT_EQ(body.scattered_list->addresses.data() == addresses.data(), is_prefix);
      EXPECT_EQ(body.transaction_ids.data() == source.transaction_ids.data(), is_prefix);
      EXPECT_EQ(body.transaction_ids, expected.transaction_ids);
      EXPECT_TRUE(std::ranges::equal(body.get_list(), expected_list));
      EXPECT_TRUE(body.offsets == expected.offsets && body.chunk_roots == expected.chunk_roots);
    }
  }
}

TEST(SegmentComposition, PartOfASegmentIsCopiedInsteadOfRetainingIt) {
  TestRandom random(1);
  const std::vector<Bytes> transactions = make_random_transactions(random, 1'000);
  TransactionSequence sequence;
  sequence.append_body(share_body(scatter_test_block(*make_test_block(transactions))));
  const BlockBody body = compose_body(sequence, std::array{TransactionRun{100, 500}});
  EXPECT_FALSE(body.scattered_list);
  EXPECT_TRUE(std::ranges::equal(body.get_list(),
                                 make_transaction_list(std::span(transactions).subspan(100, 500))));
}

}  // namespace
}  // namespace blockrelay
