#include "net/handshake_queue.h"

#include <algorithm>

#include "net/dtls_record.h"

namespace blockrelay {
namespace {

enum FlightClass : std::uint8_t { kFirstClientHello, kStatelessReply, kOtherFlight };
/// By FlightClass. The last has room for the longest flight.
constexpr std::array<std::size_t, 3> kMaxFlightLengths{1, 1, 4};
/// Of each class. Bounds the memory to about 1 MB.
constexpr std::size_t kMaxWaitingAddressCount = 256;
constexpr std::size_t kUdpHeaderBytes = 28;
/// At a usual upload limit, this burst lets every flight leave at once.
constexpr Duration kMaxHandshakeBurst = 20ms;

FlightClass classify_datagram(ByteSpan datagram) {
  // The low byte of message_seq, which the ClientHello with a cookie has incremented.
  constexpr std::size_t kMessageNumberOffset = 18;
  if (is_unknown_session_alert(datagram)) return kStatelessReply;
  const auto record = take_dtls_record(datagram);
  if (!record) return kOtherFlight;
  if (record->handshake_type == DtlsHandshakeType::kHelloVerifyRequest) return kStatelessReply;
  return record->client_random && record->bytes[kMessageNumberOffset] == 0 ? kFirstClientHello
                                                                           : kOtherFlight;
}

}  // namespace

void HandshakeQueue::add_datagram(const NetworkPath& path, ByteSpan datagram) {
  const FlightClass flight_class = classify_datagram(datagram);
  std::deque<Flight>& queue = queues_[flight_class];
  auto flight = std::ranges::find(queue, path, &Flight::path);
  if (flight == queue.end()) {
    if (queue.size() == kMaxWaitingAddressCount) return;
    flight = queue.insert(flight, {path});
  }
  std::vector<Bytes>& datagrams = flight->datagrams;
  if (datagrams.size() == kMaxFlightLengths[flight_class]) datagrams.erase(datagrams.begin());
  datagrams.emplace_back(datagram.begin(), datagram.end());
}

std::size_t HandshakeQueue::send_due_datagrams(TimePoint now, const DatagramSender& send_datagram) {
  std::size_t sent_bytes = 0;
  while (get_next_deadline() <= now) {
    std::deque<Flight>& queue = queues_[next_queue_index_++ % queues_.size()];
    if (queue.empty()) continue;
    const Flight flight = std::move(queue.front());
    queue.pop_front();
    for (const Bytes& datagram : flight.datagrams) {
      send_datagram(flight.path, datagram);
      const std::size_t wire_bytes = datagram.size() + kUdpHeaderBytes;
      budget_.take_tokens(now, from_seconds(wire_bytes / rate_));
      sent_bytes += wire_bytes;
    }
  }
  return sent_bytes;
}

TimePoint HandshakeQueue::get_next_deadline() const {
  if (std::ranges::all_of(queues_, &std::deque<Flight>::empty)) return kNoDeadline;
  return budget_.get_full_time() - kMaxHandshakeBurst;
}

}  // namespace blockrelay
