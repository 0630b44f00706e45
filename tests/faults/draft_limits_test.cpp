// What one faulty producer's parts and deltas can cost a node.
#include <gtest/gtest.h>

#include "block/body_builder.h"
#include "diagnostics/named_counters.h"
#include "draft/delta.h"
#include "tests/faults/allocation_counter.h"
#include "tests/faults/harness/fault_network.h"
#include "tests/faults/harness/forged_stream.h"

namespace blockrelay {
namespace {

struct DraftLimits : testing::Test, FaultNetwork {
  DraftLimits() : FaultNetwork(/*correct_node_count=*/2) { events.advance_time(2s); }

  void TearDown() override {
    check_invariants();
    EXPECT_EQ(receiver.bans.size(), 0u);
  }

  DraftOrigin make_origin(std::uint8_t nonce = 0) const {
    return {1, authorize_draft(key, compute_chain_id(kTestChainName), 1, key.get_public_key()),
            key.get_public_key(), Hash{nonce}};
  }

  void stream_body(const DraftObject& object, BlockBody body) {
    Header header;
    set_header_commitment(header, body);
    faulty_node.stream_object(
        std::make_shared<Block>(Block{sign_draft_object(header, object, key), std::move(body)}),
        key);
  }

  void stream_object(const DraftObject& object, const std::vector<Bytes>& entries) {
    stream_body(object, build_block_body(make_transaction_list(entries)));
  }

  void spread_draft() {
    stream_object({make_origin()}, transactions);
    events.advance_time(2s);
  }

  /// Streams a delta that says that block is all of a draft, by default that of nonce.
  void stream_delta(const BlockPtr& block, std::uint8_t nonce = 0,
                    const std::optional<DraftId>& draft_id = {}) {
    TransactionSequence draft;
    draft.append_body(share_body(block));
    const DraftPrefix prefix{draft_id.value_or(make_origin(nonce).compute_draft_id()),
                             draft.get_transaction_count()};
    stream_body({.origin = make_origin(nonce), .block_id = block->block_id},
                encode_delta(block, {prefix}, draft).value());
  }

  void spread_delta(const auto&... arguments) {
    stream_delta(arguments...);
    events.advance_time(500ms);
  }

  /// Each result is another block of the same transactions.
  BlockPtr make_block(const std::function<void(Header&)>& edit_header = [](Header&) {}) {
    const BlockPtr block = make_test_block(transactions, {.key_index = kFaultyKeyIndex});
    Header header = block->header;
    header.extra = make_random_bytes(random, 8);
    edit_header(header);
    return replace_block_header(*block, header);
  }

  BlockPtr make_child(const BlockPtr& parent) {
    return make_block([&](Header& header) {
      header.height = parent->header.height + 1;
      header.parent_id = parent->block_id;
    });
  }

  std::uint64_t get_counter(std::string_view name) const {
    const Engine& engine = receiver.get_engine();
    for (const NamedCounter& counter :
         list_protocol_counters(engine.get_counters(), engine.get_propagation_counters(),
                                engine.get_fetch_counters())) {
      if (counter.name == name) return counter.value;
    }
    throw std::logic_error("unknown counter_name=" + std::string(name));
  }

  /// Returns the symbols that receiver sends to a peer that connects now.
  std::uint64_t count_symbols_for_new_peer() {
    FaultNode& peer = correct_nodes.emplace_back(events, correct_nodes.size() + 1);
    peer.connect_to_node(receiver);
    events.advance_time(1s);
    peer.disconnect_from_node(receiver);
    return peer.get_engine().get_propagation_counters().accepted_symbol_count;
  }

  /// Announces as many blocks as the budget admits, and withholds them.
  void exhaust_producer_budget() {
    for (std::size_t count = 0; count < ProducerBudget::kMaxBlockCount; ++count) {
      const BlockPtr block = make_block(
          [&](Header& header) { header.transaction_bytes = kMaxVersion2BlockBytes - count; });
      receiver.receive_datagram(
          faulty_node, ForgedStream(*block, Bytes(1), {}, ++forged_handle).make_announcement());
    }
    ASSERT_EQ(receiver.get_status().assembling_block_count, ProducerBudget::kMaxBlockCount);
  }

