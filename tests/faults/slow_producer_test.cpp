// A correct producer whose cores are busy.
#include "tests/faults/fault_test.h"

namespace blockrelay {
namespace {

using SlowProducerTest = FaultTest;

TEST_F(SlowProducerTest, NoPeerFetchesABlockWhoseSaveIsFasterThanItsManifest) {
  correct_nodes[3].job_delays[JobKind::kBuildManifest] = 500ms;
  const BlockPtr published_block = publish_correct_block();
  events.advance_time(3s);
  for (const FaultNode& node : correct_nodes) EXPECT_TRUE(node.has_delivered(published_block));
  EXPECT_EQ(count_fetch_fallbacks(), 0U);
}

}  // namespace
}  // namespace blockrelay
