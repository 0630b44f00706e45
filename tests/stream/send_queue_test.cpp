#include "stream/send_queue.h"

#include "tests/stream/policy_fixture.h"

namespace blockrelay {
namespace {

struct SendQueueTest : PolicyFixture {
  /// A link and a position. A descriptor has the position -1.
  using Transfers = std::vector<std::pair<LinkId, int>>;

  Transfers drain_queue(LinkSet writable_links = ~LinkSet()) {
    Transfers transfers;
    while (true) {
      std::array<OutgoingDatagram, 3> run;
      const std::size_t count =
          queue.poll_run(now, FlowClass::kRegular, writable_links, run).datagram_count;
      if (count == 0) return transfers;
      for (const OutgoingDatagram& datagram : std::span(run).first(count)) {
        const auto tag = std::bit_cast<DatagramTag>(datagram.tag);
        const int position = state.geometry.get_address(tag.index).position;
        transfers.emplace_back(datagram.link_id, tag.type == DatagramType::kSymbol ? position : -1);
      }
    }
  }

  void set_flows(const std::vector<Flow>& flows) { queue.set_flows(now, flows); }

  SendQueue queue{state};
};

TEST_F(SendQueueTest, SendsEachRequestedSymbolOnceAfterItsDescriptor) {
  store_symbols(0, 0, 20);
  set_flows({{&get_link(0), 0, {13, 18, /*skip_mask=*/2}}});
  EXPECT_EQ(drain_queue(), (Transfers{{0, -1}, {0, 13}, {0, 15}, {0, -1}, {0, 16}, {0, 17}}));
  set_flows({{&get_link(0), 0, {13, 30}}});
  EXPECT_EQ(drain_queue(), (Transfers{{0, 14}, {0, 18}, {0, 19}}));
  store_symbols(0, 25, 26);
  queue.update_symbol({0, 25});
  EXPECT_EQ(drain_queue(), (Transfers{{0, 25}}));
}

TEST_F(SendQueueTest, ServesTheLowestRankAmongTheWritableLinks) {
  store_symbols(0, 0, 1);
  set_flows({{&get_link(0), 0, {0, 1}, 2s},
             {&get_link(1), 0, {0, 1}, 1s},
             {&get_link(2), 0, {0, 1}, 0s}});
  EXPECT_EQ(drain_queue(~LinkSet().set(2)), (Transfers{{1, -1}, {1, 0}, {0, -1}, {0, 0}}));
  EXPECT_EQ(queue.count_queued_symbols(), 1U);
  queue.remove_link(get_link(2));
  EXPECT_EQ(drain_queue(), Transfers{});
}

TEST_F(SendQueueTest, TheManifestOfALongPathPrecedesTheBodyOfAShortOne) {
  const std::uint32_t body = get_substream(StreamObject::kBody, 0);
  store_symbols(body, 0, 1);
  store_symbols(1, 0, 1);
  set_flows({{&get_link(0), body, {0, 1}, 0ms}, {&get_link(1), 1, {0, 1}, 300ms}});
  EXPECT_EQ(drain_queue().front().first, 1U);
}

TEST_F(SendQueueTest, OffersTheNextRequestedDescriptorOnceAfterARun) {
  store_symbols(0, 0, 40);
  set_flows({{&get_link(0), 0, {14, 18}}});
  std::array<OutgoingDatagram, 8> run;
  EXPECT_EQ(queue.poll_run(now, FlowClass::kRegular, ~LinkSet(), run).symbol_count, 2U);
  OutgoingDatagram descriptor;
  EXPECT_TRUE(queue.poll_next_descriptor(descriptor));
  EXPECT_FALSE(queue.poll_next_descriptor(descriptor));
  run = {};
  EXPECT_EQ(queue.poll_run(now, FlowClass::kRegular, ~LinkSet(), run).datagram_count, 2U);
  EXPECT_FALSE(queue.poll_next_descriptor(descriptor));
}

TEST_F(SendQueueTest, RepeatsLostDatagrams) {
  store_symbols(0, 0, 3);
  set_flows({{&get_link(0), 0, {0, 3}}});
  drain_queue();
  queue.handle_symbol_loss(get_link(0), {0, 1});
  queue.handle_descriptor_loss(get_link(0), 0);
  EXPECT_EQ(drain_queue(), (Transfers{{0, -1}, {0, 1}}));
}

TEST_F(SendQueueTest, IgnoresARetryWhileSymbolsAreInFlight) {
  store_symbols(0, 0, 2);
  const auto retry = [&] {
    queue.handle_retry(now, get_link(0));
    set_flows({{&get_link(0), 0, {0, 2}}});
    return drain_queue();
  };
  const Duration rtt = get_link(0).rtt = 100ms;
  const Transfers expected{{0, -1}, {0, 0}, {0, 1}};
  EXPECT_EQ(retry(), expected);
  now += rtt;
  EXPECT_EQ(retry(), Transfers{});
  now += rtt;
  EXPECT_EQ(retry(), expected);
  EXPECT_EQ(get_link(0).retry_rank_offset, 2 * rtt);
}

}  // namespace
}  // namespace blockrelay
