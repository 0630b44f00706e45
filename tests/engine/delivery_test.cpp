// Publishing, saving, delivery order and the ledger's requests, mostly on one node.
#include <gtest/gtest.h>

#include "tests/engine/test_network.h"

namespace blockrelay {
namespace {

using enum BlockState;
using StoreFailure = MemoryStore::Failure;

class DeliveryTest : public testing::Test, public TestNetwork {
 protected:
  static BlockEvent make_event(BlockState type, const BlockPtr& block) {
    return {type, block->block_id, block->header.parent_id, block->header.height};
  }

  TestNode& node = start_new_node();
  const std::vector<BlockPtr> chain = make_chain(4);
};

TEST_F(DeliveryTest, PublishStreamsBeforeTheSaveAndAnswersAfterIt) {
  std::vector<bool> is_new_results;
  const auto record_result = [&](TimePoint, const PublishResult& result) {
    EXPECT_EQ(node.store.events.size(), 2u);
    is_new_results.push_back(result.is_new);
  };
  node.engine->publish_block(get_time(), chain[0], {}, record_result);
  node.engine->publish_block(get_time(), chain[0], {}, record_result);
  EXPECT_EQ(node.streamed_ids.size(), 1u);
  EXPECT_FALSE(node.engine->get_block_index().is_held(chain[0]->block_id));
  EXPECT_FALSE(node.engine->find_recent_block(chain[0]->block_id));

  advance_time(2 * kJobDuration);  // One write and one commit.
  node.engine->publish_block(get_time(), chain[0], {}, record_result);
  EXPECT_EQ(is_new_results, (std::vector{true, false, false}));
  EXPECT_EQ(node.streamed_ids.size(), 1u);
  EXPECT_EQ(node.summaries.size(), 1u);
}

TEST_F(DeliveryTest, APublisherTakesOnlyALargeGrandparentFromTheCache) {
  for (const std::size_t transaction_bytes : {100, 4'000'000}) {
    const std::vector<Bytes> transactions{Bytes(transaction_bytes, 1)};
    const BlockPtr grandparent = make_test_block(transactions);
    const BlockPtr parent = make_test_block(transactions, {.parent = grandparent.get()});
    for (const BlockPtr& block : {grandparent, parent}) {
      node.engine->publish_block(get_time(), block, {}, [](TimePoint, const PublishResult&) {});
      advance_time(1s);
    }
    EXPECT_EQ(node.engine->take_cached_ancestor(parent->block_id),
              transaction_bytes == 100 ? nullptr : grandparent);
    EXPECT_EQ(node.engine->find_recent_block(parent->block_id), parent);
  }
}

TEST_F(DeliveryTest, ALargeBlockReplacesItsLargeParentInTheCache) {
  const std::vector transactions(11, Bytes(4'000'000));
  const BlockPtr parent = make_test_block(transactions);
  publish_block(node, parent);
  announce_header(node,
                  *make_test_block(std::span(transactions).first(1), {.parent = parent.get()}));
  EXPECT_EQ(node.engine->find_recent_block(parent->block_id), parent);
  announce_header(node, *make_test_block(transactions, {.parent = parent.get()}));
  EXPECT_EQ(node.engine->find_recent_block(parent->block_id), nullptr);
}

TEST_F(DeliveryTest, CompletesAHeaderOnlyOnADeliveredParent) {
  Header header = chain[1]->header;
  header.height = 0;
  header.producer_key = header.stream_key = header.chain_id = {};
  EXPECT_THROW(node.engine->complete_header(header, {}), ConflictError);
  EXPECT_THROW(publish_block(node, chain[1]), ConflictError);
  publish_block(node, chain[0]);
  EXPECT_EQ(node.engine->complete_header(header, {}).block_id, chain[1]->block_id);
}

TEST_F(DeliveryTest, LedgerSignedHeaderIsStreamedOnlyWithTheNodesStreamKey) {
  const auto blocks = make_chain(2, {.key_index = 1});
  EXPECT_TRUE(publish_block(node, blocks[0]).is_new);
  EXPECT_TRUE(run_until_delivered(start_new_node({&node}), blocks[0]));
  EXPECT_TRUE(node.streamed_ids.empty());
  node.config.producer_key.reset();
  node.config.stream_key = make_test_key(1);
  start_node(node);
  EXPECT_TRUE(publish_block(node, blocks[1]).is_new);
  EXPECT_EQ(node.streamed_ids, std::vector{blocks[1]->block_id});
}

TEST_F(DeliveryTest, DeliversChildrenThatPrecedeTheirParentInOrder) {
  receive_headers(node, chain);
  for (const std::size_t index : {2, 1, 0}) receive_block(node, chain[index]);
  const std::vector expected = {make_event(kHeld, chain[2]),      make_event(kHeld, chain[1]),
                                make_event(kHeld, chain[0]),      make_event(kDelivered, chain[0]),
                                make_event(kDelivered, chain[1]), make_event(kDelivered, chain[2])};
  EXPECT_EQ(node.reported_events, expected);
}

TEST_F(DeliveryTest, DeliversAllCompetitorsAndKeepsTheFirstAsTipAcrossARestart) {
  const auto fork = make_chain(2);
  receive_headers(node, fork);
  for (const BlockPtr& block : {fork[1], chain[0], chain[1], fork[0]}) receive_block(node, block);
  EXPECT_TRUE(node.has_delivered(fork[1]));
  EXPECT_EQ(get_status(node).tip.block_id, chain[1]->block_id);
  start_node(node);
  EXPECT_EQ(get_status(node).tip.block_id, chain[1]->block_id);
}

TEST_F(DeliveryTest, ContradictoryHeightIsInvalidAndItsDescendantsStayHeld) {
  SignedHeader false_parent = *chain[0];
  false_parent.header.height = 5;
  const auto fork = make_chain(2, {.parent = &false_parent});
  receive_headers(node, std::array{chain[0], fork[0]});
  for (const BlockPtr& block : {fork[1], fork[0], chain[0]}) receive_block(node, block);
  EXPECT_TRUE(node.has_state(fork[0], kInvalid));
  EXPECT_TRUE(node.has_state(fork[1], kHeld));
  EXPECT_EQ(get_status(node).tip.height, 1u);
  EXPECT_THROW(publish_block(node, make_chain(1, {.parent = &false_parent})[0]), InputError);
}

TEST_F(DeliveryTest, CompletesMissingDeliveriesAfterARestart) {
  for (const BlockPtr& block : chain) {
    node.store.write_block(block);
    node.store.append_events(std::array{make_event(kHeld, block)},
                             std::vector<SignedHeader>{*block});
  }
  start_node(node);
  EXPECT_TRUE(run_until_delivered(node, chain.back()));
  EXPECT_EQ(node.reported_events.size(), chain.size());
}

TEST_F(DeliveryTest, RepeatedPublishWaitsForTheDeliveryOfARecoveredBlock) {
  node.store.write_block(chain[0]);
  node.store.append_events(std::array{make_event(kHeld, chain[0])},
                           std::vector<SignedHeader>{*chain[0]});
  start_node(node);
  EXPECT_EQ(publish_block(node, chain[0]).state, kDelivered);
  EXPECT_TRUE(publish_block(node, chain[1]).is_new);
}

TEST_F(DeliveryTest, ReportsNothingWhileSavesFailAndEachEventOnceAfterwards) {
  std::size_t block_index = 0;
  for (const auto failure :
       {StoreFailure::kWrite, StoreFailure::kBeforeCommit, StoreFailure::kAfterCommit}) {
    const BlockPtr& block = chain[block_index++];
    node.store.failure = failure;
    EXPECT_EQ(publish_block(node, block).storage_error, "No space left on device");
    advance_time(3s);
    EXPECT_FALSE(node.engine->get_block_index().is_held(block->block_id));
    EXPECT_EQ(get_status(node).not_ready_reason, "cannot save: No space left on device");
    node.store.failure = StoreFailure::kNone;
    EXPECT_TRUE(run_until_delivered(node, block));
    EXPECT_TRUE(get_status(node).is_ready());
    EXPECT_EQ(node.reported_events, node.store.events);
  }
}

TEST_F(DeliveryTest, FailingDiskKeepsAdmittingBlocksInBoundedMemory) {
  const auto long_chain = make_chain(300);
  node.store.failure = StoreFailure::kWrite;
  for (const BlockPtr& block : long_chain) {
    ASSERT_EQ(announce_header(node, *block), Admission::kAssembling);
    receive_block(node, block);
  }
  EXPECT_LT(get_status(node).unsaved_block_count, long_chain.size());
  publish_blocks(start_new_node({&node}), long_chain);
  node.store.failure = StoreFailure::kNone;
  EXPECT_TRUE(run_until_delivered(node, long_chain.back()));
}

TEST_F(DeliveryTest, PrunedParentCountsAsDeliveredAndIsNotAdmittedAgain) {
  publish_blocks(node, std::span(chain).first(2));
  EXPECT_THROW(prune_blocks(node, 4), ConflictError);
  prune_blocks(node, 3);
  start_node(node);
  EXPECT_EQ(get_status(node).held_block_count, 0u);
  EXPECT_EQ(announce_header(node, *make_chain(1)[0]), Admission::kComplete);
  EXPECT_THROW(publish_block(node, chain[1]), ConflictError);
  receive_block(node, chain[2]);
  EXPECT_TRUE(node.has_delivered(chain[2]));
}

TEST_F(DeliveryTest, BlockThatIsPrunedDuringItsWriteHasNoEventAndNoContents) {
  publish_block(node, chain[0]);
  node.engine->prune_blocks(get_time(), 2, [](TimePoint, const DecisionResult&) {});
  EXPECT_THROW(publish_block(node, make_chain(1)[0]), ConflictError);
  receive_block(node, make_chain(1)[0]);
  EXPECT_EQ(node.store.write_count, 2u);
  EXPECT_EQ(node.reported_events.size(), 2u);
  EXPECT_EQ(get_status(node).unsaved_block_count, 0u);
  EXPECT_TRUE(node.store.blocks.empty());
}

TEST_F(DeliveryTest, PruneWaitsForAPublishThatPrecedesIt) {
  publish_block(node, chain[0]);
  std::optional<PublishResult> result;
  node.engine->publish_block(get_time(), make_chain(1)[0], {},
                             [&](TimePoint, const PublishResult& value) { result = value; });
  prune_blocks(node, 2);
  EXPECT_EQ(result.value().storage_error, "");
  EXPECT_EQ(node.reported_events.size(), 4u);
  EXPECT_TRUE(node.store.blocks.empty());
}

TEST_F(DeliveryTest, RevocationDoesNotWaitForThePeersBlocks) {
  const BlockPtr block = make_chain(1, {nullptr, 1})[0];
  node.write_duration = 1s;
  receive_block(node, block);
  ASSERT_EQ(get_status(node).unsaved_block_count, 1u);
  node.engine->set_producers(get_time(), {node.config.producers[0]},
                             [](TimePoint, const std::string&) {});
  advance_time(3s);
  EXPECT_TRUE(node.reported_events.empty());
}

TEST_F(DeliveryTest, CommitThatIsQueuedBehindARevocationAppliesIt) {
  node.push_action(Propagation::SubmitBlock{make_chain(1, {nullptr, 1})[0]});
  // The block's write starts and ends while the producer set is being written.
  node.write_duration = -kJobDuration / 2;
  node.engine->set_producers(get_time(), {node.config.producers[0]},
                             [](TimePoint, const std::string&) {});
  node.engine->handle_timeout(get_time());
  ASSERT_EQ(get_status(node).unsaved_block_count, 1u);
  advance_time(1s);
  EXPECT_TRUE(node.reported_events.empty());
}

TEST_F(DeliveryTest, CheckpointIsSavedAndCannotBeLowered) {
  receive_headers(node, chain);
  receive_block(node, chain[2]);
  node.config.checkpoint = get_block_reference(*chain[1]);
  start_node(node);
  EXPECT_TRUE(run_until_delivered(node, chain[2]));
  node.config.checkpoint.reset();
  start_node(node);
  EXPECT_EQ(announce_header(node, *chain[0]), Admission::kComplete);
  node.config.checkpoint = get_block_reference(*chain[0]);
  EXPECT_THROW(start_node(node), InputError);
}

TEST_F(DeliveryTest, ProducerSetChangesOnlyIfSavedAndOverridesTheConfiguration) {
  const std::vector<Producer> producers = {{make_test_key(1).get_public_key(), 1, 9}};
  for (const auto failure : {StoreFailure::kBeforeCommit, StoreFailure::kNone}) {
    EXPECT_EQ(node.engine->get_producers(), node.config.producers);
    node.store.failure = failure;
    node.engine->set_producers(get_time(), producers, [](TimePoint, const std::string&) {});
    advance_time(100ms);
  }
  start_node(node);
  EXPECT_EQ(node.engine->get_producers(), producers);
  EXPECT_THROW(publish_block(node, chain[0]), InputError);
  EXPECT_THROW(node.engine->set_producers(get_time(), {{{}, 2, 1}}, {}), InputError);
}

}  // namespace
}  // namespace blockrelay
