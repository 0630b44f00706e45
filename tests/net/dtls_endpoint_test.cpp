#include <set>

#include "crypto/cpu_features.h"
#include "tests/net/dtls_endpoint_fixture.h"

namespace blockrelay {
namespace {

TEST_F(DtlsEndpointTest, ConnectsAndCloses) {
  EndpointHost &client = start_host(1), &server = start_host(2);
  connect_hosts(client, server);
  EXPECT_TRUE(client.links.at(0).is_outbound);
  EXPECT_FALSE(server.links.at(0).is_outbound);
  client.endpoint.close_link(0);
  deliver_datagrams();
  EXPECT_TRUE(server.links.empty());
}

TEST_F(DtlsEndpointTest, ADialOfASeedDoesNotReplaceItsLink) {
  // The two servers stand for two addresses of one node.
  EndpointHost &client = start_host(1), &server = start_host(2);
  const SocketAddress second_address = start_host(3, server.key).address;
  server.dial_host(client);
  deliver_datagrams();
  const auto dial_seed = [&](const SocketAddress& address, IpProtocol protocol) {
    client.endpoint.dial_peer(now_, {address.ip_address, address.port, protocol}, kAnyNodeId);
    const bool has_sent = !queue_.empty();
    deliver_datagrams();
    now_ += 10s;
    return has_sent;
  };
  EXPECT_FALSE(dial_seed(server.address, IpProtocol::kTcp));
  // The first dial of each address reveals its node.
  EXPECT_TRUE(dial_seed(second_address, IpProtocol::kUdp));
  EXPECT_TRUE(dial_seed(server.address, IpProtocol::kUdp));
  for (const IpProtocol protocol : {IpProtocol::kUdp, IpProtocol::kTcp})
    EXPECT_FALSE(dial_seed(second_address, protocol));
  client.endpoint.close_all_links();
  deliver_datagrams();
  EXPECT_TRUE(dial_seed(second_address, IpProtocol::kUdp));
}

TEST_F(DtlsEndpointTest, RefusesWrongNodeIdAndWrongProtocol) {
  EndpointHost &server = start_host(1), &client = start_host(2);
  EndpointHost& outdated_client = start_host(3, generate_node_key(), {{}, 1, 1});
  client.endpoint.dial_peer(now_, server.address, NodeId{1});
  outdated_client.dial_host(server);
  deliver_datagrams();
  for (const auto& [address, host] : hosts_) {
    EXPECT_EQ(host->link_up_count, 0U);
    EXPECT_EQ(host->endpoint.get_failed_handshake_count(), host.get() == &server ? 2U : 1U);
  }
}

TEST_F(DtlsEndpointTest, UsesTheHighestCommonWireVersion) {
  for (const WireVersion client_version : {2, 3, 4}) {
    for (const WireVersion server_version : {2, 3, 4}) {
      EndpointHost& client = start_host(1, generate_node_key(), {.max_version = client_version});
      EndpointHost& server = start_host(2, generate_node_key(), {.max_version = server_version});
      connect_hosts(client, server);
      for (const EndpointHost* host : {&client, &server}) {
        EXPECT_EQ(host->links.at(0).wire_version, std::min(client_version, server_version));
      }
    }
  }
}

TEST_F(DtlsEndpointTest, SlowHandshakeDelaysNoLinkAndLosesNoRecord) {
  EndpointHost &host = start_host(1), &old_peer = start_host(2), &new_peer = start_host(3);
  connect_hosts(old_peer, host);
  auto& steps = host.deferred_steps.emplace();
  host.dial_host(new_peer);
  for (deliver_datagrams(); !steps.empty(); deliver_datagrams()) {
    expect_one_working_link(old_peer, host);
    send_packet(new_peer, 0, Bytes{1});
    deliver_datagrams();
    steps.front()();
    steps.pop_front();
  }
  EXPECT_EQ(host.links.size(), 2U);
  EXPECT_EQ(host.packets, std::vector(2, Bytes{1}));  // During ChangeCipherSpec and Finished.
}

TEST_F(DtlsEndpointTest, StartsNoHandshakeWhileTheExecutorIsBehind) {
  EndpointHost &server = start_host(1), &first_client = start_host(2),
               &second_client = start_host(3);
  auto& steps = server.deferred_steps.emplace();
  first_client.dial_host(server);
  deliver_datagrams();
  now_ += DtlsEndpoint::kMaxStepDelay + 1ms;
  second_client.dial_host(server);
  deliver_datagrams();
  ASSERT_EQ(steps.size(), 1);
  const auto step = steps.front();
  server.deferred_steps.reset();
  step();
  EXPECT_TRUE(run_until([&] { return server.links.size() == 2; }));
}

Bytes decrypt_copy(PacketCipher& cipher, Bytes record) {
  const ByteSpan packet = cipher.decrypt_record(record);
  return {packet.begin(), packet.end()};
}

using PacketCipherTest = testing::TestWithParam<WireVersion>;
INSTANTIATE_TEST_SUITE_P(WireVersions, PacketCipherTest, testing::Values(2, 3));

TEST_P(PacketCipherTest, EveryKernelAgreesWithOpenSslAtEveryLength) {
  const auto create_cipher = [](SimdLevel level) {
    const ScopedSimdLimit limit(level);
    const PacketCipher::Key key{{1, 2, 3}, {4, 5, 6}};
    return PacketCipher(key, key, GetParam());
  };
  TestRandom random(1);
  for (const SimdLevel level : kAllSimdLevels) {
    PacketCipher reference = create_cipher(SimdLevel::kPortable), cipher = create_cipher(level);
    for (std::size_t byte_count = 1; byte_count <= kMaxPacketBytes; ++byte_count) {
      const Bytes packet = make_random_bytes(random, byte_count);
      Bytes record = make_plaintext_record(packet, GetParam()), expected = record;
      reference.encrypt_packet(expected);
      cipher.encrypt_packet(record);
      ASSERT_EQ(record, expected);
      record[random() % record.size()] ^= 1 << random() % 8;
      ASSERT_EQ(decrypt_copy(cipher, record), Bytes());
      ASSERT_EQ(decrypt_copy(cipher, expected), packet);
    }
  }
}

TEST_P(PacketCipherTest, AcceptsEachAuthenticRecordOnceWithinItsWindow) {
  constexpr std::size_t kWindowSize = PacketCipher::kReplayWindowSize;
  const PacketCipher::Key first_key{{1}}, second_key{{2}};
  PacketCipher sender(first_key, second_key, GetParam()),
      receiver(second_key, first_key, GetParam());
  std::vector<Bytes> records;
  while (records.size() < 3 * kWindowSize) {
    sender.encrypt_packet(records.emplace_back(make_plaintext_record(Bytes(16), GetParam())));
  }
  EXPECT_EQ(records[0].size(), GetParam() == 2 ? 45U : 36U);
  const auto get_text = [](ByteSpan record) { return record.last(32).first(16); };
  EXPECT_FALSE(std::ranges::equal(get_text(records[0]), get_text(records[1]))) << "repeated nonce";
  EXPECT_TRUE(decrypt_copy(sender, records[0]).empty());
  for (std::size_t offset = 0; offset < records[0].size(); ++offset) {
    Bytes corrupt_record = records[0];
    corrupt_record[offset] ^= 1;
    EXPECT_TRUE(decrypt_copy(receiver, corrupt_record).empty());
  }
  TestRandom random(1);
  std::set<std::size_t> accepted_indexes;
  for (std::size_t end = 1; end <= records.size(); ++end) {
    const std::size_t index = random() % end;
    const bool is_in_window =
        accepted_indexes.empty() || index + kWindowSize > *accepted_indexes.rbegin();
    const bool is_expected = is_in_window && accepted_indexes.insert(index).second;
    ASSERT_EQ(decrypt_copy(receiver, records[index]).size(), is_expected ? 16U : 0U) << index;
  }
}

TEST_F(DtlsEndpointTest, RenewsKeysBeforeTheirUsageLimit) {
  EndpointHost &client = start_host(1), &server = start_host(2);
  connect_hosts(client, server);
  for (std::uint64_t index = 0; index < kTestMaxKeyUseCount; ++index) {
    ASSERT_EQ(server.links.size(), 1U);
    send_packet(server, server.links.begin()->first, Bytes{1});
    deliver_datagrams();
  }
  EXPECT_EQ(client.link_up_count, 2U);
  EXPECT_TRUE(client.links.begin()->second.is_outbound);
  client.packets.clear();
  expect_one_working_link(client, server);
}

TEST_F(DtlsEndpointTest, KeyRenewalByEitherEndKeepsTheLinksDirection) {
  for (const bool is_started_by_client : {false, true}) {
    SCOPED_TRACE(is_started_by_client ? "client" : "server");
    EndpointHost &client = start_host(1), &server = start_host(2);
    connect_hosts(client, server);
    EndpointHost& sender = is_started_by_client ? client : server;
    for (std::uint64_t index = 0; index < kTestMaxKeyUseCount / 8 * 7; ++index) {
      send_packet(sender, 0, Bytes{1});
    }
    queue_.clear();  // Only the sender counts lost packets.
    sender.endpoint.handle_timeout(now_);
    deliver_datagrams();
    ASSERT_EQ(client.link_up_count + server.link_up_count, 4U);
    expect_one_working_link(client, server);
    EXPECT_TRUE(client.links.begin()->second.is_outbound);
    EXPECT_FALSE(server.links.begin()->second.is_outbound);
  }
}

TEST_F(DtlsEndpointTest, ClosesALinkWhoseKeysCannotBeRenewed) {
  EndpointHost &client = start_host(1), &server = start_host(2);
  connect_hosts(client, server);
  for (std::uint64_t index = 0; index < kTestMaxKeyUseCount; ++index) {
    send_packet(client, 0, Bytes{1});
    if (client.endpoint.get_next_deadline() <= now_) client.endpoint.handle_timeout(now_);
  }
  EXPECT_TRUE(client.links.empty());
}

TEST_F(DtlsEndpointTest, NodesWithOneKeyStopReplacingEachOther) {
  const NodeKey key = generate_node_key();
  EndpointHost &server = start_host(1), &first = start_host(2, key);
  connect_hosts(first, server);
  for (const std::uint16_t port : {3, 2}) connect_hosts(start_host(port, key), server);
  EndpointHost& second = start_host(3, key);
  second.dial_host(server);
  deliver_datagrams();
  EXPECT_EQ(server.link_up_count, 3U);
  EXPECT_EQ(second.link_up_count, 0U);
  EXPECT_EQ(server.endpoint.get_duplicate_key_count(), 1U);
  EXPECT_EQ(second.endpoint.get_duplicate_key_count(), 1U);
  now_ += DtlsEndpoint::kLiveLinkTimeout;
  connect_hosts(second, server);
}

TEST_F(DtlsEndpointTest, ConnectsToAServerThatAnswersOnTwoDialledAddresses) {
  EndpointHost &client = start_host(1), &server = start_host(2);
  client.dial_host(server);
  client.endpoint.dial_peer(now_, {make_ipv4_address(0x7f000002), 2}, server.context.get_node_id());
  for (; !queue_.empty(); queue_.pop_front()) {
    const auto [source, destination, bytes] = queue_.front();
    (destination.port == 1 ? client : server)
        .endpoint.handle_datagram(now_, now_, {source, destination.ip_address}, bytes);
  }
  EXPECT_EQ(client.link_up_count, 1U);
  EXPECT_EQ(server.link_up_count, 1U);
  EXPECT_EQ(client.endpoint.get_pending_handshake_count(), 0U);
}

TEST_F(DtlsEndpointTest, LimitsTheHandshakeRateOfOneIpAddress) {
  EndpointHost &client = start_host(1), &server = start_host(2);
  for (int index = 0; index <= HandshakeBudget::kHostLimit.burst_count; ++index) {
    client.endpoint.close_all_links();
    client.dial_host(server);
    deliver_datagrams();
  }
  EXPECT_EQ(server.link_up_count, std::size_t{HandshakeBudget::kHostLimit.burst_count});
  EXPECT_TRUE(run_until([&] { return !server.links.empty(); }));
}

TEST(HandshakeBudget, HostsAndSubnetsHaveSeparateLimits) {
  constexpr TimePoint kNow{1h};
  HandshakeBudget budget;
  const auto count_admissions = [&](const std::string& prefix) {
    int admitted_count = 0;
    for (int index = 0; index < 250; ++index) {
      admitted_count +=
          budget.try_charge_handshake(kNow, *parse_ip_address(prefix + std::to_string(index)));
    }
    return admitted_count;
  };
  EXPECT_EQ(count_admissions("192.0.2."), HandshakeBudget::kSubnetLimit.burst_count);
  EXPECT_EQ(count_admissions("2001:db8::"), HandshakeBudget::kHostLimit.burst_count);
  EXPECT_EQ(count_admissions("2001:db8:1::"),
            HandshakeBudget::kSubnetLimit.burst_count - HandshakeBudget::kHostLimit.burst_count);
}

TEST_F(DtlsEndpointTest, LowerNodeIdStaysClientOfSimultaneousDials) {
  EndpointHost &first = start_host(1), &second = start_host(2);
  second.dial_host(first);
  connect_hosts(first, second);
  EXPECT_EQ(first.link_up_count + second.link_up_count, 2U);
  EXPECT_EQ(first.links.at(0).is_outbound,
            first.context.get_node_id() < second.context.get_node_id());
}

TEST_F(DtlsEndpointTest, ConnectsWhilePeerDialsAnOutdatedNodeId) {
  EndpointHost *lower = &start_host(1), *higher = &start_host(2);
  if (higher->context.get_node_id() < lower->context.get_node_id()) std::swap(lower, higher);
  ASSERT_TRUE(run_until([&] {
    lower->dial_host(*higher);
    higher->endpoint.dial_peer(now_, lower->address, NodeId{});
    return !lower->links.empty();
  }));
  expect_one_working_link(*lower, *higher);
}

TEST_F(DtlsEndpointTest, RestartedClientReplacesItsLinkFromAnyPort) {
  EndpointHost& server = start_host(1);
  const NodeKey key = generate_node_key();
  for (const std::uint16_t port : {2, 2, 3}) connect_hosts(start_host(port, key), server);
  EXPECT_EQ(server.link_up_count, 3U);
}

TEST_F(DtlsEndpointTest, RestartedServerIsRedialledWithoutALinkTimeout) {
  EndpointHost& client = start_host(1);
  const NodeKey key = generate_node_key();
  connect_hosts(client, start_host(2, key));
  EndpointHost& server = start_host(2, key);
  send_packet(client, 0, Bytes{1});
  ASSERT_TRUE(run_until([&] { return client.link_up_count == 2; }));
  expect_one_working_link(client, server);
}

TEST_F(DtlsEndpointTest, RecoversFromTheLossOfEachFlight) {
  constexpr int kFlightCount = 6;
  for (int lost_index = 0; lost_index < kFlightCount; ++lost_index) {
    SCOPED_TRACE("lost_index=" + std::to_string(lost_index));
    EndpointHost &client = start_host(1), &server = start_host(2);
    is_lost_ = [&, index = 0](const QueuedDatagram&) mutable { return index++ == lost_index; };
    client.dial_host(server);
    ASSERT_TRUE(run_until([&] { return client.endpoint.get_pending_handshake_count() == 0; }));
    expect_one_working_link(client, server);
  }
}

TEST_F(DtlsEndpointTest, ResumedServerConnectsWithoutRetransmission) {
  constexpr std::size_t kSequenceNumberOffset = 10;
  EndpointHost &client = start_host(1), &server = start_host(2);
  client.dial_host(server);
  // The socket of a paused server has also queued the retransmissions of abandoned dials.
  for (std::uint8_t sequence_number = 1; sequence_number <= 12; ++sequence_number) {
    queue_.emplace_back(queue_.front()).bytes[kSequenceNumberOffset] = sequence_number;
  }
  connect_hosts(client, server);
}

TEST_F(DtlsEndpointTest, LinkIgnoresDuplicateCorruptAndTruncatedRecords) {
  EndpointHost &client = start_host(1), &server = start_host(2);
  std::vector<QueuedDatagram> history;
  is_lost_ = [&](const QueuedDatagram& datagram) {
    history.push_back(datagram);
    return false;
  };
  connect_hosts(client, server);
  is_lost_ = nullptr;
  for (const QueuedDatagram& datagram : history) {
    queue_.push_back(datagram);
    for (std::size_t index = 0; index < datagram.bytes.size(); ++index) {
      queue_.emplace_back(datagram).bytes[index] ^= 1 << random_() % 8;
      queue_.emplace_back(datagram).bytes.resize(index);
    }
  }
  for (std::uint8_t content_type = 19; content_type <= 24; ++content_type) {
    for (std::uint8_t payload_bytes = 0; payload_bytes < 40; ++payload_bytes) {
      Bytes record{content_type, 0xfe, 0xfd, 0, 1, 0, 0, 0, 0, 1, 0, 0, payload_bytes};
      record.resize(record.size() + payload_bytes);
      queue_.push_back({client.address, server.address, record});
    }
  }
  deliver_datagrams();
  expect_one_working_link(client, server);
  EXPECT_EQ(client.link_up_count + server.link_up_count, 2U);
}

TEST_F(DtlsEndpointTest, UnknownSessionAlertNeedsASentRecordAndASilentPeer) {
  EndpointHost &client = start_host(1), &server = start_host(2);
  connect_hosts(client, server);
  send_packet(client, 0, Bytes{1});
  const Bytes sent_record = queue_.back().bytes;
  const auto count_handshakes_after_alert = [&](ByteSpan quoted_record, bool is_peer_silent) {
    server.context.send_datagram({client.address}, make_unknown_session_alert(quoted_record));
    if (!is_peer_silent) send_packet(server, 0, Bytes{2});
    deliver_datagrams();
    client.endpoint.handle_timeout(now_ + DtlsEndpoint::kLostSessionTimeout);
    return client.endpoint.get_pending_handshake_count();
  };
  EXPECT_EQ(count_handshakes_after_alert(Bytes(sent_record.size()), /*is_peer_silent=*/true), 0U);
  EXPECT_EQ(count_handshakes_after_alert(sent_record, /*is_peer_silent=*/false), 0U);
  EXPECT_EQ(count_handshakes_after_alert(sent_record, /*is_peer_silent=*/true), 1U);
}

TEST_F(DtlsEndpointTest, UnknownSessionAlertIsShorterThanItsCause) {
  EndpointHost &sender = start_host(1), &receiver = start_host(2);
  for (std::size_t byte_count = 1; byte_count < 40; ++byte_count) {
    Bytes record(byte_count, static_cast<std::uint8_t>(DtlsContentType::kPacket));
    receiver.endpoint.handle_datagram(now_, now_, {sender.address}, record);
    ASSERT_EQ(queue_.size(), byte_count > kShortRecordHeaderBytes + kRecordTagBytes);
    for (const QueuedDatagram& reply : queue_) EXPECT_LT(reply.bytes.size(), byte_count);
    queue_.clear();
  }
}

TEST_F(DtlsEndpointTest, FirstClientHelloCausesNoStateAndASmallerReply) {
  EndpointHost &client = start_host(1), &server = start_host(2);
  client.dial_host(server);
  server.endpoint.handle_datagram(now_, now_, {client.address}, queue_.front().bytes);
  ASSERT_EQ(queue_.size(), 2U);
  EXPECT_LT(queue_.back().bytes.size(), queue_.front().bytes.size());
  EXPECT_EQ(server.endpoint.get_pending_handshake_count(), 0U);
}

TEST_F(DtlsEndpointTest, PendingHandshakesOfOneIpAddressAreBoundedAndExpire) {
  EndpointHost& server = start_host(1);
  const NodeKey key = generate_node_key();
  constexpr std::size_t kMaxCookieReplyBytes = 100;
  is_lost_ = [&](const QueuedDatagram& datagram) {
    return datagram.source == server.address && datagram.bytes.size() > kMaxCookieReplyBytes;
  };
  for (std::uint16_t port = 2; port < 150; ++port) start_host(port, key).dial_host(server);
  deliver_datagrams();
  EXPECT_EQ(server.endpoint.get_pending_handshake_count(),
            DtlsEndpoint::kMaxInboundHandshakeCount / 2);
  server.endpoint.handle_timeout(now_ + DtlsEndpoint::kHandshakeTimeout);
  EXPECT_EQ(server.endpoint.get_pending_handshake_count(), 0U);
  EXPECT_EQ(server.endpoint.get_next_deadline(), kNoDeadline);
}

}  // namespace
}  // namespace blockrelay
