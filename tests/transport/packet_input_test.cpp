#include <gtest/gtest.h>

#include <set>

#include "tests/support/packets.h"
#include "tests/support/random.h"
#include "tests/transport_support/test_endpoint.h"
#include "transport/ack_tracker.h"
#include "transport/message_channel.h"

namespace blockrelay {
namespace {

constexpr TimePoint kStartTime{1h};

Bytes make_fragment_packet(std::uint64_t packet_number, const FrameHeader& header) {
  Bytes packet;
  WireWriter writer(packet);
  write_packet_header(writer, {packet_number, AckPolicy::kDelayed});
  write_frame_header(writer, header);
  packet.resize(packet.size() + header.payload_bytes);
  return packet;
}

/// Returns the message of the first InputError that the packets cause on a new link.
std::string get_input_error(const std::vector<Bytes>& packets,
                            WireVersion wire_version = kMaxWireVersion) {
  TestEndpoint endpoint;
  endpoint.transport->add_link(kStartTime, 0, /*subnet_id=*/0, wire_version);
  try {
    for (const Bytes& packet : packets)
      endpoint.transport->handle_packets(kStartTime, kStartTime, 0, make_run(packet));
  } catch (const InputError& error) {
    return error.what();
  }
  return "";
}

TEST(PacketInput, NamesTheInvalidField) {
  EXPECT_TRUE(get_input_error({Bytes{}}).starts_with("packet_flags"));
  EXPECT_TRUE(get_input_error({Bytes{16, 0}}).starts_with("packet_flags"));
  EXPECT_TRUE(get_input_error({Bytes{8, 0}}).starts_with("grant"));
  EXPECT_TRUE(get_input_error({Bytes{8, 0, 1}}, /*wire_version=*/2).starts_with("wire_version"));
  EXPECT_TRUE(get_input_error({Bytes{2, 0, 0x0a, 0}}).starts_with("frame_payload"));
  const Bytes unsent_packet_ack{4, 0, 0, 1, 1, 1, 0};
  EXPECT_TRUE(get_input_error({unsent_packet_ack}).starts_with("ack_end_number"));
}

TEST(PacketInput, BoundsReassembly) {
  const std::uint64_t window = get_fragment_window(Channel::kBulk);
  EXPECT_EQ(get_input_error({make_fragment_packet(0, {FrameType::kBulkFragment, 1, window - 1})}),
            "");
  EXPECT_TRUE(get_input_error({make_fragment_packet(0, {FrameType::kBulkFragment, 1, window})})
                  .starts_with("sequence_number"));
  std::vector<Bytes> packets;
  for (std::uint64_t number = 0; number <= kMaxMessageBytes / kMaxDatagramBytes; ++number) {
    packets.push_back(
        make_fragment_packet(number, {FrameType::kBulkFragment, kMaxDatagramBytes, number}));
  }
  EXPECT_TRUE(get_input_error(packets).starts_with("message_bytes"));
}

/// Moves packets, some of them altered, and replaces the link after an error as the engine would.
int move_mutated_packets(TestRandom& random, TimePoint now, Transport& source,
                         Transport& destination) {
  int error_count = 0;
  for (OutgoingPacket& packet : poll_packets(now, source)) {
    // The rest of a large packet is mostly payload, which the transport does not parse.
    const std::size_t mutable_bytes =
        packet.head.size() > kMaxDatagramBytes ? 16 : packet.head.size();
    if (random() % 50 == 0) packet.head[random() % mutable_bytes] = random();
    try {
      destination.handle_packets(now, now, packet.link_id, make_run(packet.head));
    } catch (const InputError&) {
      ++error_count;
      for (Transport* transport : {&source, &destination}) {
        transport->remove_link(packet.link_id);
        transport->add_link(now, packet.link_id);
      }
    }
  }
  EXPECT_TRUE(source.get_next_deadline() > now);
  return error_count;
}

TEST(PacketInput, SurvivesMutatedPackets) {
  int error_count = 0;
  for (const std::uint64_t seed : get_test_seeds(20)) {
    SCOPED_TRACE(describe_seed(seed));
    TestRandom random(seed);
    TestEndpoint endpoints[2]{TestEndpoint(), TestEndpoint()};
    for (TestEndpoint& endpoint : endpoints) {
      for (LinkId link_id = 0; link_id < 4; ++link_id)
        endpoint.transport->add_link(kStartTime, link_id);
      endpoint.target_links = ~LinkSet();
    }
    for (TimePoint now = kStartTime; now < kStartTime + 10s; now += 1us * (random() % 20'000)) {
      const std::size_t index = random() % 2;
      TestEndpoint& source = endpoints[index];
      source.unsent_data_count = random() % 10;
      source.unsent_urgent_count = random() % 20;
      source.transport->send_message(random() % 4, static_cast<Channel>(random() % 2),
                                     share_bytes(Bytes(random() % 3'000)));
      error_count +=
          move_mutated_packets(random, now, *source.transport, *endpoints[1 - index].transport);
      ASSERT_GT(source.transport->get_uplink_rate(), 0);
    }
  }
  EXPECT_GT(error_count, 0);
}

TEST(AckTracker, AgreesWithASetOfPacketNumbers) {
  for (const std::uint64_t seed : get_test_seeds(12)) {
    SCOPED_TRACE(describe_seed(seed));
    TestRandom random(seed);
    AckTracker tracker(kStartTime);
    std::set<std::uint64_t> numbers;
    for (std::uint64_t index = 0; index < 3'000; ++index) {
      const std::uint64_t number = index + random() % (1 << seed % 13);
      const bool is_expected =
          (numbers.empty() || number + kReceiveWindowPackets > *numbers.rbegin()) &&
          numbers.insert(number).second;
      ASSERT_EQ(tracker.add_packet(kStartTime, {number, AckPolicy::kDelayed}, 10ms), is_expected);
      if (random() % 100 != 0) continue;
      Bytes bytes;
      ASSERT_TRUE(tracker.write_ack(kStartTime + 24h, kMaxDatagramBytes, bytes));
      WireReader reader(bytes);
      const Acknowledgement ack = read_acknowledgement(reader);
      for (const auto& [begin, end] : ack.ranges) {
        ASSERT_EQ(std::distance(numbers.lower_bound(begin), numbers.lower_bound(end)), end - begin);
      }
      for (const auto& arrival : ack.arrivals) ASSERT_TRUE(numbers.contains(arrival.packet_number));
    }
  }
}

}  // namespace
}  // namespace blockrelay
