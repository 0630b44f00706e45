// The CPU time to send, receive and acknowledge one packet.
#include <benchmark/benchmark.h>

#include "tests/transport_support/test_endpoint.h"

namespace blockrelay {
namespace {

/// Copies only the heads, because the receiver ignores the contents of the tails.
std::size_t move_packets(TimePoint now, TestEndpoint& source, TestEndpoint& destination) {
  static PacketBatch batch;
  static std::array<std::uint8_t, kMaxPacketBytes> buffer{};
  std::size_t packet_count = 0;
  for (bool has_more = true; has_more; batch.clear()) {
    has_more = source.transport->fill_batch(now, batch);
    for (const OutgoingPacket& packet : batch.get_packets()) {
      std::ranges::copy(packet.head, buffer.begin());
      const ByteSpan bytes = ByteSpan(buffer).first(packet.head.size() + packet.tail.bytes.size());
      destination.transport->handle_packets(now, now, packet.link_id, {&bytes, 1});
      ++packet_count;
    }
  }
  return packet_count;
}

void transfer_datagrams(benchmark::State& state) {
  TestEndpoint sender({.max_upload_rate = 12.5e6});
  TestEndpoint receiver;
  TimePoint now{1h};
  for (std::int64_t link_id = 0; link_id < state.range(0); ++link_id) {
    sender.transport->add_link(now, link_id);
    receiver.transport->add_link(now, link_id);
    sender.target_links.set(link_id);
  }
  sender.unsent_data_count = SIZE_MAX;
  double packet_count = 0;
  for ([[maybe_unused]] const auto iteration : state) {
    now += 1ms;
    packet_count += move_packets(now, sender, receiver);
    move_packets(now, receiver, sender);
    receiver.received_datagrams.clear();
  }
  state.counters["time_per_packet"] =
      benchmark::Counter(packet_count, benchmark::Counter::kIsRate | benchmark::Counter::kInvert);
}
BENCHMARK(transfer_datagrams)->ArgName("link_count")->Arg(10)->Arg(100);

}  // namespace
}  // namespace blockrelay
