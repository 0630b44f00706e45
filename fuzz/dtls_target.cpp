// Forged, replayed and altered datagrams, against a DTLS endpoint in memory that has one link.
#include <algorithm>

#include "fuzz/fuzz_target.h"
#include "tests/support/records.h"

namespace blockrelay {
namespace {

// An operation's code has these flags. Its other bits select a datagram that the peer has sent.
/// The source is not the peer's address.
constexpr std::uint8_t kOtherSourceFlag = 1;
/// The datagram is the selected one XOR the payload, instead of the payload.
constexpr std::uint8_t kReplayFlag = 2;
constexpr unsigned kDatagramIndexShift = 2;

struct DtlsHost final : LinkListener {
  DtlsHost(const NodeKey& key, std::uint16_t port)
      : address{make_ipv4_address(0x7f000001), port},
        context(key, ProtocolOffer{}, [this](const NetworkPath&, ByteSpan datagram) {
          sent_datagrams.push_back(copy_bytes(datagram));
          sent_bytes += datagram.size();
        }) {}

  void handle_link_up(LinkId, const PeerInfo&) override { ++link_event_count; }
  void handle_link_down(LinkId) override { ++link_event_count; }
  void handle_packets(TimePoint, LinkId, std::span<const ByteSpan> packets) override {
    for (const ByteSpan packet : packets) received_text += to_text(packet);
  }

  /// Returns false if every sent datagram has been delivered already.
  bool deliver_datagram(DtlsHost& receiver) {
    if (delivered_count == sent_datagrams.size()) return false;
    receiver.endpoint.handle_datagram(receiver.now, receiver.now, {address},
                                      sent_datagrams[delivered_count++]);
    return true;
  }

  TimePoint now{1h};
  SocketAddress address;
  std::vector<Bytes> sent_datagrams;
  std::size_t sent_bytes = 0;
  std::size_t delivered_count = 0;
  std::size_t link_event_count = 0;
  std::string received_text;
  DtlsContext context;
  Logger logger;
  DtlsEndpoint endpoint{context, *this, logger, [this](const auto& run, const auto& complete) {
                          run();
                          complete(now);
                        }};
};

/// Returns whether the datagram starts with a well-formed record.
bool run_dtls_operation(DtlsHost& target, const DtlsHost& peer, const FuzzOperation& operation) {
  const auto& [code, payload] = operation;
  Bytes datagram = payload;
  if (code & kReplayFlag) {
    datagram = peer.sent_datagrams[(code >> kDatagramIndexShift) % peer.sent_datagrams.size()];
    for (std::size_t offset = 0; offset < std::min(datagram.size(), payload.size()); ++offset) {
      datagram[offset] ^= payload[offset];
    }
  }
  SocketAddress source = peer.address;
  if (code & kOtherSourceFlag) ++source.port;
  const std::size_t previous_sent_bytes = target.sent_bytes;
  target.endpoint.handle_datagram(target.now, target.now, {source}, datagram);
  check_property(
      source == peer.address || target.sent_bytes - previous_sent_bytes <= datagram.size(),
      "the reply to an unvalidated address is no larger than its cause");
  ByteSpan remainder = datagram;
  return take_dtls_record(remainder).has_value();
}

void check_dtls_sequence_input(ByteSpan input) {
  static const NodeKey target_key = generate_node_key(), peer_key = generate_node_key();
  DtlsHost target(target_key, 1), peer(peer_key, 2);
  const auto send_text = [&](std::string_view text) {
    send_packet(peer, 0, to_byte_span(text));
    peer.deliver_datagram(target);
  };
  peer.endpoint.dial_peer(peer.now, target.address, target.context.get_node_id());
  while (peer.deliver_datagram(target) || target.deliver_datagram(peer)) continue;
  send_text("first,");

  bool is_well_formed = true;
  for (const FuzzOperation& operation : parse_operations(input)) {
    is_well_formed &= run_dtls_operation(target, peer, operation);
  }
  // The first timeout may start a handshake, because of an unknown-session alert.
  for (int index = 0; index < 2; ++index) {
    target.endpoint.handle_timeout(target.now += DtlsEndpoint::kHandshakeTimeout);
  }
  send_text("second");
  check_property(target.link_event_count == 1,
                 "unauthenticated input neither adds nor ends a link");
  check_property(target.received_text == "first,second", "exactly the authentic packets arrive");
  check_property(target.endpoint.get_pending_handshake_count() == 0, "every handshake expires");
  if (!is_well_formed) throw InputError("a DTLS record is malformed");
}

/// Each seed replays one of the peer's datagrams from both addresses.
std::vector<Bytes> make_dtls_sequence_seeds() {
  constexpr unsigned kDatagramCount = 8;
  const Bytes mask(100);
  std::vector<Bytes> seeds;
  for (unsigned index = 0; index < kDatagramCount; ++index) {
    const std::uint8_t code = index << kDatagramIndexShift | kReplayFlag;
    const std::uint8_t other_source_code = code | kOtherSourceFlag;
    seeds.push_back(serialize_operations({{code, mask}, {other_source_code, mask}}));
  }
  return seeds;
}

}  // namespace

std::vector<FuzzTarget> get_dtls_targets() {
  return {{"dtls_sequence", check_dtls_sequence_input, make_dtls_sequence_seeds,
           /*test_input_count=*/100}};
}

}  // namespace blockrelay
