// Drafts over the real stream, with correct and faulty builders. Every pool is empty.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "block/body_builder.h"
#include "draft/delta.h"
#include "tests/faults/harness/fault_network.h"
#include "tests/faults/harness/forged_stream.h"

namespace blockrelay {
namespace {

struct Drafts : testing::Test, FaultNetwork {
  Drafts() : FaultNetwork(/*correct_node_count=*/5) { events.advance_time(2s); }

  void TearDown() override {
    check_invariants();
    for (const FaultNode& node : correct_nodes) EXPECT_EQ(node.bans.size(), 0u);
  }

  DraftId create_draft(const std::optional<DraftAuthorization>& authorization = {}) {
    return engine.create_draft(events.get_time(), 1, authorization);
  }

  std::size_t append_range(const DraftId& draft_id, std::size_t begin, std::size_t end) {
    const BlockPtr part = make_test_block(std::span(transactions).subspan(begin, end - begin));
    return engine.append_to_draft(events.get_time(), draft_id, begin, share_body(part));
  }

  /// Appends the transactions up to end in small steps, and waits until they have spread.
  void spread_range(const DraftId& draft_id, std::size_t begin, std::size_t end) {
    for (; begin < end; begin += 50) {
      append_range(draft_id, begin, begin + 50);
      events.advance_time(50ms);
    }
    events.advance_time(3s);
  }

  /// Returns the bytes of symbols and fetch replies that node receives for the block.
  std::uint64_t publish_and_measure(const FaultNode& node) {
    const auto get_received_bytes = [&] {
      return node.get_engine().get_propagation_counters().accepted_symbol_count * kSymbolBytes +
             node.get_engine().get_fetch_counters().received_bytes;
    };
    const std::uint64_t initial_bytes = get_received_bytes();
    const BlockPtr block = make_test_block(transactions, {.extra = make_random_bytes(random, 8)});
    producer.publish_block(block);
    EXPECT_TRUE(run_until_delivered(block));
    return get_received_bytes() - initial_bytes;
  }

  /// Returns the last block of the chain.
  BlockPtr publish_small_blocks(std::size_t block_count) {
    BlockPtr block;
    for (; block_count > 0; --block_count) {
      block = make_test_block(make_random_transactions(random, 10), {.parent = block.get()});
      producer.publish_block(block);
      events.advance_time(500ms);
    }
    return block;
  }

  std::uint64_t count_compositions() const {
    std::uint64_t count = 0;
    for (const auto& node : correct_nodes)
      count += node.get_engine().get_counters().composed_block_count;
    return count;
  }

  /// The faulty node streams an object that the key signs for itself.
  void stream_object(BlockBody body, DraftObject object, std::uint64_t key_index) {
    const SigningKey key = make_test_key(key_index);
    object.origin.height = 1;
    object.origin.stream_key = key.get_public_key();
    constexpr PublicKey kUnsetKey{};
    if (object.origin.authorization.producer_key == kUnsetKey) {
      object.origin.authorization = authorize_draft(key, chain_id, 1, key.get_public_key());
    }
    faulty_draft_id = object.origin.compute_draft_id();
    Header header;
    set_header_commitment(header, body);
    faulty_node.stream_object(
        std::make_shared<Block>(Block{sign_draft_object(header, object, key), std::move(body)}),
        key);
    events.advance_time(2s);
  }

