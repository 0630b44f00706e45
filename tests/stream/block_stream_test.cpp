#include "stream/block_stream.h"

#include "tests/stream/policy_fixture.h"
#include "tests/support/stub_transport.h"

namespace blockrelay {
namespace {

struct BlockStreamTest : PolicyFixture, StubTransport {
  const LinkStatistics& get_link_statistics(LinkId link_id) const override {
    return statistics.at(link_id);
  }
  double get_uplink_rate() const override { return 12.5e6; }

  void add_peer(LinkId link_id, Duration rtt, const PrecomputedLink& precomputed = {}) {
    statistics[link_id].min_rtt = rtt;
    history.add_link(link_id, /*network_group=*/link_id);
    stream.add_link(now, link_id, precomputed);
  }

  std::map<LinkId, LinkStatistics> statistics;
  BatchCache batch_cache;
  PropagationCounters counters;
  PeerHistory history;
  BlockStream stream{now, {0, state.announcement, *this, batch_cache, counters, history}, nullptr};
  const std::list<StreamLink>& links = stream.get_state().links;
};

TEST_F(BlockStreamTest, KeepsItsLinksSortedWhenAnRttChanges) {
  add_peer(0, 10ms);
  add_peer(1, 20ms);
  statistics[0].min_rtt = 30ms;
  stream.handle_timeout(now + 10ms);
  EXPECT_EQ(links.front().link_id, 1U);
  EXPECT_EQ(links.back().rtt, 30ms);
}

TEST_F(BlockStreamTest, FailuresEndWithTheirLink) {
  add_peer(0, 10ms, {.parent_stripes = 0x00ff});
  stream.handle_timeout(now += 1s);
  history.record_stream(stream.get_state());
  ASSERT_TRUE(history.is_suspect(0));
  stream.remove_link(now, 0);
  history.remove_link(0);
  add_peer(get_next_generation(0), 10ms);
  EXPECT_EQ(links.front().failed_stripes, 0);
  EXPECT_FALSE(links.front().has_timed_out);
}

}  // namespace
}  // namespace blockrelay
