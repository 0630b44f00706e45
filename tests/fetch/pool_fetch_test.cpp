// All times are virtual, so the bounds do not depend on the host.
#include <gtest/gtest.h>

#include "compact/block_encoder.h"
#include "compact/check_code.h"
#include "fetch/client.h"
#include "tests/fetch/harness/fetch_network.h"
#include "tests/fetch/recording_transport.h"

namespace blockrelay {
namespace {

/// Node 0 has an empty pool, and its four peers lack 5% of the block each. No node holds it.
struct PoolFetch : testing::Test {
  static constexpr std::size_t kTransactionCount = 5'000;
  static constexpr double kMissRate = 0.05;

  PoolFetch() {
    for (const LinkId link_id : client.peers) {
      network.get_node(link_id).pool = make_partial_pool(random, *block, kMissRate);
      all_links.set(link_id);
    }
  }

  static void send_manifest(FetchNode& node, TimePoint now, const BlockPtr& streamed_block) {
    const BlockEncoder encoder(streamed_block);
    BlockAssembly& assembly = node.add_block(*streamed_block);
    assembly.start_stream(now, encoder.get_layout());
    const auto send_symbol = [&](StreamObject object, std::size_t index) {
      Bytes symbol(kSymbolBytes);
      encoder.encode_object(object, index, symbol);
      assembly.add_symbol(now, object, index, share_bytes(std::move(symbol)));
    };
    for (std::size_t index = 0; index < get_row_count(encoder.get_layout().manifest_bytes); ++index)
      send_symbol(StreamObject::kManifest, index);
    // A match with many misses needs these check symbols.
    for (std::size_t count = 0; count < 10; ++count)
      send_symbol(StreamObject::kBody, count * CheckGeometry(streamed_block->header).symbol_stride);
  }

  /// The client has only the sample.
  void start_pool_fetch(const BlockPtr& fetched_block) {
    client.add_block(*fetched_block)
        .add_sample(network.get_time(), BlockEncoder(fetched_block).get_sample());
    network.advance_time(5ms);
    client.fetcher.fetch_from_pools(network.get_time(), fetched_block->block_id, all_links);
  }

  void match_at_peers(std::initializer_list<LinkId> links) {
    for (const LinkId link_id : links)
      send_manifest(network.get_node(link_id), network.get_time(), block);
  }

  /// Returns the milliseconds until the client lacks about as much as a peer.
  double run_until_supplied() {
    return to_milliseconds(network.run_until([&] {
      return client.add_block(*block).get_statistics().fetched_transaction_count >
             (1 - 1.3 * kMissRate) * kTransactionCount;
    }));
  }

  void complete_from_holders(std::initializer_list<LinkId> links) {
    for (const LinkId link_id : links)
      network.get_node(link_id).cached_blocks[block->block_id] = block;
    client.fetch_block(*block);
    network.run_until([&] { return client.has_block(*block); });
    EXPECT_TRUE(client.has_block(*block));
  }

