// The ledger's decisions: head, finality, rejection, pruning and the root.
#include "testnet/disk/memory_file_system.h"
#include "tests/storage/store_helpers.h"
#include "tests/support/errors.h"

namespace blockrelay {
namespace {

class Decisions : public testing::Test {
 protected:
  Decisions() {
    store.emplace(make_store_options(), disk);
    store->set_checkpoint(get_genesis_reference());
  }

  void lose_power() {
    disk.lose_power();
    store.reset();
    disk.restart();
    store.emplace(make_store_options(), disk);
  }

  void save_chain() {
    for (const BlockPtr& block : chain) save_block(*store, block);
  }

  /// Delivers block_count descendants of parent in one transaction, without files.
  std::vector<SignedHeader> append_branch(BlockReference parent, std::size_t block_count) {
    std::vector<SignedHeader> headers;
    std::vector<BlockEvent> events;
    while (headers.size() < block_count) {
      const SignedHeader& header = headers.emplace_back(make_unsigned_header(parent, 1, 1));
      events.push_back(make_event(BlockState::kHeld, header));
      events.push_back(make_event(BlockState::kDelivered, header));
      parent = get_block_reference(header);
    }
    store->append_events(events, headers);
    return headers;
  }

  BlockReference get_reference(std::size_t height) {
    return get_block_reference(*chain[height - 1]);
  }
  BlockId get_id(std::size_t height) { return get_reference(height).block_id; }
  Availability get_availability(const BlockId& block_id) {
    return store->find_entry(block_id).value().availability;
  }