  TestRandom random{1};
  std::vector<Bytes> transactions = make_random_transactions(random, 2'000);
  const std::size_t list_bytes = make_transaction_list(transactions).size();
  const Hash chain_id = compute_chain_id(kTestChainName);
  FaultNode& producer = correct_nodes[0];
  FaultNode& receiver = correct_nodes[3];
  Engine& engine = producer.get_engine();
  DraftId faulty_draft_id{};
};

TEST_F(Drafts, CauseNoEventAndLeaveOnlyTheRemainderForTheBlock) {
  const DraftId draft_id = create_draft();
  spread_range(draft_id, 0, 1'900);
  append_range(draft_id, 1'900, 1'950);
  EXPECT_TRUE(receiver.store.events.empty());
  EXPECT_EQ(receiver.get_status().draft_count, 1u);
  const BlockBody body =
      concatenate_body(engine.get_draft(draft_id),
                       build_block_body(make_transaction_list(std::span(transactions).last(50))));
  EXPECT_EQ(body.chunk_roots, make_test_block(transactions)->body.chunk_roots);
  EXPECT_LT(publish_and_measure(receiver), list_bytes / 5);
  EXPECT_EQ(count_compositions(), 4u);
  EXPECT_EQ(receiver.get_engine().get_counters().fetch_fallback_count, 0u);
}

TEST_F(Drafts, ServeReorderedAndCompetingBlocks) {
  spread_range(create_draft(), 0, 1'000);
  std::ranges::reverse(transactions);
  spread_range(create_draft(), 0, 1'000);
  for (int count = 0; count < 2; ++count) {
    std::ranges::shuffle(transactions, random);
    transactions[7] = make_random_bytes(random, 100);
    EXPECT_LT(publish_and_measure(receiver), list_bytes / 5);
  }
  EXPECT_EQ(count_compositions(), 8u);
}

TEST_F(Drafts, LargeDraftIsPreparedForOneBlockAndStillServesItsCompetitor) {
  transactions = make_random_transactions(random, 400, 4'000, 5'000);
  const DraftId draft_id = create_draft();
  spread_range(draft_id, 0, 400);
  EXPECT_EQ(engine.get_draft(draft_id).get_prepared_count(), 400u);
  for (int count = 0; count < 2; ++count) {
    transactions.back() = make_random_bytes(random, 100);
    publish_and_measure(receiver);
  }
  EXPECT_EQ(count_compositions(), 8u);
}

TEST_F(Drafts, BlockWaitsForAPartThatIsStillArriving) {
  transactions = make_random_transactions(random, 800, 4'000, 5'000);
  append_range(create_draft(), 0, transactions.size());
  events.advance_time(300ms);
  EXPECT_GT(publish_and_measure(receiver), 1'000'000u);
  EXPECT_GT(count_compositions(), 0u);
}

TEST_F(Drafts, NodeThatMissedAPartFetchesOnlyTheDifference) {
  const DraftId draft_id = create_draft();
  spread_range(draft_id, 0, 1'000);
  for (FaultNode& node : correct_nodes) receiver.disconnect_from_node(node);
  spread_range(draft_id, 1'000, 1'200);
  events.advance_time(30s);  // The peers no longer retain those streams.
  receiver.connect_to_node(correct_nodes[2]);
  spread_range(draft_id, 1'200, 2'000);
  EXPECT_LT(publish_and_measure(receiver), list_bytes / 3);
  EXPECT_EQ(receiver.get_engine().get_counters().fetch_fallback_count, 1u);
}

TEST_F(Drafts, NodeThatMissedAPartFetchesFromARelayWhoseSavesFail) {
  FaultNode& relay = correct_nodes[2];
  for (FaultNode& node : correct_nodes) receiver.disconnect_from_node(node);
  spread_range(create_draft(), 0, 2'000);
  events.advance_time(30s);  // The relay no longer retains the streams of the parts.
  receiver.connect_to_node(relay);
  events.advance_time(2s);
  relay.store.failure = MemoryStore::Failure::kWrite;
  const BlockPtr block = make_test_block(transactions);
  producer.publish_block(block);
  EXPECT_TRUE(events.run_until([&] { return receiver.has_delivered(block); }, 5s));
  EXPECT_EQ(relay.get_engine().get_counters().composed_block_count, 1u);
  EXPECT_FALSE(relay.has_delivered(block));
}

TEST_F(Drafts, NodeThatCatchesUpDuringADeltaFetchesFromARelayWhoseSavesFail) {
  FaultNode& relay = correct_nodes[2];
  for (FaultNode& node : correct_nodes) receiver.disconnect_from_node(node);
  BlockPtr parent;
  for (int count = 0; count < 12; ++count) {
    parent = make_test_block(make_random_transactions(random, 10, 50'000, 50'000),
                             {.parent = parent.get()});
    producer.publish_block(parent);
    events.advance_time(1s);
  }
  spread_range(engine.create_draft(events.get_time(), 13, {}), 0, 500);
  events.advance_time(30s);  // The relay no longer retains any stream.
  relay.store.failure = MemoryStore::Failure::kWrite;
  receiver.connect_to_node(relay);
  ASSERT_TRUE(events.run_until([&] { return receiver.get_status().is_catching_up; }, 3s));
  const BlockPtr block =
      make_test_block(std::span(transactions).first(500), {.parent = parent.get()});
  producer.publish_block(block);
  const bool is_delivered = events.run_until([&] { return receiver.has_delivered(block); }, 10s);
  EXPECT_TRUE(receiver.has_delivered(parent));
  EXPECT_EQ(relay.get_engine().get_counters().composed_block_count, 1u);
  EXPECT_TRUE(is_delivered);
}

TEST_F(Drafts, RelayWhoseSavesFailDuringACatchUpForwardsADraftedBlock) {
  FaultNode& relay = correct_nodes[2];
  for (FaultNode& node : correct_nodes) relay.disconnect_from_node(node);
  relay.disconnect_from_node(faulty_node);
  // The unsaved competitors fill the relay's download window.
  const BlockPtr parent = publish_small_blocks(5);
  for (int count = 0; count < 70; ++count) publish_small_blocks(1);
  events.advance_time(30s);
  relay.store.failure = MemoryStore::Failure::kWrite;
  relay.connect_to_node(correct_nodes[1]);
  for (FaultNode& node : correct_nodes) receiver.disconnect_from_node(node);
  receiver.connect_to_node(relay);
  events.advance_time(15s);
  publish_small_blocks(3);  // Builds the stream's trees over the new links.
  events.advance_time(3s);
  ASSERT_TRUE(relay.get_status().is_catching_up);
  spread_range(engine.create_draft(events.get_time(), 6, {}), 0, 500);
  const BlockPtr block =
      make_test_block(std::span(transactions).first(500), {.parent = parent.get()});
  producer.publish_block(block);
  EXPECT_TRUE(events.run_until([&] { return receiver.has_delivered(block); }, 5s));
}

TEST_F(Drafts, RelayWhoseSavesFailForwardsADraftedBlockFarAboveItsTip) {
  FaultNode& relay = correct_nodes[2];
  for (FaultNode& node : correct_nodes) receiver.disconnect_from_node(node);
  receiver.connect_to_node(relay);
  events.advance_time(2s);
  relay.store.failure = MemoryStore::Failure::kWrite;
  const BlockPtr parent = publish_small_blocks(70);
  ASSERT_TRUE(events.run_until([&] { return receiver.has_delivered(parent); }, 10s));
  spread_range(engine.create_draft(events.get_time(), 71, {}), 0, 500);
  const BlockPtr block =
      make_test_block(std::span(transactions).first(500), {.parent = parent.get()});
  producer.publish_block(block);
  EXPECT_TRUE(events.run_until([&] { return receiver.has_delivered(block); }, 10s));
}

TEST_F(Drafts, RelayWhoseSavesFailForwardsFrequentDraftedBlocks) {
  FaultNode& relay = correct_nodes[2];
  for (FaultNode& node : correct_nodes) receiver.disconnect_from_node(node);
  receiver.connect_to_node(relay);
  events.advance_time(2s);
  relay.store.failure = MemoryStore::Failure::kWrite;
  BlockPtr block = publish_small_blocks(70);
  for (std::size_t count = 0; count < 8; ++count) {
    spread_range(engine.create_draft(events.get_time(), block->header.height + 1, {}), 0, 500);
    block = make_test_block(std::span(transactions).first(500), {.parent = block.get()});
    producer.publish_block(block);
    ASSERT_TRUE(events.run_until([&] { return receiver.has_delivered(block); }, 10s)) << count;
  }
}

TEST_F(Drafts, UnusedDraftLeavesTheBlockToItsOwnStream) {
  spread_range(create_draft(), 0, 1'000);
  transactions = make_random_transactions(random, 500);
  publish_and_measure(receiver);
  EXPECT_EQ(count_compositions(), 0u);
  events.advance_time(2min);
  EXPECT_EQ(receiver.get_status().draft_bytes, 0u);
}

TEST_F(Drafts, DeletionFreesEveryNodesMemory) {
  const DraftId draft_id = create_draft();
  spread_range(draft_id, 0, 500);
  engine.delete_draft(events.get_time(), draft_id);
  events.advance_time(2s);
  for (const FaultNode& node : correct_nodes) EXPECT_EQ(node.get_status().draft_bytes, 0u);
  EXPECT_THROW(engine.get_draft(draft_id), UnknownDraftError);
}

TEST_F(Drafts, AppendIsSafeToRepeatAndLimitsAreErrors) {
  const DraftId draft_id = create_draft();
  spread_range(draft_id, 0, 200);
  EXPECT_EQ(append_range(draft_id, 200, 250), 250u);
  EXPECT_EQ(append_range(draft_id, 30, 250), 250u);
  EXPECT_THROW(append_range(draft_id, 200, 251), ConflictError);
  EXPECT_THROW(append_range(draft_id, 251, 300), ConflictError);
  transactions[210][0] ^= 1;
  EXPECT_THROW(append_range(draft_id, 200, 250), ConflictError);
  EXPECT_THROW(engine.create_draft(events.get_time(), 17, {}), ConflictError);
  for (std::uint64_t height = 2; height <= kMaxDraftCount; ++height) {
    engine.create_draft(events.get_time(), height, {});
  }
  EXPECT_THROW(create_draft(), ConflictError);
}

TEST_F(Drafts, LedgerAuthorizesTheStreamKeyForOneHeight) {
  const PublicKey stream_key = make_test_key(1).get_public_key();
  EXPECT_THROW(create_draft(authorize_draft(make_test_key(0), chain_id, 2, stream_key)),
               InputError);
  EXPECT_THROW(create_draft(authorize_draft(make_test_key(2), chain_id, 1, stream_key)),
               InputError);
  spread_range(create_draft(authorize_draft(make_test_key(0), chain_id, 1, stream_key)), 0, 2'000);
  Header header = make_test_block(transactions)->header;
  header.stream_key = stream_key;
  const auto block =
      std::make_shared<Block>(Block{sign_header(header, make_test_key(0)),
                                    build_block_body(make_transaction_list(transactions))});
  producer.publish_block(block);
  EXPECT_TRUE(run_until_delivered(block));
  EXPECT_EQ(count_compositions(), 4u);
}

TEST_F(Drafts, ForgedAuthorizationBansOnlyItsSender) {
  const DraftAuthorization authorization{make_test_key(0).get_public_key()};
  stream_object(build_block_body(make_transaction_list(transactions)),
                {{.authorization = authorization}}, 2);
  for (FaultNode& node : correct_nodes) EXPECT_EQ(node.get_status().draft_count, 0u);
  for (const std::size_t index : {0, 1})
    EXPECT_EQ(std::exchange(correct_nodes[index].bans, {}).size(), 1u);
}

TEST_F(Drafts, FalseDraftNeitherCompletesNorInvalidatesItsBlock) {
  const BlockPtr block = make_test_block(transactions, {.key_index = kFaultyKeyIndex});
  transactions[700][0] ^= 1;
  stream_object(build_block_body(make_transaction_list(transactions)), {}, kFaultyKeyIndex);
  ASSERT_EQ(receiver.get_status().draft_count, 1u);
  TransactionSequence true_draft;
  true_draft.append_body(share_body(block));
  stream_object(encode_delta(block, {{faulty_draft_id, transactions.size()}}, true_draft).value(),
                {.block_id = block->block_id}, kFaultyKeyIndex);
  for (const FaultNode& node : correct_nodes) EXPECT_TRUE(node.store.events.empty());
  faulty_node.exchanges_datagrams = false;
  faulty_node.publish_block(block);
  EXPECT_TRUE(run_until_delivered(block));
  EXPECT_LT(receiver.get_engine().get_fetch_counters().received_bytes, list_bytes / 3);
}

}  // namespace
}  // namespace blockrelay
