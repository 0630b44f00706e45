// The ledger's decisions, and the remedy for each operator warning.
#include <gmock/gmock.h>

#include "tests/engine/test_network.h"

namespace blockrelay {
namespace {

using DecisionStatus = DecisionResult::Status;

/// The parameter is the working set's size.
class DecisionTest : public testing::TestWithParam<std::size_t>, public TestNetwork {
 protected:
  DecisionTest() : TestNetwork(GetParam()) { spread_blocks(chain); }

  void spread_blocks(const std::vector<BlockPtr>& blocks) {
    publish_blocks(peer, blocks);
    EXPECT_TRUE(run_until_delivered(node, blocks.back()));
  }

  /// Makes concurrent calls with 32 MiB each. Returns the errors of those that end at once.
  std::vector<std::string> publish_to_slow_disk(std::uint8_t block_count) {
    node.write_duration = 5s;
    const auto errors = std::make_shared<std::vector<std::string>>();
    for (std::uint8_t index = 0; index < block_count; ++index) {
      const Header header{.parent_id = chain.back()->block_id,
                          .transaction_count = 100,
                          .transaction_bytes = 32 << 20,
                          .extra = {index}};
      node.engine->publish_block(
          get_time(), std::make_shared<Block>(Block{node.engine->complete_header(header, {})}), {},
          [errors](TimePoint, const PublishResult& result) {
            errors->push_back(result.storage_error);
          });
    }
    return *errors;
  }

  static bool is_stored(const TestNode& holder, const BlockPtr& block) {
    return holder.store.blocks.contains(block->block_id);
  }

  std::uint64_t get_refusal_count(RefusalReason reason) const {
    return node.engine->get_counters().refusal_counts[static_cast<std::size_t>(reason)];
  }

  void expect_stall(const TestNode& stalled_node, WarningKind kind, const std::string& remedy) {
    advance_time(5s);
    ASSERT_EQ(stalled_node.warnings.size(), 1u);
    EXPECT_EQ(stalled_node.warnings[0].kind, kind);
    EXPECT_THAT(get_status(stalled_node).not_ready_reason, testing::HasSubstr(remedy));
    EXPECT_FALSE(run_until_ready(stalled_node, 20s));
  }

  void expect_recovery(const TestNode& stalled_node, const BlockPtr& tip) {
    EXPECT_TRUE(run_until_delivered(stalled_node, tip));
    EXPECT_TRUE(run_until_ready(stalled_node));
    EXPECT_TRUE(get_status(stalled_node).warnings.empty());
  }

  void TearDown() override { EXPECT_EQ(node.engine->get_counters().ban_count, 0u); }

