// The base of the transports that tests replace.
#pragma once

#include "transport/transport.h"

namespace blockrelay {

/// Queues and sends nothing. A subclass implements at least get_link_statistics.
class StubTransport : public Transport {
 public:
  void set_listener(TransportListener&) override {}
  void add_link(TimePoint, LinkId, std::uint64_t) override {}
  void remove_link(LinkId) override {}
  void send_message(LinkId, Channel, SharedBytes) override {}
  std::size_t get_queued_bytes(LinkId, Channel) const override { return 0; }
  std::size_t get_unsent_bytes(LinkId, Channel) const override { return 0; }
  double get_uplink_rate() const override { return 0; }
  void handle_packet(TimePoint, TimePoint, LinkId, ByteSpan) override {}
  bool poll_packet(TimePoint, OutgoingPacket&) override { return false; }
  TimePoint get_next_deadline() const override { return kNoDeadline; }
};

}  // namespace blockrelay
