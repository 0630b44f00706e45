// The BlockTracker's timeouts, and the cases in which one producer must not delay another.
#include "tests/engine/tracker_harness.h"

namespace blockrelay {
namespace {

struct TrackerTest : testing::Test, TrackerHarness {
  /// A peer holds the blocks. Returns the last one.
  BlockPtr offer_held_blocks(std::initializer_list<BlockPtr> blocks) {
    for (const BlockPtr& held_block : blocks) offer_header(held_block, HeaderSource::kHeldLog);
    run_update();
    return *std::prev(blocks.end());
  }

  /// Every announcement must be admitted.
  std::vector<BlockPtr> announce_chain(std::size_t block_count, std::uint8_t producer = 0) {
    std::vector<BlockPtr> chain;
    while (chain.size() < block_count) {
      chain.push_back(make_block(producer, chain.empty() ? nullptr : chain.back()));
      EXPECT_EQ(offer_header(chain.back(), HeaderSource::kPropagation), Outcome::kTracked);
    }
    return chain;
  }

  /// Returns how long the block assembles without progress before it stalls.
  Duration measure_stall_timeout(const BlockPtr& stalling_block) {
    const TimePoint start_time = now;
    while (assemblies.contains(stalling_block->block_id) && now - start_time < 1h) {
      now += 1s;
      poll_supply(stalling_block, /*is_supplying=*/false);
    }
    return now - start_time;
  }