  MemoryFileSystem disk{1};
  std::optional<DiskBlockStore> store;
  const std::vector<BlockPtr> chain = make_chain(6, 3);
};

TEST_F(Decisions, PendingBlocksOfAProducerAreListedByHeight) {
  save_block(*store, chain[0]);
  std::vector<SignedHeader> headers;
  for (const BlockPtr& block : chain) headers.push_back(*block);
  store->append_events({}, headers);
  const PublicKey& key = chain[0]->header.producer_key;
  EXPECT_EQ(store->find_pending_blocks(key, {}, 2),
            (std::vector{get_reference(2), get_reference(3)}));
  EXPECT_EQ(store->find_pending_blocks(key, get_reference(6), 2), std::vector{get_reference(6)});
  EXPECT_TRUE(store->find_pending_blocks({1}, {}, 2).empty());
  store->reject_block(get_id(1));
  EXPECT_TRUE(store->find_pending_blocks(key, {}, 2).empty());
}

TEST_F(Decisions, ConflictsNameTheirCauseAndChangeNothing) {
  save_chain();
  const BlockId fork_id = append_branch(get_reference(2), 1)[0].block_id;
  store->set_head(get_id(4), get_id(3));
  store->reject_block(get_id(5));
  const IndexTotals totals = store->get_totals();
  const std::vector<std::pair<std::function<void()>, std::string>> cases{
      {[&] { store->set_head({1}, {}); }, "is not delivered"},
      {[&] { store->set_head(get_id(6), {}); }, "is rejected"},
      {[&] { store->set_head(fork_id, {}); }, "or its ancestor"},
      {[&] { store->set_head(get_id(3), get_id(4)); }, "or its ancestor"},
      {[&] { store->set_head(get_id(4), get_id(2)); }, "or its descendant"},
      {[&] { store->set_head(fork_id, fork_id); }, "or its descendant"},
      {[&] { store->reject_block(get_id(1)); }, "is the head"},
      {[&] { store->reject_block({1}); }, "is not held"},
      {[&] { store->undo_rejection(get_id(6)); }, to_hex(get_id(5))}};
  for (const auto& [operation, expected_text] : cases) {
    EXPECT_TRUE(throws_error<DecisionError>(operation, expected_text));
  }
  lose_power();
  EXPECT_EQ(store->get_totals(), totals);
}

TEST_F(Decisions, LongBranchIsRejectedOnADiskThatRegainsNoSpace) {
  save_chain();
  const std::vector<SignedHeader> branch = append_branch(get_reference(5), 10'100);
  ASSERT_EQ(store->get_totals().tip.height, 10'105U);
  disk.set_capacity(0);
  store->reject_block(branch[0].block_id);
  lose_power();
  store->set_head(get_id(6), get_id(5));
  prune_store(*store, 5);
  EXPECT_EQ(store->get_totals().tip, get_reference(6));
  EXPECT_EQ(store->get_totals().held_count, 2U);
  EXPECT_EQ(get_availability(branch.back().block_id), Availability::kRejected);
  EXPECT_EQ(store->get_producer_usage(branch[0].header.producer_key), ProducerUsage());
}

TEST_F(Decisions, RejectionReachesOrphansThroughALateLink) {
  save_block(*store, chain[0]);
  hold_block(*store, chain[2]);
  store->reject_block(get_id(1));
  save_block(*store, chain[1]);
  EXPECT_EQ(get_availability(get_id(3)), Availability::kRejected);
  EXPECT_TRUE(store->find_due_blocks(9).empty());
  EXPECT_EQ(store->find_entry(get_id(2))->held_sequence, 0U);
  store->undo_rejection(get_id(1));
  hold_block(*store, chain[1]);
  EXPECT_EQ(store->find_due_blocks(9).at(0).block_id, get_id(2));
}

TEST_F(Decisions, SaveSucceedsBetweenTheBatchesOfAPrune) {
  const std::vector<SignedHeader> branch = append_branch(get_genesis_reference(), 1'000);
  store->set_prune_height(1'001);
  EXPECT_EQ(get_availability(branch.back().block_id), Availability::kPruned);
  ASSERT_TRUE(store->collect_garbage());
  const BlockPtr block = make_test_block({}, {.parent = &branch.back()});
  save_block(*store, block);
  EXPECT_GT(store->get_totals().held_count, 900U);
  lose_power();
  prune_store(*store, 0);
  EXPECT_EQ(store->get_totals().held_count, 1U);
  EXPECT_TRUE(has_intact_block(*store, block));
}

TEST_F(Decisions, IndexKeepsOnlyTheRowAndHeaderOfAPrunedBlock) {
  const auto extend_and_prune = [&](std::size_t round_count) {
    for (std::size_t round = 0; round < round_count; ++round) {
      prune_store(*store, append_branch(store->get_totals().tip, 100).back().header.height);
    }
    // The file's size would be rounded by 44 bytes per block.
    return IndexFiles::kPageBytes * Database("/data/index.sqlite", disk.get_sqlite_vfs_name())
                                        .read_integer("PRAGMA page_count");
  };
  const std::uint64_t initial_bytes = extend_and_prune(5);
  EXPECT_LT((extend_and_prune(30) - initial_bytes) / 3'000, 610U);
}

TEST_F(Decisions, RefusedDescendantsAreDurableUntilTheUndo) {
  const auto add_headers = [&](std::initializer_list<std::uint64_t> heights) {
    std::vector<SignedHeader> headers;
    for (const auto height : heights) headers.push_back(*chain[height - 1]);
    store->append_events({}, headers);
  };
  save_block(*store, chain[0]);
  hold_block(*store, chain[4]);
  add_headers({2});
  EXPECT_FALSE(store->find_entry(get_id(2))) << "the parent is not rejected";
  store->reject_block(get_id(1));
  add_headers({2, 3, 3});
  EXPECT_EQ(get_availability(get_id(5)), Availability::kStored);
  lose_power();
  EXPECT_EQ(get_availability(get_id(3)), Availability::kRejected);
  EXPECT_EQ(store->get_totals().max_refused_height, 3U);
  EXPECT_THROW(store->reject_block(get_id(3)), DecisionError);
  EXPECT_THROW(store->set_checkpoint(get_reference(3)), DecisionError);
  add_headers({4});
  EXPECT_EQ(get_availability(get_id(5)), Availability::kRejected);
  EXPECT_THROW(store->undo_rejection(get_id(5)), DecisionError);

  store->undo_rejection(get_id(1));
  for (const int height : {2, 3, 4}) EXPECT_FALSE(store->find_entry(get_id(height)));
  save_chain();
  EXPECT_EQ(store->get_totals().tip, get_reference(chain.size()));
}

TEST_F(Decisions, OrphanAtAnyHeightIsListedAndReclaimed) {
  const SignedHeader parent = make_unsigned_header({1ULL << 62, {1}}, 0, 0);
  const BlockPtr orphan = make_test_block(std::vector<Bytes>{Bytes(96, 1)}, {.parent = &parent});
  const std::uint64_t initial_bytes = disk.get_used_bytes();
  hold_block(*store, orphan);
  EXPECT_EQ(store->get_producer_usage(orphan->header.producer_key),
            (ProducerUsage{.block_count = 1, .list_bytes = 100}));
  const IndexedBlock listed_block = store->find_side_blocks(0, 9).at(0);
  EXPECT_TRUE(store->find_side_blocks(listed_block.held_sequence, 9).empty());
  EXPECT_EQ(store->find_waiting_blocks(0, 1).at(0).block_id, orphan->block_id);
  store->reject_block(listed_block.block_id);
  prune_store(*store, 0);
  EXPECT_EQ(disk.get_used_bytes(), initial_bytes);
  EXPECT_TRUE(store->find_side_blocks(0, 9).empty());
}

TEST_F(Decisions, ReaderLearnsOfPrunedEventsBeforeAndAfterTheirDeletion) {
  save_chain();
  const std::vector<LoggedEvent> events = read_all_events(*store);
  for (const std::uint64_t height : {5, 7}) {
    store->set_prune_height(height);
    const EventCursor pruned_end = 2 * (height - 1);
    do {
      const EventPage page = store->read_events(2);
      EXPECT_EQ(page.pruned.value().below_height, height);
      EXPECT_EQ(page.pruned.value().event_id, events[pruned_end - 1].event_id);
      EXPECT_EQ(page.events.size(), events.size() - pruned_end);
      EXPECT_TRUE(page.is_at_end);
      EXPECT_FALSE(store->read_events(pruned_end).pruned);
      EXPECT_FALSE(store->read_events(2, /*from_height=*/height).pruned);
    } while (store->collect_garbage());
  }
}

TEST_F(Decisions, UndonePruneRestoresBlocksWithTheirEventIds) {
  save_chain();
  const std::vector<LoggedEvent> events = read_all_events(*store);
  prune_store(*store, 6);
  const LogCursor peer_cursor = store->get_totals().log_end;
  store->set_prune_height(0);
  EXPECT_EQ(get_availability(get_id(1)), Availability::kAbsent);
  EXPECT_EQ(store->read_events(0).pruned.value().below_height, 6U);
  save_chain();
  lose_power();
  EXPECT_TRUE(std::ranges::equal(read_all_events(*store), events, {}, &LoggedEvent::event_id,
                                 &LoggedEvent::event_id));
  EXPECT_EQ(read_whole_log(*store, peer_cursor).size(), 5U);
  for (const BlockPtr& block : chain) EXPECT_TRUE(has_intact_block(*store, block));
}

TEST_F(Decisions, CorrectedCheckpointRevokesTheInvalidVerdict) {
  store->set_checkpoint({4, get_id(5)});
  hold_block(*store, chain[5]);
  store->append_events(std::array{make_event(BlockState::kInvalid, *chain[5])}, {});
  const BlockId misnumbered_id = append_branch({4, get_id(5)}, 3).back().block_id;
  store->set_head(misnumbered_id, misnumbered_id);

  store->set_checkpoint(get_reference(5));
  EXPECT_EQ(store->get_totals().tip, get_reference(5));
  EXPECT_FALSE(store->get_totals().head || store->get_totals().finalized);
  EXPECT_EQ(store->find_waiting_children(get_id(5), 9).at(0).block_id, get_id(6));
  save_block(*store, chain[5]);
  EXPECT_EQ(store->get_totals().tip, get_reference(6));
  EXPECT_FALSE(store->read_events(0).pruned);
}

TEST_F(Decisions, FinalityContinuesAcrossTheGapBelowARaisedCheckpoint) {
  save_block(*store, chain[0]);
  store->set_head(get_id(1), get_id(1));
  store->set_checkpoint(get_reference(5));
  save_block(*store, chain[5]);
  EXPECT_EQ(store->get_totals().tip, get_reference(6));
  EXPECT_EQ(store->get_totals().finalized, get_reference(1));
  store->set_head(get_id(6), get_id(6));
  EXPECT_TRUE(store->find_side_blocks(0, 9).empty());
}

TEST_F(Decisions, DiscardRemovesOnlyAFileThatTheIndexLacks) {
  save_block(*store, chain[0]);
  const std::uint64_t initial_bytes = disk.get_used_bytes();
  store->write_block(chain[1]);
  store->discard_block(get_id(1));
  store->discard_block(get_id(2));
  EXPECT_EQ(disk.get_used_bytes(), initial_bytes);
  EXPECT_TRUE(has_intact_block(*store, chain[0]));
}

}  // namespace
}  // namespace blockrelay
