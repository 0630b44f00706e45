// Blocks that are streamed in segments, by correct and faulty producers. The tests cut small lists.
#include <gtest/gtest.h>

#include "block/body_builder.h"
#include "draft/delta.h"
#include "tests/faults/harness/fault_network.h"
#include "tests/faults/harness/forged_stream.h"

namespace blockrelay {
namespace {

/// The pools lack every 20th transaction.
struct Segments : testing::Test, FaultNetwork {
  /// Enough for checked short IDs.
  static constexpr std::size_t kSegmentTransactionCount = 4'096;

  /// A block whose list the segments share.
  struct Upload {
    std::shared_ptr<Block> block;
    std::vector<ListSegment> segments;
    DraftId sequence_id{};
  };

  Segments() {
    std::vector<Bytes> pool_transactions;
    for (std::size_t index = 0; index < transactions.size(); ++index) {
      if (index % 20 != 0) pool_transactions.push_back(transactions[index]);
    }
    fill_pools(pool_transactions);
    events.advance_time(2s);
  }

  void TearDown() override {
    check_invariants();
    for (const FaultNode& node : correct_nodes) EXPECT_EQ(node.bans.size(), 0U);
  }

  Upload cut_block(const TestBlockOptions& options = {}) {
    const BlockPtr block = make_test_block(transactions, options);
    Upload upload{std::make_shared<Block>(Block{*block, build_block_body(block->body.get_list())})};
    upload.segments = cut_test_segments(upload.block->body, kSegmentTransactionCount);
    return upload;
  }

  Upload start_upload(const BlockPtr& parent = nullptr) {
    Upload upload = cut_block({.parent = parent.get()});
    upload.sequence_id =
        engine.start_sequence(events.get_time(), {upload.block->header.parent_id}, {}).value();
    return upload;
  }

  /// The header names the node's separate stream key.
  Upload start_signed_upload() {
    Upload upload = cut_block({.extra = Bytes(320, 7)});
    upload.block->header.stream_key = make_test_key(1).get_public_key();
    static_cast<SignedHeader&>(*upload.block) = sign_header(upload.block->header, make_test_key(0));
    upload.sequence_id =
        engine
            .start_sequence(events.get_time(), {upload.block->header.parent_id, *upload.block}, {})
            .value();
    return upload;
  }

  void send_segment(Upload& upload, std::size_t index) {
    engine.send_segment(events.get_time(), upload.sequence_id, std::move(upload.segments[index]));
  }

  BlockPtr publish_in_segments(const BlockPtr& parent = nullptr) {
    Upload upload = start_upload(parent);
    for (std::size_t index = 0; index < upload.segments.size(); ++index)
      send_segment(upload, index);
    producer.publish_block(upload.block);
    return upload.block;
  }

  /// The faulty node streams the segments and the seal of upload, and then serves its block.
  void stream_forged_upload(Upload upload) {
    const SigningKey key = make_test_key(kFaultyKeyIndex);
    const DraftOrigin origin{
        1, authorize_draft(key, upload.block->header.chain_id, 1, key.get_public_key()),
        key.get_public_key()};
    for (auto& [body, first_index, position] : upload.segments) {
      faulty_node.stream_object(
          make_draft_object(std::move(body), {origin, first_index, {}, position}, key), key);
      events.advance_time(200ms);
    }
    faulty_node.stream_object(
        make_draft_object(encode_seal(*upload.block, origin.compute_draft_id()),
                          {origin, 0, upload.block->block_id}, key),
        key);
    events.advance_time(500ms);
    faulty_node.exchanges_datagrams = false;
    faulty_node.publish_block(upload.block);
  }

  static const EngineCounters& get_counters(const FaultNode& node) {
    return node.get_engine().get_counters();
  }
  static std::uint64_t count_symbols(const FaultNode& node) {
    return node.get_engine().get_propagation_counters().accepted_symbol_count;
  }

