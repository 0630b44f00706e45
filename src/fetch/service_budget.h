// The CPU time and disk reads that the fetch server spends on each peer and each subnet.
#pragma once

#include <map>

#include "base/token_bucket.h"
#include "transport/link_id.h"

namespace blockrelay {

/// Work is measured in bytes read or hashed. The transport shares the uplink fairly, so only work
/// beyond the bytes sent counts: a small or cancelled request for a large chunk is what it limits.
/// A subnet's debt outlasts its links.
class ServiceBudget {
 public:
  void add_peer(TimePoint now, LinkId link_id, std::uint64_t network_group);
  void remove_peer(LinkId link_id);

  bool may_work(TimePoint now, LinkId link_id) const;
  void charge_work(TimePoint now, LinkId link_id, std::size_t byte_count);
  void refund_work(LinkId link_id, std::size_t sent_bytes);

  /// Identifies whom a running read counts against, also after its link has closed.
  struct ReadOwner {
    LinkId link_id = 0;
    std::uint64_t network_group = 0;
  };
  /// Returns nothing if the peer, its subnet or the node has too many running reads.
  std::optional<ReadOwner> start_read(LinkId link_id);
  void finish_read(TimePoint now, const ReadOwner& owner, std::size_t work_bytes);
  /// Serving links in ascending order of this key gives subnets, and then their peers, equal turns.
  std::pair<std::uint64_t, std::uint64_t> get_service_order(LinkId link_id) const;

 private:
  struct Account {
    TokenBucket bucket;
    std::size_t running_read_count = 0;
    std::uint64_t last_read_number = 0;
  };
  struct PeerAccount : Account {
    std::uint64_t network_group = 0;
  };
  struct GroupAccount : Account {
    std::size_t link_count = 0;
  };

  LinkMap<PeerAccount> peers_;
  std::map<std::uint64_t, GroupAccount> groups_;
  std::size_t running_read_count_ = 0;
  std::uint64_t started_read_count_ = 0;
};

}  // namespace blockrelay
