// The packets that one system call sends.
#pragma once

#include "base/bytes.h"
#include "transport/link_id.h"

namespace blockrelay {

/// The plaintext of one DTLS record: head followed by tail. The tail references the sender's
/// payload, which is copied only into the socket's buffer.
struct OutgoingPacket {
  LinkId link_id = 0;
  Bytes head;
  SharedBytes tail;
  /// The packet measures the uplink together with those of other links, so the driver must send it
  /// in the order of its batch instead of grouping it by destination.
  bool is_probe = false;
};

/// Fixed slots, whose buffers are reused.
class PacketBatch {
 public:
  /// Keeps one segmented message below the 65,507 B limit of a UDP payload.
  static constexpr std::size_t kCapacity = 48;

  /// Returns an empty packet.
  OutgoingPacket& add_packet(LinkId link_id) {
    OutgoingPacket& packet = slots_.at(packet_count_++);
    packet.link_id = link_id;
    packet.head.clear();
    packet.is_probe = false;
    return packet;
  }
  void clear() {
    for (OutgoingPacket& packet : get_packets()) packet.tail = {};
    packet_count_ = 0;
  }

  std::span<OutgoingPacket> get_packets() { return std::span(slots_).first(packet_count_); }
  std::size_t get_free_count() const { return kCapacity - packet_count_; }

 private:
  std::size_t packet_count_ = 0;
  std::array<OutgoingPacket, kCapacity> slots_;
};

}  // namespace blockrelay
