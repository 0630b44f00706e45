// Headers that a fetching peer relays, although no peer holds their blocks.
#include <gtest/gtest.h>

#include "fetch/messages.h"
#include "index/producer_budget.h"
#include "tests/engine/test_network.h"

namespace blockrelay {
namespace {

class HeaderRelayTest : public testing::Test, public TestNetwork {
 protected:
  HeaderRelayTest() { advance_time(10s); }

  void relay_headers(std::span<const BlockPtr> blocks) {
    for (const BlockPtr& block : blocks) {
      relay.transport->send_message(0, Channel::kControl,
                                    serialize_fetch_message(SignedHeader(*block)));
    }
    advance_time(100ms);
  }

  TestNode& relay = start_withholding_peer({});
  TestNode& producer = start_new_node();
  TestNode& node = start_new_node({&relay, &producer});
};

TEST_F(HeaderRelayTest, WithheldBlocksDoNotDelayAHeldBlockOfTheirProducer) {
  relay_headers(make_chain(2 * ProducerBudget::kMaxBlockCount));
  EXPECT_EQ(get_status(node).assembling_block_count, ProducerBudget::kMaxBlockCount);
  const BlockPtr block = make_chain(1)[0];
  publish_block(producer, block);
  EXPECT_TRUE(run_until_delivered(node, block, 1s));
}

TEST_F(HeaderRelayTest, RepeatedHeaderDoesNotResumeAStalledBlock) {
  const std::vector<BlockPtr> blocks = make_chain(1);
  relay_headers(blocks);
  ASSERT_EQ(get_status(node).assembling_block_count, 1u);
  ASSERT_TRUE(run_until([&] { return get_status(node).assembling_block_count == 0; }, 15s));
  relay_headers(blocks);
  EXPECT_EQ(get_status(node).assembling_block_count, 0u);
  publish_block(producer, blocks[0]);
  EXPECT_TRUE(run_until_delivered(node, blocks[0], 1s));
}

}  // namespace
}  // namespace blockrelay
