// The answer to a decision is that of its position among concurrent decisions.
#include <gtest/gtest.h>

#include "index/records.h"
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

TEST_F(DecisionOrderTest, UndoAfterAFailedUndoAndARestartDiscardsTheSavedCursors) {
  TestNode& follower = start_new_node({&node});
  ASSERT_TRUE(run_until_delivered(follower, chain.back()));
  const auto undo_prune = [&] {
    return wait_for_decision([&](DecisionCallback callback) {
      follower.engine->lower_prune_height(get_time(), 0, std::move(callback));
    });
  };
  prune_blocks(follower, 5);
  follower.store.failure = MemoryStore::Failure::kBeforeCommit;
  ASSERT_EQ(undo_prune().status, DecisionResult::Status::kStorageError);
  follower.store.failure = MemoryStore::Failure::kNone;
  advance_time(40s);
  stop_node(node);
  start_node(follower);
  ASSERT_EQ(undo_prune().status, DecisionResult::Status::kSuccess);
  start_node(follower);
  start_node(node);
  EXPECT_TRUE(run_until([&] { return follower.store.blocks.size() == chain.size(); }));
}

TEST_F(DecisionOrderTest, ProducerSetAppliesWhileTheCorrectionOfThePruneHeightFails) {
  prune_blocks(node, 7);
  node.store.failing_record_name = kUndoCountRecord;
  ASSERT_EQ(set_rejected(node, chain[2]), DecisionResult::Status::kStorageError);
  node.engine->set_producers(get_time(), {node.config.producers[0]},
                             [](TimePoint, const std::string& error) { EXPECT_EQ(error, ""); });
  advance_time(1s);
  EXPECT_EQ(node.engine->get_producers().size(), 1u);
  node.store.failing_record_name.clear();
  advance_time(1s);
  EXPECT_EQ(node.engine->get_block_index().get_prune_height(), 3u);
}

}  // namespace
}  // namespace blockrelay
