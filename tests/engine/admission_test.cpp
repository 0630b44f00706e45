// Header admission, producer budgets, the decision to fetch, and link timeouts.
#include <gtest/gtest.h>

#include "index/producer_budget.h"
#include "sync/header_validator.h"
#include "tests/engine/test_network.h"

namespace blockrelay {
namespace {

class AdmissionTest : public testing::Test, public TestNetwork {
 protected:
  AdmissionTest() { advance_time(1s); }

  Admission admit_header(const SignedHeader& header) {
    return announce_header(node, header).value();
  }

  void expect_ban(const SignedHeader& header) {
    EXPECT_EQ(admit_header(header), Admission::kRefused);
    advance_time(2s);
    EXPECT_EQ(node.engine->get_counters().ban_count, 1u);
    EXPECT_EQ(get_status(node).peer_count, 0u);
  }

  TestNode& peer = start_new_node();
  TestNode& node = start_new_node({&peer});
  const BlockPtr block = make_chain(1, {}, 600)[0];
};

TEST_F(AdmissionTest, InvalidSignatureBansTheSenderButNotTheBlock) {
  SignedHeader header = *block;
  header.signature[0] ^= 1;
  expect_ban(header);
  publish_block(peer, block);
  EXPECT_TRUE(run_until_delivered(node, block, 15s));
}

TEST_F(AdmissionTest, InvalidSignatureOfAKnownBlockLeavesItsAssembly) {
  SignedHeader header = *block;
  EXPECT_EQ(admit_header(header), Admission::kAssembling);
  header.signature[0] ^= 1;
  expect_ban(header);
  EXPECT_EQ(get_status(node).assembling_block_count, 1u);
}

TEST_F(AdmissionTest, WrongChainBansTheSender) {
  Header header = block->header;
  header.parent_id = header.chain_id = compute_chain_id("other");
  expect_ban(sign_header(header, make_test_key()));
}

TEST_F(AdmissionTest, HeightOneRequiresTheChainIdAsParent) {
  Header header = block->header;
  header.parent_id[0] ^= 1;
  expect_ban(sign_header(header, make_test_key()));
}

TEST_F(AdmissionTest, HeightMustFitASignedInteger) {
  Header header = block->header;
  header.height = kMaxHeight + 1;
  expect_ban(sign_header(header, make_test_key()));
}

TEST_F(AdmissionTest, UnknownProducerFloodLeavesNoStateAndOneReport) {
  const BlockPtr refused_block = make_chain(1, {.key_index = 2})[0];
  for (int count = 0; count < 1'000; ++count) {
    ASSERT_EQ(admit_header(*refused_block), Admission::kRefused);
  }
  EXPECT_EQ(node.reported_refusal_count, 1u);
  EXPECT_EQ(node.engine->get_counters().ban_count, 0u);
  EXPECT_EQ(get_status(node).assembling_block_count, 0u);
}

TEST_F(AdmissionTest, AbandonedBlocksDelayNeitherOtherProducersNorHeldBlocks) {
  for (const BlockPtr& abandoned_block : make_chain(100)) admit_header(*abandoned_block);
  EXPECT_EQ(get_status(node).assembling_block_count, ProducerBudget::kMaxBlockCount);
  EXPECT_EQ(admit_header(*block), Admission::kRefused);
  EXPECT_EQ(admit_header(*make_chain(1, {.key_index = 1})[0]), Admission::kAssembling);
  publish_block(peer, block);
  EXPECT_TRUE(run_until_delivered(node, block, 1s));
  advance_time(11s);
  EXPECT_EQ(get_status(node).assembling_block_count, 0u);
  EXPECT_EQ(peer.engine->get_counters().ban_count, 0u);
}

TEST_F(AdmissionTest, ResumesAReleasedBlockWhenAPeerHoldsIt) {
  admit_header(*block);
  advance_time(11s);
  EXPECT_EQ(node.engine->get_counters().released_block_count, 1u);
  publish_block(peer, block);
  EXPECT_TRUE(run_until_delivered(node, block, 1s));
  EXPECT_EQ(admit_header(*block), Admission::kComplete);
}

TEST_F(AdmissionTest, FetchesOnlyAfterThePropagationStopsSupplying) {
  node.is_supplying = true;
  admit_header(*block);
  publish_block(peer, block);
  advance_time(20s);
  EXPECT_EQ(node.engine->get_counters().fetch_fallback_count, 0u);
  node.is_supplying = false;
  EXPECT_TRUE(run_until_delivered(node, block, 1s));
  EXPECT_EQ(node.summaries.at(0).origin, BlockOrigin::kPropagation);
  EXPECT_EQ(node.summaries.at(0).assembly.fetched_transaction_count, 600u);
}

TEST_F(AdmissionTest, FetchesEvenIfThePropagationNeverStopsSupplying) {
  node.is_supplying = true;
  publish_block(peer, block);
  EXPECT_TRUE(run_until_delivered(node, block, 2min));
}

TEST_F(AdmissionTest, DraftPartIsRefusedDuringACatchUp) {
  const SigningKey key = make_test_key();
  const DraftOrigin origin{1, authorize_draft(key, node.config.chain_id, 1, key.get_public_key()),
                           key.get_public_key()};
  const SignedHeader part = sign_draft_object(block->header, {origin}, key);
  start_node(node);
  ASSERT_TRUE(run_until([&] { return get_status(node).peer_count > 0; }));
  EXPECT_EQ(admit_header(part), Admission::kRefused);
  ASSERT_TRUE(run_until_ready(node));
  EXPECT_EQ(admit_header(part), Admission::kAssembling);
}

TEST_F(AdmissionTest, CatchUpWithoutAPoolJoinsOnlyTheStreamOfTheNextBlock) {
  const std::vector<BlockPtr> chain = make_chain(2);
  start_node(node);
  ASSERT_TRUE(run_until([&] { return get_status(node).peer_count > 0; }));
  EXPECT_EQ(admit_header(*chain[1]), Admission::kRefused);
  EXPECT_EQ(get_status(node).assembling_block_count, 1u) << "the header must stay known";
  EXPECT_EQ(admit_header(*chain[0]), Admission::kAssembling);
}

TEST_F(AdmissionTest, NodeThatFallsBehindLaterStillJoinsStreams) {
  const std::vector<BlockPtr> chain = make_chain(6, {}, 600);
  peer.upload_rate = 100'000;
  publish_blocks(peer, std::span(chain).first(5));
  ASSERT_TRUE(run_until([&] { return get_status(node).is_catching_up; }));
  EXPECT_EQ(admit_header(*chain.back()), Admission::kAssembling);
}

TEST_F(AdmissionTest, ClosesASilentLink) {
  node.last_receive_time = get_time();
  const auto is_closed = [&] { return get_status(node).peer_count == 0; };
  EXPECT_FALSE(run_until(is_closed, 9s));
  EXPECT_TRUE(run_until(is_closed, 2s));
}

TEST(ProducerSet, AdmitsAKeyOnlyInsideItsHeightRanges) {
  const PublicKey key{1};
  const ProducerSet producers({{key, 8, 8}, {PublicKey{2}}, {key, 2, 4}});
  for (std::uint64_t height = 0; height < 10; ++height) {
    EXPECT_EQ(producers.contains_producer(key, height),
              height == 8 || (height >= 2 && height <= 4));
    EXPECT_FALSE(producers.contains_producer(PublicKey{0}, height));
  }
}

}  // namespace
}  // namespace blockrelay
