// A transport with a listener that generates datagrams and records what happens to them.
#pragma once

#include "transport/transport.h"

namespace blockrelay {

class TestEndpoint final : public TransportListener {
 public:
  struct DatagramEvent {
    TimePoint send_time;
    /// When the datagram was received or reported as lost.
    TimePoint time;
  };

  explicit TestEndpoint(const TransportConfig& config = {});

  void handle_message(TimePoint now, LinkId link_id, ByteSpan message) override;
  void handle_datagrams(TimePoint now, LinkId link_id,
                        std::span<const ByteSpan> datagrams) override;
  void handle_datagram_loss(TimePoint now, LinkId link_id, std::uint64_t tag) override;
  std::size_t poll_datagrams(TimePoint now, DatagramClass datagram_class,
                             const LinkSet& writable_links,
                             std::span<OutgoingDatagram> run) override;

  std::unique_ptr<Transport> transport;
  /// Runs go to these links in turn. Data datagrams have the maximum size, urgent ones 108 B.
  LinkSet target_links;
  /// The data runs to these links have OutgoingDatagram::is_share_exempt.
  LinkSet share_exempt_links;
  std::size_t unsent_data_count = 0;
  std::size_t unsent_urgent_count = 0;
  /// The target links that some request for data datagrams did not offer.
  LinkSet omitted_links;

  std::vector<Bytes> received_messages;
  std::vector<DatagramEvent> received_datagrams;
  std::vector<DatagramEvent> lost_datagrams;

 private:
  LinkId previous_link_id_ = 0;
};

}  // namespace blockrelay
