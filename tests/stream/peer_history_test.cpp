#include "stream/peer_history.h"

#include "tests/stream/policy_fixture.h"

namespace blockrelay {
namespace {

/// A stripe's worth is 10 symbols.
struct PeerHistoryTest : PolicyFixture {
  PeerHistoryTest() {
    for (const StreamLink& link : state.links) history.add_link(link.link_id, link.link_id);
    store_symbols(0, 0, 10 * kMaxStripeCount);
  }

  PeerHistory history;
};

TEST_F(PeerHistoryTest, NeitherOtherStripesNorEarlierBlocksHideWithheldStripes) {
  get_link(0).delivered_symbol_count = 20;
  for (int index = 0; index < 100; ++index) history.record_stream(state);
  get_link(0).failed_stripes = 0x00ff;
  history.record_stream(state);
  EXPECT_DOUBLE_EQ(history.get_failure_score(0), 6);
  get_link(0).failed_stripes = 0;
  for (int index = 0; index < 3; ++index) history.record_stream(state);
  EXPECT_EQ(history.get_failure_score(0), 0);
}

TEST_F(PeerHistoryTest, AnUnusedPeerIsSuspectForLongerAfterMoreFailures) {
  get_link(0).failed_stripes = 0x00ff;
  get_link(1).failed_stripes = 0x0007;
  std::array<int, 2> suspect_counts{};
  for (int index = 0; index < 100; ++index) {
    history.record_stream(state);
    for (const LinkId link_id : {0, 1}) {
      get_link(link_id).failed_stripes = 0;
      suspect_counts[link_id] += history.is_suspect(link_id);
    }
  }
  EXPECT_EQ(suspect_counts, (std::array{26, 11}));
}

struct ProducerHistoryTest : PolicyFixture {
  ProducerHistoryTest() : PolicyFixture(/*link_count=*/4, /*is_stream_producer=*/true) {}
};

TEST_F(ProducerHistoryTest, ARootThatSendsNoStatusHasFailedItsStripes) {
  PeerHistory history;
  for (StreamLink& link : state.links) {
    history.add_link(link.link_id, link.link_id);
    link.offered = 0x000f << 4 * link.link_id;
  }
  get_link(0).peer_status = get_link(1).peer_status = {};
  get_link(1).is_late = true;
  history.record_stream(state);
  EXPECT_EQ(history.get_failure_score(0), 4);
  for (const LinkId link_id : {1, 2, 3}) EXPECT_EQ(history.get_failure_score(link_id), 0);
}

TEST_F(PeerHistoryTest, FailuresOfMostPeersCountOnlyAgainstTheWorst) {
  for (const LinkId link_id : {0, 1}) get_link(link_id).failed_stripes = 0x0007;
  get_link(2).failed_stripes = 0x00ff;
  history.record_stream(state);
  EXPECT_EQ(
      history.get_failure_score(0) + history.get_failure_score(1) + history.get_failure_score(3),
      0);
  EXPECT_EQ(history.get_failure_score(2), 5);
}

TEST_F(PeerHistoryTest, AFailureScoreOutlastsItsLinkAndDecaysInItsNetworkGroup) {
  get_link(0).failed_stripes = 0x00ff;
  history.record_stream(state);
  history.remove_link(0);
  state.links.pop_front();
  history.add_link(4, /*network_group=*/0);
  history.add_link(5, /*network_group=*/5);
  EXPECT_EQ(history.get_failure_score(4), 8);
  EXPECT_EQ(history.get_failure_score(5), 0);
  history.record_stream(state);
  history.add_link(6, /*network_group=*/0);
  EXPECT_EQ(history.get_failure_score(6), 8 * PeerHistory::kFailureScoreRetention);
}

TEST_F(PeerHistoryTest, ADisconnectionDuringAStreamHidesNoFailure) {
  get_link(0).failed_stripes = 0x00ff;
  get_link(0).delivered_symbol_count = 20;
  history.remove_link(0, std::array{&std::as_const(state)});
  history.add_link(4, /*network_group=*/0);
  EXPECT_DOUBLE_EQ(history.get_failure_score(4), 6);
}

TEST(PeerHistory, APeerIsSuspectForAsLongAsItLacksUdp) {
  bool lacks_udp = true;
  PeerHistory history([&](LinkId link_id) { return lacks_udp && link_id == 1; });
  for (const LinkId link_id : {0, 1}) history.add_link(link_id, /*network_group=*/0);
  EXPECT_FALSE(history.is_suspect(0));
  EXPECT_TRUE(history.is_suspect(1));
  lacks_udp = false;
  EXPECT_EQ(history.get_failure_score(1), 0);
}

}  // namespace
}  // namespace blockrelay
