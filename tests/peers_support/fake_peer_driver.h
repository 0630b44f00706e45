// A transport and a connector that only record what a PeerManager asks of them.
#pragma once

#include <map>

#include "peers/peer_manager.h"
#include "peers/peer_message.h"
#include "tests/support/stub_transport.h"

namespace blockrelay {

/// The first four bytes hold index.
inline NodeId make_test_node_id(std::uint32_t index) {
  NodeId node_id;
  node_id.fill(0xab);
  std::memcpy(node_id.data(), &index, sizeof(index));
  return node_id;
}

struct FakePeerDriver final : StubTransport, Connector {
  void dial_peer(const PeerAddress& address) override { dials.push_back(address); }
  void send_message(LinkId link_id, Channel, SharedBytes message) override {
    messages.emplace_back(link_id, parse_peer_message(message.bytes));
  }
  const LinkStatistics& get_link_statistics(LinkId link_id) const override {
    return statistics.at(link_id);
  }

  void close_link(LinkId) override {}

  std::vector<PeerAddress> dials;
  std::vector<std::pair<LinkId, PeerMessage>> messages;
  std::map<LinkId, LinkStatistics> statistics;
};

}  // namespace blockrelay
