#include "draft/composition.h"

#include <gtest/gtest.h>

#include "block/body_builder.h"
#include "tests/support/blocks.h"

namespace blockrelay {
namespace {

TEST(SegmentComposition, UsesTheSharedListOnlyIfTheSegmentsFillItInOrder) {
  TestRandom random(1);
  const Bytes list = make_transaction_list(make_random_transactions(random, 10'000));
  for (const std::size_t segment_transaction_count : {3'840, 3'999}) {
    BlockBody source = build_block_body(list);
    std::vector<BodyPtr> bodies;
    for (ListSegment& segment : cut_test_segments(source, segment_transaction_count)) {
      bodies.push_back(std::make_shared<BlockBody>(std::move(segment.body)));
    }
    for (const std::vector<int>& order :
         {std::vector{0, 1, 2}, {0, 1}, {1, 2}, {1, 0, 2}, {0, 1, 2, 2}}) {
      TransactionSequence sequence;
      Bytes expected_list;
      for (const int index : order) {
        sequence.append_body(bodies[index]);
        WireWriter(expected_list).write_bytes(bodies[index]->get_list());
      }
      const BlockBody body = concatenate_body(sequence, {});
      const BlockBody expected = build_block_body(expected_list);
      EXPECT_EQ(body.buffer.data() == source.buffer.data(), expected_list == list);
      EXPECT_EQ(body.transaction_ids.data() == source.transaction_ids.data(),
                expected_list == list);
      EXPECT_EQ(body.transaction_ids, expected.transaction_ids);
      EXPECT_TRUE(std::ranges::equal(body.get_list(), expected_list));
      EXPECT_TRUE(body.offsets == expected.offsets && body.chunk_roots == expected.chunk_roots);
      EXPECT_EQ(std::memcmp(source.buffer.data(), list.data(), list.size()), 0);
    }
  }
}

}  // namespace
}  // namespace blockrelay
