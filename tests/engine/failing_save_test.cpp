// Decisions that take effect while a received block's save is failing.
#include <gtest/gtest.h>

#include "tests/engine/test_network.h"

namespace blockrelay {
namespace {

class FailingSaveTest : public testing::TestWithParam<MemoryStore::Failure>, public TestNetwork {
 protected:
  FailingSaveTest() {
    publish_blocks(peer, chain);
    EXPECT_TRUE(run_until_delivered(node, chain.back()));
    node.store.failure = GetParam();
    publish_block(peer, side_block);
    publish_blocks(peer, make_chain(1, {chain.back().get()}));  // No decision ends this save.
    advance_time(2s);
    EXPECT_FALSE(get_status(node).is_ready());
  }

  void set_producers(std::vector<Producer> producers) {
    node.engine->set_producers(get_time(), std::move(producers),
                               [](TimePoint, const std::string& error) { EXPECT_EQ(error, ""); });
    advance_time(3s);
  }

  void end_failure() {
    node.store.failure = MemoryStore::Failure::kNone;
    advance_time(3s);
    EXPECT_EQ(get_status(node).not_ready_reason, "");
  }

  void expect_side_block(bool is_held) {
    EXPECT_EQ(node.store.inspect_entry(side_block->block_id).has_value(), is_held);
    EXPECT_EQ(node.store.blocks.contains(side_block->block_id), is_held);
  }

  TestNode& peer = start_new_node();
  TestNode& node = start_new_node({&peer});
  const std::vector<BlockPtr> chain = make_chain(4);
  const BlockPtr side_block = make_chain(1, {chain[0].get(), 1}).front();
};

TEST_P(FailingSaveTest, FinalityRefusesTheBlock) {
  EXPECT_EQ(set_head(node, chain[2], chain[2]), DecisionResult::Status::kSuccess);
  end_failure();
  expect_side_block(false);
}

TEST_P(FailingSaveTest, RevocationRefusesTheBlockUntilTheReadmission) {
  set_producers({node.config.producers[0]});
  end_failure();
  expect_side_block(false);
  set_producers(node.config.producers);
  expect_side_block(true);
}

TEST_P(FailingSaveTest, BlockHasItsContentsAfterARevocationAndReadmission) {
  set_producers({node.config.producers[0]});
  set_producers(node.config.producers);
  end_failure();
  expect_side_block(true);
}

TEST_P(FailingSaveTest, BlockHasItsContentsAfterAPruneAndItsUndo) {
  prune_blocks(node, 3);
  advance_time(3s);
  wait_for_decision([&](DecisionCallback callback) {
    node.engine->lower_prune_height(get_time(), 0, std::move(callback));
  });
  end_failure();
  expect_side_block(true);
}

INSTANTIATE_TEST_SUITE_P(Steps, FailingSaveTest,
                         testing::Values(MemoryStore::Failure::kWrite,
                                         MemoryStore::Failure::kAppend));

}  // namespace
}  // namespace blockrelay
