// Sends packets through a DtlsEndpoint without a socket.
#pragma once

#include "net/dtls_endpoint.h"

namespace blockrelay {

/// Returns the input of encrypt_packet.
inline Bytes make_plaintext_record(ByteSpan packet, WireVersion wire_version) {
  const std::size_t header_bytes = get_record_header_bytes(wire_version);
  Bytes record(header_bytes + packet.size() + kRecordTagBytes);
  std::copy_n(packet.data(), packet.size(), &record[header_bytes]);
  return record;
}

/// host has the members endpoint and context.
void send_packet(auto& host, LinkId link_id, ByteSpan packet) {
  if (!host.endpoint.is_link_open(link_id)) return;
  Bytes record = make_plaintext_record(packet, host.endpoint.get_wire_version(link_id));
  host.endpoint.encrypt_packet(link_id, record);
  host.context.send_datagram(host.endpoint.get_path(link_id), record);
}

}  // namespace blockrelay
