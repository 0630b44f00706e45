// A producer's key reaches the nodes after its block has.
#include <gtest/gtest.h>

#include "sync/unknown_producers.h"
#include "tests/faults/fault_test.h"

namespace blockrelay {
namespace {

struct LateProducer : FaultTest {
  void change_producers(const ProducerChange& change) {
    for (std::size_t index = 0; index < correct_nodes.size(); ++index) {
      if (index == 3) continue;  // The producer.
      Engine& engine = correct_nodes[index].get_engine();
      engine.replace_producer_set(
          events.get_time(), engine.get_producer_set().apply_change(change), change,
          [](TimePoint, const std::string& error) { EXPECT_EQ(error, ""); });
    }
  }

  Duration measure_delivery(std::optional<Duration> key_delay) {
    if (key_delay) change_producers({.removed_keys = {key}});
    events.advance_time(2s);
    const TimePoint start_time = events.get_time();
    const BlockPtr published_block = publish_correct_block();
    if (key_delay) {
      events.advance_time(*key_delay);
      EXPECT_FALSE(correct_nodes[2].has_delivered(published_block));
      change_producers({.added_producers = {{key}}});
    }
    EXPECT_TRUE(run_until_delivered(published_block));
    return events.get_time() - start_time;
  }

  const PublicKey key = make_test_key(0).get_public_key();
};

TEST_F(LateProducer, NodesJoinTheStreamOnceTheKeyArrives) {
  const Duration usual_duration = measure_delivery(std::nullopt);
  EXPECT_LE(measure_delivery(100ms), usual_duration + 100ms);
  EXPECT_EQ(count_fetch_fallbacks(), 0U);
}

TEST_F(LateProducer, NodesJoinTheStreamThatTheyHaveRefused) {
  const Duration usual_duration = measure_delivery(std::nullopt);
  std::optional<TimePoint> refusal_time;
  correct_nodes[2].datagram_filter = [&](const OutgoingDatagram& datagram) {
    if (!refusal_time && DatagramType{datagram.head[0]} == DatagramType::kRefusal)
      refusal_time = events.get_time();
    return true;
  };
  const Duration duration = measure_delivery(400ms);
  EXPECT_LE(duration, usual_duration + 450ms);
  EXPECT_LE(refusal_time.value() - (events.get_time() - duration), 250ms);
  EXPECT_EQ(count_fetch_fallbacks(), 0U);
}

TEST_F(LateProducer, ANodeKeepsALongStreamUntilTheKeyArrives) {
  const PublicKey late_key = block->header.producer_key;
  change_producers({.removed_keys = {late_key}});
  fill_pools({});
  faulty_node.exchanges_datagrams = faulty_node.exchanges_messages = false;
  events.advance_time(2s);
  const std::vector<Bytes> datagrams = ForgedStream(*block).make_all_datagrams();
  ASSERT_GT(datagrams.size(), 1'000U);
  for (const Bytes& datagram : datagrams) correct_nodes[0].receive_datagram(faulty_node, datagram);
  events.advance_time(100ms);
  change_producers({.added_producers = {{late_key}}});
  EXPECT_TRUE(run_until_delivered(block));
}

TEST_F(LateProducer, BlockArrivesAfterItsAnnouncementHasExpired) {
  change_producers({.added_producers = {{PublicKey{1}}}});
  measure_delivery(UnknownProducers::kAnnouncementLifetime + 60s);
}

TEST_F(LateProducer, BlockArrivesIfTheKeyWasNeverRemoved) {
  for (FaultNode& node : correct_nodes) {
    if (&node == &correct_nodes[3]) continue;
    node.get_engine().set_producers(events.get_time(), {}, [](TimePoint, const std::string&) {});
  }
  events.advance_time(1s);
  const BlockPtr published_block = publish_correct_block();
  events.advance_time(60s);
  change_producers({.added_producers = {{key}}});
  EXPECT_TRUE(run_until_delivered(published_block));
}

TEST(UnknownProducers, RequiresTheLogsOnlyForAKeyThatMayHaveBeenSkipped) {
  const auto make_addition = [](std::uint8_t key) { return ProducerChange{{{PublicKey{key}}}}; };
  UnknownProducers table;
  EXPECT_TRUE(table.apply_change(make_addition(1)));
  table.add_skipped_key({3});
  EXPECT_FALSE(table.apply_change(make_addition(2)));
  EXPECT_TRUE(table.apply_change(make_addition(3)));
  EXPECT_FALSE(table.apply_change(ProducerChange{.removed_keys = {{2}}}));
  EXPECT_TRUE(table.apply_change(make_addition(2)));
  EXPECT_TRUE(table.apply_change(std::nullopt));
}

TEST(UnknownProducers, FloodDisplacesOnlyItsOwnLink) {
  UnknownProducers table;
  table.keep_announcement({}, {.link_id = 1});
  for (std::uint8_t index = 0; index < 200; ++index)
    table.keep_announcement({}, {.link_id = 2, .header = {.block_id = {index}}});
  EXPECT_TRUE(table.take_announcements({}, ProducerSet({Producer{{1}}})).empty());
  const auto announcements = table.take_announcements({}, ProducerSet({Producer{}}));
  ASSERT_EQ(announcements.size(), 1 + UnknownProducers::kMaxAnnouncementCountPerLink);
  EXPECT_EQ(announcements.front().request.link_id, 1U);
}

}  // namespace
}  // namespace blockrelay
