// All times are virtual, so the bounds do not depend on the host.
#include <gtest/gtest.h>

#include "tests/fetch/harness/fetch_network.h"

namespace blockrelay {
namespace {

struct FetchTransfer : testing::Test {
  TestRandom random{1};
  FetchNetwork network;
  FetchNode& client = network.get_node(0);
};

TEST_F(FetchTransfer, SpreadsDisjointRequestsOverAllHolders) {
  const BlockPtr block = make_random_block(random, 20'000);
  network.cache_at_peers(block);
  client.fetch_block(*block);
  network.run_until_complete();
  ASSERT_TRUE(client.has_block(*block));
  const std::size_t list_bytes = block->header.get_list_bytes();
  EXPECT_LT(client.fetcher.get_counters().received_bytes, list_bytes);
  for (const LinkId link_id : client.peers) {
    EXPECT_GT(network.get_node(link_id).fetcher.get_counters().served_bytes, list_bytes / 8);
  }
  network.advance_time(1s);
  EXPECT_EQ(client.fetcher.get_next_deadline(), kNoDeadline);
}

TEST_F(FetchTransfer, FetchesOnlyShortIdsAndMissesForANodeWithAPool) {
  for (const double miss_rate : {0.0, 0.05, 0.5}) {
    const BlockPtr block = make_random_block(random, 3'000);
    network.cache_at_peers(block);
    client.pool = make_partial_pool(random, *block, miss_rate);
    const std::size_t previous_bytes = client.fetcher.get_counters().received_bytes;
    client.fetch_block(*block);
    EXPECT_LT(to_milliseconds(network.run_until_complete()), 300);
    ASSERT_TRUE(client.has_block(*block));
    EXPECT_LT(client.fetcher.get_counters().received_bytes - previous_bytes,
              (miss_rate + 0.06) * block->header.get_list_bytes());
  }
}

TEST_F(FetchTransfer, FetchesASmallBlockInOneRoundTrip) {
  for (const std::size_t transaction_count : {0, 1, 300}) {
    const BlockPtr block =
        make_test_block(make_random_transactions(random, transaction_count, 1, 1));
    network.cache_at_peers(block);
    client.pool = make_partial_pool(random, *block, 0.5);
    client.fetch_block(*block);
    EXPECT_LT(to_milliseconds(network.run_until_complete()), 150);
    EXPECT_TRUE(client.has_block(*block));
  }
}

TEST_F(FetchTransfer, DividesALargeChunkAndReadsItFromEachDiskOnce) {
  auto transactions = make_random_transactions(random, 30, 1, 300'000);
  transactions.push_back(make_random_bytes(random, kMaxTransactionBytes));
  const BlockPtr block = make_test_block(transactions);
  for (const LinkId link_id : client.peers)
    network.get_node(link_id).stored_blocks[block->block_id] = block;
  client.fetch_block(*block, FetchMode::kWhole);
  network.run_until_complete();
  ASSERT_TRUE(client.has_block(*block));
  for (const LinkId link_id : client.peers) EXPECT_EQ(network.get_node(link_id).disk_read_count, 1);
}

TEST_F(FetchTransfer, CompetitorsFollowEachOtherAndOvertakeAHigherBlock) {
  const SignedHeader distant_parent{{.height = 100}};
  const std::array blocks{make_random_block(random, 80'000, {&distant_parent}),
                          make_random_block(random, 15'000), make_random_block(random, 15'000)};
  for (const BlockPtr& block : blocks) {
    network.cache_at_peers(block);
    client.fetch_block(*block, block == blocks[0] ? FetchMode::kMatched : FetchMode::kWhole);
  }
  const Duration first_time = network.run_until([&] { return client.cached_blocks.size() == 1; });
  const Duration gap = network.run_until([&] { return client.cached_blocks.size() == 2; });
  // With equal shares, both take 480 ms.
  EXPECT_LT(to_milliseconds(first_time), 380);
  EXPECT_LT(to_milliseconds(first_time + gap), 500);
  EXPECT_FALSE(client.has_block(*blocks[0]));
  network.run_until_complete();
  EXPECT_TRUE(client.has_block(*blocks[0]));
}

TEST_F(FetchTransfer, ALargeCompetitorDelaysABlockNoMoreThanAnEqualShareWould) {
  const BlockPtr large_block = make_random_block(random, 100'000);
  const BlockPtr block = make_random_block(random, 15'000);
  for (const BlockPtr& competitor : {large_block, block}) {
    network.cache_at_peers(competitor);
    client.fetch_block(*competitor, FetchMode::kWhole);
  }
  network.run_until([&] { return client.has_block(*block); });
  EXPECT_LT(client.fetcher.get_counters().received_bytes, 2.3 * block->header.get_list_bytes());
}

TEST_F(FetchTransfer, FetchesAParentBeforeItsChild) {
  const BlockPtr parent = make_random_block(random, 40'000);
  const BlockPtr child =
      make_test_block(make_random_transactions(random, 40'000), {.parent = parent.get()});
  for (const BlockPtr& block : {parent, child}) {
    network.cache_at_peers(block);
    client.fetch_block(*block);
  }
  network.run_until([&] { return !client.cached_blocks.empty(); });
  EXPECT_TRUE(client.has_block(*parent));
  EXPECT_LT(client.fetcher.get_counters().received_bytes, 1.2 * parent->header.get_list_bytes());
}

TEST_F(FetchTransfer, HashesALargePoolOnlyOnceOrTwicePerBlock) {
  const BlockPtr block = make_random_block(random, 40'000);
  network.cache_at_peers(block);
  client.pool = make_partial_pool(random, *block, 0.05);
  client.pool.insert(client.pool.end(), 25, make_block_segment(make_random_block(random, 20'000)));
  client.fetch_block(*block);
  EXPECT_LT(to_milliseconds(network.run_until_complete()), 400);
  EXPECT_TRUE(client.has_block(*block));
  EXPECT_LE(client.match_count, 2u);
}

TEST(FetchMatch, MatchesAgainWhenThePoolHasGrown) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 40'000);
  for (const FetchMode mode : {FetchMode::kMatched, FetchMode::kWhole}) {
    FetchNetwork network({.node_count = 2, .rtt = 40ms, .uplink_mbps = {20}});
    network.cache_at_peers(block);
    FetchNode& client = network.get_node(0);
    client.pool = {make_block_segment(make_random_block(random, 1'000))};
    client.fetch_block(*block, mode);
    network.advance_time(500ms);
    const std::size_t match_count = client.match_count;
    network.advance_time(500ms);
    EXPECT_EQ(client.match_count, match_count) << "the pool has not changed";
    client.pool = make_partial_pool(random, *block, 0.05);
    network.run_until_complete();
    EXPECT_TRUE(client.has_block(*block));
    EXPECT_LT(client.fetcher.get_counters().received_bytes, block->header.get_list_bytes() / 2);
  }
}

TEST(FetchMatch, WaitingBlockMatchesAGrownPoolBeforeItsTurn) {
  TestRandom random(1);
  FetchNetwork network({.node_count = 2});
  FetchNode& client = network.get_node(0);
  client.pool = {make_block_segment(make_random_block(random, 1'000))};
  std::vector<BlockPtr> chain{nullptr};
  while (chain.size() <= 3) {
    chain.push_back(make_random_block(random, 20'000, {.parent = chain.back().get()}));
    network.cache_at_peers(chain.back());
    client.fetch_block(*chain.back());
  }
  network.run_until([&] { return client.assemblies.size() == 2; });
  client.pool = {make_block_segment(chain.back())};
  client.fetcher.set_tip_height(1);
  network.run_until_complete();
  EXPECT_TRUE(client.has_block(*chain.back()));
  EXPECT_LT(client.fetcher.get_counters().received_bytes,
            2.2 * chain.back()->header.get_list_bytes());
}

TEST(FetchBalance, UnequalPeersFinishTogether) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 50'000);
  // The first windows are equal, and take the slow peers over 3 s. The ideal time is 0.8 s.
  FetchNetwork network({.uplink_mbps = {200, 5, 5, 50}});
  network.cache_at_peers(block);
  FetchNode& client = network.get_node(0);
  client.fetch_block(*block);
  EXPECT_LT(to_milliseconds(network.run_until_complete()), 1'100);
  EXPECT_LT(client.fetcher.get_counters().duplicate_bytes, block->header.get_list_bytes() / 50);
}

TEST(FetchBalance, AsksANewPeerBeforeItAnnouncesTheBlock) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 20'000);
  for (const bool is_holder : {false, true}) {
    FetchNetwork network({.node_count = 3, .is_chain = true, .uplink_mbps = {20}});
    network.get_node(1).cached_blocks[block->block_id] = block;
    FetchNode &client = network.get_node(0), &new_peer = network.get_node(2);
    new_peer.ban_peer(network.get_time(), 1, "leaves the new peer without another source");
    if (is_holder) new_peer.stored_blocks[block->block_id] = block;
    client.fetch_block(*block);
    network.connect_nodes(0, 2);
    network.run_until([&] { return client.assemblies.empty(); });
    EXPECT_TRUE(client.has_block(*block));
    EXPECT_EQ(new_peer.fetcher.get_counters().served_bytes > block->header.get_list_bytes() / 4,
              is_holder);
    EXPECT_EQ(client.fetcher.get_counters().timeout_count, 0);
  }
}

/// Returns the median RTT of another program on a 38 Mbit/s line with queues of 1 s, while the node
/// fetches a chain over new links. The idle RTT is 50 ms.
double measure_rtt_ms_during_catch_up(std::size_t holder_count) {
  TestRandom random(1);
  FetchNetwork network({.node_count = holder_count + 1,
                        .rtt = 50ms,
                        .uplink_mbps = {9.5, 100},
                        .client_queue_capacity = 1s,
                        .warm_up_duration = 0s});
  FetchNode& client = network.get_node(0);
  std::vector<BlockPtr> chain;
  while (chain.size() < 6) {
    chain.push_back(
        make_random_block(random, 150'000, {chain.empty() ? nullptr : chain.back().get()}));
    network.cache_at_peers(chain.back());
    client.fetch_block(*chain.back(), FetchMode::kWhole);
  }
  network.advance_time(10s);
  const TimePoint end_time = network.get_time() + 20s;
  std::vector<Duration> rtts;
  while (network.get_time() < end_time) rtts.push_back(network.measure_rtt());
  EXPECT_FALSE(client.assemblies.empty()) << "the fetch ended before the last RTT sample";
  network.run_until_complete();
  for (const BlockPtr& block : chain) EXPECT_TRUE(client.has_block(*block));
  std::ranges::sort(rtts);
  return to_milliseconds(rtts[rtts.size() / 2]);
}

TEST(FetchQueue, CatchUpFromOneHolderKeepsTheRttBelow250Ms) {
  EXPECT_LT(measure_rtt_ms_during_catch_up(1), 250);
}

TEST(FetchQueue, CatchUpFromEightHoldersKeepsTheRttBelow250Ms) {
  EXPECT_LT(measure_rtt_ms_during_catch_up(8), 250);
}

TEST(FetchRelay, ForwardsChunksBeforeTheBlockIsComplete) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 10'000);
  FetchNetwork network({.node_count = 3, .is_chain = true, .rtt = 20ms, .uplink_mbps = {10}});
  network.get_node(0).cached_blocks[block->block_id] = block;
  network.get_node(2).fetch_block(*block);
  network.advance_time(100ms);  // The interest reaches node 1 before the header does.
  network.get_node(1).fetch_block(*block);
  network.run_until([&] { return network.get_node(1).assemblies.empty(); });
  EXPECT_GT(network.get_node(2).fetcher.get_counters().received_bytes,
            block->header.get_list_bytes() / 2);
  network.run_until_complete();
  EXPECT_TRUE(network.get_node(2).has_block(*block));
}

}  // namespace
}  // namespace blockrelay
