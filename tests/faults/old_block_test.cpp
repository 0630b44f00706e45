// The real stream with blocks outside the working set.
#include <gtest/gtest.h>

#include "tests/faults/harness/fault_network.h"
#include "tests/faults/harness/forged_stream.h"

namespace blockrelay {
namespace {

struct OldBlock : testing::Test, FaultNetwork {
  OldBlock() : FaultNetwork(/*correct_node_count=*/4, /*working_set_size=*/2) {
    faulty_node.exchanges_datagrams = faulty_node.exchanges_messages = false;
    // Exceeds the block cache.
    while (chain.size() < 20) {
      chain.push_back(
          make_random_block(random, 20, {chain.empty() ? nullptr : chain.back().get()}));
      correct_nodes[3].publish_block(chain.back());
      EXPECT_TRUE(run_until_delivered(chain.back()));
    }
    events.advance_time(40s);
  }

  void TearDown() override { check_invariants(); }

  TestRandom random{1};
  std::vector<BlockPtr> chain;
};

TEST_F(OldBlock, ItsNewChildTravelsByTheStreamAlone) {
  for (FaultNode& node : correct_nodes) node.exchanges_messages = false;
  const BlockPtr block = make_random_block(random, 20, {chain[0].get()});
  correct_nodes[3].publish_block(block);
  EXPECT_TRUE(run_until_delivered(block));
}

TEST_F(OldBlock, ItsReplayedAnnouncementStartsNoAssembly) {
  const std::size_t initial_query_count = correct_nodes[0].store.query_count;
  broadcast_datagrams(std::array{ForgedStream(*chain[0]).make_announcement()});
  EXPECT_FALSE(events.run_until(
      [&] { return correct_nodes[0].get_status().assembling_block_count > 0; }, 1s));
  EXPECT_EQ(correct_nodes[0].store.query_count, initial_query_count + 1);
}

}  // namespace
}  // namespace blockrelay