  TestNode& peer = start_new_node();
  TestNode& node = start_new_node({&peer});
  const std::vector<BlockPtr> chain = make_chain(5);
};

INSTANTIATE_TEST_SUITE_P(WorkingSet, DecisionTest, testing::Values(1, kDefaultWorkingSetSize),
                         testing::PrintToStringParamName());

TEST_P(DecisionTest, TipAndPruneFollowTheHeadInsteadOfALongerBranch) {
  const auto branch = make_chain(20, {chain[2].get(), 1});
  spread_blocks(branch);
  EXPECT_EQ(set_head(node, chain[3]), DecisionStatus::kSuccess);
  EXPECT_THROW(prune_blocks(node, 6), ConflictError);
  EXPECT_EQ(set_head(node, chain[3], chain[3]), DecisionStatus::kSuccess);
  start_node(node);
  EXPECT_EQ(get_status(node).tip.block_id, chain[4]->block_id);
  EXPECT_THROW(prune_blocks(node, 5), ConflictError);
  EXPECT_EQ(set_head(node, branch.back()), DecisionStatus::kConflict);
  EXPECT_EQ(set_head(node, chain[4], chain[1]), DecisionStatus::kConflict);
  EXPECT_EQ(get_status(node).head, get_block_reference(*chain[3]));
}

TEST_P(DecisionTest, FinalityRefusesNewBlocksButNotRepairs) {
  set_head(node, chain[4], chain[2]);
  const BlockPtr competitor = make_chain(1, {chain[1].get()})[0];
  EXPECT_THROW(publish_block(node, competitor), ConflictError);
  publish_block(peer, competitor);
  EXPECT_FALSE(run_until_delivered(node, competitor));
  EXPECT_EQ(get_refusal_count(RefusalReason::kFinalizedHeight), 1u);
  node.store.damaged_ids = {chain[0]->block_id};
  node.engine->report_damaged_block(get_time(), get_block_reference(*chain[0]));
  EXPECT_TRUE(run_until([&] { return get_status(node).damaged_block_count == 0; }));
}

TEST_P(DecisionTest, RetentionKeepsTheStoredBlockCountFlatAndSurvivesAFailure) {
  node.config.retain_height_count = 3;
  start_node(node);
  for (const BlockPtr& block : make_chain(12, {chain.back().get()})) {
    spread_blocks({block});
    set_head(node, block, block);
    node.store.failure = MemoryStore::Failure::kBeforeCommit;
    advance_time(block->header.height % 2 * 1s);
    node.store.failure = MemoryStore::Failure::kNone;
    advance_time(1s);
    EXPECT_EQ(node.store.blocks.size(), 4u);
  }
}

TEST_P(DecisionTest, RejectedBranchIsDeletedAndNotFetchedUntilTheUndo) {
  const auto branch = make_chain(100, {chain.back().get(), 1});
  spread_blocks({branch.begin(), branch.begin() + 80});
  EXPECT_EQ(set_rejected(node, branch[0]), DecisionStatus::kSuccess);
  EXPECT_EQ(node.store.blocks.size(), chain.size());
  EXPECT_EQ(get_status(node).held_block_count, chain.size());
  EXPECT_THROW(publish_block(node, branch[0]), ConflictError);
  EXPECT_THROW(publish_block(node, branch[80]), ConflictError);
  start_node(node);
  const std::size_t write_count = node.store.write_count;
  publish_blocks(peer, branch);
  advance_time(40s);
  EXPECT_EQ(node.store.write_count, write_count);
  EXPECT_EQ(get_status(node).tip.block_id, chain.back()->block_id);
  EXPECT_EQ(get_status(node).not_ready_reason, "");

  EXPECT_EQ(set_rejected(node, branch[0], false), DecisionStatus::kSuccess);
  start_node(node);  // The saved cursor has passed the branch.
  EXPECT_TRUE(run_until([&] { return get_status(node).held_block_count == 105; }));
  EXPECT_EQ(get_status(node).tip.block_id, branch.back()->block_id);
  EXPECT_EQ(node.reported_events.size(), 2 * 105u);
}

TEST_P(DecisionTest, RejectionEndsTheDownloadsAndRepairsOfDescendants) {
  std::vector<SignedHeader> headers;
  for (const BlockPtr& block : make_chain(50, {chain.back().get()})) headers.push_back(*block);
  stop_node(peer);
  node.engine->add_peer(get_time(),
                        {start_withholding_peer(headers).get_node_id(), "127.0.0.1", 1});
  node.engine->report_damaged_block(get_time(), get_block_reference(*chain[4]));
  ASSERT_TRUE(run_until([&] { return get_status(node).missing_block_count == headers.size(); }));
  set_rejected(node, chain[3]);
  advance_time(10ms);
  const EngineStatus status = get_status(node);
  EXPECT_EQ(status.missing_block_count + status.assembling_block_count, 0u);
  EXPECT_EQ(status.damaged_block_count, 0u);
}

TEST_P(DecisionTest, HeadAndUnknownBlocksCannotBeRejected) {
  set_head(node, chain[3]);
  EXPECT_EQ(set_rejected(node, chain[2]), DecisionStatus::kConflict);
  EXPECT_EQ(set_rejected(node, make_chain(1)[0]), DecisionStatus::kNotHeld);
  EXPECT_EQ(node.store.blocks.size(), chain.size());
}

TEST_P(DecisionTest, FailedUndoReadsNoLogAgain) {
  set_rejected(node, chain[3]);
  advance_time(1s);
  peer.sent_sync_bytes = 0;
  EXPECT_EQ(set_rejected(node, chain[4], false), DecisionStatus::kConflict);
  advance_time(1s);
  EXPECT_EQ(peer.sent_sync_bytes, 0u);
}

TEST_P(DecisionTest, RejectionRepairsAPruneThatFollowedAnInvalidBranch) {
  const auto branch = make_chain(30, {chain.back().get(), 1});
  spread_blocks(branch);
  prune_blocks(node, 25);
  set_rejected(peer, branch[0]);
  const BlockPtr next_block = make_chain(1, {chain.back().get()})[0];
  publish_block(peer, next_block);
  expect_stall(node, WarningKind::kExcessivePrune, "prune --undo");
  EXPECT_EQ(set_rejected(node, branch[0]), DecisionStatus::kSuccess);
  expect_recovery(node, next_block);
  EXPECT_EQ(get_status(node).tip.block_id, next_block->block_id);

  const std::size_t event_count = node.reported_events.size();
  wait_for_decision(std::bind_front(&Engine::lower_prune_height, node.engine.get(), get_time(), 0));
  EXPECT_TRUE(run_until([&] { return get_status(node).held_block_count == chain.size() + 1; }));
  EXPECT_EQ(node.reported_events.size(), event_count);
}

TEST_P(DecisionTest, ImportFillsAGapThatThePeersHavePruned) {
  prune_blocks(peer, 3);
  TestNode& late_node = start_new_node({&peer});
  expect_stall(late_node, WarningKind::kChainGap, "2:" + to_hex(chain[1]->block_id));
  const auto later_blocks = make_chain(10, {chain.back().get()});
  for (const BlockPtr& block : later_blocks) {
    publish_block(peer, block);
    EXPECT_FALSE(run_until_ready(late_node, 700ms));
  }
  publish_blocks(late_node, std::span(chain).first(2));
  expect_recovery(late_node, later_blocks.back());
}

TEST_P(DecisionTest, SlowHeadersAreNoGap) {
  TestNode& late_node = start_new_node();
  hold_orphans(late_node, {&chain.back(), 1});
  peer.read_completion_delay = 4s;
  late_node.engine->add_peer(get_time(), {peer.get_node_id(), "127.0.0.1", 1});
  EXPECT_TRUE(run_until_delivered(late_node, chain.back(), 30s));
  EXPECT_TRUE(late_node.warnings.empty());
}

TEST_P(DecisionTest, WrongCheckpointCanBeCorrectedOrRemoved) {
  const BlockReference wrong_id{3, make_chain(1)[0]->block_id}, wrong_height{2, chain[2]->block_id};
  const std::optional<BlockReference> remedies[] = {get_block_reference(*chain[2]), std::nullopt,
                                                    BlockReference{0, node.config.chain_id}};
  for (const BlockReference& checkpoint : {wrong_id, wrong_height}) {
    for (const auto& remedy : remedies) {
      TestNode& late_node = create_node({&peer});
      late_node.config.checkpoint = checkpoint;
      start_node(late_node);
      expect_stall(late_node, WarningKind::kWrongCheckpoint, "--checkpoint");
      late_node.config.checkpoint = remedy;
      start_node(late_node);
      expect_recovery(late_node, chain.back());
      stop_node(late_node);
    }
  }
}

TEST_P(DecisionTest, RefusedDescendantsStayRefusedAfterARestart) {
  set_rejected(node, chain.back());
  const auto branch = make_chain(6, {chain.back().get()});
  const std::size_t event_count = node.store.events.size();
  for (const BlockPtr& block : branch) {
    publish_block(peer, block);
    advance_time(31s);  // The node saves its cursor.
    start_node(node);
  }
  EXPECT_TRUE(run_until_ready(node));
  EXPECT_EQ(node.store.events.size(), event_count);
  EXPECT_TRUE(node.warnings.empty());
  set_rejected(node, chain.back(), false);
  EXPECT_TRUE(run_until_delivered(node, branch.back()));
}

TEST_P(DecisionTest, OrphanIsDeletedOnceItsRejectedAncestorIsKnown) {
  set_rejected(node, chain.back());
  const auto branch = make_chain(3, {chain.back().get()});
  hold_orphans(node, {&branch.back(), 1});
  advance_time(1s);
  ASSERT_TRUE(is_stored(node, branch.back()));
  node.store.failure = MemoryStore::Failure::kBeforeCommit;
  publish_blocks(peer, branch);
  advance_time(1s);
  node.store.failure = MemoryStore::Failure::kNone;
  EXPECT_TRUE(run_until([&] { return !is_stored(node, branch.back()); }));
  EXPECT_FALSE(run_until([&] { return !get_status(node).is_ready(); }));
}

TEST_P(DecisionTest, RejectionExtendsAcrossTheFinalizedHeight) {
  const auto branch = make_chain(8, {chain[0].get()});
  spread_blocks({branch[0]});
  set_rejected(node, branch[0]);
  set_head(node, chain.back(), chain.back());
  publish_blocks(peer, branch);
  EXPECT_FALSE(run_until([&] { return !get_status(node).is_ready(); }));
  EXPECT_EQ(node.store.blocks.size(), chain.size());
}

TEST_P(DecisionTest, NoCheckpointIsAdvisedAgainstTheFinalizedBlock) {
  set_head(node, chain.back(), chain.back());
  publish_blocks(peer, make_chain(8, {chain[0].get()}));
  expect_stall(node, WarningKind::kChainGap, "does not contain the finalized block");
}

TEST_P(DecisionTest, RejectionOfAnOrphanLeavesNoDeliveryDue) {
  const auto blocks = make_chain(2, {chain.back().get()});
  receive_headers(node, blocks);
  receive_block(node, blocks[1]);
  ASSERT_EQ(set_rejected(node, blocks[1]), DecisionStatus::kSuccess);
  EXPECT_TRUE(run_until([&] { return !node.engine->get_block_index().are_deliveries_due(); }));
}

TEST_P(DecisionTest, PublishIsRefusedWhileTooMuchIsUnsaved) {
  stop_node(peer);  // Its deliveries would pace the calls.
  const std::vector<std::string> errors = publish_to_slow_disk(20);
  EXPECT_EQ(get_status(node).unsaved_block_count, 16u);
  EXPECT_THAT(errors.at(3), testing::HasSubstr("disk is too slow"));
}

TEST_P(DecisionTest, PublishIsRefusedWhileTooMuchWaitsForThePeers) {
  const std::vector<std::string> errors = publish_to_slow_disk(5 + 16 + 4);
  EXPECT_EQ(get_status(node).unsaved_block_count, 5u);
  EXPECT_EQ(errors.size(), 4u);
  EXPECT_THAT(errors, testing::Each(testing::HasSubstr("network is too slow")));
}

TEST_P(DecisionTest, DecisionsReleaseHeldBlocksFromMemory) {
  ASSERT_EQ(node.engine->count_resources().cached_block_count, chain.size());
  node.store.failure = MemoryStore::Failure::kQuery;
  set_rejected(node, chain[3]);
  node.store.failure = MemoryStore::Failure::kNone;
  advance_time(1s);
  EXPECT_EQ(node.engine->count_resources().cached_block_count, 3u);
  prune_blocks(node, 4);
  EXPECT_EQ(node.engine->count_resources(), EngineResources());
}

TEST_P(DecisionTest, RejectionEndsTheFailingSaveOfADescendant) {
  node.store.failure = MemoryStore::Failure::kWrite;
  publish_blocks(peer, make_chain(1, {chain.back().get()}));
  ASSERT_TRUE(run_until([&] { return !get_status(node).is_ready(); }));
  set_rejected(node, chain.back());
  EXPECT_TRUE(run_until_ready(node));
}

TEST_P(DecisionTest, DiskOperationThatDoesNotReturnIsReported) {
  node.write_duration = 60s;
  const BlockPtr block = make_chain(1, {chain.back().get()})[0];
  publish_block(peer, block);
  advance_time(7s);
  expect_stall(node, WarningKind::kStorageFailure, "has not returned");
  advance_time(30s);
  expect_recovery(node, block);
}

TEST_P(DecisionTest, UnreadableIndexIsReported) {
  set_rejected(node, chain.back());  // The next header requires a lookup.
  node.store.failure = MemoryStore::Failure::kQuery;
  const auto branch = make_chain(2, {chain[1].get()});
  publish_blocks(peer, branch);
  set_head(peer, branch.back());
  expect_stall(node, WarningKind::kStorageFailure, "cannot read the index");
  node.store.failure = MemoryStore::Failure::kNone;
  expect_recovery(node, branch.back());
}

TEST_P(DecisionTest, RetentionWithoutFinalityIsReported) {
  node.config.retain_height_count = 3;
  start_node(node);
  advance_time(2s);
  EXPECT_EQ(node.warnings.at(0).kind, WarningKind::kStalledRetention);
  set_head(node, chain.back(), chain[0]);
  const auto blocks = make_chain(70, {chain.back().get()});
  spread_blocks({blocks.begin(), blocks.begin() + 60});
  EXPECT_TRUE(get_status(node).warnings.empty());
  spread_blocks(blocks);
  advance_time(2s);
  EXPECT_THAT(get_status(node).warnings.at(0).message, testing::HasSubstr("70 heights"));
}

TEST_P(DecisionTest, OrphansLeaveTheNodeReady) {
  SignedHeader unknown_parent = *make_chain(1)[0];
  unknown_parent.header.height = std::uint64_t{1} << 62;
  const auto orphans = make_chain(3, {&unknown_parent, 1});
  hold_orphans(peer, orphans);
  ASSERT_TRUE(run_until([&] { return get_status(node).missing_block_count == orphans.size(); }));
  EXPECT_FALSE(run_until([&] { return !get_status(node).is_ready(); }, 10s));
  EXPECT_FALSE(is_stored(node, orphans[0]));
  hold_orphans(node, orphans);
  ASSERT_TRUE(run_until_ready(node, 1s));
  EXPECT_FALSE(run_until([&] { return !get_status(node).is_ready(); }, 10s));
  set_rejected(node, orphans[0]);
  EXPECT_EQ(node.store.blocks.size(), chain.size());
}

TEST_P(DecisionTest, WarnsAboutARevokedKeyThatIsStillConfigured) {
  EXPECT_FALSE(get_status(node).has_ledger_producers);
  node.engine->set_producers(get_time(), {node.config.producers[0]},
                             [](TimePoint, const std::string&) {});
  advance_time(1s);
  EXPECT_TRUE(get_status(node).has_ledger_producers);
  EXPECT_THAT(node.warnings.at(0).message,
              testing::HasSubstr(to_hex(node.config.producers[1].key)));
}

TEST_P(DecisionTest, FailedAllocationIsReportedAndRetried) {
  bool has_memory = false;
  node.create_assembly = [&](const SignedHeader& header, AssemblyContext context) {
    if (!has_memory) throw std::bad_alloc();
    return create_block_assembly(header, std::move(context));
  };
  start_node(node);
  const BlockPtr block = make_chain(1, {chain.back().get()})[0];
  publish_block(peer, block);
  EXPECT_FALSE(run_until_delivered(node, block));
  EXPECT_EQ(node.warnings.at(0).kind, WarningKind::kOutOfMemory);
  has_memory = true;
  expect_recovery(node, block);
}

}  // namespace
}  // namespace blockrelay
