#include "stream/parent_selector.h"

#include "stream/parameters.h"
#include "stream/peer_history.h"
#include "tests/stream/policy_fixture.h"

namespace blockrelay {
namespace {

struct ParentSelectorTest : PolicyFixture {
  ParentSelectorTest() { demand.update_limits(now); }

  StreamStatus get_status(LinkId link_id) {
    StreamStatus status;
    selector.fill_status(get_link(link_id), status);
    return status;
  }

  void offer_stripes(LinkId link_id, StripeMask stripes, std::uint32_t held_count) {
    StreamStatus& status = get_link(link_id).peer_status;
    status.offered = stripes;
    visit_substreams(stripes,
                     [&](std::uint32_t substream) { status.held_counts[substream] = held_count; });
    selector.handle_offers(now, get_link(link_id));
  }

  void deliver_symbols(LinkId link_id, std::uint32_t substream, std::uint32_t count) {
    const std::uint32_t frontier = state.symbols.get_frontier(substream);
    store_symbols(substream, frontier, frontier + count);
    get_link(link_id).delivered_symbol_count += count;
    get_link(link_id).last_data_time = now;
    demand.handle_new_symbol(now);
  }

  void advance_time(Duration duration) {
    now += duration;
    demand.update_limits(now);
    selector.handle_tick(now);
  }

  DemandTracker demand{state, 0.05};
  ParentSelector selector{state, demand};
};

TEST_F(ParentSelectorTest, AcceptsTheFirstOfferAndAnotherOnceItsLinkCloses) {
  offer_stripes(1, 1, 1);
  offer_stripes(2, 1, 1);
  EXPECT_EQ(get_status(1).subscribed, 1);
  EXPECT_EQ(get_status(2).subscribed, 0);
  EXPECT_EQ(get_status(2).routed, 1);
  selector.remove_link(get_link(1));
  offer_stripes(2, 1, 1);
  EXPECT_EQ(get_status(2).subscribed, 1);
}

TEST_F(ParentSelectorTest, FurtherStripesAreEarnedByDeliveredSymbols) {
  offer_stripes(0, 0xffff, 100);
  EXPECT_EQ(std::popcount(get_status(0).subscribed), int{kUnearnedStripeCount});
  deliver_symbols(0, 0, 150);
  advance_time(1ms);
  EXPECT_EQ(get_status(0).subscribed, 0xffff);
}

TEST_F(ParentSelectorTest, AClaimTakesNoStripeThatIsArriving) {
  offer_stripes(0, 1, 1);
  offer_stripes(1, 1, 150);
  for (int step = 0; step < 30; ++step) {
    deliver_symbols(0, 0, 1);
    advance_time(5ms);
  }
  EXPECT_EQ(get_status(1).subscribed, 0);
  advance_time(100ms);
  EXPECT_EQ(get_status(1).subscribed, 1);
  EXPECT_EQ(get_status(1).subscriptions[0].begin, 30U);
}

TEST_F(ParentSelectorTest, ASilentParentLosesItsStripeAndIsRemembered) {
  offer_stripes(0, 1, 150);
  advance_time(2 * kRtt);
  EXPECT_EQ(get_status(1).routed, 0);
  offer_stripes(1, 1, 1);
  deliver_symbols(1, 0, 1);
  advance_time(2 * kRtt);
  EXPECT_EQ(get_status(1).subscribed, 1);

  PeerHistory history;
  for (const StreamLink& link : state.links) history.add_link(link.link_id);
  EXPECT_EQ(history.record_stream(state), std::vector<LinkId>{1});
  EXPECT_FALSE(history.is_suspect(1) || history.is_suspect(2));
  for (int index = 0; index < PeerHistory::kSuspectStreamCount; ++index) {
    EXPECT_TRUE(history.is_suspect(0));
    history.record_stream(state);
  }
  EXPECT_FALSE(history.is_suspect(0));
}

TEST_F(ParentSelectorTest, RetriesALimitedNumberOfTimes) {
  offer_stripes(0, 1, 1);
  advance_time(kStartupTimeout);
  EXPECT_EQ(get_status(0).retry_count, 0U);
  for (int step = 0; step < 100; ++step) advance_time(1s);
  EXPECT_EQ(get_status(0).retry_count, StreamStatus::kMaxRetryCount);
}

TEST_F(ParentSelectorTest, HalfOfTheStripesAreExtendedToCarryTheManifest) {
  now += 2 * kFirstSymbolTimeout;
  for (std::uint32_t stripe = 0; stripe < 8; ++stripe) deliver_symbols(0, stripe, 1);
  advance_time(1ms);
  EXPECT_GE(8 * demand.get_limit(0), state.geometry.row_counts.manifest);
}

TEST_F(ParentSelectorTest, ASubscriptionToEverythingRaisesNoLimitDuringTheTransfer) {
  const std::uint32_t body = get_substream(StreamObject::kBody, 0);
  const std::pair limits{demand.get_limit(0), demand.get_limit(body)};
  get_link(0).peer_status.subscribed = 0xffff;
  get_link(0).peer_status.subscriptions.fill({0, 2'000});
  advance_time(1ms);
  EXPECT_EQ(std::pair(demand.get_limit(0), demand.get_limit(body)), limits);
  demand.clear_demand();
  advance_time(1ms);
  EXPECT_LT(demand.get_limit(body), 3 * limits.second);
}

}  // namespace
}  // namespace blockrelay
