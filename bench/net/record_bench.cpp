// The time to encrypt and decrypt one packet.
#include <benchmark/benchmark.h>

#include "tests/support/records.h"

namespace blockrelay {
namespace {

struct RecordHost final : LinkListener {
  RecordHost()
      : context(generate_node_key(), ProtocolOffer{},
                [this](const NetworkPath&, ByteSpan datagram) {
                  output.insert(output.end(), datagram.begin(), datagram.end());
                }) {}

  void handle_link_up(LinkId, const PeerInfo&) override {}
  void handle_link_down(LinkId) override {}
  void handle_packets(TimePoint, LinkId, std::span<const ByteSpan>) override { ++packet_count; }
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
  RecordHost client, server;
  client.endpoint.dial_peer({}, {}, server.context.get_node_id());
  while (!client.output.empty()) {
    client.deliver_output(server);
    server.deliver_output(client);
  }
  const Bytes packet(state.range(0));
  for ([[maybe_unused]] auto iteration : state) {
    send_packet(client, 0, packet);
    client.deliver_output(server);
  }
  if (server.packet_count != state.iterations()) state.SkipWithError("packets were lost");
}
BENCHMARK(measure_record_protection)->ArgName("bytes")->Arg(40)->Arg(kMaxPacketBytes);

}  // namespace
}  // namespace blockrelay
