// Gathers the evidence for a header's admission at the expense of the peer that offers it.
#pragma once

#include "base/action_queue.h"
#include "index/block_index.h"
#include "sync/header_offer.h"
#include "sync/peer_work_queue.h"

namespace blockrelay {

/// Returns each offer from poll_action with its signature checked and, on request, the entries of
/// its block and its parent. The work runs on a worker, in the order of each link's offers, and
/// the offers of a removed link are dropped.
/// An announcement that needs only its signature is checked at once if its peer's budget allows.
/// Rationale: that happens once per block, and takes less time than a round trip to a worker.
class HeaderChecker : public ActionQueue<HeaderOffer> {
 public:
  /// Twice the blocks of one producer that a correct peer streams at a time, in about 200 kB.
  static constexpr std::size_t kMaxOfferCountPerLink = 128;

  HeaderChecker(const BlockIndex& index, PeerWorkQueue& work_queue)
      : index_(index), work_queue_(work_queue) {}

  /// Returns false if the link has too many waiting offers. The readers of the logs bound their own
  /// offers, so those are always accepted.
  [[nodiscard]] bool check_offer(TimePoint now, const HeaderOffer& offer, bool requires_lookup);
  void remove_peer(LinkId link_id) { links_.erase(link_id); }
  void retry_failed_checks(TimePoint now);

 private:
  struct Check {
    HeaderOffer offer;
    bool requires_lookup = false;
  };

  struct Link {
    /// Includes the running checks, which come first.
    std::vector<Check> checks;
    bool is_running = false;
  };

  void start_checks(TimePoint now, LinkId link_id, Link& link);

  const BlockIndex& index_;
  PeerWorkQueue& work_queue_;
  std::map<LinkId, Link> links_;
};

}  // namespace blockrelay
