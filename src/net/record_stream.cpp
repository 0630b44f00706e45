#include "net/record_stream.h"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include "base/wire.h"
#include "net/udp_socket.h"

namespace blockrelay {
namespace {

constexpr std::size_t kLengthPrefixBytes = sizeof(std::uint16_t);
constexpr std::size_t kStreamReadBytes = 64 << 10;
/// Keeps the backlog out of the kernel, whose buffer would grow to several seconds of data.
constexpr int kMaxUnsentKernelBytes = 32 << 10;

}  // namespace

RecordStream::RecordStream(UniqueDescriptor socket) : socket_(std::move(socket)) {
  try_set_socket_option(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  try_set_socket_option(socket_, IPPROTO_TCP, TCP_NOTSENT_LOWAT, kMaxUnsentKernelBytes);
}

MutableByteSpan RecordStream::allocate_datagram(std::size_t byte_count,
                                                std::size_t max_queued_bytes) {
  if (output_.size() > max_queued_bytes) return {};
  output_.resize(output_.size() + kLengthPrefixBytes + byte_count);
  const MutableByteSpan frame = MutableByteSpan(output_).last(kLengthPrefixBytes + byte_count);
  frame[0] = byte_count & 0xff;
  frame[1] = byte_count >> 8;
  return frame.subspan(kLengthPrefixBytes);
}

void RecordStream::flush_datagrams() {
  if (output_.empty()) return;
  const ssize_t sent_bytes = send(socket_.get(), output_.data(), output_.size(), MSG_NOSIGNAL);
  if (sent_bytes > 0) output_.erase(output_.begin(), output_.begin() + sent_bytes);
}

std::optional<std::size_t> RecordStream::receive_datagrams(
    const DatagramHandler& handle_datagrams) {
  std::array<std::uint8_t, kStreamReadBytes> buffer;
  std::uint8_t* const begin = std::ranges::copy(partial_input_, buffer.data()).out;
  const ssize_t read_bytes = recv(socket_.get(), begin, buffer.size() - partial_input_.size(), 0);
  if (read_bytes < 0 && errno == EAGAIN) return 0;
  if (read_bytes <= 0) return std::nullopt;
  MutableByteSpan input(buffer.data(), begin + read_bytes);
  std::vector<MutableByteSpan> datagrams;
  while (input.size() >= kLengthPrefixBytes) {
    const std::size_t length = WireReader(input).read_integer<std::uint16_t>("datagram_bytes");
    if (length == 0 || length > kMaxUdpPayloadBytes) return std::nullopt;
    if (input.size() < kLengthPrefixBytes + length) break;
    datagrams.push_back(input.subspan(kLengthPrefixBytes, length));
    input = input.subspan(kLengthPrefixBytes + length);
  }
  partial_input_.assign(input.begin(), input.end());
  if (!datagrams.empty()) handle_datagrams(datagrams);
  return read_bytes;
}

UniqueDescriptor connect_tcp_socket(const IpAddress& local_ip_address,
                                    const SocketAddress& remote_address) {
  UniqueDescriptor socket = bind_socket("listen", {local_ip_address}, SOCK_STREAM | SOCK_NONBLOCK);
  sockaddr_storage destination;
  const socklen_t address_bytes = to_native_address(
      remote_address, is_ipv4_address(local_ip_address) ? AF_INET : AF_INET6, destination);
  const int result =
      connect(socket.get(), reinterpret_cast<sockaddr*>(&destination), address_bytes);
  if (result < 0 && errno != EINPROGRESS) check_errno(result, "cannot connect");
  return socket;
}

}  // namespace blockrelay
