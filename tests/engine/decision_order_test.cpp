// The answer to a decision is that of its position among concurrent decisions.
#include <gtest/gtest.h>

#include "tests/engine/test_network.h"

namespace blockrelay {
namespace {

class DecisionOrderTest : public testing::Test, public TestNetwork {
 protected:
  DecisionOrderTest() { publish_blocks(node, chain); }

  static DecisionCallback save_result(DecisionResult& output) {
    return [&output](TimePoint, const DecisionResult& result) { output = result; };
  }

  TestNode& node = start_new_node();
  const std::vector<BlockPtr> chain = make_chain(8);
  DecisionResult first_result;
  DecisionResult second_result;
};

TEST_F(DecisionOrderTest, PruneBehindALowerHeadIsRefused) {
  node.engine->set_head(get_time(), chain[2]->block_id, {}, save_result(first_result));
  node.engine->prune_blocks(get_time(), 7, save_result(second_result));
  advance_time(1s);
  EXPECT_EQ(second_result.status, DecisionResult::Status::kConflict);
  EXPECT_EQ(node.store.blocks.size(), chain.size());
}

TEST_F(DecisionOrderTest, AnswerIgnoresALaterDecision) {
  node.engine->prune_blocks(get_time(), 7, save_result(first_result));
  node.engine->lower_prune_height(get_time(), 2, save_result(second_result));
  advance_time(1s);
  EXPECT_EQ(first_result.state.prune_height, 7u);
  EXPECT_EQ(second_result.state.prune_height, 2u);
}

}  // namespace
}  // namespace blockrelay
