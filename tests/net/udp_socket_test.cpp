#include "net/udp_socket.h"

#include <gtest/gtest.h>
#include <poll.h>

#include <climits>

#include "tests/support/random.h"

namespace blockrelay {
namespace {

/// The number of messages until sendmmsg fails with EAGAIN, which it never does on loopback.
unsigned free_message_count = UINT_MAX;

}  // namespace

// NOLINTBEGIN: the linker's --wrap option defines these names.
extern "C" int __real_sendmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags);
extern "C" int __wrap_sendmmsg(int descriptor, mmsghdr* messages, unsigned count, int flags) {
  errno = EAGAIN;
  if (free_message_count == 0) return -1;
  const int sent_count =
      __real_sendmmsg(descriptor, messages, std::min(count, free_message_count), flags);
  free_message_count -= std::max(sent_count, 0);
  return sent_count;
}
// NOLINTEND

namespace {

class UdpSocketTest : public testing::Test {
 protected:
  BatchedUdpSocket create_socket() {
    return BatchedUdpSocket({make_ipv4_address(0x7f000001)}, logger_);
  }

  std::vector<Bytes> receive_datagrams(BatchedUdpSocket& receiver, std::size_t datagram_count) {
    std::vector<Bytes> datagrams;
    pollfd request{receiver.get_descriptor(), POLLIN};
    while (datagrams.size() < datagram_count && poll(&request, 1, /*timeout=*/60'000) == 1) {
      receiver.receive_datagrams([&](TimePoint arrival_time, const NetworkPath& path,
                                     std::span<const MutableByteSpan> run) {
        EXPECT_GE(arrival_time, start_time_);
        EXPECT_LE(arrival_time, std::chrono::steady_clock::now());
        EXPECT_EQ(path.remote_address, sender_.get_local_address());
        for (const ByteSpan bytes : run) datagrams.emplace_back(bytes.begin(), bytes.end());
      });
    }
    return datagrams;
  }

  const TimePoint start_time_ = std::chrono::steady_clock::now();
  Logger logger_;
  BatchedUdpSocket sender_ = create_socket();
  std::array<BatchedUdpSocket, 2> receivers_{create_socket(), create_socket()};
};

TEST_F(UdpSocketTest, SegmentationPreservesBoundariesAndOrder) {
  TestRandom random(1);
  for (int round_index = 0; round_index < 30; ++round_index) {
    std::array<std::vector<Bytes>, 2> expected;
    for (int datagram_index = 0; datagram_index < 60; ++datagram_index) {
      const bool is_uniform = round_index == 0;
      const std::size_t index = is_uniform ? 0 : random() % 2;
      const std::size_t byte_count =
          is_uniform || random() % 3 != 0 ? kMaxUdpPayloadBytes : 1 + random() % 3 * 500;
      sender_.queue_datagram({receivers_[index].get_local_address()},
                             expected[index].emplace_back(make_random_bytes(random, byte_count)));
    }
    sender_.flush_datagrams();
    for (const std::size_t index : {0, 1}) {
      ASSERT_EQ(receive_datagrams(receivers_[index], expected[index].size()), expected[index]);
    }
  }
}

TEST_F(UdpSocketTest, SendErrorLosesOnlyItsDatagram) {
  const SocketAddress address = receivers_[0].get_local_address();
  sender_.queue_datagram({{address.ip_address, /*port=*/0}}, Bytes{1});
  sender_.queue_datagram({address}, Bytes{2});
  sender_.flush_datagrams();
  EXPECT_EQ(sender_.get_send_error_count(), 1U);
  EXPECT_EQ(receive_datagrams(receivers_[0], 1), std::vector<Bytes>{Bytes{2}});
}

TEST_F(UdpSocketTest, FullSendBufferDelaysDatagramsWithoutLoss) {
  const std::vector<Bytes> expected{{1}, {2, 2}, {3, 3}, {4, 4, 4}, {5}};
  free_message_count = 1;
  for (const Bytes& datagram : expected) {
    sender_.queue_datagram({receivers_[0].get_local_address()}, datagram);
    if (datagram[0] % 2 == 0) sender_.flush_datagrams();
  }
  EXPECT_TRUE(sender_.is_blocked());
  free_message_count = UINT_MAX;
  sender_.flush_datagrams();
  EXPECT_FALSE(sender_.is_blocked());
  ASSERT_EQ(sender_.get_send_error_count(), 0U);
  EXPECT_EQ(receive_datagrams(receivers_[0], expected.size()), expected);
}

TEST_F(UdpSocketTest, SendsDatagramsSeparatelyIfSegmentationFails) {
  // Segmentation then fails with EINVAL, as it does on an interface with a small MTU.
  const int is_checksum_disabled = 1;
  ASSERT_EQ(setsockopt(sender_.get_descriptor(), SOL_SOCKET, SO_NO_CHECK, &is_checksum_disabled,
                       sizeof is_checksum_disabled),
            0);
  const std::vector<Bytes> expected{{1, 1}, {2, 2}, {3}};
  for (const Bytes& datagram : expected) {
    sender_.queue_datagram({receivers_[0].get_local_address()}, datagram);
  }
  sender_.flush_datagrams();
  ASSERT_EQ(sender_.get_send_error_count(), 0U);
  EXPECT_EQ(receive_datagrams(receivers_[0], expected.size()), expected);
}

TEST_F(UdpSocketTest, CountsReceiveBufferOverflow) {
  const NetworkPath path{receivers_[0].get_local_address()};
  EXPECT_EQ(receivers_[0].get_drop_count(), 0U);
  for (int index = 0; index < 10'000; ++index)
    sender_.queue_datagram(path, Bytes(kMaxUdpPayloadBytes));
  EXPECT_GT(receivers_[0].get_drop_count(), 0U);
}

}  // namespace
}  // namespace blockrelay
