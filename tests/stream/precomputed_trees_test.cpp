#include "stream/precomputed_trees.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "tests/support/blocks.h"
#include "tests/support/stub_transport.h"

namespace blockrelay {
namespace {

/// A LinkId is the index of the peer.
struct TreeNode final : StubTransport {
  void send_message(LinkId link_id, Channel, SharedBytes message) override {
    sent_bytes += message.bytes.size();
    outbox.emplace_back(link_id, std::move(message));
  }
  std::size_t get_unsent_bytes(LinkId, Channel) const override { return unsent_bytes; }
  const LinkStatistics& get_link_statistics(LinkId link_id) const override {
    return links.at(link_id);
  }
  double get_uplink_rate() const override { return 6.25e6; }

  std::map<LinkId, LinkStatistics> links;
  std::vector<std::pair<LinkId, SharedBytes>> outbox;
  std::size_t sent_bytes = 0, unsent_bytes = 0;
  PeerHistory history;
  PrecomputedTrees trees{*this, history};
};

struct PrecomputedTreesTest : testing::Test {
  static constexpr LinkId kNodeCount = 40;

  /// Node i has test key i if i is below producer_count.
  void create_network(LinkId producer_count) {
    for (LinkId index = 0; index < kNodeCount; ++index) {
      ProducerContext context{{static_cast<std::uint8_t>(index)},
                              {},
                              [this] { return tip_height; },
                              [this](const PublicKey& key, std::uint64_t) {
                                return std::ranges::count(keys, key) > 0;
                              }};
      context.verify_notice = [](const TurnNotice& notice) { return notice.signature[0] == 1; };
      if (index < producer_count)
        keys.push_back(context.producer_key.emplace(make_test_key(index)).get_public_key());
      nodes.emplace_back().trees.set_context(context);
    }
    for (LinkId index = 0; index < kNodeCount; ++index) {
      for (const LinkId distance : {1, 3, 8, 17})
        connect_nodes(index, (index + distance) % kNodeCount);
    }
  }

  void connect_nodes(LinkId first, LinkId second) {
    const Duration rtt = (20 + random() % 230) * 1ms;
    for (const auto& [index, peer] : {std::pair{first, second}, {second, first}}) {
      nodes[index].links[peer].min_rtt = rtt;
      nodes[index].history.add_link(peer, /*network_group=*/peer);
      nodes[index].trees.add_link(now, peer);
    }
  }

  void disconnect_node(LinkId index) {
    for (const auto& [peer, statistics] : std::exchange(nodes[index].links, {})) {
      nodes[peer].links.erase(index);
      nodes[peer].trees.remove_link(now, index);
      nodes[index].trees.remove_link(now, peer);
    }
  }

  void advance_time(Duration duration) {
    for (const TimePoint end_time = now + duration; now < end_time; now += 2ms) {
      for (LinkId index = 0; index < kNodeCount; ++index) {
        nodes[index].trees.handle_timeout(now);
        for (const auto& [peer, bytes] : std::exchange(nodes[index].outbox, {})) {
          TreeMessage message = parse_tree_message(bytes.bytes);
          if (alter_message) alter_message(index, message);
          nodes[peer].trees.handle_message(now, index, serialize_tree_message(message));
        }
      }
    }
  }

  /// Returns the number of a node's stripes whose parents, confirmed by both ends, lead to
  /// producer.
  std::size_t count_connected_stripes(LinkId producer, LinkId start_index) const {
    std::size_t count = 0;
    for (std::uint32_t stripe = 0; stripe < kMaxStripeCount; ++stripe) {
      LinkId index = start_index;
      for (LinkId hop = 0; hop < kNodeCount && index != producer; ++hop) {
        for (const auto& [peer, statistics] : nodes[index].links) {
          if (has_stripe(nodes[index].trees.get_link(keys[producer], peer).parent_stripes &
                             nodes[peer].trees.get_link(keys[producer], index).child_stripes,
                         stripe)) {
            index = peer;
            break;
          }
        }
      }
      count += index == producer;
    }
    return count;
  }

  void expect_converged_trees(LinkId producer) const {
    for (LinkId index = 0; index < kNodeCount; ++index) {
      EXPECT_EQ(nodes[index].trees.get_next_deadline(), kNoDeadline) << "node=" << index;
      if (nodes[index].links.empty()) continue;
      EXPECT_EQ(count_connected_stripes(producer, index), kMaxStripeCount) << "node=" << index;
    }
  }

