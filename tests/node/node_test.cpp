#include "node/node.h"

#include <gtest/gtest.h>

#include "block/body_builder.h"
#include "node/data_directory.h"
#include "tests/support/blocks.h"
#include "tests/support/temporary_directory.h"

namespace blockrelay {
namespace {

NodeConfig make_loopback_config(const TemporaryDirectory& directory) {
  initialize_data_directory(directory.get_path());
  return load_config(directory.get_path(),
                     {{"listen", {"127.0.0.1:0"}},
                      {"chain", {std::string(kTestChainName)}},
                      {"no_discovery", {"true"}},
                      {"producer", {to_hex(make_test_key().get_public_key())}}});
}

BlockPtr make_next_block(Node& node, std::span<const Bytes> transactions) {
  const BlockReference tip = node.get_status().tip;
  Header header{.chain_id = compute_chain_id(kTestChainName),
                .height = tip.height + 1,
                .parent_id = tip.block_id,
                .producer_key = make_test_key().get_public_key(),
                .stream_key = node.get_stream_key()};
  BlockBody body = build_block_body(make_transaction_list(transactions));
  set_header_commitment(header, body);
  return std::make_shared<Block>(Block{sign_header(header, make_test_key()), std::move(body)});
}

bool wait_for_report(Node& node, const std::function<bool(const NodeReport&)>& is_expected) {
  const TimePoint deadline = std::chrono::steady_clock::now() + 120s;
  while (!is_expected(node.collect_report())) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(2ms);
  }
  return true;
}

TEST(NodeTest, RelaysBlocksWhileOtherThreadsUseThePoolAndTheStore) {
  const TemporaryDirectory producer_directory, receiver_directory;
  Node producer(make_loopback_config(producer_directory));
  NodeConfig receiver_config = make_loopback_config(receiver_directory);
  receiver_config.peers = {
      {producer.get_node_id(), "localhost", producer.get_listen_address().port}};
  Node receiver(receiver_config);
  ASSERT_TRUE(
      wait_for_report(receiver, [](const auto& report) { return report.peers.size() == 1; }));

  const std::jthread client_thread([&](const std::stop_token& stop_token) {
    for (TestRandom random(2); !stop_token.stop_requested(); std::this_thread::sleep_for(1ms)) {
      receiver.get_pool().add_transactions(
          make_transaction_list(make_random_transactions(random, 5)));
      receiver.get_store().read_events(0);
    }
  });
  TestRandom random(1);
  for (int block_index = 0; block_index < 4; ++block_index) {
    const std::vector<Bytes> transactions = make_random_transactions(random, 3000);
    receiver.get_pool().add_transactions(
        make_transaction_list(std::span(transactions).subspan(150)));
    const BlockPtr block = make_next_block(producer, transactions);
    EXPECT_TRUE(producer.publish_block(block));
    EXPECT_FALSE(producer.publish_block(block));
    ASSERT_TRUE(wait_for_report(receiver, [&](const auto& report) {
      return report.status.tip.block_id == block->block_id;
    }));
    EXPECT_TRUE(std::ranges::equal(
        receiver.get_store().read_transaction_list(block->block_id).bytes, block->body.get_list()));
  }
  EXPECT_THROW(receiver.prune_blocks(100), ConflictError);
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
