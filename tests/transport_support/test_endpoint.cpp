#include "tests/transport_support/test_endpoint.h"

#include "base/wire.h"

namespace blockrelay {

TestEndpoint::TestEndpoint(const TransportConfig& config)
    : transport(create_paced_transport(config)) {
  transport->set_listener(*this);
}

void TestEndpoint::handle_message(TimePoint, LinkId, ByteSpan message) {
  received_messages.emplace_back(message.begin(), message.end());
}

void TestEndpoint::handle_datagram(TimePoint now, LinkId, ByteSpan datagram) {
  const Duration send_time(WireReader(datagram).read_integer<std::uint64_t>("send_time"));
  received_datagrams.push_back({TimePoint(send_time), now});
}

void TestEndpoint::handle_datagram_loss(TimePoint now, LinkId, std::uint64_t tag) {
  lost_datagrams.push_back({TimePoint(Duration(tag)), now});
}

bool TestEndpoint::poll_datagram(TimePoint now, DatagramClass datagram_class,
                                 const LinkSet& writable_links, OutgoingDatagram& datagram) {
  static constexpr std::array<std::uint8_t, kMaxDatagramBytes - sizeof(datagram.tag)> kTail{};
  const bool is_data = datagram_class == DatagramClass::kData;
  std::size_t& unsent_count = is_data ? unsent_data_count : unsent_urgent_count;
  const LinkSet links = target_links & writable_links;
  if (unsent_count == 0 || links.none()) return false;
  --unsent_count;
  datagram.link_id = previous_link_id_ = links.find_next_index(previous_link_id_);
  datagram.tag = now.time_since_epoch().count();
  WireWriter(datagram.head).write_integer(datagram.tag);
  datagram.tail.bytes = ByteSpan(kTail).first(is_data ? kTail.size() : 100);
  return true;
}

}  // namespace blockrelay
