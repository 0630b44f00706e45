// The base of the transports that tests replace.
#pragma once

#include "transport/transport.h"

namespace blockrelay {

/// Queues and sends nothing. A subclass implements at least get_link_statistics.
class StubTransport : public Transport {
 public:
  void set_listener(TransportListener&) override {}
  void add_link(TimePoint, LinkId, std::uint64_t, WireVersion) override {}
  void remove_link(LinkId) override {}
  void send_message(LinkId, Channel, SharedBytes) override {}
  std::size_t get_queued_bytes(LinkId, Channel) const override { return 0; }
  std::size_t get_unsent_bytes(LinkId, Channel) const override { return 0; }
  double get_uplink_rate() const override { return 0; }
  const HostLoad& get_host_load() const override { return host_load_; }
  void add_scheduling_delay(TimePoint now, Duration delay) override {
    host_load_.add_scheduling_delay(now, delay);
  }
  void handle_packets(TimePoint, TimePoint, LinkId, std::span<const ByteSpan>) override {}
  bool fill_batch(TimePoint, PacketBatch&) override { return false; }
  TimePoint get_next_deadline() const override { return kNoDeadline; }

 private:
  HostLoad host_load_;
};

}  // namespace blockrelay
