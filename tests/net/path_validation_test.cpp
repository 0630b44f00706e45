#include "tests/net/dtls_endpoint_fixture.h"

namespace blockrelay {
namespace {

class PathValidationTest : public DtlsEndpointTest {
 protected:
  static SocketAddress make_nat_address(std::uint16_t port) {
    return {make_ipv4_address(0x7f000002), port};
  }

  /// Takes the only queued datagram, and gives it to receiver as if it came from source.
  void forward_datagram(const SocketAddress& source, EndpointHost& receiver) {
    ASSERT_EQ(queue_.size(), 1);
    const Bytes bytes = std::exchange(queue_, {}).front().bytes;
    receiver.endpoint.handle_datagram(now_, now_, {source}, bytes);
  }
};

TEST_F(PathValidationTest, ALinkMovesAfterOneRoundTripAndLosesNoPacket) {
  EndpointHost &client = start_host(1), &server = start_host(2);
  connect_hosts(client, server);
  for (std::uint16_t port = 10; port < 20; ++port) {
    send_packet(client, 0, Bytes{1});
    forward_datagram(make_nat_address(port), server);
    EXPECT_NE(server.endpoint.get_path(0).remote_address, make_nat_address(port));
    EXPECT_EQ(queue_.at(0).destination, make_nat_address(port));
    forward_datagram(server.address, client);
    forward_datagram(make_nat_address(port), server);
    EXPECT_EQ(server.endpoint.get_path(0).remote_address, make_nat_address(port));
  }
  EXPECT_EQ(server.packets.size(), 10);
  EXPECT_TRUE(client.packets.empty());
  EXPECT_EQ(server.link_up_count, 1);
}

TEST_F(PathValidationTest, AnAddressThatDoesNotAnswerGetsOnlyFewChallenges) {
  EndpointHost &client = start_host(1), &server = start_host(2);
  connect_hosts(client, server);
  std::size_t challenge_count = 0;
  for (int index = 0; index < 100; ++index, now_ += 10ms) {
    send_packet(client, 0, Bytes{1});
    forward_datagram(make_nat_address(10), server);
    challenge_count += std::exchange(queue_, {}).size();
  }
  EXPECT_EQ(challenge_count, 10);
  server.packets.clear();
  expect_one_working_link(client, server);
}

TEST_F(PathValidationTest, AResponseValidatesOnlyTheChallengedAddress) {
  EndpointHost &client = start_host(1), &server = start_host(2);
  connect_hosts(client, server);
  send_packet(client, 0, Bytes{1});
  forward_datagram(make_nat_address(10), server);
  forward_datagram(server.address, client);
  forward_datagram(make_nat_address(11), server);
  EXPECT_EQ(server.endpoint.get_path(0).remote_address, client.address);
}

TEST_F(PathValidationTest, AVersion2LinkDoesNotMove) {
  EndpointHost &client = start_host(1, generate_node_key(), {.max_version = 2}),
               &server = start_host(2);
  connect_hosts(client, server);
  send_packet(client, 0, Bytes{1});
  forward_datagram(make_nat_address(10), server);
  EXPECT_TRUE(server.packets.empty());
  EXPECT_TRUE(is_unknown_session_alert(queue_.at(0).bytes));
}

}  // namespace
}  // namespace blockrelay
