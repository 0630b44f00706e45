// Backlogs of a correct producer, with the real stream and transport.
#include "engine/publish_window.h"
#include "stream/stream_table.h"
#include "tests/faults/fault_test.h"

namespace blockrelay {
namespace {

static_assert(PublishWindow::kMaxBlockCount <= StreamTable::kMaxRetainedStreamCount,
              "a producer would drop the streams of its lowest blocks during a burst");

using Overload = FaultTest;

TEST_F(Overload, NoBlockOfALongBurstIsRefused) {
  FaultNode& producer = correct_nodes[3];
  BlockPtr tip;
  for (int count = 0; count < 140; ++count) {
    tip = make_random_block(random, 600, {.parent = tip.get()});
    producer.publish_block(tip);
    ASSERT_TRUE(events.run_until([&] { return producer.has_delivered(tip); }, 3s));
  }
  ASSERT_TRUE(run_until_delivered(tip));
  for (const FaultNode& node : correct_nodes) EXPECT_EQ(node.reported_refusal_count, 0u);
}

}  // namespace
}  // namespace blockrelay