  TestRandom random{1};
  const std::vector<Bytes> transactions =
      make_random_transactions(random, 2 * kSegmentTransactionCount + 1'000);
  FaultNode& producer = correct_nodes[0];
  FaultNode& receiver = correct_nodes[3];
  Engine& engine = producer.get_engine();
};

TEST_F(Segments, SpreadBeforeTheHeaderExistsAndAreWrittenBeforeTheSave) {
  Upload upload = start_upload();
  for (std::size_t index = 0; index < upload.segments.size(); ++index) send_segment(upload, index);
  events.advance_time(2s);
  const std::uint64_t symbol_count = count_symbols(receiver);
  EXPECT_LT(symbol_count * kSymbolBytes, upload.block->header.get_list_bytes() / 4);
  EXPECT_TRUE(receiver.store.events.empty());
  producer.publish_block(upload.block);
  ASSERT_TRUE(run_until_delivered(upload.block));
  EXPECT_LT(count_symbols(receiver) - symbol_count, symbol_count / 4);
  EXPECT_EQ(get_counters(receiver).fetch_fallback_count, 0U);
  EXPECT_EQ(receiver.store.finished_early_write_count, 1U);
  events.advance_time(5s);
  for (const FaultNode& node : correct_nodes) EXPECT_EQ(node.get_status().draft_bytes, 0U);
}

TEST_F(Segments, NoPeerFetchesWhileTheProducersEncoderIsSlowerThanItsSave) {
  producer.job_delays[JobKind::kBuildManifest] = 300ms;
  producer.job_delays[JobKind::kEncodeSymbols] = 100ms;
  ASSERT_TRUE(run_until_delivered(publish_in_segments()));
  for (const FaultNode& node : correct_nodes)
    EXPECT_EQ(get_counters(node).fetch_fallback_count, 0U);
}

TEST_F(Segments, OnlyAFewAreUnsentAtATimeAndTheLastArrivesWithoutAFetch) {
  producer.job_delays[JobKind::kEncodeSymbols] = 300ms;
  Upload upload = start_upload();
  upload.segments = cut_test_segments(upload.block->body, /*segment_transaction_count=*/256);
  for (std::size_t index = 0; index < upload.segments.size(); ++index) send_segment(upload, index);
  producer.publish_block(upload.block);
  events.advance_time(250ms);
  EXPECT_LE(receiver.get_engine().count_resources().stream_count, 4U);
  ASSERT_TRUE(run_until_delivered(upload.block, 15s));
  for (const FaultNode& node : correct_nodes)
    EXPECT_EQ(get_counters(node).fetch_fallback_count, 0U);
}

TEST_F(Segments, ReachPeersThatAreConnectedOnlyToTheProducer) {
  for (FaultNode& node : correct_nodes) {
    for (FaultNode& peer : correct_nodes) node.disconnect_from_node(peer);
    node.disconnect_from_node(faulty_node);
  }
  for (FaultNode& node : correct_nodes) {
    if (&node != &producer) node.connect_to_node(producer);
  }
  events.advance_time(2s);
  ASSERT_TRUE(run_until_delivered(publish_in_segments()));
  for (const FaultNode& node : correct_nodes)
    EXPECT_EQ(get_counters(node).fetch_fallback_count, 0U);
}

TEST_F(Segments, DoNotBypassAFullPublishWindow) {
  for (FaultNode& node : correct_nodes) {
    if (&node != &producer) node.job_delays[JobKind::kUpdateIndex] = 5s;
  }
  faulty_node.job_delays[JobKind::kUpdateIndex] = 5s;
  BlockPtr block;
  for (int index = 0; index < 3; ++index) {
    block = publish_in_segments(block);
    ASSERT_TRUE(events.run_until([&] { return producer.has_delivered(block); }, 1s));
  }
  EXPECT_FALSE(engine.start_sequence(events.get_time(), {block->block_id}, {}));
}

TEST_F(Segments, ServeBlocksInImmediateSuccession) {
  BlockPtr block;
  for (int index = 0; index < 6; ++index) {
    block = publish_in_segments(block);
    ASSERT_TRUE(events.run_until([&] { return producer.has_delivered(block); }, 1s));
    events.advance_time(200ms);
  }
  ASSERT_TRUE(run_until_delivered(block));
  EXPECT_EQ(get_counters(receiver).composed_block_count, 6U);
  EXPECT_EQ(get_counters(receiver).fetch_fallback_count, 0U);
}

TEST_F(Segments, NodeThatMissesOneFetchesTheBlock) {
  Upload upload = start_upload();
  receiver.exchanges_datagrams = false;
  send_segment(upload, 0);
  events.advance_time(2s);
  receiver.exchanges_datagrams = true;
  for (const std::size_t index : {1, 2}) send_segment(upload, index);
  producer.publish_block(upload.block);
  ASSERT_TRUE(run_until_delivered(upload.block));
  EXPECT_EQ(get_counters(correct_nodes[2]).composed_block_count, 1U);
  EXPECT_EQ(get_counters(receiver).fetch_fallback_count, 1U);
}

TEST_F(Segments, FailedRequestFreesTheirMemoryAndItsRepetitionSucceeds) {
  Upload upload = start_upload();
  send_segment(upload, 0);
  events.advance_time(1s);
  EXPECT_GT(receiver.get_status().draft_bytes, upload.block->header.get_list_bytes());
  EXPECT_FALSE(engine.start_sequence(events.get_time(), {upload.block->header.parent_id}, {}));
  engine.abandon_sequence(events.get_time(), upload.sequence_id);
  events.advance_time(1s);
  for (const FaultNode& node : correct_nodes) EXPECT_EQ(node.get_status().draft_bytes, 0U);
  ASSERT_TRUE(run_until_delivered(publish_in_segments()));
  EXPECT_EQ(get_counters(receiver).composed_block_count, 1U);
}

TEST_F(Segments, AnotherBlockOfTheSameTransactionsIsStreamedWhole) {
  Upload upload = start_upload();
  for (std::size_t index = 0; index < upload.segments.size(); ++index) send_segment(upload, index);
  const BlockPtr other_block = make_test_block(transactions, {.extra = {1}});
  producer.publish_block(other_block);
  ASSERT_TRUE(run_until_delivered(other_block));
  EXPECT_EQ(get_counters(receiver).composed_block_count, 0U);
}

TEST_F(Segments, RepeatedRequestStartsNoSequence) {
  const BlockPtr block = publish_in_segments();
  EXPECT_FALSE(engine.start_sequence(events.get_time(), {block->header.parent_id}, {}));
  ASSERT_TRUE(run_until_delivered(block));
  EXPECT_FALSE(
      receiver.get_engine().start_sequence(events.get_time(), {block->header.parent_id}, {}));
}

TEST_F(Segments, PeerOfWireVersion2GetsNoneAndFetchesAsSoonAsAPeerHoldsTheBlock) {
  for (FaultNode& node : correct_nodes) receiver.disconnect_from_node(node);
  receiver.wire_version = 2;
  FaultNode& relay = correct_nodes[2];
  receiver.connect_to_node(relay);
  events.advance_time(2s);
  EXPECT_FALSE(
      relay.get_engine().start_sequence(events.get_time(), {compute_chain_id(kTestChainName)}, {}));
  const BlockPtr block = publish_in_segments();
  ASSERT_TRUE(events.run_until([&] { return relay.has_delivered(block); }, 3s));
  EXPECT_TRUE(
      events.run_until([&] { return get_counters(receiver).fetch_fallback_count > 0; }, 200ms));
  EXPECT_EQ(receiver.get_status().draft_bytes, 0U);
  EXPECT_TRUE(run_until_delivered(block));
}

TEST_F(Segments, LedgersHeaderAuthorizesThemAndNoneOfTheirObjectsReachesWireVersion2) {
  FaultNode& relay = correct_nodes[2];
  for (FaultNode& node : correct_nodes) receiver.disconnect_from_node(node);
  receiver.wire_version = 2;
  receiver.connect_to_node(relay);
  events.advance_time(2s);
  Upload upload = start_signed_upload();
  send_segment(upload, 0);
  events.advance_time(1s);
  engine.abandon_sequence(events.get_time(), upload.sequence_id);
  events.advance_time(1s);
  EXPECT_EQ(relay.get_status().draft_bytes, 0U);
  upload = start_signed_upload();
  for (std::size_t index = 0; index < upload.segments.size(); ++index) send_segment(upload, index);
  producer.publish_block(upload.block);
  ASSERT_TRUE(run_until_delivered(upload.block));
  EXPECT_EQ(get_counters(relay).composed_block_count, 1U);
  EXPECT_EQ(count_symbols(receiver), 0U);
}

TEST_F(Segments, HeaderThatAuthorizesNoneStartsNoSequence) {
  const BlockPtr block = make_test_block({});
  const auto start_sequence = [&](const SignedHeader& header) {
    return engine.start_sequence(events.get_time(), {block->header.parent_id, header}, {});
  };
  std::vector<Header> headers(4, block->header);
  headers[0].height = 2;
  headers[1].chain_id = {9};
  headers[2].stream_key = make_test_key(77).get_public_key();
  headers[3].extra.resize(321);
  for (const Header& header : headers)
    EXPECT_FALSE(start_sequence(sign_header(header, make_test_key(0))));
  EXPECT_FALSE(start_sequence(sign_header(block->header, make_test_key(1))));
  EXPECT_TRUE(start_sequence(*block));
}

TEST_F(Segments, RelayThatCatchesUpForwardsThemFarAboveItsTip) {
  FaultNode& relay = correct_nodes[2];
  for (FaultNode& node : correct_nodes) {
    relay.disconnect_from_node(node);
    receiver.disconnect_from_node(node);
  }
  receiver.connect_to_node(producer);
  BlockPtr parent;
  for (int index = 0; index < 40; ++index) {
    parent = make_test_block(make_random_transactions(random, 10), {.parent = parent.get()});
    producer.publish_block(parent);
    events.advance_time(200ms);
  }
  events.advance_time(30s);
  receiver.disconnect_from_node(producer);
  relay.job_delays[JobKind::kUpdateIndex] = 9s;
  relay.connect_to_node(producer);
  relay.connect_to_node(receiver);
  events.advance_time(2s);
  ASSERT_TRUE(relay.get_status().is_catching_up);
  const BlockPtr block = publish_in_segments(parent);
  EXPECT_TRUE(events.run_until([&] { return receiver.has_delivered(block); }, 3s));
  EXPECT_EQ(get_counters(receiver).composed_block_count, 1U);
  EXPECT_EQ(relay.get_status().tip.height, 0U);
}

TEST_F(Segments, RejectionOfTheirBlockEndsTheirStreams) {
  const BlockPtr block = publish_in_segments();
  ASSERT_TRUE(run_until_delivered(block));
  EXPECT_GT(receiver.get_engine().count_resources().stream_count, 1U);
  receiver.get_engine().reject_block(events.get_time(), block->block_id, {});
  events.advance_time(1s);
  EXPECT_EQ(receiver.get_engine().count_resources().stream_count, 0U);
}

TEST_F(Segments, OverlappingOneCannotChangeVerifiedBytes) {
  Upload upload = cut_block({.key_index = kFaultyKeyIndex});
  const BlockPtr block = upload.block;
  upload.segments.push_back(
      {build_block_body(make_transaction_list(make_random_transactions(random, 10))),
       transactions.size(),
       {100, block->header.get_list_bytes()}});
  stream_forged_upload(std::move(upload));
  ASSERT_TRUE(run_until_delivered(block));
  EXPECT_EQ(get_counters(receiver).composed_block_count, 1U);
}

TEST_F(Segments, FalseOffsetsCostOnlyACopy) {
  Upload upload = cut_block({.key_index = kFaultyKeyIndex});
  const BlockPtr block = upload.block;
  upload.segments[0].position.list_offset = upload.segments[1].body.get_list().size();
  upload.segments[1].position.list_offset = 0;
  stream_forged_upload(std::move(upload));
  ASSERT_TRUE(run_until_delivered(block));
  EXPECT_EQ(get_counters(receiver).composed_block_count, 1U);
}

TEST_F(Segments, ThatContradictTheirSealLeaveTheBlockToTheFetch) {
  Upload upload = cut_block({.key_index = kFaultyKeyIndex});
  const BlockPtr block = upload.block;
  Bytes list(upload.segments[1].body.get_list().begin(), upload.segments[1].body.get_list().end());
  list.back() ^= 1;
  upload.segments[1].body = build_block_body(list);
  stream_forged_upload(std::move(upload));
  ASSERT_TRUE(run_until_delivered(block, 5s));
  EXPECT_EQ(get_counters(correct_nodes[0]).invalid_delta_count, 1U);
  EXPECT_EQ(get_counters(receiver).composed_block_count, 0U);
}

/// The draft has the block's first transactions, of which the last kUnsentCount are in no part yet.
struct DraftedSegments : Segments {
  static constexpr std::size_t kDraftedCount = 3'000, kUnsentCount = 100;

