// Detects that the node cannot deliver the chain of its peers, and finds the cause.
#pragma once

#include "diagnostics/engine_observer.h"
#include "sync/sync_client.h"

namespace blockrelay {

/// Each peer that is not catching up votes with its tip. The node is stalled if, for a few seconds
/// in which its own tip stays, it has not delivered the tips of more than half of the voters.
/// - A block in progress does not start a stall, and a rejected or finalized height never counts.
/// - A tip that the node does not hold is only a claim. It counts only after it has advanced, and
///   only from a peer that the node has chosen. Rationale: anyone can open inbound links.
/// - Orphans alone cause no stall. Rationale: one faulty producer can send them to every node.
class ChainMonitor {
 public:
  ChainMonitor(const Hash& chain_id, const BlockIndex& index, BlockProgressQuery get_progress,
               StoreClient& store)
      : chain_id_(chain_id), index_(index), get_progress_(std::move(get_progress)), store_(store) {}

  /// Call periodically. The chosen links are those of the
  /// configured and the outbound peers.
  void update_state(TimePoint now, std::vector<PeerTip> tips,
                    const std::function<LinkSet()>& get_chosen_links);
  /// Returns null if the node is not stalled.
  const OperatorWarning* find_stall() const {
    return stall_ && index_.get_tip() == tip_ ? &*stall_ : nullptr;
  }

 private:
  struct Evidence {
    IndexLookups lookups;
    /// The lowest waiting block above the tip.
    std::optional<StoredBlock> waiting_block;
    /// The store has its parent, which is therefore invalid or about to deliver it.
    bool has_gap_entry = false;
  };

  std::optional<OperatorWarning> count_votes(std::span<const PeerTip> tips,
                                             const LinkSet& chosen_links,
                                             const Evidence& evidence) const;
  OperatorWarning describe_stall(const BlockReference& peer_tip,
                                 const std::optional<StoredBlock>& waiting_block,
                                 bool has_skipped_delayed_blocks) const;

  Hash chain_id_;
  const BlockIndex& index_;
  BlockProgressQuery get_progress_;
  StoreClient& store_;
  BlockReference tip_;
  /// kNoDeadline while every peer's tip is known to be delivered.
  TimePoint check_time_ = kNoDeadline;
  bool is_check_running_ = false;
  std::optional<OperatorWarning> stall_;
};

}  // namespace blockrelay
