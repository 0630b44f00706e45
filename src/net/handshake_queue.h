// Keeps the datagrams that are not the transport's packets within a rate.
#pragma once

#include <deque>
#include <functional>

#include "base/token_bucket.h"
#include "net/socket_address.h"

namespace blockrelay {

/// Three classes take turns: first ClientHellos, stateless replies, and all other flights. Within a
/// class, the addresses take turns. Rationale: neither dials of stopped nodes nor forged datagrams
/// may delay a handshake that is making progress.
/// An address keeps only its latest datagrams, because OpenSSL repeats a whole flight.
class HandshakeQueue {
 public:
  using DatagramSender = std::function<void(const NetworkPath& path, ByteSpan datagram)>;

  /// rate is in bytes per second.
  explicit HandshakeQueue(double rate) : rate_(rate) {}

  void add_datagram(const NetworkPath& path, ByteSpan datagram);
  /// Returns the bytes that it has sent, with their IP and UDP headers.
  std::size_t send_due_datagrams(TimePoint now, const DatagramSender& send_datagram);
  TimePoint get_next_deadline() const;

 private:
  struct Flight {
    NetworkPath path;
    std::vector<Bytes> datagrams;
  };

  double rate_;
  TokenBucket budget_;
  std::array<std::deque<Flight>, 3> queues_;
  std::size_t next_queue_index_ = 0;
};

}  // namespace blockrelay
