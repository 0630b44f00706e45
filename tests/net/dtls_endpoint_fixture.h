// Real DTLS endpoints on a network in memory.
#pragma once

#include <gtest/gtest.h>

#include <deque>
#include <thread>

#include "net/udp_socket.h"
#include "tests/support/random.h"
#include "tests/support/records.h"

namespace blockrelay {

constexpr std::uint64_t kTestMaxKeyUseCount = 8'192;

struct QueuedDatagram {
  SocketAddress source, destination;
  Bytes bytes;
};

struct EndpointHost final : LinkListener {
  EndpointHost(const SocketAddress& address, const NodeKey& key, const ProtocolOffer& offer,
               std::deque<QueuedDatagram>& queue, const TimePoint& now)
      : now(now),
        address(address),
        key(key),
        context(key, offer, [address, &queue](const NetworkPath& path, ByteSpan datagram) {
          EXPECT_LE(datagram.size(), kMaxUdpPayloadBytes);
          queue.push_back({address, path.remote_address, {datagram.begin(), datagram.end()}});
        }) {}

  void execute_step(const std::function<void()>& run,
                    const std::function<void(TimePoint)>& complete) {
    const auto step = [this, run, complete] {
      run();
      complete(now);
    };
    if (!deferred_steps) return step();
    deferred_steps->push_back(step);
  }
  void dial_host(const EndpointHost& peer) {
    endpoint.dial_peer(now, peer.address, peer.context.get_node_id());
  }
  void handle_link_up(LinkId link_id, const PeerInfo& peer) override {
    EXPECT_TRUE(links.emplace(link_id, peer).second);
    ++link_up_count;
  }
  void handle_link_down(LinkId link_id) override { EXPECT_EQ(links.erase(link_id), 1U); }
  void handle_packets(TimePoint, LinkId, std::span<const ByteSpan> run) override {
    for (const ByteSpan packet : run) packets.emplace_back(packet.begin(), packet.end());
  }

  const TimePoint& now;
  SocketAddress address;
  NodeKey key;
  DtlsContext context;
  Logger logger;
  DtlsEndpoint endpoint{context, *this, logger, std::bind_front(&EndpointHost::execute_step, this),
                        kTestMaxKeyUseCount};
  std::map<LinkId, PeerInfo> links;
  std::size_t link_up_count = 0;
  std::vector<Bytes> packets;
  /// If present, receives the handshake steps instead of running them.
  std::optional<std::deque<std::function<void()>>> deferred_steps;
};

/// Connects endpoints through a queue in memory.
class DtlsEndpointTest : public testing::Test {
 protected:
  /// Replaces any host that has the same port.
  EndpointHost& start_host(std::uint16_t port, NodeKey key = generate_node_key(),
                           const ProtocolOffer& offer = {}) {
    const SocketAddress address{make_ipv4_address(0x7f000001), port};
    return *(hosts_[address] = std::make_unique<EndpointHost>(address, key, offer, queue_, now_));
  }

  void deliver_datagrams() {
    for (; !queue_.empty(); queue_.pop_front()) {
      const QueuedDatagram datagram = queue_.front();
      if (!hosts_.contains(datagram.destination) || (is_lost_ && is_lost_(datagram))) continue;
      hosts_[datagram.destination]->endpoint.handle_datagram(now_, now_, {datagram.source},
                                                             datagram.bytes);
    }
  }

  bool run_until(const std::function<bool()>& is_complete) {
    for (const TimePoint deadline = now_ + 60s; now_ < deadline; now_ += 2ms) {
      if (is_complete()) return true;
      for (auto& [address, host] : hosts_) host->endpoint.handle_timeout(now_);
      deliver_datagrams();
      std::this_thread::sleep_for(2ms);  // OpenSSL's retransmission timer reads the real clock.
    }
    return false;
  }

  void connect_hosts(EndpointHost& client, EndpointHost& server) {
    client.dial_host(server);
    deliver_datagrams();
    expect_one_working_link(client, server);
  }

  void expect_one_working_link(EndpointHost& first, EndpointHost& second) {
    for (const auto& [sender, receiver] : {std::pair{&first, &second}, {&second, &first}}) {
      ASSERT_EQ(sender->links.size(), 1U);
      const auto [link_id, peer] = *sender->links.begin();
      EXPECT_EQ(peer.node_id, receiver->context.get_node_id());
      const Bytes packet = make_random_bytes(random_, kMaxPacketBytes);
      send_packet(*sender, link_id, packet);
      deliver_datagrams();
      EXPECT_EQ(std::exchange(receiver->packets, {}), std::vector<Bytes>{packet});
    }
  }

  /// Only run_until advances it, so a slow host cannot make a handshake expire.
  TimePoint now_{1h};
  TestRandom random_{1};
  std::deque<QueuedDatagram> queue_;
  std::map<SocketAddress, std::unique_ptr<EndpointHost>> hosts_;
  std::function<bool(const QueuedDatagram&)> is_lost_;
};

}  // namespace blockrelay
