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

TEST_F(ParentSelectorTest, AnOverdueStripeAcceptsOnlyAnOfferWithSymbols) {
  offer_stripes(0, 1, /*held_count=*/0);
  EXPECT_EQ(get_status(1).routed, 1);
  advance_time(3 * kRtt);
  EXPECT_EQ(get_status(1).routed, 0);
  offer_stripes(1, 1, /*held_count=*/0);
  EXPECT_EQ(get_status(1).subscribed, 0);
  offer_stripes(2, 1, /*held_count=*/1);
  EXPECT_EQ(get_status(2).subscribed, 1);
}

TEST_F(ParentSelectorTest, DeliveredSymbolsRaiseTheStripeQuota) {
  offer_stripes(0, 0xffff, 100);
  EXPECT_EQ(std::popcount(get_status(0).subscribed), int{kInitialStripeQuota});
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

TEST_F(ParentSelectorTest, ASaturatedDownlinkKeepsASlowParentButNotASilentOne) {
  state.is_downlink_saturated = true;
  offer_stripes(0, 1, 150);
  offer_stripes(1, 1, 150);
  for (int step = 0; step < 5; ++step) {
    deliver_symbols(0, 0, 1);
    advance_time(100ms);
  }
  EXPECT_EQ(get_status(0).subscribed, 1);
  advance_time(100ms);
  EXPECT_EQ(get_status(1).subscribed, 1);
}

TEST_F(ParentSelectorTest, ABottleneckWaitsForTheStripeOfAParentThatSendsAnother) {
  state.is_downlink_bottleneck = true;
  offer_stripes(0, 0b11, 150);
  offer_stripes(1, 0b10, 150);
  for (int step = 0; step < 5; ++step) {
    deliver_symbols(0, 0, 1);
    advance_time(100ms);
  }
  EXPECT_EQ(get_status(0).subscribed, 0b11);
  advance_time(100ms);
  EXPECT_EQ(get_status(1).subscribed, 0b10);
}

TEST_F(ParentSelectorTest, ADecodedManifestIsRequestedOnlyForAPeerThatMaySubscribe) {
  for (StreamLink& link : state.links) link.peer_status.routed = 0xffff;
  get_link(1).peer_status.routed = 0xfffe;
  demand.set_demand({SymbolDemand::Phase::kMatching});
  advance_time(10ms);
  EXPECT_GT(demand.get_limit(0), 0U);
  EXPECT_EQ(demand.get_limit(1), 0U);
  get_link(1).peer_status.held_counts[1] = state.geometry.row_counts.manifest;
  advance_time(10ms);
  EXPECT_EQ(demand.get_limit(0), 0U);
}

TEST_F(ParentSelectorTest, ASaturatedDownlinkKeepsAParentThatSendsAnEarlierStream) {
  state.is_downlink_saturated = true;
  state.precedence.turn_time = now + 1ms;
  offer_stripes(0, 1, 150);
  offer_stripes(1, 1, 150);
  for (int step = 0; step < 5; ++step) {
    get_link(0).last_load_time = now;
    advance_time(100ms);
  }
  EXPECT_EQ(get_status(0).subscribed, 1);
  EXPECT_EQ(get_link(0).failed_stripes, 0);
  advance_time(100ms);
  EXPECT_EQ(get_status(1).subscribed, 1);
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
  for (const StreamLink& link : state.links) history.add_link(link.link_id, link.link_id);
  EXPECT_EQ(history.record_stream(state), std::vector<LinkId>{1});
  EXPECT_EQ(history.get_failure_score(1) + history.get_failure_score(2), 0);
  for (StreamLink& link : state.links) link.failed_stripes = 0;
  for (int index = 0; index < 16; ++index) {
    EXPECT_NEAR(history.get_failure_score(0), std::pow(15.0 / 16, index), 1e-9);
    history.record_stream(state);
  }
}

TEST_F(ParentSelectorTest, AParentThatFailsSeveralStripesIsSuspect) {
  offer_stripes(0, 7, 150);
  advance_time(2 * kRtt);
  deliver_symbols(1, 0, 1);
  advance_time(2 * kRtt);
  PeerHistory history;
  for (const StreamLink& link : state.links) history.add_link(link.link_id, link.link_id);
  history.record_stream(state);
  EXPECT_TRUE(history.is_suspect(0));
  EXPECT_EQ(history.get_failure_score(0), 3);
}

TEST_F(ParentSelectorTest, RetriesALimitedNumberOfTimes) {
  offer_stripes(0, 1, 1);
  advance_time(kFetchDuration);
  EXPECT_EQ(get_status(0).retry_count, 0U);
  for (int step = 0; step < 100; ++step) advance_time(1s);
  EXPECT_EQ(get_status(0).retry_count, StreamStatus::kMaxRetryCount);
}

TEST_F(ParentSelectorTest, AClaimedLoadDecidesOnlyWithinTheInitialStripeQuota) {
  for (const LinkId link_id : {0, 1}) get_link(link_id).peer_status.held_counts.fill(100);
  get_link(0).peer_status.subscription_count = 100;
  get_link(0).peer_status.queue_ms = 10;
  advance_time(1ms);
  EXPECT_EQ(get_status(0).subscribed, 0);
  EXPECT_NE(get_status(1).subscribed, 0);
  for (int step = 0; step < 20; ++step) advance_time(1ms);
  EXPECT_EQ(std::popcount(get_status(1).subscribed), 3);
}

TEST_F(ParentSelectorTest, AClaimedLatencyPostponesOffersOnlyBriefly) {
  selector.set_precomputed_parent(now, 0, get_link(0), /*delay=*/-20ms);
  selector.set_precomputed_parent(now, 1, get_link(0), /*delay=*/0ms);
  selector.set_precomputed_parent(now, 2, get_link(0), /*delay=*/2s);
  EXPECT_EQ(get_status(1).routed, 6);
  advance_time(50ms);
  EXPECT_EQ(get_status(1).routed, 4);
  advance_time(250ms);
  EXPECT_EQ(get_status(1).routed, 0);
  EXPECT_EQ(get_status(0).subscribed, 7);
  EXPECT_EQ(get_link(0).failed_stripes, 7);
}

TEST_F(ParentSelectorTest, HalfOfTheStripesAreExtendedToCarryTheManifest) {
  const auto [manifest_count, body_count] = state.expected_position_counts;
  for (std::uint32_t stripe = 0; stripe < 8; ++stripe) {
    deliver_symbols(0, stripe, manifest_count);
    deliver_symbols(0, get_substream(StreamObject::kBody, stripe), body_count);
    // A trickle does not make the other half count as working.
    deliver_symbols(1, 8 + stripe, 1);
  }
  advance_time(1ms);
  EXPECT_GE(8 * demand.get_limit(0), state.geometry.row_counts.manifest);
  EXPECT_EQ(demand.get_limit(8), manifest_count);
}

TEST_F(ParentSelectorTest, ALongManifestHasLittleRedundancy) {
  Announcement announcement = state.announcement;
  announcement.layout.manifest_bytes = 4'000 * kSymbolBytes;
  StreamState long_state(now, 0, announcement);
  DemandTracker(long_state, 0.05).update_limits(now);
  EXPECT_NEAR(long_state.expected_position_counts.manifest * kMaxStripeCount, 4'250, 20);
}

TEST_F(ParentSelectorTest, AStreamWithASuccessorRequestsNoSurplusUntilItStalls) {
  const std::uint32_t body = get_substream(StreamObject::kBody, 0);
  state.precedence.has_successor = true;
  demand.set_demand({SymbolDemand::Phase::kAwaitingBody, 1'600});
  deliver_symbols(0, body, 100);
  advance_time(1ms);
  EXPECT_EQ(demand.get_limit(body), 102U);
  advance_time(kFetchDuration);
  EXPECT_GE(demand.get_limit(body), 1'600U);
}

TEST_F(ParentSelectorTest, TheBodysLimitsAddUpToLittleMoreThanItsEstimatedDeficit) {
  for (std::uint32_t stripe = 0; stripe < kMaxStripeCount; ++stripe) {
    deliver_symbols(0, get_substream(StreamObject::kBody, stripe), stripe < 8 ? 130 : 30);
  }
  advance_time(1ms);
  // 5% of the rows and their deviation are about 1,450 symbols, of which 1,280 have arrived.
  const std::uint32_t early_limit = demand.get_limit(get_substream(StreamObject::kBody, 0));
  const std::uint32_t late_limit = demand.get_limit(get_substream(StreamObject::kBody, 8));
  EXPECT_EQ(early_limit - 130, late_limit - 30);
  EXPECT_NEAR(8 * (early_limit + late_limit), 1'490, 30);
}

TEST_F(ParentSelectorTest, AnOverloadedNodeRequestsHighIndexesOnlyOnceItHasStalled) {
  const std::uint32_t body = get_substream(StreamObject::kBody, 0);
  state.overload_end_time = now + 10s;
  demand.set_demand({SymbolDemand::Phase::kAwaitingBody, 1'600});
  deliver_symbols(0, body, 100);
  advance_time(1ms);
  EXPECT_EQ(demand.get_limit(body), 150U);
  advance_time(kDataTimeout);
  EXPECT_GE(demand.get_limit(body), 1'600U);
}

TEST_F(ParentSelectorTest, AnOverloadedNodeKeepsALateParentButReplacesAFaultyOne) {
  constexpr LinkId kLate = 0, kSilent = 1, kWithholding = 2, kCorrect = 3;
  state.overload_end_time = now + 10s;
  for (const LinkId link_id : {kLate, kSilent, kWithholding, kCorrect}) {
    selector.set_precomputed_parent(now, /*stripe=*/link_id, get_link(link_id), /*delay=*/0ms);
  }
  for (const LinkId link_id : {kWithholding, kCorrect}) {
    std::fill_n(get_link(link_id).peer_status.held_counts.begin(), 3, 40);
  }
  for (int step = 0; step < 20; ++step) {
    deliver_symbols(kCorrect, /*substream=*/kCorrect, 2);
    get_link(kLate).peer_status_time = get_link(kWithholding).peer_status_time = now;
    advance_time(30ms);
  }
  EXPECT_EQ(get_status(kLate).subscribed, 0b0001);
  EXPECT_EQ(get_link(kLate).failed_stripes, 0);
  EXPECT_EQ(get_status(kCorrect).subscribed, 0b1110);
  selector.remove_link(get_link(kLate));
  advance_time(1ms);
  EXPECT_EQ(get_status(kCorrect).subscribed, 0b1111);
}

TEST_F(ParentSelectorTest, ASubscribersRetryIsPassedOnOnlyForAGap) {
  offer_stripes(0, 1, 1);
  deliver_symbols(0, 0, 10);
  demand.clear_demand();
  get_link(1).peer_status.subscribed = 1;
  advance_time(1s);
  selector.handle_subscriber_retry(now, get_link(1));
  EXPECT_EQ(get_status(0).retry_count, 0U);
  store_symbols(0, 20, 30);
  for (int step = 0; step < 3; ++step) selector.handle_subscriber_retry(now, get_link(1));
  EXPECT_EQ(get_status(0).retry_count, 1U);
}

TEST_F(ParentSelectorTest, AMinorityChangesNeitherTheExpectedNeedNorTheRate) {
  const auto update_estimates = [&] {
    state.update_rates(6e6);
    advance_time(1ms);
    return std::tuple(state.position_interval, state.expected_position_counts.body,
                      state.max_position_counts.body);
  };
  for (StreamLink& link : state.links) link.peer_status.uplink_kilobytes_per_second = 6'000;
  const auto expected = update_estimates();
  for (const std::uint32_t value : {0, 27'000}) {
    StreamStatus& status = get_link(0).peer_status;
    status.required_body_symbol_count = status.uplink_kilobytes_per_second = value;
    EXPECT_EQ(update_estimates(), expected);
  }
}

TEST_F(ParentSelectorTest, AFalseSampleCountsOnlyUntilTheManifestIsMatched) {
  for (const double sampled_fraction : {0.0, 1.0}) {
    demand.set_demand({SymbolDemand::Phase::kAwaitingBody, 1'600, sampled_fraction});
    advance_time(1ms);
    EXPECT_EQ(state.expected_position_counts.body, 100U);
  }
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
  EXPECT_LE(demand.get_limit(0), 1.2 * limits.first);
  EXPECT_LT(demand.get_limit(body), 3 * limits.second);
}

}  // namespace
}  // namespace blockrelay
