// Detects that the node cannot deliver the chain of its peers, and finds the cause.
#pragma once

#include "diagnostics/engine_observer.h"
#include "index/tree_summary.h"
#include "sync/block_progress.h"

namespace blockrelay {

struct PeerTip {
  LinkId link_id = 0;
  BlockReference block;
  /// The peer has reported another tip before on this link, or had none.
  bool has_advanced = false;
  /// The peer may yet supply the header of a missing block.
  bool has_pending_headers = false;
  /// The peer holds a backlog of delayed blocks, of which the node may not track every one.
  bool has_skipped_delayed_blocks = false;
};

/// Each peer that is not catching up votes with its tip. The node is stalled if, for a few seconds,
/// it has not delivered the tips of more than half of the voters.
/// - A move of its own tip answers only the peers that it follows or has left behind. Rationale:
///   the tip also moves on a minority branch, and while the node falls further behind.
/// - A block in progress does not start a stall, and a rejected or finalized height never counts.
/// - A tip that the node does not hold is only a claim. It counts only after it has advanced, and
///   only from a peer that the node has chosen. Rationale: anyone can open inbound links.
/// - Orphans alone cause no stall. Rationale: one faulty producer can send them to every node.
class ChainMonitor {
 public:
  ChainMonitor(const Hash& chain_id, const BlockIndex& index, const HeaderTree& tree,
               BlockProgressQuery get_progress, StoreClient& store)
      : chain_id_(chain_id),
        index_(index),
        tree_(tree),
        get_progress_(std::move(get_progress)),
        store_(store) {}

  /// Call periodically. The chosen links are those of the
  /// configured and the outbound peers.
  void update_state(TimePoint now, std::vector<PeerTip> tips,
                    const std::function<LinkSet()>& get_chosen_links);
  /// Call instead of update_state while the node is catching up.
  void handle_catch_up();
  /// Returns null if the node is not stalled.
  const OperatorWarning* find_stall() const;

 private:
  struct Evidence {
    IndexLookups lookups;
    /// The ancestor that each undelivered block in lookups lacks.
    std::map<BlockId, BlockReference> gaps;

    void read_tips(BlockStore& store, std::span<const PeerTip> tips, const IndexTotals& totals);
  };
  /// The tips at the start of the interval that a check ends.
  struct TipSnapshot {
    BlockReference own_tip;
    std::vector<PeerTip> peer_tips;
  };
  struct Stall {
    OperatorWarning warning;
    BlockReference own_tip;
    /// The median of the undelivered tips, whose delivery ends the stall. Empty if a move of
    /// own_tip does, as for a claim that has not advanced beside such a move.
    std::optional<BlockReference> peer_tip;
  };

  /// Returns true if the node has neither the block nor its header.
  bool is_claim(const BlockReference& tip, const Evidence& evidence) const;
  /// Returns true if the node's tip has moved since snapshot_, and the peer's tip of that time is
  /// delivered, or has stayed and is lower or only a claim.
  bool has_kept_up(const PeerTip& tip, const Evidence& evidence) const;
  /// Returns the gap of the peer's tip, or of its tip in snapshot_ if the node lacks the former.
  std::optional<BlockReference> find_peer_gap(const PeerTip& tip, const Evidence& evidence) const;
  std::optional<Stall> count_votes(std::span<const PeerTip> tips, const LinkSet& chosen_links,
                                   const Evidence& evidence) const;
  OperatorWarning describe_stall(const BlockReference& peer_tip,
                                 const std::optional<BlockReference>& gap,
                                 bool has_skipped_delayed_blocks) const;

  Hash chain_id_;
  const BlockIndex& index_;
  const HeaderTree& tree_;
  BlockProgressQuery get_progress_;
  StoreClient& store_;
  TipSnapshot snapshot_;
  /// kNoDeadline while every peer's tip is known to be delivered.
  TimePoint check_time_ = kNoDeadline;
  bool is_check_running_ = false;
  std::optional<Stall> stall_;
};

}  // namespace blockrelay