  DraftedSegments() {
    append_range(0, kDraftedCount - 2 * kUnsentCount);
    events.advance_time(3s);
    append_range(kDraftedCount - 2 * kUnsentCount, kDraftedCount - kUnsentCount);
    append_range(kDraftedCount - kUnsentCount, kDraftedCount);
  }

  void append_range(std::size_t begin, std::size_t end) {
    const BlockPtr part = make_test_block(std::span(transactions).subspan(begin, end - begin));
    engine.append_to_draft(events.get_time(), draft_id, begin, share_body(part));
  }

  std::optional<DraftId> continue_draft() {
    return engine.start_sequence(events.get_time(), {block->header.parent_id, {}, draft_id}, {});
  }

  void send_remainder() {
    ASSERT_EQ(continue_draft(), draft_id);
    BlockBody remainder =
        build_block_body(make_transaction_list(std::span(transactions).subspan(kDraftedCount)));
    for (ListSegment& segment : cut_test_segments(remainder, kSegmentTransactionCount))
      engine.send_segment(events.get_time(), draft_id, std::move(segment));
  }

  const DraftId draft_id = engine.create_draft(events.get_time(), 1, {});
  const BlockPtr block = make_test_block(transactions);
};

TEST_F(DraftedSegments, ContinueTheirDraftBeforeTheHeaderExists) {
  send_remainder();
  events.advance_time(2s);
  EXPECT_EQ(receiver.get_engine().read_draft(draft_id).get_transaction_count(),
            transactions.size());
  EXPECT_EQ(engine.get_draft(draft_id).get_transaction_count(), kDraftedCount);
  producer.publish_block(block);
  ASSERT_TRUE(run_until_delivered(block));
  EXPECT_EQ(get_counters(receiver).composed_block_count, 1U);
  EXPECT_EQ(receiver.store.finished_early_write_count, 1U);
  events.advance_time(5s);
  for (const FaultNode& node : correct_nodes) EXPECT_EQ(node.get_status().draft_bytes, 0U);
}

TEST_F(DraftedSegments, ImmediatePublicationCausesNoFetch) {
  send_remainder();
  producer.publish_block(block);
  ASSERT_TRUE(run_until_delivered(block));
  for (const FaultNode& node : correct_nodes)
    EXPECT_EQ(get_counters(node).fetch_fallback_count, 0U);
  EXPECT_EQ(get_counters(receiver).composed_block_count, 1U);
}

TEST_F(DraftedSegments, FailedRequestKeepsTheDraftsTransactionsForItsRepetition) {
  send_remainder();
  engine.abandon_sequence(events.get_time(), draft_id);
  events.advance_time(1s);
  EXPECT_FALSE(continue_draft());
  EXPECT_EQ(engine.get_draft(draft_id).get_transaction_count(), kDraftedCount);
  producer.publish_block(block);
  ASSERT_TRUE(run_until_delivered(block));
  EXPECT_EQ(get_counters(receiver).fetch_fallback_count, 0U);
}

TEST_F(DraftedSegments, AreNotStartedForAWholeListThatADeltaCanSupply) {
  EXPECT_FALSE(
      engine.start_sequence(events.get_time(), {block->header.parent_id}, cut_block().segments[0]));
}

TEST_F(DraftedSegments, SealNoOtherBlockOfTheirSize) {
  send_remainder();
  std::vector<Bytes> reordered = transactions;
  std::swap(reordered[1], reordered[2]);
  const BlockPtr other_block = make_test_block(reordered);
  producer.publish_block(other_block);
  ASSERT_TRUE(run_until_delivered(other_block));
  EXPECT_EQ(get_counters(receiver).invalid_delta_count, 0U);
}

TEST_F(Segments, OfAWholeListAreMatchedWithADraftInAnotherOrder) {
  std::vector<Bytes> drafted;
  for (std::size_t index = 0; index < transactions.size(); index += 20)
    drafted.insert(drafted.begin(), transactions[index]);
  engine.append_to_draft(events.get_time(), engine.create_draft(events.get_time(), 1, {}), 0,
                         share_body(make_test_block(drafted)));
  events.advance_time(3s);
  Upload upload = cut_block();
  upload.sequence_id =
      engine.start_sequence(events.get_time(), {upload.block->header.parent_id}, upload.segments[0])
          .value();
  for (std::size_t index = 0; index < upload.segments.size(); ++index) send_segment(upload, index);
  producer.publish_block(upload.block);
  ASSERT_TRUE(run_until_delivered(upload.block));
  EXPECT_EQ(get_counters(receiver).composed_block_count, 1U);
  EXPECT_EQ(receiver.missing_transaction_count, 0U);
}

TEST_F(Segments, CarryALargeBlockThatWasCompleteBeforeItsFirstSegment) {
  const std::vector<Bytes> large_transactions =
      make_random_transactions(random, kMaxWholeListBytes / 100'000 + 1, 100'000, 100'000);
  fill_pools(large_transactions);
  const BlockPtr block = make_test_block(large_transactions);
  producer.publish_block(block);
  ASSERT_TRUE(run_until_delivered(block, 10s));
  EXPECT_EQ(get_counters(receiver).composed_block_count, 1U);
}

TEST(SegmentHeader, BlockHeaderAuthorizesOnlyItsOwnChainHeightAndStreamKey) {
  const BlockPtr block = make_test_block({}, {.extra = {1, 2}});
  const auto verify_object = [&](std::uint64_t height, std::uint64_t key_index,
                                 const Hash& chain_id) {
    const SigningKey key = make_test_key(key_index);
    const DraftOrigin origin{height, make_header_authorization(*block).value(),
                             key.get_public_key()};
    return verify_draft_object(sign_draft_object({}, {origin}, key), chain_id);
  };
  EXPECT_TRUE(verify_object(1, 0, block->header.chain_id));
  EXPECT_FALSE(verify_object(2, 0, block->header.chain_id));
  EXPECT_FALSE(verify_object(1, 1, block->header.chain_id));
  EXPECT_FALSE(verify_object(1, 0, Hash{9}));
}

TEST(SegmentHeader, OnlySegmentsAndBlocksMayExceedTheLimitsOfWireVersion2) {
  constexpr std::uint32_t kCount = kMaxVersion2TransactionCount;
  const Header largest{.transaction_count = kCount, .transaction_bytes = kMaxVersion2BlockBytes};
  EXPECT_TRUE(is_header_supported(largest, 2));
  for (const Header& header : {Header{.transaction_count = kCount + 1},
                               Header{.transaction_bytes = kMaxVersion2BlockBytes + 1}}) {
    EXPECT_FALSE(is_header_supported(header, 2));
    EXPECT_TRUE(is_header_supported(header, 3));
  }
  const auto parse_object = [&](const DraftObject& object) {
    const Header header{.transaction_count = 1, .transaction_bytes = 1};
    parse_draft_object(sign_draft_object(header, object, make_test_key()).header);
  };
  EXPECT_NO_THROW(parse_object({.first_index = kCount, .segment = SegmentPosition{0, 5}}));
  EXPECT_THROW(parse_object({.first_index = kCount}), InputError);
  EXPECT_THROW(parse_object({.first_index = kMaxTransactionCount,
                             .segment = SegmentPosition{0, 5},
                             .drafted_count = kMaxTransactionCount - 1}),
               InputError);
}

TEST(SegmentHeader, RangeBeyondItsListIsMalformed) {
  const SigningKey key = make_test_key();
  const auto parse_position = [&](SegmentPosition position) {
    const Header header{.transaction_count = 1, .transaction_bytes = 96};
    return parse_draft_object(sign_draft_object(header, {.segment = position}, key).header);
  };
  EXPECT_EQ(parse_position({900, 1'000}).segment->list_offset, 900U);
  for (const SegmentPosition position :
       {SegmentPosition{901, 1'000}, {0, 99}, {0, kMaxListBytes + 1}}) {
    EXPECT_THROW(parse_position(position), InputError);
  }
}

}  // namespace
}  // namespace blockrelay
