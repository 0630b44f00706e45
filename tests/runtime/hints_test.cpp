#include "runtime/hints.h"

#include <gtest/gtest.h>

namespace blockrelay {
namespace {

TEST(HintReader, KeepsOnlyTheLatestCountOfEachDraft) {
  HintBroadcaster broadcaster;
  broadcaster.broadcast_hint(SignedHeader{});
  HintReader reader(broadcaster);
  for (std::size_t count = 1; count <= 2 * HintReader::kMaxUnreadCount; ++count)
    broadcaster.broadcast_hint(DraftProgress{.draft_id = {1}, .transaction_count = count});
  broadcaster.broadcast_hint(DraftProgress{.draft_id = {2}, .transaction_count = 1});
  const std::vector<Hint> hints = reader.poll_hints().value();
  ASSERT_EQ(hints.size(), 2U);
  EXPECT_EQ(std::get<DraftProgress>(hints[0]).transaction_count, 2 * HintReader::kMaxUnreadCount);
  EXPECT_TRUE(reader.poll_hints().value().empty());
}

TEST(HintReader, EndsOnlyForTheSlowReader) {
  HintBroadcaster broadcaster;
  HintReader slow_reader(broadcaster), fast_reader(broadcaster);
  for (std::size_t index = 0; index <= HintReader::kMaxUnreadCount; ++index) {
    broadcaster.broadcast_hint(SignedHeader{});
    ASSERT_EQ(fast_reader.poll_hints().value().size(), 1U);
  }
  EXPECT_FALSE(slow_reader.poll_hints());
  broadcaster.broadcast_hint(SignedHeader{});
  EXPECT_FALSE(slow_reader.poll_hints());
}

}  // namespace
}  // namespace blockrelay
