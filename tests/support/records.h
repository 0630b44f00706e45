// Sends packets through a DtlsEndpoint without a socket.
#pragma once

#include "net/dtls_endpoint.h"

namespace blockrelay {

/// Returns the input of encrypt_packet.
inline Bytes make_plaintext_record(ByteSpan packet) {
  Bytes record(packet.size() + PacketCipher::kOverheadBytes);
  std::copy_n(packet.data(), packet.size(), &record[PacketCipher::kHeaderBytes]);
  return record;
}

/// host has the members endpoint and context.
void send_packet(auto& host, LinkId link_id, ByteSpan packet) {
  if (!host.endpoint.is_link_open(link_id)) return;
  Bytes record = make_plaintext_record(packet);
  host.endpoint.encrypt_packet(link_id, record);
  host.context.send_datagram(host.endpoint.get_path(link_id), record);
}

}  // namespace blockrelay
