#include "block/list_segment.h"

#include <future>

#include "block/body_builder.h"
#include "block/transaction_list.h"
#include "tests/support/blocks.h"
#include "tests/support/body_upload.h"

namespace blockrelay {
namespace {

Bytes make_large_list(std::size_t transaction_bytes, std::size_t min_list_bytes = 50'000'000) {
  TestRandom random(1);
  Bytes transaction = make_random_bytes(random, transaction_bytes), list;
  for (std::uint32_t index = 0; list.size() < min_list_bytes; ++index) {
    std::memcpy(transaction.data(), &index, sizeof(index));
    append_transaction(list, transaction);
  }
  return list;
}

TEST(ListSegments, AreHashedRangesThatCoverTheListWithoutACopy) {
  for (const std::size_t transaction_bytes : {1'000, 20'000, 3'000'000}) {
    const Bytes list = make_large_list(transaction_bytes);
    for (const std::size_t max_list_bytes : {list.size(), kMaxListBytes}) {
      SCOPED_TRACE(testing::Message() << transaction_bytes << " B, limit " << max_list_bytes);
      std::vector<ListSegment> segments;
      BlockBodyBuilder builder(
          max_list_bytes, [&](ListSegment segment) { segments.push_back(std::move(segment)); });
      upload_bytes(builder, list);
      const BlockBody body = builder.finish();
      EXPECT_GE(segments.size(), 4U);
      std::size_t index = 0;
      for (const auto& [segment, first_index, position] : segments) {
        ASSERT_EQ(first_index, index);
        EXPECT_EQ(position.list_offset, body.offsets[index]);
        EXPECT_EQ(position.list_bytes, list.size());
        EXPECT_EQ(segment.buffer.data(), body.buffer.data() + position.list_offset);
        EXPECT_LE(segment.get_list().size(), kMaxSegmentBytes);
        EXPECT_TRUE(transaction_bytes > 1'000 || first_index % kChunkTransactionCount == 0);
        const BlockBody expected = build_block_body(segment.get_list());
        EXPECT_TRUE(segment.offsets == expected.offsets &&
                    segment.transaction_ids == expected.transaction_ids &&
                    segment.chunk_roots == expected.chunk_roots);
        index += segment.get_transaction_count();
      }
      EXPECT_EQ(index, body.get_transaction_count());
      EXPECT_TRUE(body.chunk_roots == build_block_body(list).chunk_roots);
    }
  }
}

TEST(ListSegments, FirstIsCutDuringTheUploadAndOutlivesItsFailure) {
  const Bytes list = make_large_list(1'000);
  std::promise<ListSegment> promise;
  std::future<ListSegment> future = promise.get_future();
  {
    BlockBodyBuilder builder(list.size(),
                             [&](ListSegment segment) { promise.set_value(std::move(segment)); });
    upload_bytes(builder, ByteSpan(list).first(10'000'000));
    ASSERT_EQ(future.wait_for(std::chrono::seconds(60)), std::future_status::ready);
  }
  std::memset(PageBuffer::allocate_recycled(list.size()).data(), 0, 1'000);
  const ListSegment segment = future.get();
  EXPECT_EQ(std::memcmp(segment.body.buffer.data(), list.data(), segment.body.buffer.size()), 0);
}

TEST(ListSegments, ListThatWireVersion2CanStreamHasNone) {
  const Bytes list = make_large_list((1 << 20) - kLengthPrefixBytes, kMaxWholeListBytes);
  ASSERT_EQ(list.size(), kMaxWholeListBytes);
  BlockBodyBuilder builder(list.size(), [](ListSegment) { ADD_FAILURE(); });
  upload_bytes(builder, list);
  EXPECT_EQ(builder.finish().get_transaction_count(), 40U);
}

}  // namespace
}  // namespace blockrelay
