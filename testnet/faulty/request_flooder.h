// The reliable messages of the fault flood.
#pragma once

#include <map>
#include <set>

#include "block/header.h"
#include "sync/sync_messages.h"
#include "transport/transport.h"

namespace blockrelay::testnet {

/// Repeats every kind of request on every link, within the limits whose violation causes a ban.
class RequestFlooder {
 public:
  void remove_link(LinkId link_id) { links_.erase(link_id); }
  /// Later requests name this block.
  void set_target_block(const SignedHeader& header);

  /// Call for each message of the node's own engine. Returns false if it is withheld, because
  /// together with the flood it would exceed a limit.
  bool filter_sent_message(LinkId link_id, ByteSpan message);
  /// Returns false for a reply to the flood, which the node's engine does not expect.
  bool filter_received_message(LinkId link_id, ByteSpan message);

  /// Returns the requests that are due.
  std::vector<std::pair<LinkId, SharedBytes>> poll_requests(TimePoint now,
                                                            const Transport& transport);
  /// Call while the node is not flooding. Returns the engine's withheld messages, cancels the
  /// flood's fetch requests, and renews the log subscriptions that the flood has replaced. Without
  /// them, the node would remain faulty.
  std::vector<std::pair<LinkId, SharedBytes>> poll_engine_messages();
  TimePoint get_next_deadline() const { return deadline_; }

 private:
  struct Link {
    /// The peer has sent a synchronisation message, so it accepts requests.
    bool is_established = false;
    bool has_engine_header_request = false;
    bool has_flood_header_request = false;
    std::set<std::uint64_t> outstanding_fetch_ids;
    std::optional<GetHeadersMessage> withheld_header_request;
    /// The engine's subscription, with the cursor that it has reached.
    SubscribeLogMessage subscription;
    /// The ID of the flood's subscription that replaced it, or 0.
    std::uint64_t replacement_id = 0;
    /// No entry of the engine's subscription is in transit any more.
    bool is_replacement_confirmed = false;
    /// The entries that the engine has received, less the credit that it has returned.
    std::size_t used_credit = 0;
    /// What the peer's credit lacks against the engine's. A renewed subscription makes it negative.
    std::ptrdiff_t withheld_credit = 0;
  };

  static void record_log_entries(Link& link, const LogEntriesMessage& message);
  std::vector<SharedBytes> make_requests(Link& link);

  std::map<LinkId, Link> links_;
  BlockId block_id_{};
  std::size_t transaction_count_ = 1;
  std::uint64_t request_count_ = 0;
  TimePoint deadline_{};
};

}  // namespace blockrelay::testnet