  /// Returns a notice of a new producer whose key no node has.
  TurnNotice add_external_producer() {
    keys.push_back(make_test_key(kNodeCount).get_public_key());
    return {.height = 1, .producer_key = keys.back(), .stream_key = {7}, .signature = {1}};
  }

  void alter_updates(LinkId faulty_index, void (*alter_advertisement)(TreeAdvertisement&)) {
    alter_message = [=](LinkId sender, TreeMessage& message) {
      if (sender != faulty_index) return;
      for (TreeUpdate& update : message.updates) alter_advertisement(update.advertisement);
    };
  }

  void receive_beacon(const TreeBeacon& beacon, std::size_t slot = 5) {
    nodes[1].trees.handle_message(
        now, 2, serialize_tree_message({.updates = {{.slot = slot, .beacon = beacon}}}));
  }

  TestRandom random{1};
  TimePoint now;
  std::uint64_t tip_height = 0;
  std::deque<TreeNode> nodes;
  std::vector<PublicKey> keys;
  std::function<void(LinkId sender, TreeMessage&)> alter_message;
};

TEST_F(PrecomputedTreesTest, ReachEveryNodeAndFallSilentAfterEachChange) {
  create_network(2);
  advance_time(20s);
  for (const LinkId producer : {0, 1}) expect_converged_trees(producer);
  for (const LinkId index : {1, 3, 8, 20, 21}) disconnect_node(index);
  advance_time(60s);
  expect_converged_trees(0);
}

TEST_F(PrecomputedTreesTest, AreRepairedDuringADenseChain) {
  create_network(1);
  advance_time(20s);
  for (std::uint64_t height = 1; height <= 14; ++height) {
    if (height == 4) disconnect_node(1);
    for (TreeNode& node : nodes) node.trees.handle_stream_start(now, height);
    advance_time(360ms);
  }
  for (LinkId index = 2; index < kNodeCount; ++index)
    EXPECT_EQ(count_connected_stripes(0, index), kMaxStripeCount) << "node=" << index;
}

TEST_F(PrecomputedTreesTest, ANoticeBuildsTreesFromTheNodeThatGaveTheLatestOne) {
  create_network(0);
  TurnNotice notice = add_external_producer();
  nodes[0].trees.give_notice(now, notice);
  advance_time(10s);
  EXPECT_TRUE(nodes[0].trees.has_own_trees(now, keys[0]));
  expect_converged_trees(0);

  ++notice.height;
  nodes[9].trees.give_notice(now, notice);
  advance_time(30s);
  EXPECT_FALSE(nodes[0].trees.has_own_trees(now, keys[0]));
  keys.resize(10, keys[0]);
  expect_converged_trees(9);
}

TEST_F(PrecomputedTreesTest, ANoticeAvoidsLinksOfWireVersion2) {
  constexpr LinkId kOldIndex = 1;
  create_network(0);
  for (auto& [peer, statistics] : nodes[kOldIndex].links)
    statistics.wire_version = nodes[peer].links[kOldIndex].wire_version = 2;
  nodes[0].trees.give_notice(now, add_external_producer());
  advance_time(10s);
  EXPECT_EQ(nodes[kOldIndex].sent_bytes, 0U);
  for (LinkId index = 2; index < kNodeCount; ++index)
    EXPECT_EQ(count_connected_stripes(0, index), kMaxStripeCount) << "node=" << index;
}

TEST_F(PrecomputedTreesTest, ANoticeWithAFalseAuthorizationIsAnError) {
  create_network(0);
  const TurnNotice notice = add_external_producer();
  EXPECT_THROW(receive_beacon({notice.height, notice.producer_key, {2}, notice.stream_key}),
               InputError);
}

TEST_F(PrecomputedTreesTest, ChangesWaitForAChannelWithUnsentBytes) {
  create_network(1);
  nodes[0].unsent_bytes = 1;
  advance_time(2s);
  EXPECT_EQ(nodes[0].sent_bytes, 0U);
  nodes[0].unsent_bytes = 0;
  advance_time(100ms);
  EXPECT_GT(nodes[0].sent_bytes, 0U);
}

TEST_F(PrecomputedTreesTest, AvoidAPeerThatClaimsToBeNextToEveryRoot) {
  constexpr LinkId kFaultyIndex = 20;
  create_network(1);
  alter_message = [](LinkId sender, TreeMessage& message) {
    if (sender != kFaultyIndex) return;
    for (TreeUpdate& update : message.updates) {
      update.changed = UINT16_MAX;
      update.advertisement = {};
      update.advertisement.paths.fill({.latency_ms = 1});
    }
  };
  advance_time(20s);
  for (const auto& [peer, statistics] : nodes[kFaultyIndex].links) {
    EXPECT_EQ(nodes[peer].trees.get_link(keys[0], kFaultyIndex).parent_stripes, 0);
  }
}

TEST_F(PrecomputedTreesTest, AnOverstatedUplinkWinsFewRoots) {
  create_network(1);
  alter_message = [](LinkId sender, TreeMessage& message) {
    if (sender == 1) message.uplink_kilobytes_per_second = UINT32_MAX;
  };
  advance_time(10s);
  EXPECT_LE(std::popcount(nodes[0].trees.get_link(keys[0], 1).child_stripes), 4);
}

TEST_F(PrecomputedTreesTest, AnRttOfZeroWinsFewRoots) {
  create_network(1);
  for (auto& [peer, statistics] : nodes[0].links) statistics.min_rtt = peer == 1 ? 0ms : 250ms;
  advance_time(5s);
  EXPECT_LE(std::popcount(nodes[0].trees.get_link(keys[0], 1).child_stripes), 4);
}

TEST_F(PrecomputedTreesTest, APeerLosesTheStripesThatItHasAttractedAndWithheld) {
  constexpr LinkId kFaultyIndex = 20;
  create_network(1);
  alter_updates(kFaultyIndex, [](TreeAdvertisement& advertisement) {
    advertisement.subscribed &= 0xff00;
    advertisement.subscription_count = 0;
    std::fill_n(advertisement.paths.begin(), 8, TreePath{.latency_ms = 0});
  });
  advance_time(10s);
  TreeNode& node = nodes[kFaultyIndex + 1];
  StreamState state(now, 0, {});
  const StripeMask attracted = node.trees.get_link(keys[0], kFaultyIndex).parent_stripes & 0x00ff;
  ASSERT_NE(attracted, 0);
  state.links.push_back({.link_id = kFaultyIndex, .failed_stripes = attracted});
  node.history.record_stream(state);
  node.trees.refresh_trees(now);
  advance_time(10s);
  EXPECT_EQ(node.trees.get_link(keys[0], kFaultyIndex).parent_stripes, 0);
}

TEST_F(PrecomputedTreesTest, AFalseNodeFilterDisconnectsNoStripe) {
  create_network(1);
  alter_updates(1, [](TreeAdvertisement& advertisement) {
    for (std::uint32_t stripe = 0; stripe < kMaxStripeCount; ++stripe) {
      advertisement.paths[stripe].node_filter = stripe % 2 == 0 ? 0 : UINT32_MAX;
    }
  });
  advance_time(20s);
  expect_converged_trees(0);
}

TEST_F(PrecomputedTreesTest, AFalseUplinkAndSubscriptionArePassedOnOnlyWithinLimits) {
  create_network(0);
  keys.push_back(make_test_key(0).get_public_key());
  TreeMessage relayed;
  alter_message = [&](LinkId sender, TreeMessage& message) {
    if (sender == 1 && relayed.updates.empty()) relayed = message;
  };
  const TreeUpdate update{.beacon = sign_tree_beacon(1, make_test_key(0)),
                          .advertisement = {.subscribed = UINT16_MAX}};
  nodes[1].trees.handle_message(now, 0, serialize_tree_message({6'250, 6'250}));
  nodes[1].trees.handle_message(now, 2, serialize_tree_message({UINT32_MAX, 1, {update}}));
  advance_time(2s);
  EXPECT_EQ(relayed.mean_uplink_kilobytes_per_second, 4 * 6'250U / 3);
  EXPECT_EQ(relayed.updates.at(0).advertisement.subscription_count, 8);
}

TEST_F(PrecomputedTreesTest, BeaconsOfOneProducerOccupyOneSlot) {
  create_network(0);
  keys.push_back(make_test_key(0).get_public_key());
  std::set<std::size_t> slots;
  alter_message = [&](LinkId, TreeMessage& message) {
    for (const TreeUpdate& update : message.updates) slots.insert(update.slot);
  };
  for (std::size_t slot = 0; slot < kMaxTreeCount; ++slot) {
    receive_beacon(sign_tree_beacon(slot, make_test_key(0)), slot);
  }
  advance_time(2s);
  EXPECT_EQ(slots.size(), 1U);
}

TEST_F(PrecomputedTreesTest, AProducerThatSignalsItsTurnReplacesAnother) {
  create_network(kMaxTreeCount + 1);
  advance_time(20s);
  const LinkId producer = std::ranges::min_element(keys) - keys.begin();
  EXPECT_EQ(count_connected_stripes(producer, kNodeCount - 1), 0U);
  nodes[producer].trees.signal_turn(now, keys[producer], /*height=*/1);
  advance_time(30s);
  expect_converged_trees(producer);
  EXPECT_TRUE(nodes[producer].trees.has_own_trees(now, keys[producer]));
}

TEST_F(PrecomputedTreesTest, OneOfManyProducersGetsTreesOnlyAfterFrequentTurns) {
  create_network(kMaxTreeCount + 1);
  advance_time(20s);
  const LinkId producer = std::ranges::min_element(keys) - keys.begin();
  // Each segment of a block is a stream.
  for (const std::uint64_t height : {1, 1, 100, 110}) {
    EXPECT_EQ(count_connected_stripes(producer, kNodeCount - 1), 0U) << "height=" << height;
    nodes[producer].trees.handle_own_stream(now, keys[producer], tip_height = height);
    advance_time(3s);
  }
  EXPECT_EQ(count_connected_stripes(producer, kNodeCount - 1), kMaxStripeCount);
}

TEST_F(PrecomputedTreesTest, ABlockImprovesOnlyTheTreesOfLikelyProducers) {
  constexpr LinkId kFrequent = 0, kNoticing = 1, kRare = 2, kFailingPeer = 20;
  create_network(kMaxTreeCount);
  tip_height = 100;
  for (const auto& [producer, height] :
       {std::pair{kFrequent, 90}, {kRare, 10}, {kFrequent, 99}, {kRare, 100}, {kNoticing, 101}}) {
    nodes[producer].trees.signal_turn(now, keys[producer], height);
    advance_time(2s);
  }
  advance_time(20s);
  const auto count_attracted_stripes = [&](LinkId producer) {
    int count = 0;
    for (const auto& [peer, statistics] : nodes[kFailingPeer].links)
      count +=
          std::popcount(nodes[peer].trees.get_link(keys[producer], kFailingPeer).parent_stripes);
    return count;
  };
  const int rare_count = count_attracted_stripes(kRare);
  for (const LinkId producer : {kFrequent, kNoticing, kRare})
    ASSERT_GT(count_attracted_stripes(producer), 0) << "producer=" << producer;
  for (const auto& [peer, statistics] : nodes[kFailingPeer].links) {
    StreamState state(now, 0, {});
    state.links.push_back({.link_id = kFailingPeer, .failed_stripes = UINT16_MAX});
    nodes[peer].history.record_stream(state);
    nodes[peer].trees.refresh_trees(now);
  }
  advance_time(10s);
  EXPECT_EQ(count_attracted_stripes(kFrequent), 0);
  EXPECT_EQ(count_attracted_stripes(kNoticing), 0);
  EXPECT_EQ(count_attracted_stripes(kRare), rare_count);
}

TEST_F(PrecomputedTreesTest, ConstantlyChangingClaimsCostAtMostOnePercentOfAnUplink) {
  create_network(kMaxTreeCount);
  for (int step = 0; step < 600; ++step) {
    TreeMessage message{6'250, 6'250};
    for (std::size_t slot = 0; slot < kMaxTreeCount; ++slot) {
      TreeUpdate& update =
          message.updates.emplace_back(TreeUpdate{.slot = slot, .changed = UINT16_MAX});
      for (TreePath& path : update.advertisement.paths) path.latency_ms = random() % 200;
    }
    nodes[20].trees.handle_message(now, 21, serialize_tree_message(message));
    advance_time(100ms);
  }
  for (const TreeNode& node : nodes) EXPECT_LT(node.sent_bytes, 0.01 * 60 * node.get_uplink_rate());
}

TEST_F(PrecomputedTreesTest, FalseBeaconsStartNoTree) {
  create_network(0);
  keys.push_back(make_test_key(0).get_public_key());
  receive_beacon(sign_tree_beacon(1, make_test_key(1)));
  receive_beacon(sign_tree_beacon(1'000, make_test_key(0)));
  EXPECT_THROW(receive_beacon({1, keys[0]}), InputError);
  advance_time(2s);
  EXPECT_EQ(nodes[1].sent_bytes, 0U);
  receive_beacon(sign_tree_beacon(1, make_test_key(0)));
  advance_time(2s);
  EXPECT_GT(nodes[1].sent_bytes, 0U);
}

}  // namespace
}  // namespace blockrelay