  void set_producer(const Producer& producer) {
    receiver.get_engine().set_producers(events.get_time(), {producer},
                                        [](TimePoint, const std::string&) {});
  }

  void reject_block(const BlockPtr& block) {
    receiver.get_engine().reject_block(events.get_time(), block->block_id, {});
    events.advance_time(100ms);
  }

  /// Streams deltas of blocks at height 2, and calls forbid_block 1 ms later for each, until that
  /// is too late to stop the block.
  void expect_refusal_before_and_after_composition(const std::function<void()>& forbid_block) {
    for (const FaultNode* peer : {&receiver, &faulty_node})
      correct_nodes[0].disconnect_from_node(*peer);
    spread_draft();
    const BlockPtr parent = make_block();
    spread_delta(parent);
    std::set<std::string> outcomes;
    for (Duration delay = 0ms; delay < 200ms && !outcomes.contains("delivered"); delay += 1ms) {
      const std::uint64_t composed_count = get_counter("composed_block_count");
      const BlockPtr block = make_child(parent);
      stream_delta(block);
      events.advance_time(delay);
      forbid_block();
      events.advance_time(16s);
      const bool is_composed = get_counter("composed_block_count") > composed_count;
      outcomes.insert(receiver.has_delivered(block) ? "delivered"
                      : is_composed                 ? "composed"
                                                    : "refused");
      set_producer({key.get_public_key()});
    }
    EXPECT_EQ(outcomes, (std::set<std::string>{"refused", "composed", "delivered"}));
  }

