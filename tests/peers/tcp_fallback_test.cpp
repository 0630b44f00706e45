#include "tests/peers/peer_manager_fixture.h"

namespace blockrelay {
namespace {

using TcpFallbackTest = PeerManagerTest;

TEST_F(TcpFallbackTest, OnlyAUdpLinkOfTheSameScopePostponesTcp) {
  for (const auto& [peer_host, expected_delay] :
       {std::pair{"10.0.0.2", 1'500ms}, {"32.2.0.1", 3s}}) {
    driver_.tcp_dial_count = 0;
    start_manager({.configured_peers = {to_peer_address(make_record(1, "32.1.0.1"))},
                   .is_discovery_enabled = false});
    ASSERT_TRUE(connect_peer(2, peer_host));
    advance_time(expected_delay);
    EXPECT_EQ(driver_.tcp_dial_count, 0);
    advance_time(500ms);
    EXPECT_EQ(driver_.tcp_dial_count, 1);
    advance_time(1min);
    EXPECT_LT(driver_.tcp_dial_count, 25);
  }
}

TEST_F(TcpFallbackTest, TheAddressOfATcpClientIsPassedOnOnlyAfterItsMoveToUdp) {
  start_manager({});
  ASSERT_TRUE(connect_peer(1, "32.1.0.1"));
  is_tcp_ = true;
  ASSERT_TRUE(connect_peer(2, "32.2.0.1"));
  advertise_peers(2, 2);
  EXPECT_EQ(request_addresses(1), std::vector{make_record(1, "32.1.0.1")});
  AddressRecord address = make_record(2, "32.2.0.1");
  manager_->handle_address_change(2, address.ip_address, ++address.port);
  EXPECT_EQ(request_addresses(1), (std::vector{address, make_record(1, "32.1.0.1")}));
}

TEST_F(TcpFallbackTest, PublicTcpClientsGetTwoOrdinarySlots) {
  start_manager({});
  is_tcp_ = true;
  EXPECT_TRUE(connect_peer(1, "32.1.0.1") && connect_peer(2, "32.2.0.1"));
  EXPECT_FALSE(connect_peer(3, "32.3.0.1"));
  is_tcp_ = false;
  EXPECT_TRUE(connect_peer(4, "32.4.0.1"));
}

}  // namespace
}  // namespace blockrelay
