// A transport and a connector that only record what a PeerManager asks of them.
#pragma once

#include <map>

#include "peers/peer_manager.h"
#include "peers/peer_message.h"

namespace blockrelay {

/// The first four bytes hold index.
inline NodeId make_test_node_id(std::uint32_t index) {
  NodeId node_id;
  node_id.fill(0xab);
  std::memcpy(node_id.data(), &index, sizeof(index));
  return node_id;
}

struct FakePeerDriver final : Transport, Connector {
  void dial_peer(const PeerAddress& address) override { dials.push_back(address); }
  void send_message(LinkId link_id, Channel, SharedBytes message) override {
    messages.emplace_back(link_id, parse_peer_message(message.bytes));
  }
  const LinkStatistics& get_link_statistics(LinkId link_id) const override {
    return statistics.at(link_id);
  }

  void close_link(LinkId) override {}
  void set_listener(TransportListener&) override {}
  void add_link(TimePoint, LinkId) override {}
  void remove_link(LinkId) override {}
  std::size_t get_queued_bytes(LinkId, Channel) const override { return 0; }
  std::size_t get_unsent_bytes(LinkId, Channel) const override { return 0; }
  double get_uplink_rate() const override { return 0; }
  void handle_packet(TimePoint, TimePoint, LinkId, ByteSpan) override {}
  bool poll_packet(TimePoint, OutgoingPacket&) override { return false; }
  TimePoint get_next_deadline() const override { return kNoDeadline; }

  std::vector<PeerAddress> dials;
  std::vector<std::pair<LinkId, PeerMessage>> messages;
  std::map<LinkId, LinkStatistics> statistics;
};

}  // namespace blockrelay
