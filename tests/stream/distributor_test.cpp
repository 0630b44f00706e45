#include "stream/distributor.h"

#include "stream/demand_tracker.h"
#include "stream/segment_parameters.h"
#include "tests/stream/policy_fixture.h"

namespace blockrelay {
namespace {

/// The node holds 100 manifest symbols of each stripe.
struct DistributorTest : PolicyFixture {
  explicit DistributorTest(LinkId link_count = 4, bool is_stream_producer = false)
      : PolicyFixture(link_count, is_stream_producer) {
    DemandTracker(state, 0.05).update_limits(now);
    for (std::uint32_t stripe = 0; stripe < kMaxStripeCount; ++stripe)
      store_symbols(stripe, 0, 100);
  }

  /// Plans the flows, and returns that of the stripe's manifest.
  Flow plan_flow(LinkId link_id, std::uint32_t stripe) {
    std::vector<Flow> flows;
    distributor->plan_flows(now, /*queued_symbol_count=*/1'000, flows);
    for (const Flow& flow : flows) {
      if (flow.link->link_id == link_id && flow.substream == stripe) return flow;
    }
    throw std::logic_error("link_id=" + std::to_string(link_id) + " has no such flow");
  }

  void subscribe_to_stripes(LinkId link_id, StripeMask stripes, std::uint32_t end = 100) {
    get_link(link_id).peer_status.subscribed = stripes;
    get_link(link_id).peer_status.subscriptions.fill({0, end});
  }

  std::unique_ptr<Distributor> distributor = create_relay_distributor(state);
};

TEST_F(DistributorTest, ASubscriberOfNearlyAllStripesAndARetryRankLast) {
  subscribe_to_stripes(0, 0x0fff);
  subscribe_to_stripes(1, 0x07ff);
  subscribe_to_stripes(2, 1);
  now += 500ms;
  SendQueue(state).handle_retry(now, get_link(2));
  EXPECT_EQ(plan_flow(0, 0).flow_class, FlowClass::kIdle);
  EXPECT_EQ(plan_flow(1, 0).flow_class, FlowClass::kRegular);
  EXPECT_EQ(plan_flow(2, 0).rank_offset - plan_flow(1, 0).rank_offset, 500ms);
}

TEST_F(DistributorTest, APathLatencyReordersOnlyItsOwnStripe) {
  subscribe_to_stripes(0, 3);
  const Duration rank_offset = plan_flow(0, 0).rank_offset;
  state.path_latencies[0] = decode_path_latency(UINT8_MAX, kRtt);
  EXPECT_GT(plan_flow(0, 0).rank_offset, rank_offset);
  EXPECT_EQ(plan_flow(0, 0).positions.end, 100U);
  EXPECT_EQ(plan_flow(0, 1).rank_offset, rank_offset);
}

TEST_F(DistributorTest, OnlyAShortPathSendsSymbolsBeforeTheSubscription) {
  state.path_latencies[1] = kPushLatency;
  get_link(0).offered = 3;
  EXPECT_GT(plan_flow(0, 0).positions.end, 0U);
  EXPECT_THROW(plan_flow(0, 1), std::logic_error);
}

TEST_F(DistributorTest, APeerBehindAQueueGetsEveryStripeThatItHasNotRoutedOnIdleUplink) {
  state.path_latencies.fill(kPushLatency);
  for (StreamLink& link : state.links) link.queue_delay = 80ms;
  EXPECT_THROW(plan_flow(0, 0), std::logic_error);
  get_link(1).queue_delay = 0ms;
  EXPECT_EQ(plan_flow(0, 0).flow_class, FlowClass::kIdle);
  EXPECT_THROW(plan_flow(1, 0), std::logic_error);
  get_link(0).peer_status.routed = 1;
  EXPECT_THROW(plan_flow(0, 0), std::logic_error);
}

TEST_F(DistributorTest, APeerBehindAQueueGetsUnrequestedSymbolsOnlyForTheNominalDuration) {
  state.path_latencies.fill(kPushLatency);
  get_link(0).queue_delay = 80ms;
  now += state.get_nominal_duration() + kPushMargin;
  EXPECT_EQ(plan_flow(0, 0).flow_class, FlowClass::kIdle);
  now += 1ms;
  EXPECT_THROW(plan_flow(0, 0), std::logic_error);
}

TEST_F(DistributorTest, NoSymbolFollowsAnOfferToAPeerThatWillBeCompleteFirst) {
  get_link(0).offered = 1;
  get_link(0).first_status_time = now;
  now += state.get_nominal_duration() + kPushMargin - kRtt;
  EXPECT_GT(plan_flow(0, 0).positions.end, 0U);
  now += 1ms;
  EXPECT_THROW(plan_flow(0, 0), std::logic_error);
}

TEST_F(DistributorTest, AHolderSendsLessThanTheDeficitHoweverManyStripesItSupplies) {
  state.regenerated_position_count = 1'000;
  subscribe_to_stripes(0, 0x00ff, /*end=*/1);
  std::vector<Flow> flows;
  distributor->plan_flows(now, /*queued_symbol_count=*/1'000, flows);
  std::uint32_t symbol_count = 0;
  for (const Flow& flow : flows) {
    if (flow.link->link_id == 0 && flow.flow_class == FlowClass::kRegular &&
        get_object(flow.substream) == StreamObject::kBody) {
      symbol_count += flow.positions.end;
    }
  }
  EXPECT_EQ(symbol_count, kMaxHolderTotalShare * 1'600);
}

TEST_F(DistributorTest, OnlyAListsFirstSegmentsSendSymbolsBeforeTheSubscription) {
  state.segment = {{.first_index = 1, .preceding_bytes = kPushedListBytes - 1}, nullptr, now, now};
  get_link(0).offered = 1;
  EXPECT_GT(plan_flow(0, 0).positions.end, 0U);
  ++state.segment->preceding_bytes;
  EXPECT_THROW(plan_flow(0, 0), std::logic_error);
}

TEST_F(DistributorTest, APeerWithASlowUplinkIsTheRootOfFewStripes) {
  get_link(0).relative_uplink = 0.25;
  distributor = create_producer_distributor(state);
  plan_flow(1, 0);
  EXPECT_EQ(std::popcount(get_link(0).offered), 1);
  EXPECT_EQ(std::popcount(get_link(1).offered), 5);
}

TEST_F(DistributorTest, APeerBehindAQueueIsTheRootOfFewerStripes) {
  get_link(0).queue_delay = 100ms;
  distributor = create_producer_distributor(state);
  plan_flow(1, 0);
  EXPECT_LT(2 * std::popcount(get_link(0).offered), std::popcount(get_link(1).offered));
}

/// Link i is the root of the stripes i and i + 8.
struct ProducerDistributorTest : DistributorTest {
  ProducerDistributorTest() : DistributorTest(8, /*is_stream_producer=*/true) {
    distributor = create_producer_distributor(state);
    plan_flow(0, 0);
  }

  void report_held_count(LinkId link_id, StripeMask stripes, std::uint32_t count) {
    visit_stripes(stripes, [&](std::uint32_t stripe) {
      get_link(link_id).peer_status.held_counts[stripe] = count;
    });
  }
};

TEST_F(ProducerDistributorTest, ARootWhoseFirstStatusIsOverdueGetsOnlyIdleUplink) {
  get_link(0).peer_status = {};
  EXPECT_EQ(plan_flow(0, 0).flow_class, FlowClass::kRegular);
  now += 1s;
  EXPECT_EQ(plan_flow(0, 0).flow_class, FlowClass::kIdle);
  EXPECT_EQ(plan_flow(1, 1).flow_class, FlowClass::kRegular);
}

TEST_F(ProducerDistributorTest, FurtherRootsAreWithdrawnOnlyIfEveryPeerHasLostItsSymbols) {
  now += 1s;
  for (StreamLink& link : state.links) link.sent_symbol_count = link.peer_status.retry_count = 1;
  const auto count_offers = [&] {
    plan_flow(0, 0);
    int offer_count = 0;
    for (const StreamLink& link : state.links) offer_count += std::popcount(link.offered);
    return offer_count;
  };
  // Seven peers that deny their symbols cannot keep the stripes from the eighth.
  get_link(7).sent_symbol_count = 0;
  EXPECT_EQ(count_offers(), 32);
  get_link(7).sent_symbol_count = 1;
  report_held_count(7, 1, 1);
  EXPECT_EQ(count_offers(), 32);
  report_held_count(7, 1, 0);
  EXPECT_EQ(count_offers(), 16);
  for (const StreamLink& link : state.links) EXPECT_EQ(link.failed_stripes, 0);
}

TEST_F(ProducerDistributorTest, ARetryRepeatsTheOtherLinksOnlyIfEveryPeerHasLostItsSymbols) {
  now += 1s;
  for (StreamLink& link : state.links) link.sent_symbol_count = link.peer_status.retry_count = 1;
  get_link(1).batches[0].transferred_mask = 1;
  report_held_count(7, 1, 1);
  SendQueue(state).handle_retry(now, get_link(0));
  EXPECT_EQ(get_link(1).batches[0].transferred_mask, 1);
  report_held_count(7, 1, 0);
  SendQueue(state).handle_retry(now, get_link(0));
  EXPECT_EQ(get_link(1).batches[0].transferred_mask, 0);
  EXPECT_EQ(plan_flow(1, 1).rank_offset, plan_flow(0, 0).rank_offset);
}

TEST_F(ProducerDistributorTest, AMinorityOfReportsDoesNotDivideTheUplink) {
  for (const LinkId link_id : {1, 2, 3}) report_held_count(link_id, 1, 50);
  EXPECT_EQ(plan_flow(0, 0).rank_offset, plan_flow(7, 7).rank_offset);
  report_held_count(4, 1, 20);
  EXPECT_EQ(plan_flow(7, 7).rank_offset - plan_flow(0, 0).rank_offset,
            20 * state.position_interval);
}

TEST_F(ProducerDistributorTest, TwoRootsThatConfirmEachOtherLoseTheUplinkAndTheirStripes) {
  constexpr StripeMask kWithheld = 0x0303;
  for (const LinkId link_id : {0, 1}) report_held_count(link_id, 0xffff, 100);
  for (LinkId link_id = 2; link_id < 8; ++link_id)
    report_held_count(link_id, 0xffff ^ kWithheld, 50);
  EXPECT_GT(plan_flow(0, 0).rank_offset, plan_flow(7, 7).rank_offset);
  now += 2 * kDataTimeout;
  plan_flow(0, 0);
  StripeMask relayed = 0;
  for (LinkId link_id = 2; link_id < 8; ++link_id) {
    relayed |= get_link(link_id).offered;
    EXPECT_EQ(get_link(link_id).failed_stripes, 0);
  }
  EXPECT_EQ(relayed, 0xffff);
  EXPECT_EQ(get_link(0).failed_stripes | get_link(1).failed_stripes, kWithheld);
}

TEST_F(ProducerDistributorTest, ARootHasLongerToConfirmWhileAnotherBlockWaits) {
  state.precedence.has_successor = true;
  for (LinkId link_id = 0; link_id < 8; ++link_id) report_held_count(link_id, 0xfffe, 50);
  plan_flow(0, 0);
  for (const StripeMask expected_stripes : {0, 1}) {
    now += 2 * kDataTimeout;
    plan_flow(0, 0);
    EXPECT_EQ(get_link(0).failed_stripes, expected_stripes);
  }
}

TEST_F(ProducerDistributorTest, AStreamThatHasWaitedDetectsAStalledRootAsSoonAsAnother) {
  state.precedence.turn_time = now += 1s;
  for (LinkId link_id = 0; link_id < 8; ++link_id) report_held_count(link_id, 0xfffe, 50);
  plan_flow(0, 0);
  now += kDataTimeout + 1ms;
  plan_flow(0, 0);
  EXPECT_EQ(get_link(0).failed_stripes, 1);
}

TEST_F(ProducerDistributorTest, ASegmentsRootIsNoLongerAvoidedOnceItsStripeIsConfirmed) {
  state.segment = {{}, nullptr, now, now};
  state.expected_position_counts = {100, 0};
  for (LinkId link_id = 0; link_id < 8; ++link_id) report_held_count(link_id, 0xfffe, 100);
  plan_flow(0, 0);
  now += kWithholdingTimeout + 1ms;
  plan_flow(0, 0);
  ASSERT_EQ(get_link(0).timeout_time, now);
  for (LinkId link_id = 0; link_id < 8; ++link_id) report_held_count(link_id, 1, 100);
  plan_flow(0, 0);
  EXPECT_EQ(get_link(0).timeout_time, kDistantPast);
  EXPECT_EQ(get_link(0).failed_stripes, 0);
}

TEST_F(DistributorTest, TimeoutsInASeriesDoNotLeaveAllStripesToOneRoot) {
  state.segment = {{}, nullptr, now, now};
  state.segment->series_height = 1;
  for (const LinkId link_id : {1, 2, 3}) get_link(link_id).has_timed_out = true;
  distributor = create_producer_distributor(state);
  plan_flow(0, 0);
  EXPECT_EQ(std::popcount(get_link(0).offered), 5);
}

TEST_F(ProducerDistributorTest, OnlyAMajorityOfRootsExtendsTheManifestDuringTheTransfer) {
  for (const LinkId link_id : {0, 1, 2, 3}) subscribe_to_stripes(link_id, 0xffff);
  EXPECT_LE(plan_flow(0, 0).positions.end, 1.2 * state.expected_position_counts.manifest);
  subscribe_to_stripes(4, 0xffff);
  EXPECT_EQ(plan_flow(0, 0).positions.end, 100U);
}

}  // namespace
}  // namespace blockrelay
