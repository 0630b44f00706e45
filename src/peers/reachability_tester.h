// Finds out whether other nodes can dial this one.
#pragma once

#include "peers/contact_log.h"
#include "peers/walk_router.h"

namespace blockrelay {

/// Sends walks whose last node sends a probe of one byte to this node's observed address. A node
/// that gets several replies and no probe tells its peers, which then neither pass on nor dial its
/// address. Rationale: where most nodes are behind a NAT, such addresses would fill every book, and
/// a dial that reaches a Linux NAT prevents a hole punch between the two nodes for 30 s.
class ReachabilityTester {
 public:
  /// The references must outlive this object.
  ReachabilityTester(const PeerManagerConfig& config, ManagedPeerTable& peers, WalkRouter& walks,
                     Transport& transport, ContactLog& connector);

  /// observer, which this node has dialled, reports that the dial came from local_address.
  void add_observation(TimePoint now, const AddressRecord& observer,
                       const AddressRecord& local_address);
  Reachability get_reachability() const;

  /// Call for each link, after the node's kAdvertisement.
  void handle_link_up(TimePoint now, const ManagedPeer& peer);
  void handle_walk(TimePoint now, ManagedPeer& sender, const PeerMessage& message);
  void handle_reply(TimePoint now, const ManagedPeer& sender, const PeerMessage& message);
  /// A probe from a recent contact shows nothing, since any NAT would admit it.
  void handle_probe(const IpAddress& ip_address, std::uint16_t port);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return deadline_; }

 private:
  void finish_test(TimePoint now);
  void send_verdict(const ManagedPeer& peer);

  ManagedPeerTable& peers_;
  WalkRouter& walks_;
  Transport& transport_;
  ContactLog& connector_;
  /// An operator's advertised address is not tested.
  const bool is_enabled_;
  /// Each is a group and the address that it has reported. The oldest is first.
  std::vector<std::pair<std::uint64_t, AddressRecord>> observations_;
  /// The time of each group's latest observation.
  std::map<std::uint64_t, TimePoint> flow_times_;
  TimePoint shared_port_time_ = kDistantPast;
  bool has_varying_port_ = false;
  std::optional<bool> is_reachable_;
  bool is_testing_ = false;
  bool has_received_probe_ = false, has_received_void_probe_ = false;
  /// A stranger has connected since the end of the last test, which outweighs any reply.
  bool has_been_dialled_ = false;
  std::size_t reply_count_ = 0;
  Duration test_interval_;
  TokenBucket probe_budget_;
  TimePoint deadline_ = kNoDeadline;
};

}  // namespace blockrelay