  StreamHandle forged_handle = 1'000;
  TestRandom random{1};
  std::vector<Bytes> transactions = make_random_transactions(random, 200);
  const SigningKey key = make_test_key(kFaultyKeyIndex);
  FaultNode& receiver = correct_nodes[1];
};

// While a large part is in transit, an empty part abandons its draft, and a small part creates the
// draft again.
TEST_F(DraftLimits, PartDoesNotOutliveItsReservation) {
  const std::vector<Bytes> pool_transactions =
      make_random_transactions(random, 1, 100'000, 100'000);
  fill_pools(pool_transactions);
  for (std::uint8_t nonce = 0; nonce < 2; ++nonce) {
    transactions = make_random_transactions(random, 20, 100'000, 100'000);
    transactions.resize(100, pool_transactions[0]);
    stream_object({.origin = make_origin(nonce), .first_index = 1'000}, transactions);
    events.advance_time(50ms);
    ASSERT_GT(receiver.get_status().draft_bytes, 10'000'000u);
    stream_object({make_origin(nonce)}, {});
    events.advance_time(100ms);
    stream_object({make_origin(nonce)}, make_random_transactions(random, 1));
    events.advance_time(3s);
  }
  const auto reported_bytes = static_cast<std::int64_t>(receiver.get_status().draft_bytes);
  EXPECT_LT(stop_and_measure_memory(receiver), reported_bytes + 1'000'000);
}

TEST_F(DraftLimits, StalledPartReleasesItsReservation) {
  faulty_node.datagram_filter = [](const OutgoingDatagram& datagram) {
    return std::bit_cast<DatagramTag>(datagram.tag).type != DatagramType::kSymbol;
  };
  spread_draft();
  ASSERT_GT(receiver.get_status().draft_bytes, 0u);
  events.advance_time(10s);
  EXPECT_EQ(receiver.get_status().draft_bytes, 0u);
}

TEST_F(DraftLimits, AbandonedDraftReleasesItsFinishedStreams) {
  spread_draft();
  ASSERT_GT(count_symbols_for_new_peer(), 0u);
  stream_object({make_origin()}, {});
  events.advance_time(1s);
  EXPECT_EQ(count_symbols_for_new_peer(), 0u);
}

TEST_F(DraftLimits, DeltaCannotUseTheDraftOfAnotherProducer) {
  transactions = make_random_transactions(random, 300, 4'000, 5'000);
  const BlockPtr block = make_block();
  Engine& engine = correct_nodes[0].get_engine();
  const DraftId draft_id = engine.create_draft(events.get_time(), 1, {});
  engine.append_to_draft(events.get_time(), draft_id, 0, share_body(block));
  events.advance_time(3s);
  const auto prepared_body = engine.get_draft(draft_id).get_prepared_body();
  spread_delta(block, /*nonce=*/0, draft_id);
  EXPECT_TRUE(prepared_body->take_body().has_value());
  EXPECT_EQ(get_counter("composed_block_count"), 0u);
  EXPECT_EQ(get_counter("false_delta_count"), 1u);
}

// Each delta contradicts its header only after the composition. Abandoning its draft must not
// return the charge.
TEST_F(DraftLimits, InvalidDeltasAreLimitedAndReported) {
  std::uint64_t received_count = 0;
  for (std::uint8_t nonce = 0; nonce < 12; ++nonce) {
    stream_object({make_origin(nonce)}, transactions);
    events.advance_time(300ms);
    const std::uint64_t symbol_count = get_counter("accepted_symbol_count");
    spread_delta(make_block([](Header& header) { header.transaction_root[0] ^= 1; }), nonce);
    received_count += get_counter("accepted_symbol_count") > symbol_count;
    stream_object({make_origin(nonce)}, {});
  }
  EXPECT_EQ(received_count, 4u);
  EXPECT_EQ(get_counter("false_delta_count"), 4u);

  events.advance_time(15s);
  transactions.pop_back();
  spread_draft();
  const BlockPtr block = make_block();
  spread_delta(block);
  EXPECT_TRUE(receiver.has_delivered(block));
}

TEST_F(DraftLimits, DeltasOfSavedBlocksHaveNoRateLimit) {
  spread_draft();
  for (int count = 0; count < 10; ++count) spread_delta(make_block());
  EXPECT_EQ(get_counter("composed_block_count"), 10u);
}

TEST_F(DraftLimits, BlockWhoseHeaderPrecedesItsDeltaIsNotWrittenTwice) {
  transactions = make_random_transactions(random, 300, 4'000, 5'000);
  spread_draft();
  const BlockPtr block = make_block();
  receiver.receive_datagram(faulty_node, ForgedStream(*block, forged_handle).make_announcement());
  ASSERT_EQ(receiver.get_status().assembling_block_count, 1u);
  spread_delta(block);
  EXPECT_TRUE(receiver.has_delivered(block));
  EXPECT_EQ(receiver.store.finished_early_write_count, 1u);
}

TEST_F(DraftLimits, PartThatFollowsItsDeltaCausesNoFetch) {
  const BlockPtr block = make_block();
  stream_delta(block);
  events.advance_time(1800ms);
  spread_draft();
  EXPECT_TRUE(receiver.has_delivered(block));
  EXPECT_EQ(get_counter("fetch_fallback_count"), 0u);
}

TEST_F(DraftLimits, RelayWhoseSavesFailAnnouncesABlockThatItComposesDuringAPeersFetch) {
  correct_nodes[0].store.failure = MemoryStore::Failure::kWrite;
  const BlockPtr block = make_block();
  stream_delta(block);
  events.advance_time(4s);
  receiver.exchanges_datagrams = false;
  spread_draft();
  EXPECT_EQ(correct_nodes[0].get_engine().get_counters().composed_block_count, 1u);
  EXPECT_TRUE(receiver.has_delivered(block));
}

TEST_F(DraftLimits, DeltaWithoutItsPartStartsNoFetchForAFalseBlockSignature) {
  SignedHeader header = *make_block();
  header.signature[0] ^= 1;
  stream_delta(std::make_shared<Block>(
      Block{header, build_block_body(make_transaction_list(transactions))}));
  events.advance_time(4s);
  EXPECT_EQ(receiver.get_status().assembling_block_count, 0u);
}

TEST_F(DraftLimits, DraftedBlockNeedsRoomInItsProducersBudget) {
  expect_refusal_before_and_after_composition([&] { exhaust_producer_budget(); });
}

TEST_F(DraftLimits, DraftedBlockNeedsAProducerOfItsOwnHeight) {
  expect_refusal_before_and_after_composition(
      [&] { set_producer({.key = key.get_public_key(), .last_height = 1}); });
}

TEST_F(DraftLimits, RejectionStopsTheDeltasOfABlockAndOfItsChild) {
  spread_draft();
  events.advance_time(25s);  // The part's stream ends.
  const BlockPtr block = make_block();
  spread_delta(block);
  ASSERT_GT(count_symbols_for_new_peer(), 0u);
  reject_block(block);
  EXPECT_EQ(count_symbols_for_new_peer(), 0u);
  spread_delta(make_child(block));
  EXPECT_EQ(get_counter("composed_block_count"), 1u);
  EXPECT_EQ(count_symbols_for_new_peer(), 0u);
}

TEST_F(DraftLimits, PruneStopsTheDeltaThatTheNodeHasSent) {
  Engine& engine = receiver.get_engine();
  const BlockPtr block = make_test_block(transactions);
  engine.append_to_draft(events.get_time(), engine.create_draft(events.get_time(), 1, {}), 0,
                         share_body(block));
  events.advance_time(25s);  // The part's stream ends.
  receiver.publish_block(block);
  ASSERT_TRUE(run_until_delivered(block));
  ASSERT_EQ(correct_nodes[0].get_engine().get_counters().composed_block_count, 1u);
  ASSERT_GT(count_symbols_for_new_peer(), 0u);
  engine.prune_blocks(events.get_time(), 2, [](TimePoint, const DecisionResult&) {});
  events.advance_time(100ms);
  EXPECT_EQ(count_symbols_for_new_peer(), 0u);
}

TEST_F(DraftLimits, MalformedDeltaIsReportedAndItsBlockIsFetched) {
  spread_draft();
  const BlockPtr block = make_block();
  const DraftObject object{.origin = make_origin(), .block_id = block->block_id};
  const auto make_descriptor = [](const SignedHeader& header) {
    Bytes descriptor;
    WireWriter writer(descriptor);
    write_signed_header(writer, header);
    writer.write_bytes(Bytes(3));  // No drafts, no remainder and no runs.
    return descriptor;
  };
  const std::vector<std::vector<Bytes>> deltas = {
      {},
      {Bytes(5)},
      {make_descriptor(*make_block())},
      {Bytes(2 * block->header.get_list_bytes()), make_descriptor(*block)}};
  for (const std::vector<Bytes>& entries : deltas) {
    stream_object(object, entries);
    events.advance_time(1s);
  }
  faulty_node.exchanges_datagrams = false;
  faulty_node.publish_block(block);
  EXPECT_TRUE(run_until_delivered(block));
  EXPECT_EQ(get_counter("false_delta_count"), deltas.size());
}

TEST_F(DraftLimits, FalseSignatureOrMalformedExtraBansTheSender) {
  SignedHeader false_signature = sign_draft_object({}, {make_origin()}, key);
  SignedHeader malformed_extra = false_signature;
  false_signature.signature[0] ^= 1;
  malformed_extra.header.extra.push_back(0);
  malformed_extra.block_id = compute_sha256({serialize_header(malformed_extra.header)});
  malformed_extra.signature =
      key.sign_message("blockrelay/draft-object/v1", malformed_extra.block_id);
  for (const SignedHeader& header : {false_signature, malformed_extra}) {
    FaultNode& sender = correct_nodes.emplace_back(events, correct_nodes.size() + 1);
    sender.connect_to_node(receiver);
    sender.stream_object(std::make_shared<Block>(Block{header}), key);
    events.advance_time(1s);
    EXPECT_EQ(std::exchange(receiver.bans, {}).size(), 1u);
  }
}

}  // namespace
}  // namespace blockrelay
