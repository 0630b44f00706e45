// A transport and a connector that only record what a PeerManager asks of them.
#pragma once

#include <map>

#include "fetch/reply_payload.h"
#include "peers/peer_manager.h"
#include "peers/peer_message.h"
#include "propagation/message_type.h"
#include "tests/support/stub_transport.h"

namespace blockrelay {

/// The first four bytes hold index.
inline NodeId make_test_node_id(std::uint32_t index) {
  NodeId node_id;
  node_id.fill(0xab);
  std::memcpy(node_id.data(), &index, sizeof(index));
  return node_id;
}

/// Returns a correct server's answer to an audit. A null block gives a refusal.
inline SharedBytes make_audit_reply(const FetchRequest& request, const BlockPtr& block) {
  if (!block) return serialize_fetch_message(FetchRefusal{request.request_id});
  const Bytes payload =
      build_chunk_payload(request, get_block_chunk(block, request.chunk_index)).take_part();
  return serialize_fetch_message(FetchReplyPart{request.request_id, payload, true});
}

struct FakePeerDriver final : StubTransport, Connector {
  void dial_peer(const PeerAddress& address) override { dials.push_back(address); }
  void dial_tcp_peer(const PeerAddress&) override { ++tcp_dial_count; }
  void punch_hole(const AddressRecord& address, int ttl) override {
    punches.emplace_back(address, ttl);
  }
  void send_probe(const AddressRecord& address) override { probes.push_back(address); }
  void send_message(LinkId link_id, Channel, SharedBytes message) override {
    if (get_message_group(message.bytes[0]) == MessageGroup::kPeers) {
      messages.emplace_back(link_id, parse_peer_message(message.bytes));
    } else if (const FetchMessage parsed = parse_fetch_message(message.bytes);
               const auto* request = std::get_if<FetchRequest>(&parsed)) {
      audit_requests.emplace_back(link_id, *request);
    }
  }
  const LinkStatistics& get_link_statistics(LinkId link_id) const override {
    return statistics.at(link_id);
  }

  void set_link_provisional(LinkId link_id, bool is_provisional) override {
    provisional_links.set(link_id, is_provisional);
  }
  void close_link(LinkId) override {}

  std::vector<PeerAddress> dials;
  LinkSet provisional_links;
  std::size_t tcp_dial_count = 0;
  std::vector<AddressRecord> probes;
  std::vector<std::pair<AddressRecord, int>> punches;
  std::vector<std::pair<LinkId, PeerMessage>> messages;
  std::vector<std::pair<LinkId, FetchRequest>> audit_requests;
  std::map<LinkId, LinkStatistics> statistics;
};

}  // namespace blockrelay