  const BlockPtr block = make_block(0);
};

TEST_F(TrackerTest, FetchWithoutAHolderWaitsForAGapInTheSupply) {
  offer_header(block, HeaderSource::kPropagation);
  for (const bool is_supplying : {false, true, true, false}) {
    now += 200ms;
    poll_supply(block, is_supplying);
    EXPECT_FALSE(assemblies.at(block->block_id).is_fetching);
  }
  now += 200ms;
  poll_supply(block, /*is_supplying=*/false);
  EXPECT_TRUE(assemblies.at(block->block_id).is_fetching);
}

TEST_F(TrackerTest, FetchFromAHolderStartsAtTheEndOfTheSupply) {
  offer_header(block, HeaderSource::kPropagation);
  offer_held_blocks({block});
  poll_supply(block, /*is_supplying=*/false);
  EXPECT_TRUE(assemblies.at(block->block_id).is_fetching);
}

TEST_F(TrackerTest, EachStallDoublesTheTimeoutUpToALimit) {
  offer_held_blocks({block});
  for (const int factor : {1, 2, 4, 8, 16, 32, 32}) {
    EXPECT_EQ(measure_stall_timeout(block), factor * BlockTracker::kStallTimeout);
    EXPECT_EQ(stalled_ids.erase(block->block_id), 1u);
    run_update();
    EXPECT_EQ(find_state(block), State::kMissing);
    EXPECT_EQ(tracker.get_progress(block->block_id), BlockProgress::kStalled);
    EXPECT_EQ(tracker.get_max_missing_height(), 0u);
    now += 1s;
    run_update();
  }
  offer_header(block, HeaderSource::kHeldLog, /*link_id=*/1);
  EXPECT_EQ(tracker.get_progress(block->block_id), BlockProgress::kActive);
}

TEST_F(TrackerTest, NeitherDataNorWaitingBehindAnotherFetchIsAStall) {
  const BlockPtr waiting_block = offer_held_blocks({block, make_block(0)});
  for (int count = 0; count < 100; ++count, now += 500ms) {
    poll_supply(block, /*is_supplying=*/false, /*fetch_time=*/now);
    poll_supply(waiting_block, /*is_supplying=*/false);
  }
  EXPECT_TRUE(stalled_ids.empty());
}

TEST_F(TrackerTest, WaitingBehindASlowStreamIsNoStall) {
  const BlockPtr waiting_block = offer_held_blocks({block, make_block(0)});
  for (int count = 0; count < 100; ++count, now += 500ms) {
    poll_supply(block, /*is_supplying=*/true);
    poll_supply(waiting_block, /*is_supplying=*/false);
    ASSERT_TRUE(stalled_ids.empty());
    EXPECT_EQ(tracker.get_last_transfer_time(), count < 2 ? kDistantPast : now);
  }
}

TEST_F(TrackerTest, BlockWithoutAHolderStallsOnlyAfterItsParentsProgressHasEnded) {
  const std::vector<BlockPtr> chain = announce_chain(3);
  for (int count = 0; count < 100; ++count, now += 500ms) {
    for (const BlockPtr& queued_block : chain)
      poll_supply(queued_block, /*is_supplying=*/queued_block == chain[0]);
    ASSERT_TRUE(stalled_ids.empty());
  }
  EXPECT_LE(measure_stall_timeout(chain[2]), BlockTracker::kStallTimeout);
}

TEST_F(TrackerTest, StalledBlockYieldsToAHigherOne) {
  const BlockPtr higher_block = offer_held_blocks({block, make_block(0), make_block(0, block)});
  EXPECT_EQ(find_state(higher_block), State::kMissing);
  measure_stall_timeout(block);
  now += 1s;
  run_update();
  EXPECT_EQ(find_state(higher_block), State::kAssembling);
}

TEST_F(TrackerTest, FullWindowAdmitsOnlyAnotherProducersChildOfTheTip) {
  offer_held_blocks({block, make_block(0)});
  const BlockPtr first_block = make_block(1);
  offer_held_blocks({first_block, make_block(1), make_block(2, first_block)});
  EXPECT_EQ(find_state(first_block), State::kAssembling);
  EXPECT_EQ(assemblies.size(), 3u);
}

TEST_F(TrackerTest, SlowHolderLeavesADownloadForEachOtherHolder) {
  offer_held_blocks({block, make_block(0)});
  const BlockPtr orphan = make_block(1, make_block(1));
  for (const BlockPtr& held_block : {orphan, make_block(1, orphan)}) {
    offer_header(held_block, HeaderSource::kHeldLog, /*link_id=*/1);
  }
  run_update();
  EXPECT_EQ(find_state(orphan), State::kAssembling);
  EXPECT_EQ(assemblies.size(), 3u);
}

TEST_F(TrackerTest, StartOfABranchPrecedesAnotherProducersLowerBlocks) {
  index.apply_decision({.tip = {5, {9}}});
  const BlockPtr side_block = make_block(1, make_block(1));
  offer_held_blocks({block, make_block(0)});
  offer_held_blocks({make_block(0), make_block(0), side_block});
  verify_block(block);
  finish_save(block);
  EXPECT_EQ(find_state(side_block), State::kAssembling);
}

TEST_F(TrackerTest, IdleDownloadsLeaveTheWindowButNotTheBudget) {
  offer_held_blocks({block, make_block(0), make_block(0)});
  now += 3s;
  run_update();
  EXPECT_EQ(assemblies.size(), 2u);
}

TEST_F(TrackerTest, RefusedHeaderEndsTheDownloadsOfItsDescendants) {
  const BlockPtr child = make_block(0, block);
  const BlockPtr grandchild = offer_held_blocks({make_block(0, child)});
  ASSERT_FALSE(assemblies.empty());
  set_rejections({block->block_id});
  EXPECT_EQ(offer_header(child, HeaderSource::kHeldLog), Outcome::kRefused);
  EXPECT_TRUE(assemblies.empty());
  for (const BlockPtr& descendant : {child, grandchild})
    EXPECT_EQ(tracker.get_progress(descendant->block_id), BlockProgress::kRejected);
}

TEST_F(TrackerTest, RelayedHeaderGetsOneAttempt) {
  EXPECT_EQ(offer_header(block, HeaderSource::kFetchRelay), Outcome::kTracked);
  measure_stall_timeout(block);
  EXPECT_EQ(offer_header(block, HeaderSource::kFetchRelay), Outcome::kRefused);
}

TEST_F(TrackerTest, WithheldBlocksCannotDelayAnAncestorOfAnotherProducersBlock) {
  offer_held_blocks({make_block(0), make_block(0), make_block(1)});
  offer_held_blocks({block, make_block(1, block)});
  EXPECT_EQ(find_state(block), State::kMissing);
  offer_held_blocks({make_block(2, block), make_block(1, block)});
  EXPECT_EQ(find_state(block), State::kAssembling);
}

TEST_F(TrackerTest, LimitedProducerIsDelayedOnEveryPathUntilTimePasses) {
  exceed_growth_limit(0);
  EXPECT_EQ(offer_header(block, HeaderSource::kPropagation), Outcome::kRefused);
  EXPECT_EQ(offer_header(block, HeaderSource::kFetchRelay), Outcome::kRefused);
  EXPECT_EQ(submit_block(block), Outcome::kRefused);
  EXPECT_EQ(submit_block(make_block(1)), Outcome::kTracked);
  offer_held_blocks({block});
  EXPECT_EQ(tracker.get_progress(block->block_id), BlockProgress::kDelayed);
  EXPECT_TRUE(delayed_ids.contains(block->block_id));
  now += 100s;
  run_update();
  EXPECT_EQ(find_state(block), State::kAssembling);
}

TEST_F(TrackerTest, SavedBlockLimitsItsProducerBeforeTheNextUpdate) {
  for (int count = 0; count < 3; ++count) {
    const BlockPtr saved_block = make_block(0);
    ASSERT_EQ(submit_block(saved_block), Outcome::kTracked);
    commit_block(saved_block);
  }
  EXPECT_EQ(offer_header(block, HeaderSource::kPropagation), Outcome::kRefused);
}

TEST_F(TrackerTest, AdmittedBlockIsFetchedAlthoughItsProducerHasBecomeLimited) {
  offer_header(block, HeaderSource::kPropagation);
  exceed_growth_limit(0);
  offer_held_blocks({block});
  poll_supply(block, /*is_supplying=*/false);
  EXPECT_TRUE(assemblies.at(block->block_id).is_fetching);
}

TEST_F(TrackerTest, DescendantProducerIsChargedForTheBlocksOfALimitedProducer) {
  exceed_growth_limit(0);
  std::vector<BlockPtr> chain{block};
  while (chain.size() < 10) chain.push_back(make_block(0, chain.back()));
  for (const BlockPtr& held_block : chain) offer_held_blocks({held_block});
  offer_held_blocks({make_block(1, chain.back())});
  std::size_t stored_count = 0;
  for (; assemblies.contains(chain.at(stored_count)->block_id); ++stored_count) {
    verify_block(chain[stored_count]);
    finish_save(chain[stored_count]);
  }
  // Three blocks exceed the descendant's producer's burst, and a fourth was in progress by then.
  EXPECT_EQ(stored_count, 4u);
  EXPECT_EQ(submit_block(make_block(1)), Outcome::kTracked);
}

TEST_F(TrackerTest, HeldDescendantIsChargedThroughItsGap) {
  exceed_growth_limit(0);
  offer_held_blocks({block});
  run_update({{PublicKey{1}, block->block_id}});
  EXPECT_EQ(find_state(block), State::kAssembling);
}

TEST_F(TrackerTest, ComposedBlockNeedsTheBudgetOfAnAnnouncedOne) {
  announce_chain(ProducerBudget::kMaxBlockCount);
  EXPECT_EQ(submit_block(block), Outcome::kRefused);
}

TEST_F(TrackerTest, WaitingStreamsAreNotFetchedWhileTheNextOneTakesItsTurn) {
  const std::vector<BlockPtr> chain = announce_chain(3);
  offer_held_blocks({chain[1], chain[2]});
  const auto poll_waiting_streams = [&](Duration interval) {
    now += interval;
    for (const std::size_t index : {1, 2}) {
      tracker.handle_supply(now, chain[index]->block_id, {.has_stream = true});
      run_update();
    }
  };
  poll_supply(chain[0], /*is_supplying=*/true);
  poll_waiting_streams(2s);
  verify_block(chain[0]);
  finish_save(chain[0]);
  poll_waiting_streams(200ms);
  for (const std::size_t index : {1, 2})
    EXPECT_FALSE(assemblies.at(chain[index]->block_id).is_fetching) << "index=" << index;
  poll_waiting_streams(200ms);
  for (const std::size_t index : {1, 2})
    EXPECT_TRUE(assemblies.at(chain[index]->block_id).is_fetching) << "index=" << index;
}

TEST_F(TrackerTest, AnnouncedBlocksObtainMemoryLowestFirst) {
  const std::vector<BlockPtr> chain = announce_chain(5);
  for (const std::size_t index : {4, 3, 2, 0, 1})
    EXPECT_EQ(reserve_memory(chain[index]), index >= 3);
  EXPECT_TRUE(reserve_memory(announce_chain(1, /*producer=*/1)[0]));
  verify_block(chain[4]);
  run_update();
  for (const std::size_t index : {0, 1, 2})
    EXPECT_EQ(assemblies.at(chain[index]->block_id).is_resumed, index == 0);
}

TEST_F(TrackerTest, HeldBlockDoesNotWaitForTheMemoryOfAbandonedOnes) {
  for (const BlockPtr& abandoned_block : announce_chain(2)) reserve_memory(abandoned_block);
  offer_header(block, HeaderSource::kPropagation);
  now += 1s;
  poll_supply(block, /*is_supplying=*/false);
  EXPECT_FALSE(assemblies.at(block->block_id).is_fetching);
  offer_held_blocks({block});
  poll_supply(block, /*is_supplying=*/false);
  EXPECT_TRUE(assemblies.at(block->block_id).is_fetching);
}

TEST_F(TrackerTest, BacklogOfFailedStreamsLeavesMemoryForANewOne) {
  const std::vector<BlockPtr> chain = announce_chain(6);
  for (const BlockPtr& old_block : std::span(chain).first(5)) {
    offer_held_blocks({old_block});
    poll_supply(old_block, /*is_supplying=*/false);
    EXPECT_EQ(assemblies.at(old_block->block_id).is_fetching, old_block->header.height <= 2);
  }
  EXPECT_TRUE(reserve_memory(chain.back()));
}

TEST_F(TrackerTest, ExcessSymbolsReleaseTheHighestBlocks) {
  const std::vector<BlockPtr> chain = announce_chain(5);
  const BlockPtr other_block = announce_chain(5, /*producer=*/1).back();
  for (const BlockPtr& streamed_block : chain) {
    tracker.handle_supply(now, streamed_block->block_id,
                          {.is_supplying = true, .symbol_bytes = ProducerBudget::kMaxBytes / 3});
  }
  tracker.release_excess_symbols();
  execute_actions();
  for (std::size_t index = 0; index < chain.size(); ++index)
    EXPECT_EQ(assemblies.contains(chain[index]->block_id), index < 3);
  EXPECT_TRUE(assemblies.contains(other_block->block_id));
  EXPECT_EQ(offer_header(chain.back(), HeaderSource::kPropagation), Outcome::kRefused);
}

TEST_F(TrackerTest, VerifiedBlockWaitsForASlowDiskButNotForAFailingOne) {
  const std::vector<BlockPtr> chain = announce_chain(5);
  for (const BlockPtr& streamed_block : std::span(chain).first(4)) {
    ASSERT_TRUE(reserve_memory(streamed_block));
    verify_block(streamed_block);
  }
  EXPECT_FALSE(reserve_memory(chain[4]));
  verified_blocks.clear();
  finish_save(chain[0]);
  EXPECT_EQ(find_state(chain[2]), State::kSaving);
  EXPECT_EQ(find_state(chain[3]), State::kVerified);
  EXPECT_TRUE(reserve_memory(chain[4]));
  has_disk_failure = true;
  run_update();
  EXPECT_EQ(find_state(chain[3]), std::nullopt);
}

TEST_F(TrackerTest, SlowDiskDefersOneProducersSavesButNotAnothers) {
  const BlockPtr deferred_block = make_block(0), other_block = make_block(1);
  for (const BlockPtr& new_block : {block, make_block(0), deferred_block, other_block}) {
    submit_block(new_block);
  }
  EXPECT_EQ(find_state(deferred_block), State::kVerified);
  EXPECT_EQ(offer_header(make_block(0), HeaderSource::kFetchRelay), Outcome::kRefused);
  EXPECT_EQ(find_state(offer_held_blocks({make_block(0)})), State::kMissing);
  finish_save(other_block);
  finish_save(block);
  EXPECT_EQ(find_state(deferred_block), State::kSaving);
  EXPECT_TRUE(verified_blocks.contains(block->block_id)) << "a held block is still served";
}

}  // namespace
}  // namespace blockrelay
