#include "fetch/messages.h"
#include "index/producer_budget.h"
#include "peers/peer_message.h"
#include "sync/sync_messages.h"
#include "tests/faults/allocation_counter.h"
#include "tests/faults/fault_test.h"

namespace blockrelay {
namespace {

struct Flood : FaultTest {
  Flood() { faulty_node.exchanges_datagrams = faulty_node.exchanges_messages = false; }

  /// Calls send_input input_count times, once per interval. A correct block must reach every node
  /// during the last second, at the end of which the target may own max_bytes.
  void run_flood(std::uint32_t input_count, Duration interval, std::int64_t max_bytes,
                 const std::function<void(std::uint32_t index)>& send_input) {
    const BlockPtr correct_block = make_random_block(random, 20);
    for (std::uint32_t index = 0; index < input_count; ++index) {
      if (index + 1s / interval == input_count) correct_nodes[3].publish_block(correct_block);
      send_input(index);
      events.advance_time(interval);
    }
    EXPECT_TRUE(run_until_delivered(correct_block, /*timeout=*/0s));
    check_invariants();
    final_status = target.get_status();
    final_counters = target.get_engine().get_counters();
    const std::int64_t memory_bytes = stop_and_measure_memory(target);
    RecordProperty("memory_bytes", std::to_string(memory_bytes));
    EXPECT_LE(memory_bytes, max_bytes);
  }

  /// Returns a distinct header for each index.
  Header make_header(std::uint32_t index) const {
    Header header = block->header;
    WireWriter(header.extra).write_integer(index);
    return header;
  }

