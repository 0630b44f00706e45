#include "tests/net/dtls_endpoint_fixture.h"

namespace blockrelay {
namespace {

/// The indexes of a handshake's datagrams.
constexpr int kCookieHelloIndex = 2, kServerHelloIndex = 3, kClientFinishedIndex = 4;

class InterruptedHandshakeTest : public DtlsEndpointTest {
 protected:
  /// Dials, and returns the datagram with lost_index instead of delivering it.
  QueuedDatagram interrupt_handshake(EndpointHost& client, EndpointHost& server, int lost_index) {
    QueuedDatagram lost_datagram;
    is_lost_ = [&, index = 0](const QueuedDatagram& datagram) mutable {
      if (index == lost_index) lost_datagram = datagram;
      return index++ >= lost_index;
    };
    client.dial_host(server);
    deliver_datagrams();
    is_lost_ = nullptr;
    return lost_datagram;
  }
};

TEST_F(InterruptedHandshakeTest, DialIgnoresTheServerFlightOfAnEarlierDial) {
  for (const int preceding_index : {0, 1}) {
    SCOPED_TRACE("preceding_index=" + std::to_string(preceding_index));
    EndpointHost& server = start_host(1);
    const QueuedDatagram old_flight = interrupt_handshake(start_host(2), server, kServerHelloIndex);
    is_lost_ = [&, index = 0](const QueuedDatagram&) mutable {
      if (index++ == preceding_index) queue_.push_back(old_flight);
      return false;
    };
    connect_hosts(start_host(2), server);
  }
}

TEST_F(InterruptedHandshakeTest, DialIgnoresTheClientFlightOfThePeersEarlierDial) {
  EndpointHost& peer = start_host(1);
  const NodeKey key = generate_node_key();
  queue_.push_back(interrupt_handshake(peer, start_host(2, key), kClientFinishedIndex));
  EndpointHost& restarted_host = start_host(2, key);
  connect_hosts(restarted_host, peer);
  EXPECT_EQ(restarted_host.endpoint.get_failed_handshake_count(), 0U);
}

TEST_F(InterruptedHandshakeTest, DialStartsAgainAfterTheServersRestart) {
  for (const int lost_index : {kCookieHelloIndex, kClientFinishedIndex}) {
    SCOPED_TRACE("lost_index=" + std::to_string(lost_index));
    EndpointHost& client = start_host(1);
    const NodeKey key = generate_node_key();
    queue_.push_back(interrupt_handshake(client, start_host(2, key), lost_index));
    EndpointHost& server = start_host(2, key);
    deliver_datagrams();
    expect_one_working_link(client, server);
  }
}

TEST_F(InterruptedHandshakeTest, DialAcceptsTheCookieOfAnEarlierDial) {
  constexpr std::size_t kSequenceNumberOffset = 10;
  EndpointHost &client = start_host(1), &server = start_host(2);
  client.dial_host(server);
  queue_.front().bytes[kSequenceNumberOffset] = 3;
  connect_hosts(client, server);
}

TEST_F(InterruptedHandshakeTest, UnansweredDialYieldsWithEitherNodeId) {
  const std::array keys{generate_node_key(), generate_node_key()};
  for (const std::size_t key_index : {0, 1}) {
    EndpointHost &first = start_host(1, keys[key_index]),
                 &second = start_host(2, keys[1 - key_index]);
    interrupt_handshake(first, second, /*lost_index=*/0);
    connect_hosts(second, first);
  }
}

TEST_F(InterruptedHandshakeTest, RepeatedDialRenewsOnlyAnOldUnansweredDial) {
  EndpointHost &client = start_host(1), &server = start_host(2);
  interrupt_handshake(client, server, /*lost_index=*/0);
  client.dial_host(server);
  EXPECT_TRUE(queue_.empty());
  now_ += DtlsEndpoint::kDialRenewalAge;
  connect_hosts(client, server);
}

TEST_F(InterruptedHandshakeTest, ResumedClientIgnoresTheFlightOfItsExpiredDial) {
  EndpointHost &client = start_host(1), &server = start_host(2);
  const QueuedDatagram flight = interrupt_handshake(client, server, kServerHelloIndex);
  client.endpoint.handle_datagram(now_ + DtlsEndpoint::kHandshakeTimeout, now_, {server.address},
                                  flight.bytes);
  EXPECT_TRUE(queue_.empty());
}

TEST_F(InterruptedHandshakeTest, ServerBuffersABoundedNumberOfEarlyRecords) {
  EndpointHost &client = start_host(1), &server = start_host(2);
  const QueuedDatagram flight = interrupt_handshake(client, server, kClientFinishedIndex);
  ByteSpan remainder = flight.bytes, finished_record;
  while (const auto record = take_dtls_record(remainder)) finished_record = record->bytes;
  for (std::size_t count = 0; count <= DtlsSession::kMaxEarlyRecordCount; ++count) {
    server.endpoint.handle_datagram(now_, now_, {client.address},
                                    Bytes(finished_record.begin(), finished_record.end()));
  }
  ASSERT_EQ(queue_.size(), 1U);
  EXPECT_TRUE(is_unknown_session_alert(queue_.front().bytes));
  deliver_datagrams();
  expect_one_working_link(client, server);
}

TEST_F(InterruptedHandshakeTest, ServerIgnoresTheHelloOfAnExpiredHandshake) {
  EndpointHost &client = start_host(1), &server = start_host(2);
  const QueuedDatagram hello = interrupt_handshake(client, server, kCookieHelloIndex);
  for (const std::size_t expected_count : {1, 0}) {
    server.endpoint.handle_datagram(now_, now_, {client.address}, hello.bytes);
    EXPECT_EQ(server.endpoint.get_pending_handshake_count(), expected_count);
    now_ += DtlsEndpoint::kHandshakeTimeout;
  }
}

TEST_F(InterruptedHandshakeTest, CookieExpiresAtTheSecondRenewalOfItsSecret) {
  for (const int renewal_count : {1, 2}) {
    EndpointHost &client = start_host(1), &server = start_host(2);
    queue_.clear();
    const QueuedDatagram hello = interrupt_handshake(client, server, kCookieHelloIndex);
    now_ += renewal_count * DtlsEndpoint::kCookieRenewalInterval;
    server.endpoint.handle_datagram(now_, now_, {client.address}, hello.bytes);
    EXPECT_EQ(server.endpoint.get_pending_handshake_count(), renewal_count == 1 ? 1U : 0U);
  }
}

// A node without discovery refuses an outbound link to a peer that it has not configured.
TEST_F(InterruptedHandshakeTest, RestoredInboundLinkRemainsInbound) {
  EndpointHost& server = start_host(1);
  const NodeKey key = generate_node_key();
  connect_hosts(start_host(2, key), server);
  start_host(2, key);
  send_packet(server, 0, Bytes{1});
  ASSERT_TRUE(run_until([&] { return server.link_up_count == 2; }));
  EXPECT_FALSE(server.links.at(get_next_generation(0)).is_outbound);
}

}  // namespace
}  // namespace blockrelay
