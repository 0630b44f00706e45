#include "net/record_stream.h"

#include <gtest/gtest.h>

#include "net/udp_socket.h"
#include "tests/support/random.h"

namespace blockrelay {
namespace {

TEST(RecordStream, AFullSocketLosesOnlyWholeDatagrams) {
  int descriptors[2];
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, descriptors), 0);
  std::optional<RecordStream> sender(std::in_place, UniqueDescriptor(descriptors[0]));
  RecordStream receiver{UniqueDescriptor(descriptors[1])};
  TestRandom random(1);
  std::vector<Bytes> expected_datagrams, datagrams;
  for (int index = 0; index < 4'000; ++index) {
    const Bytes datagram = make_random_bytes(random, 1 + random() % kMaxUdpPayloadBytes);
    if (index % 100 == 0) sender->flush_datagrams();
    const MutableByteSpan buffer = sender->allocate_datagram(datagram.size());
    if (buffer.empty()) continue;
    std::ranges::copy(datagram, buffer.begin());
    expected_datagrams.push_back(datagram);
  }
  EXPECT_LT(expected_datagrams.size(), 4'000);
  while (receiver.receive_datagrams([&](auto batch) {
    for (const ByteSpan datagram : batch) datagrams.emplace_back(datagram.begin(), datagram.end());
  })) {
    if (sender) sender->flush_datagrams();
    if (sender && !sender->has_queued_bytes()) sender.reset();
  }
  EXPECT_EQ(datagrams, expected_datagrams);
}

}  // namespace
}  // namespace blockrelay
