#include "runtime/relay.h"

#include <gtest/gtest.h>

#include <cmath>
#include <filesystem>
#include <thread>

#include "block/body_builder.h"
#include "runtime/key_files.h"
#include "runtime/node_report.h"
#include "tests/support/blocks.h"
#include "tests/support/temporary_directory.h"

namespace blockrelay {
namespace {

RelayConfig make_loopback_config(const TemporaryDirectory& directory) {
  create_node_keys(directory.get_path());
  RelayConfig config{.data_directory = directory.get_path(), .listen = {"127.0.0.1", 0}};
  config.chain = kTestChainName;
  config.producers = {make_test_key().get_public_key()};
  config.is_discovery_enabled = false;
  return config;
}

BlockPtr make_next_block(Relay& relay, std::span<const Bytes> transactions) {
  const BlockReference tip = relay.get_status().tip;
  Header header{.chain_id = compute_chain_id(kTestChainName),
                .height = tip.height + 1,
                .parent_id = tip.block_id,
                .producer_key = make_test_key().get_public_key(),
                .stream_key = relay.get_stream_key()};
  BlockBody body = build_block_body(make_transaction_list(transactions));
  set_header_commitment(header, body);
  return std::make_shared<Block>(Block{sign_header(header, make_test_key()), std::move(body)});
}

bool wait_for_report(Relay& relay, const std::function<bool(const NodeReport&)>& is_expected) {
  const TimePoint deadline = std::chrono::steady_clock::now() + 120s;
  while (!is_expected(relay.collect_report())) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

TEST(RelayTest, InvalidUploadLimitThrowsInputError) {
  const TemporaryDirectory directory;
  RelayConfig config = make_loopback_config(directory);
  for (const double mbps : {0.0, -1.0, std::nan("")}) {
    config.max_upload_mbps = mbps;
    EXPECT_THROW(Relay{config}, InputError) << mbps;
  }
}

TEST(RelayTest, RelaysBlocksWhileOtherThreadsUseThePoolAndTheStore) {
  const TemporaryDirectory producer_directory, receiver_directory;
  Relay producer(make_loopback_config(producer_directory));
  RelayConfig receiver_config = make_loopback_config(receiver_directory);
  receiver_config.peers = {
      {producer.get_node_id(), "localhost", producer.get_listen_address().port}};
  Relay receiver(receiver_config);
  ASSERT_TRUE(
      wait_for_report(receiver, [](const auto& report) { return report.peers.size() == 1; }));

  const std::jthread client_thread([&](const std::stop_token& stop_token) {
    for (TestRandom random(2); !stop_token.stop_requested(); std::this_thread::sleep_for(1ms)) {
      receiver.get_pool().add_transactions(
          make_transaction_list(make_random_transactions(random, 5)));
      receiver.open_event_reader()->poll_events().events;
    }
  });
  TestRandom random(1);
  for (int block_index = 0; block_index < 4; ++block_index) {
    const std::vector<Bytes> transactions = make_random_transactions(random, 3000);
    receiver.get_pool().add_transactions(
        make_transaction_list(std::span(transactions).subspan(150)));
    const BlockPtr block = make_next_block(producer, transactions);
    EXPECT_TRUE(producer.publish_block(block).is_new);
    EXPECT_FALSE(producer.publish_block(block).is_new);
    ASSERT_TRUE(wait_for_report(receiver, [&](const auto& report) {
      return report.status.tip.block_id == block->block_id;
    }));
    EXPECT_TRUE(std::ranges::equal(receiver.read_transaction_list(block->block_id).bytes,
                                   block->body.get_list()));
  }
  EXPECT_THROW(receiver.prune_blocks(100), ConflictError);
}

TEST(RelayTest, StalledReaderLearnsOfASecondPruneToTheSameHeight) {
  const TemporaryDirectory directory;
  Relay relay(make_loopback_config(directory));
  const auto reader = relay.open_event_reader();
  TestRandom random(1);
  const BlockPtr competitor = make_next_block(relay, make_random_transactions(random, 1));
  for (int count = 0; count < 2; ++count) relay.publish_block(make_next_block(relay, {}));
  relay.prune_blocks(3);
  EXPECT_TRUE(reader->poll_events().pruned);
  EXPECT_TRUE(reader->poll_events().is_empty());
  relay.undo_prune(0);
  relay.publish_block(competitor);
  relay.prune_blocks(3);
  EXPECT_TRUE(reader->poll_events().pruned);
}

TEST(RelayTest, RefusesToPublishABlockWhosePartsDisagree) {
  const TemporaryDirectory directory;
  Relay relay(make_loopback_config(directory));
  const BlockPtr block = make_next_block(relay, std::array<Bytes, 1>{Bytes{1}});
  const auto publish_parts = [&](const SignedHeader& header, std::uint8_t transaction_byte) {
    relay.publish_block(std::make_shared<Block>(Block{
        header,
        build_block_body(make_transaction_list(std::array<Bytes, 1>{Bytes{transaction_byte}}))}));
  };
  EXPECT_THROW(publish_parts(*block, 2), InputError);
  SignedHeader altered_header = *block;
  altered_header.header.extra = {1};
  EXPECT_THROW(publish_parts(altered_header, 1), InputError);
  EXPECT_EQ(relay.get_status().held_block_count, 0);
  publish_parts(*block, 1);
  EXPECT_EQ(relay.get_status().held_block_count, 1);
}

TEST(RelayTest, EachRelayOfAProcessLogsToItsOwnSink) {
  const std::array<TemporaryDirectory, 2> directories;
  std::array<std::atomic<int>, 2> held_line_counts{};
  const auto make_config = [&](std::size_t index) {
    RelayConfig config = make_loopback_config(directories[index]);
    config.log_sink = [&, index](LogSeverity, std::string_view message, const auto&) {
      held_line_counts[index] += message == "block held";
    };
    return config;
  };
  {
    Relay first(make_config(0));
    const Relay second(make_config(1));
    first.publish_block(make_next_block(first, {}));
  }
  EXPECT_EQ(held_line_counts[0], 1);
  EXPECT_EQ(held_line_counts[1], 0);
}

TEST(RelayTest, ContinuesAfterAFailedAllocationOnTheNetworkThread) {
  const TemporaryDirectory producer_directory, receiver_directory;
  Relay producer(make_loopback_config(producer_directory));
  RelayConfig config = make_loopback_config(receiver_directory);
  config.log_sink = [](LogSeverity, std::string_view message, const auto&) {
    if (message == "block held") throw std::bad_alloc();
  };
  Relay receiver(config);
  receiver.add_peer({producer.get_node_id(), "127.0.0.1", producer.get_listen_address().port});
  for (const std::uint64_t height : {1, 2}) {
    producer.publish_block(make_next_block(producer, {}));
    ASSERT_TRUE(wait_for_report(receiver, [&](const NodeReport& report) {
      return report.status.tip.height == height && report.engine_restart_count == height;
    }));
  }
}

TEST(RelayTest, RestartOfTheEngineMarksNoRepairedOrRejectedBlockAsDamaged) {
  const TemporaryDirectory directory;
  RelayConfig config = make_loopback_config(directory);
  std::atomic<bool> is_failure_due = false;
  config.log_sink = [&](LogSeverity, std::string_view message, const auto&) {
    if (message == "block held" && is_failure_due.exchange(false)) throw std::bad_alloc();
  };
  std::optional<Relay> relay(std::in_place, config);
  std::array<BlockPtr, 2> blocks;
  for (BlockPtr& block : blocks) relay->publish_block(block = make_next_block(*relay, {}));
  relay.reset();
  for (const BlockPtr& block : blocks) {
    ASSERT_TRUE(std::filesystem::remove(config.data_directory + "/blocks/" +
                                        to_hex(block->block_id) + ".block"));
  }
  relay.emplace(config);
  relay->publish_block(blocks[0]);
  relay->reject_block(blocks[1]->block_id);

  const TemporaryDirectory peer_directory;
  Relay peer(make_loopback_config(peer_directory));
  peer.add_peer({relay->get_node_id(), "127.0.0.1", relay->get_listen_address().port});
  is_failure_due = true;
  peer.publish_block(make_next_block(peer, std::array{Bytes{1}}));
  ASSERT_TRUE(wait_for_report(
      *relay, [](const NodeReport& report) { return report.engine_restart_count == 1; }));
  EXPECT_EQ(relay->get_status().damaged_block_count, 0U);
}

TEST(DurationHistogramTest, QuantileIsTheInclusiveUpperBound) {
  DurationHistogram histogram;
  EXPECT_EQ(histogram.get_quantile(0.5), 0s);
  for (const Duration sample : std::array<Duration, 4>{0ns, 3s, 3s + 1ns, 24h}) {
    histogram.add_sample(sample);
  }
  EXPECT_EQ(histogram.get_quantile(0.25), 1us);
  EXPECT_EQ(histogram.get_quantile(0.5), 3s);
  EXPECT_EQ(histogram.get_quantile(0.75), 4s);
  EXPECT_EQ(histogram.get_quantile(1), 800s);
}

}  // namespace
}  // namespace blockrelay
