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

void TestEndpoint::handle_datagrams(TimePoint now, LinkId, std::span<const ByteSpan> datagrams) {
  for (const ByteSpan datagram : datagrams) {
    const Duration send_time(WireReader(datagram).read_integer<std::uint64_t>("send_time"));
    received_datagrams.push_back({TimePoint(send_time), now});
  }
}

void TestEndpoint::handle_datagram_loss(TimePoint now, LinkId, std::uint64_t tag) {
  lost_datagrams.push_back({TimePoint(Duration(tag)), now});
}

std::size_t TestEndpoint::poll_datagrams(TimePoint now, DatagramClass datagram_class,
                                         const LinkSet& writable_links,
                                         std::span<OutgoingDatagram> run) {
  static constexpr std::array<std::uint8_t, kMaxDatagramBytes - sizeof(std::uint64_t)> kTail{};
  const bool is_data = is_data_class(datagram_class);
  std::size_t& unsent_count = is_data ? unsent_data_count : unsent_urgent_count;
  const LinkSet links = target_links & writable_links;
  if (is_data) omitted_links |= target_links & ~writable_links;
  if (unsent_count == 0 || links.none() || datagram_class == DatagramClass::kTrailing) return 0;
  run = run.first(std::min(run.size(), unsent_count));
  unsent_count -= run.size();
  previous_link_id_ = links.find_next_index(previous_link_id_);
  for (OutgoingDatagram& datagram : run) {
    datagram.link_id = previous_link_id_;
    datagram.tag = now.time_since_epoch().count();
    WireWriter(datagram.head).write_integer(datagram.tag);
    datagram.tail.bytes = ByteSpan(kTail).first(is_data ? kTail.size() : 100);
  }
  run.front().is_share_exempt = is_data && share_exempt_links[previous_link_id_];
  return run.size();
}

}  // namespace blockrelay
