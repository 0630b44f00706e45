// A node that lacks peers keeps dialling the other side of a partition.
#include "tests/peers/peer_manager_fixture.h"

namespace blockrelay {
namespace {

class LongPartitionTest : public PeerManagerTest {};

TEST_F(LongPartitionTest, AFormerPeerIsDialledEveryFiveMinutesIndefinitely) {
  start_manager({.configured_peers = {make_address(1)}});
  ASSERT_TRUE(connect_peer(1));
  receive_message(1, {PeerMessage::Type::kAddresses, {make_record(2, "127.0.0.2")}});
  advance_time(500ms);
  ASSERT_TRUE(connect_peer(2, "127.0.0.2", /*is_outbound=*/true));
  manager_->handle_link_down(now_, 2);
  for (int interval = 0; interval < 50; ++interval) {
    ASSERT_GT(advance_time(310s), 0) << "interval=" << interval;
  }
  EXPECT_LE(advance_time(1h), 40);
}

}  // namespace
}  // namespace blockrelay
