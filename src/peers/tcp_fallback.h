// Decides when a dial is also made over TCP.
#pragma once

#include "peers/peer_table.h"

namespace blockrelay {

/// Passes every call on. It repeats a dial over TCP if that address has not answered for 3 s, or if
/// no node of its scope has been reached over UDP for 1.5 s. Rationale: the first finds a peer
/// whose network blocks UDP; the second makes a node in such a network wait only once.
class TcpFallback final : public Connector {
 public:
  /// The references must outlive this object.
  TcpFallback(Connector& connector, ManagedPeerTable& peers)
      : connector_(connector), peers_(peers) {}

  /// Call before any dial.
  void advance_time(TimePoint now) { now_ = now; }
  void handle_link_up(const PeerInfo& peer);
  /// Call when a link has moved to UDP.
  void record_udp_answer(const IpAddress& ip_address);

  void dial_peer(const PeerAddress& address) override;
  void punch_hole(const AddressRecord& address, int ttl) override {
    connector_.punch_hole(address, ttl);
  }
  void send_probe(const AddressRecord& address) override { connector_.send_probe(address); }
  void close_link(LinkId link_id) override { connector_.close_link(link_id); }

 private:
  struct Dial {
    PeerAddress address;
    TimePoint first_time, last_time;
    TimePoint next_tcp_time = kDistantPast;
    unsigned attempt_count = 0;
  };

  Connector& connector_;
  ManagedPeerTable& peers_;
  TimePoint now_;
  /// The recent dials that have not led to a link.
  std::vector<Dial> dials_;
  /// For each scope, the first dial since the last UDP link of that or a wider scope.
  std::map<AddressScope, TimePoint> silence_start_times_;
};

}  // namespace blockrelay
