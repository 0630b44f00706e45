// Drives a Transport one packet at a time.
#pragma once

#include "base/wire.h"
#include "transport/transport.h"

namespace blockrelay {

/// Returns all packets that are due. Each has its whole plaintext in its head.
inline std::vector<OutgoingPacket> poll_packets(TimePoint now, Transport& transport) {
  thread_local PacketBatch batch;
  std::vector<OutgoingPacket> packets;
  for (bool has_more = true; has_more;) {
    batch.clear();
    has_more = transport.fill_batch(now, batch);
    for (OutgoingPacket& packet : batch.get_packets()) {
      WireWriter(packet.head).write_bytes(packet.tail.bytes);
      packet.tail = {};
      packets.push_back(packet);
    }
  }
  return packets;
}

/// Returns a run of one packet or datagram.
inline std::array<ByteSpan, 1> make_run(ByteSpan bytes) { return {bytes}; }

}  // namespace blockrelay