  TestRandom random{1};
  const BlockPtr block = make_random_block(random, kTransactionCount);
  FetchNetwork network;
  FetchNode& client = network.get_node(0);
  LinkSet all_links;
};

TEST_F(PoolFetch, RepliesLeaveWithTheMatchHoweverLongTheRequestsWait) {
  start_pool_fetch(block);
  network.advance_time(3s);
  const std::uint64_t request_count = client.fetcher.get_counters().sent_request_count;
  match_at_peers({1, 2, 3, 4});
  // A request after the announcement would take one and a half round trips of 100 ms.
  EXPECT_LT(run_until_supplied(), 140);
  EXPECT_EQ(client.fetcher.get_counters().timeout_count, 0);
  EXPECT_EQ(client.fetcher.get_counters().sent_request_count, request_count);
  complete_from_holders({1, 2, 3, 4});
  EXPECT_LT(client.fetcher.get_counters().received_bytes, 1.02 * block->body.get_list().size());
}

TEST_F(PoolFetch, APoolWithSomeTransactionsWaitsForItsMatchAndRequestsOnlyItsMisses) {
  client.pool = make_partial_pool(random, *block, 0.5);
  match_at_peers({1, 2, 3, 4});
  start_pool_fetch(block);
  network.advance_time(1s);
  EXPECT_EQ(client.fetcher.get_counters().sent_request_count, 0);
  send_manifest(client, network.get_time(), block);
  network.advance_time(1s);
  EXPECT_NEAR(client.add_block(*block).get_statistics().fetched_transaction_count,
              0.5 * (1 - kMissRate) * kTransactionCount, 150);
  EXPECT_LT(client.fetcher.get_counters().received_bytes, 0.55 * block->body.get_list().size());
}

TEST_F(PoolFetch, OtherPeersTakeOverFromOneThatNeverMatches) {
  start_pool_fetch(block);
  network.advance_time(200ms);
  match_at_peers({2, 3, 4});
  EXPECT_LT(run_until_supplied(), 400);
}

TEST_F(PoolFetch, AFalseAnnouncementOfTheMatchCostsOneTimeout) {
  network.get_node(1).alter_data_message = [](Bytes& message) { message.clear(); };
  match_at_peers({1});
  start_pool_fetch(block);
  network.advance_time(200ms);
  match_at_peers({2, 3, 4});
  EXPECT_LT(run_until_supplied(), 600);
  EXPECT_LE(client.fetcher.get_counters().timeout_count, 1);
}

TEST_F(PoolFetch, AFalseTransactionBansNobodyAndEndsTheUseOfThatPool) {
  FetchNode& liar = network.get_node(1);
  liar.alter_data_message = [](Bytes& message) { message[message.size() / 2] ^= 1; };
  match_at_peers({1, 2, 3, 4});
  start_pool_fetch(block);
  network.advance_time(1s);
  liar.alter_data_message = nullptr;
  complete_from_holders({2, 3, 4});
  EXPECT_TRUE(client.banned_peers.empty());

  network.advance_time(1s);
  const std::uint64_t served_bytes = liar.fetcher.get_counters().served_bytes;
  const BlockPtr next_block = make_random_block(random, kTransactionCount);
  for (const LinkId link_id : {1, 2}) {
    network.get_node(link_id).pool = make_partial_pool(random, *next_block, 0.3);
    send_manifest(network.get_node(link_id), network.get_time(), next_block);
  }
  start_pool_fetch(next_block);
  network.advance_time(1s);
  EXPECT_GT(client.add_block(*next_block).get_statistics().fetched_transaction_count, 3'000);
  EXPECT_EQ(liar.fetcher.get_counters().served_bytes, served_bytes);
}

TEST_F(PoolFetch, RequestsForAWithheldBlockDelayNoOtherBlock) {
  start_pool_fetch(make_random_block(random, 8 * kTransactionCount));
  network.advance_time(1s);
  network.cache_at_peers(block);
  client.fetch_block(*block);
  EXPECT_LT(to_milliseconds(network.run_until([&] { return client.has_block(*block); })), 250);
}

TEST_F(PoolFetch, AnotherRequestEndsTheWaitOfThoseBeforeIt) {
  RecordingTransport transport;
  Fetcher server({}, client, transport, client);
  TimePoint now = network.get_time();
  server.add_peer(now, 0, /*network_group=*/0);
  for (const RequestKind kind : {RequestKind::kPoolTransactions, RequestKind::kTransactions}) {
    EXPECT_EQ(server.get_next_deadline(), kNoDeadline);
    EXPECT_TRUE(transport.messages[0].empty());
    server.handle_message(
        now, 0, serialize_fetch_message(FetchRequest{0, block->block_id, kind, 0, 1}).bytes);
    server.handle_timeout(now += 10ms);
  }
  EXPECT_EQ(transport.get_messages<FetchRefusal>(0).size(), 2);
}

TEST_F(PoolFetch, APeerOfWireVersion2GetsOnlyTheMessagesOfThatVersion) {
  BlockAssembly& assembly = client.add_block(*block);
  assembly.add_sample(network.get_time(), BlockEncoder(block).get_sample());
  network.advance_time(5ms);
  RecordingTransport transport;
  transport.statistics[1].wire_version = 2;
  transport.statistics[2].wire_version = 3;
  FetchContext context{client, transport, client};
  FetchClient fetch_client({}, context);
  for (const LinkId link_id : {1, 2}) fetch_client.add_peer(network.get_time(), link_id);
  fetch_client.add_block(assembly);
  fetch_client.fetch_from_pools(network.get_time(), block->block_id, all_links);
  ASSERT_EQ(transport.messages[1].size(), 1);
  EXPECT_EQ(transport.get_messages<FetchInterest>(1).at(0).level, InterestLevel::kChunks);
  EXPECT_EQ(transport.get_messages<FetchRequest>(2).at(0).kind, RequestKind::kPoolTransactions);
}

}  // namespace
}  // namespace blockrelay
