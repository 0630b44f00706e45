// Only block data earns a slot, and no peer's messages cost another peer its slot.
#include <gtest/gtest.h>

#include "fetch/messages.h"
#include "tests/engine/test_network.h"

namespace blockrelay {
namespace {

/// Two inbound peers fill the node's slots.
class InboundSlotTest : public testing::Test, public TestNetwork {
 protected:
  InboundSlotTest() {
    node.config.peers.max_inbound_peer_count = 2;
    start_node(node);
    advance_time(10s);
  }

  bool is_connected(const TestNode& peer) const {
    return std::ranges::any_of(node.engine->get_connected_peers(), [&](const PeerStatus& status) {
      return status.info.node_id == peer.get_node_id();
    });
  }

  bool admits_newcomer() {
    const TestNode& newcomer = start_new_node({&node});
    return run_until([&] { return is_connected(newcomer); }, 1s);
  }

  TestNode& scripted_peer = start_withholding_peer({});
  TestNode& node = create_node({&scripted_peer});
  TestNode& first_peer = start_new_node({&node});
  TestNode& second_peer = start_new_node({&node});
};

TEST_F(InboundSlotTest, RepeatedLogEntriesMakeNoOtherPeerEvictable) {
  const BlockPtr block = make_chain(1)[0];
  publish_block(node, block);
  for (int index = 0; index < 5; ++index) {
    advance_time(10s);
    scripted_peer.send_sync_message(0, LogEntriesMessage{.entries = {{1, block->block_id}}});
  }
  EXPECT_FALSE(admits_newcomer());
  EXPECT_TRUE(is_connected(first_peer) && is_connected(second_peer));
}

TEST_F(InboundSlotTest, ANewcomerEvictsAPeerThatAnnouncesBlocksButWithholdsThem) {
  first_peer.upload_rate = 0.01;
  const BlockPtr block = make_chain(1)[0];
  publish_block(node, block);
  ASSERT_TRUE(run_until_delivered(first_peer, block));
  advance_time(15s);
  EXPECT_TRUE(admits_newcomer());
  advance_time(1s);
  EXPECT_FALSE(is_connected(first_peer));
  EXPECT_TRUE(is_connected(second_peer));
}

TEST_F(InboundSlotTest, ARelayedHeaderWithAFalseSignatureCostsOnlyItsSendersLink) {
  SignedHeader header = *make_chain(1)[0];
  header.signature[0] ^= 1;
  scripted_peer.transport->send_message(0, Channel::kControl, serialize_fetch_message(header));
  advance_time(1s);
  EXPECT_EQ(get_status(node).assembling_block_count, 0U);
  EXPECT_FALSE(is_connected(scripted_peer));
  EXPECT_TRUE(is_connected(first_peer) && is_connected(second_peer));
}

}  // namespace
}  // namespace blockrelay