  void announce_header(const Header& header, std::uint64_t key_index, StreamHandle handle) {
    const ForgedStream stream(sign_header(header, make_test_key(key_index)), Bytes(20'000), {},
                              handle);
    target.receive_datagram(faulty_node, stream.make_announcement());
  }

  std::uint64_t get_refusal_count(RefusalReason reason) const {
    return final_counters.refusal_counts[static_cast<std::size_t>(reason)];
  }

  BlockId make_unknown_id() { return compute_sha256({make_random_bytes(random, 8)}); }

  FaultNode& target = correct_nodes[0];
  EngineStatus final_status;
  EngineCounters final_counters;
};

TEST_F(Flood, HeadersOfAnUnknownProducer) {
  const PublicKey unknown_key = make_test_key(2).get_public_key();
  run_flood(3'000, 1ms, /*max_bytes=*/256 << 10, [&](std::uint32_t index) {
    Header header = make_header(index);
    header.producer_key = unknown_key;
    announce_header(header, 2, index);
  });
  EXPECT_EQ(get_refusal_count(RefusalReason::kUnknownProducer), 3'000);
  EXPECT_LE(target.reported_refusal_count, 3);
  EXPECT_TRUE(target.bans.empty());
}

TEST_F(Flood, SymbolsOfAnUnknownProducerShareOneBuffer) {
  Header header = block->header;
  header.producer_key = make_test_key(2).get_public_key();
  const SignedHeader signed_header = sign_header(header, make_test_key(2));
  const std::int64_t initial_bytes = measure_allocated_bytes();
  for (const FaultNode* sender : {&faulty_node, &correct_nodes[1], &correct_nodes[4]}) {
    for (std::uint32_t index = 0; index < 5'000; ++index) {
      if (index % 100 == 0) {
        const ForgedStream stream(signed_header, Bytes(20'000), {}, index / 100);
        target.receive_datagram(*sender, stream.make_announcement());
      }
      OutgoingDatagram datagram;
      begin_datagram(datagram, 0, {index / 100, index, DatagramType::kSymbol});
      datagram.head.resize(kMaxDatagramBytes);
      target.receive_datagram(*sender, datagram.head);
    }
  }
  EXPECT_LT(measure_allocated_bytes() - initial_bytes, 4 << 20);
}

TEST_F(Flood, InvalidSignaturesFromEverNewNodeIds) {
  run_flood(3'000, 2ms, /*max_bytes=*/1 << 20, [&](std::uint32_t index) {
    reconnect_faulty_node();
    announce_header(make_header(index), 2, index);
  });
  EXPECT_EQ(get_refusal_count(RefusalReason::kInvalidSignature), 3'000);
  EXPECT_EQ(final_counters.ban_count, 3'000);
  EXPECT_LE(target.reported_refusal_count, 6);
}

TEST_F(Flood, AbandonedCompetingBlocks) {
  run_flood(1'000, 2ms, /*max_bytes=*/4 << 20, [&](std::uint32_t index) {
    announce_header(make_header(index), kFaultyKeyIndex, index);
  });
  EXPECT_EQ(final_status.assembling_block_count, ProducerBudget::kMaxBlockCount);
}

TEST_F(Flood, AbandonedBlocksOfTheLargestSizeWithUnknownParents) {
  run_flood(1'000, 2ms, /*max_bytes=*/8 << 20, [&](std::uint32_t index) {
    Header header = make_header(index);
    header.height = 2 + index;
    header.parent_id = make_unknown_id();
    header.transaction_count = kMaxTransactionCount;
    header.transaction_bytes = kMaxBlockBytes;
    announce_header(header, kFaultyKeyIndex, index);
  });
  EXPECT_EQ(final_status.assembling_block_count, ProducerBudget::kMaxBlockCount);
}

TEST_F(Flood, AStreamsMemoryFollowsItsDataAndNotItsDeclaredSize) {
  Header header = block->header;
  header.transaction_bytes = kMaxBlockBytes;
  const ForgedStream stream(sign_header(header, make_test_key(kFaultyKeyIndex)), Bytes(20'000), {});
  const Bytes descriptor = stream.make_last_descriptor();
  const std::int64_t initial_bytes = measure_allocated_bytes();
  for (const FaultNode* sender : {&faulty_node, &correct_nodes[1], &correct_nodes[4]}) {
    target.receive_datagram(*sender, stream.make_announcement());
    target.receive_datagram(*sender, descriptor);
  }
  EXPECT_LT(measure_allocated_bytes() - initial_bytes, 64 << 10);
  EXPECT_EQ(target.get_status().assembling_block_count, 1);
  EXPECT_TRUE(target.bans.empty());
}

TEST_F(Flood, CompleteCompetingBlocks) {
  std::vector<BlockPtr> blocks;
  run_flood(500, 4ms, /*max_bytes=*/8 << 20, [&](std::uint32_t index) {
    blocks.push_back(make_random_block(random, 5, {.key_index = kFaultyKeyIndex}));
    for (const Bytes& datagram : ForgedStream(*blocks.back(), index).make_all_datagrams()) {
      for (const auto peer_index : {0, 1}) {
        correct_nodes[peer_index].receive_datagram(faulty_node, datagram);
      }
    }
  });
  for (const BlockPtr& competitor : blocks) ASSERT_TRUE(run_until_delivered(competitor));
}

TEST_F(Flood, DatagramsOfUnknownStreams) {
  run_flood(50'000, 40us, /*max_bytes=*/1 << 20, [&](std::uint32_t index) {
    OutgoingDatagram datagram;
    const std::array types{DatagramType::kStatus, DatagramType::kDescriptor, DatagramType::kSymbol};
    begin_datagram(datagram, 0, {index, index, types[index % types.size()]});
    datagram.head.resize(kMaxDatagramBytes);
    target.receive_datagram(faulty_node, datagram.head);
  });
  EXPECT_TRUE(target.bans.empty());
}

TEST_F(Flood, SymbolsWithoutADescriptor) {
  const ForgedStream stream(*block);
  std::vector<Bytes> datagrams = stream.make_all_datagrams();
  std::erase_if(datagrams, [](const Bytes& datagram) {
    return DatagramType{datagram[0]} == DatagramType::kDescriptor;
  });
  run_flood(50'000, 40us, /*max_bytes=*/1 << 20, [&](std::uint32_t index) {
    target.receive_datagram(faulty_node, datagrams[index % datagrams.size()]);
  });
  EXPECT_EQ(final_status.held_block_count, 1);
}

TEST_F(Flood, RepeatedDatagramsDoNotReprocessDeferredSymbols) {
  const std::vector<Bytes> datagrams = ForgedStream(*block).make_all_datagrams();
  const Bytes& announcement = datagrams[0];
  const auto get_descriptor = [&](std::size_t batch_index) {
    return datagrams[1 + batch_index * (1 + kBatchSymbolCount)];
  };
  const PropagationCounters& counters = target.get_engine().get_propagation_counters();
  target.receive_datagram(faulty_node, announcement);
  target.receive_datagram(faulty_node, get_descriptor(1));
  target.receive_datagram(faulty_node, datagrams[2]);  // A symbol of batch 0.
  // From now on, processing the deferred symbol again accepts it.
  target.receive_datagram(correct_nodes[1], announcement);
  target.receive_datagram(correct_nodes[1], get_descriptor(0));

  target.receive_datagram(faulty_node, announcement);
  target.receive_datagram(faulty_node, get_descriptor(1));
  EXPECT_EQ(counters.accepted_symbol_count, 0);
  target.receive_datagram(faulty_node, get_descriptor(2));
  EXPECT_EQ(counters.accepted_symbol_count, 1);
}

TEST_F(Flood, InterestsAndAddressRequests) {
  run_flood(50'000, 40us, /*max_bytes=*/1 << 20, [&](std::uint32_t) {
    const FetchInterest interest{make_unknown_id(), InterestLevel::kChunks};
    target.receive_message(faulty_node, serialize_fetch_message(interest).bytes);
    target.receive_message(faulty_node, serialize_peer_message({}));
  });
}

TEST_F(Flood, SubscriptionsOfAPeerThatAcknowledgesNothing) {
  faulty_node.stop_engine();
  run_flood(50'000, 40us, /*max_bytes=*/2 << 20, [&](std::uint32_t index) {
    target.receive_message(faulty_node, serialize_sync_message(SubscribeLogMessage{index}).bytes);
  });
}

TEST_F(Flood, FetchRequestsOfAPeerThatAcknowledgesNothing) {
  faulty_node.stop_engine();
  run_flood(200'000, 10us, /*max_bytes=*/2 << 20, [&](std::uint32_t index) {
    target.receive_message(faulty_node, serialize_fetch_message(FetchRequest{index}).bytes);
  });
}

}  // namespace
}  // namespace blockrelay
