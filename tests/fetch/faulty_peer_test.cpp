// All times are virtual, so the bounds do not depend on the host.
#include <gtest/gtest.h>

#include "fetch/announcer.h"
#include "fetch/request_pipeline.h"
#include "tests/fetch/harness/fetch_network.h"
#include "tests/fetch/recording_transport.h"

namespace blockrelay {
namespace {

struct FaultyFetchPeer : testing::Test {
  FaultyFetchPeer() { network.cache_at_peers(block); }

  void inject_message(FetchNode& receiver, const FetchMessage& message) {
    receiver.fetcher.handle_message(network.get_time(), *receiver.peers.begin(),
                                    serialize_fetch_message(message).bytes);
  }

  /// Swaps the last two 6-byte groups of the node's first reply with payload_bytes.
  static void corrupt_reply(FetchNode& node, std::size_t payload_bytes) {
    node.alter_data_message = [payload_bytes, is_done = false](Bytes& message) mutable {
      const auto part = std::get<FetchReplyPart>(parse_fetch_message(message));
      if (part.payload.size() == payload_bytes && !std::exchange(is_done, true)) {
        std::rotate(message.end() - 12, message.end() - 6, message.end());
      }
    };
  }

  TestRandom random{1};
  const BlockPtr block = make_random_block(random, 5'000);
  FetchNetwork network;
  FetchNode& client = network.get_node(0);
  FetchNode& peer = network.get_node(1);
};

TEST_F(FaultyFetchPeer, BansExactlyThePeersThatCorruptData) {
  for (const LinkId link_id : {1, 3}) {
    network.get_node(link_id).alter_data_message = [](Bytes& message) { message.back() ^= 1; };
  }
  client.pool = make_partial_pool(random, *block, 0.05);
  client.fetch_block(*block);
  EXPECT_LT(to_milliseconds(network.run_until_complete()), 800);
  EXPECT_TRUE(client.has_block(*block));
  EXPECT_EQ(client.banned_peers, (std::set<LinkId>{1, 3}));
  EXPECT_EQ(client.credited_peers, (std::set<LinkId>{2, 4}));
}

TEST_F(FaultyFetchPeer, FalseChunkRootsBanTheirSender) {
  const BlockId block_id = block->block_id;
  for (const LinkId link_id : {2, 3, 4}) network.get_node(link_id).cached_blocks.clear();
  corrupt_reply(peer, block->body.chunk_roots.size() * sizeof(Hash));
  client.fetch_block(*block);
  network.advance_time(1s);
  EXPECT_EQ(client.banned_peers, std::set<LinkId>{1});
  network.cache_at_peers(block);
  client.fetcher.add_holder(network.get_time(), block_id, 2);
  network.run_until_complete();
  EXPECT_TRUE(client.has_block(*block));
}

TEST_F(FaultyFetchPeer, FalseShortIdsCostOneChunkAndBanNobody) {
  client.pool = make_partial_pool(random, *block, 0);
  corrupt_reply(peer, kChunkTransactionCount * 6);
  client.fetch_block(*block);
  network.run_until_complete();
  EXPECT_TRUE(client.has_block(*block));
  EXPECT_TRUE(client.banned_peers.empty());
  const double chunk_bytes = block->body.get_list().size() * kChunkTransactionCount / 5'000.0;
  EXPECT_NEAR(client.fetcher.get_counters().received_bytes, 5'000 * 6 + chunk_bytes,
              chunk_bytes / 2);
}

TEST_F(FaultyFetchPeer, AFalseReplyIdEndsOnlyRequestsToItsSender) {
  peer.alter_data_message = [](Bytes& message) { message.clear(); };
  client.fetch_block(*block);
  const std::uint64_t request_count = client.fetcher.get_counters().sent_request_count;
  inject_message(client, FetchRefusal{request_count});
  EXPECT_EQ(client.fetcher.get_counters().sent_request_count, request_count);
  for (std::uint64_t id = request_count; id-- > 0;) inject_message(client, FetchRefusal{id});
  network.run_until_complete();
  EXPECT_TRUE(client.has_block(*block));
  EXPECT_EQ(client.fetcher.get_counters().timeout_count, 0);
  EXPECT_EQ(client.credited_peers, (std::set<LinkId>{2, 3, 4}));
}

TEST_F(FaultyFetchPeer, APeerGetsAnnouncementsForAtMost1024Blocks) {
  for (const std::uint32_t other_count : {1'023, 1'024}) {
    RecordingTransport transport;
    FetchContext context{peer, transport, peer};
    ChunkAnnouncer announcer(context);
    for (std::uint32_t index = 0; index < other_count; ++index) {
      BlockId block_id{};
      std::memcpy(block_id.data(), &index, sizeof index);
      announcer.handle_interest(0, {block_id, InterestLevel::kChunks});
    }
    transport.messages.clear();
    // Only an interest that is not remembered is answered again.
    for (int count = 0; count < 2; ++count)
      announcer.handle_interest(0, {block->block_id, InterestLevel::kChunks});
    EXPECT_EQ(transport.messages[0].size(), other_count < 1'024 ? 1 : 2);
  }
}

TEST_F(FaultyFetchPeer, AWithholderCostsOneTimeoutForAllBlocks) {
  peer.alter_data_message = [](Bytes& message) { message.clear(); };
  client.fetch_block(*block);
  EXPECT_LT(to_milliseconds(network.run_until_complete()), 700);
  for (int block_index = 0; block_index < 4; ++block_index) {
    network.advance_time(1s);
    const BlockPtr next_block = make_random_block(random, 2'000);
    network.cache_at_peers(next_block);
    client.fetch_block(*next_block);
    EXPECT_LT(to_milliseconds(network.run_until_complete()), 300);
  }
  EXPECT_EQ(client.fetcher.get_counters().timeout_count, 1);
  EXPECT_TRUE(client.banned_peers.empty());
}

TEST_F(FaultyFetchPeer, RetriesTheOnlyHolderAfterSilenceAndAfterARefusal) {
  for (const LinkId link_id : {2, 3, 4}) network.get_node(link_id).cached_blocks.clear();
  peer.alter_data_message = [](Bytes& message) { message.clear(); };
  client.fetch_block(*block);
  network.advance_time(5s);
  peer.alter_data_message = nullptr;
  peer.cached_blocks.clear();
  network.advance_time(10s);
  EXPECT_EQ(client.fetcher.get_last_progress_time(block->block_id), kDistantPast);
  EXPECT_LT(client.fetcher.get_counters().sent_request_count, 300);
  peer.stored_blocks[block->block_id] = block;
  EXPECT_LT(to_milliseconds(network.run_until_complete()), 2'500);
  EXPECT_TRUE(client.has_block(*block));
}

TEST_F(FaultyFetchPeer, ASlowPeerDoesNotDetermineTheCompletionTime) {
  for (const double slow_mbps : {0.1, 0.3, 1.0}) {
    FetchNetwork uneven({.uplink_mbps = {50, slow_mbps, 50}});
    uneven.cache_at_peers(block);
    uneven.get_node(0).fetch_block(*block);
    EXPECT_LT(to_milliseconds(uneven.run_until_complete()), 1'200) << slow_mbps;
  }
}

TEST(SlowHolder, SuppliesEveryPeerAtAnyRate) {
  TestRandom random(1);
  const BlockPtr block = make_test_block(make_random_transactions(random, 200, 200, 200));
  for (const std::size_t node_count : {9, 17}) {
    FetchNetwork network({.node_count = node_count, .uplink_mbps = {0.2, 50}});
    network.get_node(0).cached_blocks[block->block_id] = block;
    for (std::size_t index = 1; index < node_count; ++index)
      network.get_node(index).fetch_block(*block);
    network.run_until_complete();
    for (std::size_t index = 1; index < node_count; ++index) {
      EXPECT_TRUE(network.get_node(index).has_block(*block)) << index << " of " << node_count;
      EXPECT_EQ(network.get_node(index).fetcher.get_counters().duplicate_bytes, 0);
    }
  }
}

TEST(SlowHolder, KeepsItsRequestsDespiteRepeatedFalseAnnouncements) {
  TestRandom random(1);
  const BlockPtr block = make_random_block(random, 1'000);
  FetchNetwork network({.node_count = 3, .uplink_mbps = {50, 0.5, 50}});
  network.get_node(1).cached_blocks[block->block_id] = block;
  network.get_node(2).add_block(*block);
  FetchNode& client = network.get_node(0);
  client.fetch_block(*block);
  const auto message = serialize_fetch_message(ChunkAnnouncement{block->block_id, {{0, 3}}});
  for (int step = 0; step < 1'000 && !client.has_block(*block); ++step) {
    client.fetcher.handle_message(network.get_time(), 2, message.bytes);
    network.advance_time(10ms);
  }
  EXPECT_TRUE(client.has_block(*block));
  EXPECT_LE(client.fetcher.get_counters().duplicate_bytes, 3 * kReplyPartBytes);
}

TEST_F(FaultyFetchPeer, ReassignsTheRequestsOfARemovedPeerAtOnce) {
  client.fetch_block(*block);
  network.advance_time(20ms);
  client.ban_peer(network.get_time(), 1, "test");
  network.run_until_complete();
  EXPECT_TRUE(client.has_block(*block));
  EXPECT_EQ(client.fetcher.get_counters().timeout_count, 0);
}

TEST_F(FaultyFetchPeer, ServerBoundsItsQueuesForAClientThatDoesNotRead) {
  client.peers.clear();  // Drops every packet, so nothing is acknowledged.
  const auto send_requests = [&] {
    for (std::size_t index = 0; index < kMaxOutstandingRequestCount; ++index) {
      inject_message(peer, FetchRequest{index, block->block_id, RequestKind::kTransactions, 0,
                                        ChunkMask().set()});
    }
  };
  send_requests();  // 55 MB of replies.
  network.advance_time(2s);
  EXPECT_LT(peer.transport->get_queued_bytes(0, Channel::kBulk), 4'000'000);
  EXPECT_THROW(send_requests(), InputError);
}

TEST_F(FaultyFetchPeer, RepeatedHeaderRequestsGetOneReply) {
  peer.cached_blocks.clear();
  client.fetch_block(*block);
  std::size_t request_count = 0;
  for (; !client.has_block(*block); ++request_count) {
    inject_message(client, ChunkAnnouncement{block->block_id});
    network.advance_time(5ms);
  }
  network.run_until_complete();
  EXPECT_GT(request_count, 10);
  EXPECT_EQ(peer.relayed_header_count, 1);
  EXPECT_TRUE(peer.has_block(*block));
}

TEST_F(FaultyFetchPeer, TheHeaderOfAWithheldBlockIsNotRelayed) {
  peer.cached_blocks.clear();
  for (const LinkId link_id : client.peers) {
    network.get_node(link_id).alter_data_message = [](Bytes& message) { message.clear(); };
  }
  client.fetch_block(*block);
  network.advance_time(3s);
  EXPECT_EQ(peer.relayed_header_count, 0);
}

TEST_F(FaultyFetchPeer, ShortIdsThatAHolderRefusedAreNotRequestedAgain) {
  client.pool = make_partial_pool(random, *block, 0.05);
  BlockAssembly& assembly = client.add_block(*block);
  BlockDownload download(assembly, /*seed=*/1);
  download.add_holder(1);
  download.add_holder(2);
  download.start_fetch(network.get_time(), FetchMode::kMatched);
  download.claim_request({.kind = RequestKind::kChunkRoots});
  const TimePoint now = network.get_time();
  ASSERT_EQ(download.select_request(now, 2, kReplyPartBytes).value().kind, RequestKind::kShortIds);
  for (std::uint32_t index = 0; index < block->body.chunk_roots.size(); ++index) {
    download.handle_refusal(now, 1, {.kind = RequestKind::kShortIds, .chunk_index = index});
  }
  EXPECT_EQ(download.select_request(now, 2, kReplyPartBytes).value().kind,
            RequestKind::kTransactions);
}

TEST_F(FaultyFetchPeer, RequestsForUnknownDataAreRefused) {
  for (const FetchRequest& request :
       {FetchRequest{0, BlockId{1}},
        FetchRequest{1, block->block_id, RequestKind::kShortIds, 8'000},
        FetchRequest{2, block->block_id, RequestKind::kTransactions, 19, ChunkMask().set(255)}}) {
    inject_message(peer, request);
  }
  EXPECT_EQ(peer.fetcher.get_counters().served_bytes,
            3 * serialize_fetch_message(FetchRefusal{}).bytes.size());
}

TEST_F(FaultyFetchPeer, AnEndlessReplyEndsAtTheSizeThatTheHeaderAllows) {
  RequestPipeline pipeline(*client.transport, 1, 1);
  pipeline.send_request(network.get_time(), {.max_payload_bytes = kReplyPartBytes});
  const Bytes payload(kReplyPartBytes);
  EXPECT_TRUE(pipeline.add_reply_part(network.get_time(), {0, payload}).empty());
  const auto ended = pipeline.add_reply_part(network.get_time(), {0, payload});
  ASSERT_EQ(ended.size(), 1);
  EXPECT_TRUE(ended.front().payload.empty());
}

TEST_F(FaultyFetchPeer, ArbitraryMessagesAffectOnlyTheirSender) {
  const Bytes payload = make_random_bytes(random, kReplyPartBytes);
  const BlockId& block_id = block->block_id;
  for (const std::uint64_t seed : get_test_seeds(/*default_seed_count=*/10)) {
    SCOPED_TRACE(describe_seed(seed));
    random.seed(seed);
    client.cached_blocks.clear();
    client.pool = make_partial_pool(random, *block, seed % 2 ? 0.1 : 1.0);
    client.fetch_block(*block);
    for (int step = 0; step < 1'000 && client.peers.contains(1); ++step) {
      const std::uint32_t number = random() % 25;
      const std::array<FetchMessage, 7> messages{
          FetchRequest{number, block_id, RequestKind(random() % 3), number,
                       ChunkMask(random()) << 190},
          FetchCancellation{number},
          FetchReplyPart{number, payload, false},
          FetchReplyPart{number, ByteSpan(payload).first(1 + random() % 2'000), true},
          FetchRefusal{number},
          FetchInterest{block_id, InterestLevel(random() % 3)},
          ChunkAnnouncement{block_id, {{number, number + 3}}}};
      const SharedBytes valid = serialize_fetch_message(messages[random() % messages.size()]);
      ASSERT_TRUE(std::ranges::equal(
          serialize_fetch_message(parse_fetch_message(valid.bytes)).bytes, valid.bytes));
      Bytes message(valid.bytes.begin(), valid.bytes.end());
      if (random() % 4 == 0) message[random() % message.size()] = random();
      if (random() % 8 == 0) message.resize(random() % message.size());
      try {
        client.fetcher.handle_message(network.get_time(), 1, message);
      } catch (const InputError&) {
        // The link stays, so that the sequence reaches more states.
      }
      network.advance_time(300us);
    }
    network.run_until_complete();
    ASSERT_TRUE(client.has_block(*block));
    for (const LinkId link_id : client.banned_peers) ASSERT_EQ(link_id, 1);
  }
}

}  // namespace
}  // namespace blockrelay
