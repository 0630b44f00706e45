// DTLS record headers, their framing on TCP, transport packets and PCP responses.
#include "fuzz/fuzz_target.h"
#include "fuzz/socket_pair.h"
#include "net/dtls_record.h"
#include "net/pcp_message.h"
#include "net/record_stream.h"
#include "tests/support/packets.h"
#include "tests/transport_support/test_endpoint.h"
#include "transport/packet_format.h"

namespace blockrelay {
namespace {

void check_dtls_input(ByteSpan input) {
  for (ByteSpan remainder = input; !remainder.empty();) {
    const auto record = take_dtls_record(remainder);
    if (!record) throw InputError("the DTLS record is malformed");
    check_property(record->bytes.data() + record->bytes.size() == remainder.data(),
                   "a record ends where the remainder starts");
    if (!record->is_encrypted) continue;
    const Bytes alert = make_unknown_session_alert(record->bytes);
    check_property(is_unknown_session_alert(alert) && alert.size() < record->bytes.size(),
                   "an unknown session alert is shorter than its cause");
  }
}

std::vector<Bytes> make_dtls_seeds() {
  constexpr std::uint8_t kHeaderBytes = 13, kPayloadBytes = 50;
  Bytes client_hello{22, 0xfe, 0xfd, 0, 0, 0, 0, 0, 0, 0, 0, 0, kPayloadBytes, 1};
  Bytes application_data{23, 0xfe, 0xfd, 0, 1, 0, 0, 0, 0, 0, 0, 0, kPayloadBytes};
  client_hello.resize(kHeaderBytes + kPayloadBytes);
  application_data.resize(kHeaderBytes + kPayloadBytes);
  Bytes short_record{static_cast<std::uint8_t>(DtlsContentType::kPacket)};
  short_record.resize(kPayloadBytes);
  return {client_hello, application_data, short_record};
}

/// The first byte selects the size of the parts in which the stream arrives.
void check_tcp_stream_input(ByteSpan input) {
  WireReader reader(input);
  const std::size_t part_bytes = 1 + 16 * reader.read_integer<std::uint8_t>("part_bytes");
  const ByteSpan stream_bytes = reader.get_remainder();
  int descriptors[2];
  check_errno(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors), "socketpair");
  RecordStream stream{UniqueDescriptor(descriptors[0])};
  const UniqueDescriptor sender(descriptors[1]);
  Bytes output;
  const auto handle_datagrams = [&](std::span<const MutableByteSpan> datagrams) {
    for (const ByteSpan datagram : datagrams) {
      WireWriter(output).write_integer(static_cast<std::uint16_t>(datagram.size()));
      WireWriter(output).write_bytes(datagram);
    }
  };
  while (!reader.is_empty()) {
    const ByteSpan part =
        reader.read_bytes("part", std::min(part_bytes, reader.get_remainder().size()));
    check_errno(send(sender.get(), part.data(), part.size(), 0), "send");
    if (!stream.receive_datagrams(handle_datagrams)) throw InputError("a length is invalid");
  }
  check_equal_bytes(output, stream_bytes.first(output.size()), "the datagrams are the sent ones");
  WireReader rest(stream_bytes.subspan(output.size()));
  if (rest.is_empty()) return;
  rest.read_bytes("datagram", rest.read_integer<std::uint16_t>("length"));
  check_property(false, "every complete datagram is passed on");
}

std::vector<Bytes> make_tcp_stream_seeds() {
  return {{0, 1, 0, 7, 3, 0, 1, 2, 3}, {9, 2, 0, 1, 2, 1, 0, 3}};
}

void check_pcp_input(ByteSpan input) {
  const PcpMessage request{.nonce = {1}, .protocol = 17, .internal_port = 7};
  const std::optional<PcpMessage> response = parse_pcp_response(request, input);
  if (!response) throw InputError("the datagram does not answer the request");
  check_property(response->nonce == request.nonce && input.size() >= sizeof(PcpMessage),
                 "a response is complete and has the request's nonce");
}

std::vector<Bytes> make_pcp_seeds() {
  const PcpMessage response{
      .opcode = kPcpMapOpcode | kPcpResponseBit, .nonce = {1}, .protocol = 17, .internal_port = 7};
  return {copy_bytes(std::bit_cast<std::array<std::uint8_t, sizeof response>>(response))};
}

Bytes reserialize_packet(ByteSpan input) {
  Bytes packet;
  WireReader reader(input);
  WireWriter writer(packet);
  const PacketHeader header = read_packet_header(reader);
  write_packet_header(writer, header);
  if (header.has_ack) write_acknowledgement(writer, read_acknowledgement(reader));
  if (header.has_grant) write_grant(writer, read_grant(reader));
  while (!reader.is_empty()) {
    const FrameHeader frame = read_frame_header(reader);
    const std::size_t frame_end = packet.size() + get_frame_bytes(frame);
    write_frame_header(writer, frame);
    writer.write_bytes(reader.read_bytes("payload", frame.payload_bytes));
    check_property(packet.size() == frame_end, "get_frame_bytes is the serialized size");
  }
  return packet;
}

/// Packet n has a frame of type n, and acknowledges the packets up to n.
std::vector<Bytes> make_packet_seeds() {
  constexpr std::uint8_t kPacketCount = 4;
  std::vector<Bytes> packets(kPacketCount);
  for (std::uint8_t number = 0; number < kPacketCount; ++number) {
    WireWriter writer(packets[number]);
    write_packet_header(writer, {number, AckPolicy{number}, true, /*has_grant=*/number % 2 == 0});
    write_acknowledgement(
        writer, {(number + 1) * 20ms, {PacketRange{0, number + 1U}}, {PacketArrival{number, 1ms}}});
    if (number % 2 == 0) write_grant(writer, 1e6);
    write_frame_header(
        writer, {FrameType{number}, sizeof(std::uint64_t), 0, is_fragment_type(FrameType{number})});
    writer.write_integer<std::uint64_t>(0);
  }
  return packets;
}

/// A transport with a backlog receives each payload as a packet, `code` milliseconds after the
/// last.
void check_transport_input(ByteSpan input) {
  TestEndpoint endpoint;
  Transport& transport = *endpoint.transport;
  TimePoint now{1h};
  transport.add_link(now, 0);
  endpoint.target_links.set(0);
  for (const auto& [code, payload] : parse_operations(input)) {
    transport.send_message(0, static_cast<Channel>(code % 2), share_bytes(Bytes(3'000)));
    endpoint.unsent_data_count = 20;
    for (OutgoingPacket& packet : poll_packets(now, transport)) {
      check_property(packet.head.size() + packet.tail.bytes.size() <= kMaxPacketBytes,
                     "packet_bytes <= kMaxPacketBytes");
    }
    check_property(transport.get_uplink_rate() > 0, "uplink_rate > 0");
    now += code * 1ms;
    transport.handle_packets(now, now, 0, make_run(payload));
  }
}

std::vector<Bytes> make_transport_seeds() {
  std::vector<FuzzOperation> operations;
  for (const Bytes& packet : make_packet_seeds()) operations.push_back({20, packet});
  return {serialize_operations(operations)};
}

}  // namespace

std::vector<FuzzTarget> get_packet_targets() {
  return {{"dtls_record", check_dtls_input, make_dtls_seeds},
          {"tcp_stream", check_tcp_stream_input, make_tcp_stream_seeds},
          {"pcp_response", check_pcp_input, make_pcp_seeds},
          {"transport_packet", check_round_trip<reserialize_packet>, make_packet_seeds},
          {"transport_sequence", check_transport_input, make_transport_seeds}};
}

}  // namespace blockrelay
