// The time to encrypt and decrypt one packet: with libssl in wire version 1, and with exported keys
// in version 2.
#include <benchmark/benchmark.h>

#include "net/dtls_endpoint.h"

namespace blockrelay {
namespace {

struct RecordHost final : LinkListener {
  explicit RecordHost(int wire_version)
      : context(generate_node_key(), {.max_wire_version = wire_version},
                [this](const NetworkPath&, ByteSpan datagram) {
                  output.insert(output.end(), datagram.begin(), datagram.end());
                }) {}

  void handle_link_up(LinkId, const PeerInfo&) override {}
  void handle_link_down(LinkId) override {}
  void handle_packet(TimePoint, LinkId, ByteSpan) override { ++packet_count; }
  void deliver_output(RecordHost& receiver) {
    receiver.endpoint.handle_datagram({}, {}, {}, output);
    output.clear();
  }

  Bytes output;
  std::int64_t packet_count = 0;
  DtlsContext context;
  Logger logger;
  DtlsEndpoint endpoint{context, *this, logger, [](const auto& run, const auto& complete) {
                          run();
                          complete({});
                        }};
};

void measure_record_protection(benchmark::State& state) {
  RecordHost client(state.range(0)), server(state.range(0));
  client.endpoint.dial_peer({}, {}, server.context.get_node_id());
  while (!client.output.empty()) {
    client.deliver_output(server);
    server.deliver_output(client);
  }
  const Bytes packet(state.range(1));
  for ([[maybe_unused]] auto iteration : state) {
    client.endpoint.send_packet(0, packet);
    client.deliver_output(server);
  }
  if (server.packet_count != state.iterations()) state.SkipWithError("packets were lost");
}
BENCHMARK(measure_record_protection)
    ->ArgNames({"version", "bytes"})
    ->ArgsProduct({{1, 2}, {40, kMaxPacketBytes}});

}  // namespace
}  // namespace blockrelay
