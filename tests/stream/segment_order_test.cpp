// In which order a list of segments is offered, and when it waits for a competing block.
#include <gtest/gtest.h>

#include "stream/segment_parameters.h"
#include "stream/stream_table.h"
#include "tests/support/stub_transport.h"

namespace blockrelay {
namespace {

struct IncompleteSink final : SymbolSink {
  void start_stream(TimePoint, const StreamLayout&) override {}
  void add_symbol(TimePoint, StreamObject, std::size_t, const SharedBytes&) override {}
  SymbolDemand get_symbol_demand() const override { return {}; }
};

struct SegmentOrder : testing::Test, StubTransport {
  const LinkStatistics& get_link_statistics(LinkId) const override { return statistics; }
  double get_uplink_rate() const override { return 12.5e6; }

  void add_links(LinkId count) {
    for (; link_count < count; ++link_count) peer_history.add_link(link_count, link_count);
  }

  /// Adds 8 MB of a list of 256 MB at height 1.
  StreamState& add_segment(std::uint8_t key_byte, std::size_t first_index) {
    Header header{.chain_id = kSegmentChainId,
                  .height = 1,
                  .transaction_count = 37'500,
                  .transaction_bytes = 8'000'000};
    header.producer_key = {key_byte};
    header.extra.resize(sizeof(Signature));
    WireWriter writer(header.extra);
    for (const std::size_t value : {first_index, std::size_t{256'000'000}, first_index})
      writer.write_varint(value);
    const Announcement announcement{{header}, {.manifest_bytes = 120 * kSymbolBytes}, 12'500};
    const BlockStream::Options options{next_handle++, announcement, *this,
                                       batch_cache,   counters,     peer_history};
    auto stream = std::make_unique<BlockStream>(now, options, &sink);
    for (LinkId link_id = 0; link_id < link_count; ++link_id) stream->add_link(now, link_id);
    return table.add_stream(std::move(stream)).stream->get_state();
  }

  TimePoint now;
  LinkId link_count = 0;
  LinkStatistics statistics;
  StreamHandle next_handle = 0;
  BatchCache batch_cache;
  PropagationCounters counters;
  PeerHistory peer_history;
  IncompleteSink sink;
  StreamTable table;
};

TEST_F(SegmentOrder, OffersEveryStripeBeforeTheFurtherCopiesOfAny) {
  add_links(8);
  StreamState& state = add_segment(0, 100);
  state.expected_position_counts = {40, 100};
  state.accepted_stripes = state.geometry.get_all_stripes();
  state.path_latencies.fill(10ms);
  for (StreamLink& link : state.links) link.rtt = 20ms + link.link_id * 1ms;
  state.path_latencies[0] = 2ms;
  const auto count_offers = [&](std::uint32_t stripe) {
    return std::ranges::count_if(
        state.links, [&](const StreamLink& link) { return has_stripe(link.offered, stripe); });
  };
  // The initial window has room for fewer offers than there are stripes.
  table.update_order(now);
  int initial_stripe_count = 0;
  for (std::uint32_t stripe = 0; stripe < kMaxStripeCount; ++stripe) {
    EXPECT_LE(count_offers(stripe), 2) << stripe;
    initial_stripe_count += count_offers(stripe) > 0;
  }
  EXPECT_GT(initial_stripe_count, 8);
  table.update_order(now + kInitialOfferDuration);
  EXPECT_LE(count_offers(0), 2);
  for (std::uint32_t stripe = 0; stripe < kMaxStripeCount; ++stripe)
    EXPECT_GE(count_offers(stripe), 1) << stripe;
}

TEST_F(SegmentOrder, PeerWithAFullWindowGetsNoOfferAndLeavesTheOthersTheirs) {
  add_links(2);
  StreamState& state = add_segment(0, 100);
  state.max_position_counts = {1'000, 1'000};
  state.accepted_stripes = state.geometry.get_all_stripes();
  state.path_latencies.fill(10ms);
  StreamStatus& status = state.links.front().peer_status;
  status.routed = status.subscribed = 0b111;
  status.subscriptions.fill({.end = 1'000});
  table.update_order(now);
  EXPECT_EQ(state.links.front().offered, 0);
  EXPECT_NE(state.links.back().offered, 0);
}

TEST_F(SegmentOrder, OfferWindowGrowsAfterTheListsStart) {
  add_links(8);
  StreamState& state = add_segment(0, 100);
  state.expected_position_counts = {40, 100};
  state.accepted_stripes = state.geometry.get_all_stripes();
  state.path_latencies.fill(10ms);
  const auto count_offers_after = [&](Duration duration) {
    table.update_order(now + duration);
    int offer_count = 0;
    for (const StreamLink& link : state.links) offer_count += std::popcount(link.offered);
    return offer_count;
  };
  // The first tick leaves room, because one peer occupies only a share of the window.
  count_offers_after(0ms);
  const int initial_count = count_offers_after(100ms);
  EXPECT_EQ(count_offers_after(400ms), initial_count);
  EXPECT_GT(count_offers_after(500ms), initial_count);
}

TEST_F(SegmentOrder, NewSegmentKnowsThePeersLatestUplinksAndQueues) {
  add_links(3);
  for (StreamLink& link : add_segment(0, 100).links) {
    const bool is_slow = link.link_id == 0;
    link.peer_status = {.sequence_number = 1,
                        .uplink_kilobytes_per_second = is_slow ? 2'500U : 12'500U,
                        .queue_ms = is_slow ? 900U : 0U};
    link.peer_status_time = now;
  }
  const StreamState& state = add_segment(0, 200);
  EXPECT_DOUBLE_EQ(state.get_relative_uplink(state.links.front()), 0.2);
  EXPECT_EQ(state.links.front().sequence_queue_ms, 900U);
}

TEST_F(SegmentOrder, CompetitorThatOnlyAnnouncesDelaysAListOnce) {
  std::size_t first_index = 100;
  const std::array states{&add_segment(0, first_index), &add_segment(1, first_index)};
  table.update_order(now);
  const std::uint8_t later_key_byte = states[1]->precedence.has_preceding_competitor;
  const Precedence& precedence = states[later_key_byte]->precedence;
  EXPECT_TRUE(precedence.awaits_competitor);
  for (int step = 0; step < 3; ++step) {
    now += 200ms;
    add_segment(1 - later_key_byte, --first_index);
    table.update_order(now);
  }
  EXPECT_FALSE(precedence.awaits_competitor);
}

}  // namespace
}  // namespace blockrelay
