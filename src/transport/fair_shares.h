// Divides the uplink and the network thread's time among subnets, and each share among its links.
#pragma once

#include "base/token_bucket.h"
#include "transport/transport.h"

namespace blockrelay {

/// A link's share is 1 / (subnet count * links in its subnet). Four budgets follow from it:
/// - Uplink time, for all packets but bulk messages. A link that has exhausted it sends only when
///   no other link can, so unused shares are divided in the same proportions. The exception is
///   OutgoingDatagram::is_share_exempt.
/// - The same for bulk messages. Rationale: a catch-up always exhausts its budget, and other nodes
///   wait for the symbols that the peer relays.
/// - Priority: a part of the first. Beyond it the link is demoted: its control messages, urgent
///   datagrams and acknowledgements wait like bulk messages. Rationale: a peer can provoke all
///   three.
/// - Input cost. It binds only while the node's total input exceeds its limit.
/// Complexity: O(1) per packet, and O(n log n) to add or remove one of n links.
class FairShares {
 public:
  enum class OutputClass { kPriority, kRegular, kBulk };

  void add_link(TimePoint now, LinkId link_id, std::uint64_t subnet_id);
  void remove_link(LinkId link_id);

  /// Charges a packet that occupies the uplink for transmission_time.
  void charge_output(TimePoint now, LinkId link_id, Duration transmission_time,
                     OutputClass output_class);
  /// Removes the links whose budgets have refilled from the three sets below.
  void refill_budgets(TimePoint now);
  const LinkSet& get_exhausted_links() const { return exhausted_links_; }
  const LinkSet& get_bulk_exhausted_links() const { return bulk_exhausted_links_; }
  const LinkSet& get_demoted_links() const { return demoted_links_; }

  /// Returns false if the link's next packet must be discarded unread.
  bool admit_input(TimePoint now, LinkId link_id);
  /// The unit of cost is the processing of one short message.
  void charge_input(LinkId link_id, std::size_t cost);

 private:
  struct Account {
    std::uint64_t subnet_id = 0;
    double share = 1;
    TokenBucket output_bucket;
    TokenBucket bulk_bucket;
    TokenBucket priority_bucket;
    std::size_t input_cost = 0;
  };

  void update_shares();
  void update_link_sets(TimePoint now, LinkId link_id);

  LinkMap<Account> accounts_;
  LinkSet exhausted_links_;
  LinkSet bulk_exhausted_links_;
  LinkSet demoted_links_;
  TimePoint input_period_end_ = kDistantPast;
  std::size_t total_input_cost_ = 0;
};

}  // namespace blockrelay
