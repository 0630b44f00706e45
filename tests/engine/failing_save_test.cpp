// Decisions that take effect while a block's save is failing.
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

  /// Returns while the repeated call waits for the next retry of the save.
  void repeat_failed_publish() {
    ASSERT_NE(publish_block(node, side_block).storage_error, "");
    node.engine->publish_block(
        get_time(), side_block, {},
        [this](TimePoint, const PublishResult& result) { publish_result = result; });
  }

  void expect_side_block(bool is_held) {
    EXPECT_EQ(node.store.inspect_entry(side_block->block_id).has_value(), is_held);
    EXPECT_EQ(node.store.blocks.contains(side_block->block_id), is_held);
  }

  TestNode& peer = start_new_node();
  TestNode& node = start_new_node({&peer});
  const std::vector<BlockPtr> chain = make_chain(4);
  const BlockPtr side_block = make_chain(1, {chain[0].get(), 1}).front();
  std::optional<PublishResult> publish_result;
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

TEST_P(FailingSaveTest, RepeatedPublishFailsAfterFinality) {
  repeat_failed_publish();
  EXPECT_EQ(set_head(node, chain[2], chain[2]), DecisionResult::Status::kSuccess);
  ASSERT_FALSE(publish_result);
  end_failure();
  expect_side_block(false);
  EXPECT_NE(publish_result.value().storage_error, "");
}

TEST_P(FailingSaveTest, RepeatedPublishFailsAfterARevocation) {
  repeat_failed_publish();
  std::optional<std::string> error;
  node.engine->set_producers(get_time(), {node.config.producers[0]},
                             [&](TimePoint, const std::string& value) { error = value; });
  ASSERT_TRUE(run_until([&] { return error == ""; }));
  ASSERT_FALSE(publish_result);
  end_failure();
  expect_side_block(false);
  EXPECT_NE(publish_result.value().storage_error, "");
}

TEST_P(FailingSaveTest, RepeatedPublishFailsAfterTheRejectionOfItsParent) {
  repeat_failed_publish();
  // The retry starts during the rejection's commit, before any lookup of rejected blocks.
  advance_time(500ms - kJobDuration - 1ms);
  ASSERT_FALSE(publish_result);
  node.store.failure = MemoryStore::Failure::kNone;
  EXPECT_EQ(set_rejected(node, chain[0]), DecisionResult::Status::kSuccess);
  end_failure();
  EXPECT_NE(publish_result.value().storage_error, "");
}

TEST_P(FailingSaveTest, RepeatedPublishFailsAfterAPrune) {
  repeat_failed_publish();
  prune_blocks(node, 3);
  ASSERT_FALSE(publish_result);
  end_failure();
  expect_side_block(false);
  EXPECT_NE(publish_result.value().storage_error, "");
}

TEST_P(FailingSaveTest, RepeatedPublishSucceedsAfterAnUnrelatedRejection) {
  repeat_failed_publish();
  EXPECT_EQ(set_rejected(node, chain[1]), DecisionResult::Status::kSuccess);
  end_failure();
  expect_side_block(true);
  EXPECT_EQ(publish_result.value().storage_error, "");
}

INSTANTIATE_TEST_SUITE_P(Steps, FailingSaveTest,
                         testing::Values(MemoryStore::Failure::kWrite,
                                         MemoryStore::Failure::kAppend));

}  // namespace
}  // namespace blockrelay
