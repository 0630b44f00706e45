// The receiving side of acknowledgements: which packets have arrived, and when to report them.
#pragma once

#include "transport/packet_format.h"

namespace blockrelay {

/// Returns the longest delay of the acknowledgement of an AckPolicy::kDelayed packet.
Duration get_max_ack_delay(Duration min_rtt);
/// The same for a packet that opens or fills a gap in the packet numbers.
Duration get_gap_ack_delay(Duration min_rtt);

class AckTracker {
 public:
  /// Timestamps count from before now, because packets can wait in the socket while the handshake
  /// is processed. Equal arrival times would make the peer's uplink appear infinitely fast.
  explicit AckTracker(TimePoint now) : start_time_(now - 1s) {}

  /// Returns false, and records nothing, for a duplicate or a packet below the receive window.
  [[nodiscard]] bool add_packet(TimePoint arrival_time, const PacketHeader& header,
                                Duration min_rtt);
  /// Appends an acknowledgement to output, unless none exists or it would exceed max_bytes.
  [[nodiscard]] bool write_ack(TimePoint now, std::size_t max_bytes, Bytes& output);
  /// Returns the largest received packet number plus 1.
  std::uint64_t get_end_number() const { return ranges_.empty() ? 0 : ranges_.back().end; }
  /// Returns kNoDeadline unless the peer is waiting for an acknowledgement.
  TimePoint get_ack_deadline() const { return ack_deadline_; }

 private:
  struct UnreportedPacket {
    std::uint64_t packet_number;
    TimePoint arrival_time;
  };

  bool insert_packet_number(std::uint64_t packet_number);
  Acknowledgement build_ack(TimePoint now) const;

  TimePoint start_time_;
  TimePoint ack_deadline_ = kNoDeadline;
  /// Ascending and not adjacent.
  std::vector<PacketRange> ranges_;
  /// In order of arrival; at most kReceiveWindowPackets.
  std::vector<UnreportedPacket> unreported_packets_;
};

}  // namespace blockrelay
