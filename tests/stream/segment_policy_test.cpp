// The rules by which one segment's stream requests and orders its symbols.
#include "stream/control_sender.h"
#include "stream/segment_parameters.h"
#include "tests/stream/policy_fixture.h"

namespace blockrelay {
namespace {

/// A segment in the middle of its list, with 40 manifest and 100 body positions per stripe. Link 0
/// is the parent of stripe 0.
struct SegmentPolicy : PolicyFixture {
  static constexpr std::uint32_t kBody = get_substream(StreamObject::kBody, 0);

  SegmentPolicy() {
    state.segment = {{.first_index = 1, .following_bytes = kFinalListBytes}, nullptr, now, now};
    demand.set_demand({SymbolDemand::Phase::kAwaitingBody, 1'600});
    demand.update_limits(now);
    offer_stripe(0, /*path_latency=*/100ms);
  }

  void offer_stripe(LinkId link_id, Duration path_latency) {
    StreamStatus& status = get_link(link_id).peer_status;
    status.offered = 1;
    status.offered_paths.emplace().fill(encode_path_latency(path_latency));
    parents.handle_offers(now, get_link(link_id));
  }

  /// Other segments keep arriving, also from link 0.
  void advance_time(Duration duration) {
    for (const TimePoint end = now + duration; now < end;) {
      now += 10ms;
      state.segment->progress_time = get_link(0).sequence_data_time = now;
      demand.update_limits(now);
      parents.handle_tick(now);
    }
  }

  void finish_stripes_from(std::uint32_t first_stripe) {
    for (std::uint32_t stripe = first_stripe; stripe < kMaxStripeCount; ++stripe) {
      store_symbols(stripe, 0, 40);
      store_symbols(kBody + stripe, 0, 100);
    }
    state.segment->due_time = now;
  }

  DemandTracker demand{state, std::nullopt};
  ParentSelector parents{state, demand};
};

TEST_F(SegmentPolicy, WaitsForItsTurnWithoutASurplusOrANewParent) {
  get_link(1).peer_status.held_counts[kBody] = 100;
  advance_time(3s);
  EXPECT_EQ(demand.get_limit(0), 40U);
  EXPECT_EQ(demand.get_limit(kBody), 100U);
  EXPECT_EQ(get_link(0).parent_stripes, 1);
}

TEST_F(SegmentPolicy, LateStripeMovesOnlyOnceThatOutweighsTheNewParentsQueue) {
  get_link(1).peer_status.held_counts[kBody] = 100;
  get_link(1).peer_status.queue_ms = 100;
  finish_stripes_from(1);
  advance_time(kStoppedStripeLateness + 150ms);
  EXPECT_EQ(get_link(0).parent_stripes, 1);
  EXPECT_EQ(demand.get_limit(kBody + 1), 100U);
  advance_time(100ms);
  EXPECT_EQ(get_link(1).parent_stripes, 1);
}

TEST_F(SegmentPolicy, OtherStripesReplaceTheRestOfOneThatNoPeerHas) {
  store_symbols(kBody, 0, 40);
  finish_stripes_from(1);
  advance_time(kAbsentStripeLateness + 20ms);
  EXPECT_EQ(demand.get_limit(kBody + 1), 100U + 60 / 15);
}

TEST_F(SegmentPolicy, RootThatFinishesItsStripeFirstRequestsNoSurplus) {
  finish_stripes_from(14);
  advance_time(kAbsentStripeLateness + 100ms);
  EXPECT_EQ(demand.get_limit(kBody + 15), 100U);
}

TEST_F(SegmentPolicy, FinalSegmentHasASurplusThatRelaysSendLastUnlessAnotherListWaits) {
  state.segment->following_bytes = kFinalListBytes - 1;
  advance_time(10ms);
  EXPECT_EQ(demand.get_limit(kBody), 107U);
  EXPECT_LT(state.get_nominal_time({kBody, 99}), 1s);
  EXPECT_GE(state.get_nominal_time({kBody, 106}), kSurplusRank);
  state.precedence.has_successor = true;
  advance_time(10ms);
  EXPECT_EQ(demand.get_limit(kBody), 100U);
}

TEST_F(SegmentPolicy, BottleneckRequestsExactlyItsNeedTogetherWithWhatItRelays) {
  const auto sum_body_limits = [&] {
    advance_time(10ms);
    std::uint32_t sum = 0;
    for (std::uint32_t stripe = 0; stripe < kMaxStripeCount; ++stripe)
      sum += demand.get_limit(kBody + stripe);
    return sum;
  };
  demand.set_demand({SymbolDemand::Phase::kAwaitingBody, 1'501});
  get_link(1).peer_status.subscribed = 0x000f;
  get_link(1).peer_status.subscriptions.fill({.end = 100});
  EXPECT_EQ(sum_body_limits(), 4 * 100U + 12 * 94);
  state.is_downlink_bottleneck = true;
  EXPECT_EQ(sum_body_limits(), 1'501U);
  EXPECT_EQ(demand.get_limit(kBody), 100U);

  // A request beyond the typical need shortens no other stripe.
  const std::uint32_t limit = demand.get_limit(kBody + 15);
  get_link(1).peer_status.subscriptions.fill({.end = 200});
  advance_time(10ms);
  EXPECT_EQ(demand.get_limit(kBody + 15), limit);
}

TEST_F(SegmentPolicy, SaturatedNodeReplacesALateStripeBeforeTheListEnds) {
  state.is_downlink_saturated = true;
  get_link(0).peer_status.held_counts[kBody] = 100;
  finish_stripes_from(1);
  advance_time(1s);
  EXPECT_EQ(demand.get_limit(kBody + 1), 100U);
  state.segment->is_list_ending = true;
  advance_time(10ms);
  EXPECT_GT(demand.get_limit(kBody + 1), 100U);
}

TEST_F(SegmentPolicy, BottleneckRepairsALateStripeOnlyWhenTheListEnds) {
  state.is_downlink_bottleneck = true;
  get_link(1).peer_status.held_counts[kBody] = 100;
  finish_stripes_from(1);
  advance_time(1s);
  EXPECT_EQ(get_link(0).parent_stripes, 1);
  EXPECT_EQ(demand.get_limit(kBody + 1), 100U);
  state.segment->is_list_ending = true;
  advance_time(10ms);
  EXPECT_EQ(get_link(1).parent_stripes, 1);
}

TEST_F(SegmentPolicy, LaterSampleGoesOnlyToTheSubscribersOfTwoStripes) {
  state.sample = share_bytes(Bytes(100));
  for (StreamLink& link : state.links) link.is_status_pending = false;
  get_link(1).peer_status.subscribed = StripeMask(~kSampleStripes);
  get_link(2).peer_status.subscribed = 1 << 8;
  ControlSender control(state, demand, parents);
  control.schedule_samples();
  OutgoingDatagram datagram;
  ASSERT_TRUE(control.poll_datagram(now, LinkSet().set(1).set(2).set(3), datagram));
  EXPECT_EQ(datagram.link_id, 2U);
  EXPECT_FALSE(control.poll_datagram(now, LinkSet().set(1).set(2).set(3), datagram));
}

TEST_F(SegmentPolicy, NoClaimedUplinkRanksAPeerBeforeAFastOne) {
  const auto get_penalty = [&](std::uint32_t kilobytes_per_second) {
    get_link(0).peer_status.uplink_kilobytes_per_second = kilobytes_per_second;
    return state.get_uplink_penalty(get_link(0));
  };
  EXPECT_GT(get_penalty(2'000), get_penalty(12'500));
  EXPECT_EQ(get_penalty(UINT32_MAX), get_penalty(16'000));
}

TEST_F(SegmentPolicy, SilentParentIsReplacedBeforeItsTurnButNotByADescendant) {
  get_link(0).is_silent = true;
  advance_time(10ms);
  EXPECT_FALSE(has_stripe(parents.get_routed_stripes(), 0));
  offer_stripe(1, /*path_latency=*/140ms);
  EXPECT_EQ(get_link(1).parent_stripes, 0);
  offer_stripe(2, /*path_latency=*/110ms);
  EXPECT_EQ(get_link(2).parent_stripes, 1);
}

TEST_F(SegmentPolicy, NewParentIsAskedForTheOldestGap) {
  store_symbols(kBody, 5, 90);
  get_link(0).is_silent = true;
  get_link(1).peer_status.held_counts[kBody] = 100;
  advance_time(10ms);
  StreamStatus status;
  parents.fill_status(get_link(1), status);
  EXPECT_TRUE(status.subscriptions[kBody].contains(0));
}

TEST_F(SegmentPolicy, LateCheckSymbolsRaiseNoLimitUntilTheOthersHaveArrived) {
  const SymbolDemand inflated{SymbolDemand::Phase::kAwaitingBody, 1'920, {}, 320};
  demand.set_demand(inflated);
  advance_time(10ms);
  EXPECT_EQ(demand.get_limit(kBody), 100U);
  finish_stripes_from(0);
  demand.set_demand(inflated);
  advance_time(10ms);
  EXPECT_EQ(demand.get_limit(kBody), 120U);
}

TEST_F(SegmentPolicy, SeriesMemberIsLeftToTheFetchOnceNoPeerHasMoreSymbols) {
  constexpr double kSeriesSymbolRate = 10'000;
  state.segment->series_height = 1;
  demand.set_demand({SymbolDemand::Phase::kAwaitingBody, 2'000});
  finish_stripes_from(0);
  advance_time(kFetchDuration);
  EXPECT_TRUE(demand.is_completion_expected(now, kSeriesSymbolRate));
  for (StreamLink& link : state.links) link.peer_status.is_complete = true;
  EXPECT_FALSE(demand.is_completion_expected(now, kSeriesSymbolRate));
  get_link(1).peer_status.held_counts.fill(125);
  EXPECT_TRUE(demand.is_completion_expected(now, kSeriesSymbolRate));
}

TEST_F(SegmentPolicy, ProducerSendsTheSurplusAfterAllLaterSegments) {
  StreamState producer{now, 0, state.announcement, /*is_stream_producer=*/true};
  producer.segment = state.segment;
  producer.expected_position_counts = {40, 100};
  EXPECT_LT(producer.get_nominal_time({kBody, 103}), 1s);
  EXPECT_GE(producer.get_nominal_time({kBody, 105}), kSurplusRank);
  producer.segment->failed_stripes = 0b11110;
  EXPECT_LT(producer.get_nominal_time({kBody, 130}), 1s);
  EXPECT_GE(producer.get_nominal_time({kBody + 1, 0}), kSurplusRank);
}

TEST_F(SegmentPolicy, StatusCarriesThePathsOfItsOffers) {
  StreamStatus status{.sequence_number = 1, .offered = 0b101};
  status.offered_paths = {{7, 0, 200}};
  Bytes bytes;
  WireWriter writer(bytes);
  write_status(writer, status);
  WireReader reader(bytes);
  EXPECT_EQ(read_status(reader, state.geometry), status);
  EXPECT_TRUE(reader.is_empty());
}

}  // namespace
}  // namespace blockrelay
