// A newcomer that has only IPv4 joins through a seed whose network uses IPv6.
#include "tests/peers/peer_manager_fixture.h"

namespace blockrelay {
namespace {

/// The IPv6 peers 1 to 8 fill the node's inbound slots.
class IpVersionTest : public PeerManagerTest {
 protected:
  IpVersionTest() {
    start_manager({});
    for (LinkId index = 1; index <= 8; ++index) EXPECT_TRUE(connect_ipv6_peer(index));
  }

  bool connect_ipv6_peer(LinkId index) {
    const bool is_accepted = connect_peer(index, "3fff:" + std::to_string(index) + "::1");
    advertise_peers(index, index);
    return is_accepted;
  }
};

TEST_F(IpVersionTest, AFullNodeAdmitsOnlyTheFirstPeerOfAnotherIpVersion) {
  EXPECT_TRUE(connect_peer(10, "192.0.2.1"));
  EXPECT_EQ(close_requested_links().size(), 1);
  EXPECT_FALSE(connect_peer(11, "198.51.100.1"));
}

TEST_F(IpVersionTest, EveryRefusalHasAnAddressOfTheIpVersionOfItsRecipient) {
  manager_->handle_link_down(now_, 8);
  ASSERT_TRUE(connect_peer(10, "192.0.2.1"));
  advertise_peers(10, 10);
  for (LinkId index = 20; index < 120; ++index) {
    ASSERT_FALSE(connect_ipv6_peer(index));
    manager_->handle_link_down(now_, index);
  }
  for (int attempt = 0; attempt < 20; ++attempt) {
    driver_.messages.clear();
    ASSERT_FALSE(connect_peer(11, "198.51.100.1"));
    const std::vector<AddressRecord>& records = driver_.messages.at(0).second.records;
    ASSERT_EQ(std::ranges::count(records, make_record(10, "192.0.2.1")), 1);
    EXPECT_EQ(records.size(), kMaxAddressesPerMessage);
    manager_->handle_link_down(now_, 11);
  }
}

}  // namespace
}  // namespace blockrelay
