// Submits delivered blocks to the node, and rejects those that it finds invalid.
#pragma once

#include "bridge/conditions.h"
#include "bridge/rejection_tracker.h"

namespace blockrelay {

/// Caches only verdicts on the contents of relay blocks, which no restart changes.
class BlockSubmitter {
 public:
  /// peer may be null. The arguments must outlive this object.
  BlockSubmitter(BridgeContext context, RejectionTracker& rejections, const PoolMirror& mirror,
                 NodePeer* peer)
      : context_(context), rejections_(rejections), mirror_(mirror), peer_(peer) {}

  /// Returns an upper bound for the height of the delivered blocks seen so far.
  std::uint64_t get_max_height() const { return max_height_; }
  void mark_checked(const RelayBlock& block);
  /// Uses only the block's ID and height.
  void add_delivery(const RelayBlock& block) { unread_deliveries_.push_back(block); }
  /// Adds the recent branches and those that the node lacks, because an undo causes no event.
  void add_side_blocks(const RelayStatus& status);
  /// Submits the tip's chain and the added blocks, apart from those that must wait.
  void submit_blocks(const RelayStatus& status);
  /// Returns true if block and its ancestors are correct copies. The node has the original.
  bool submit_chain(const RelayBlock& block);

 private:
  struct PendingBlock {
    RelayBlock block;
    TimePoint start_time = std::chrono::steady_clock::now();
    /// Of the latest failed attempt, with chain_state_ at that time.
    std::optional<TimePoint> attempt_time;
    std::string chain_state;
    /// The header that the node has refused, and submitheader's latest error for it.
    Bytes header;
    std::string header_error;
    ConditionLog log;
  };

  /// Adds block and its ancestors, unless they are pending or done. Returns true if it added one.
  bool add_chain(std::optional<RelayBlock> block);
  bool is_checked(const RelayBlock& block);
  bool is_due(const PendingBlock& pending) const;
  void submit_pending_blocks();
  // These two return false if the block must stay pending.
  /// parent is set if it was just processed.
  bool process_block(PendingBlock& pending, std::optional<RelayBlock> parent);
  bool submit_serialized_block(PendingBlock& pending, const std::optional<RelayBlock>& parent);
  /// Returns true if block is a correct copy of a valid block that the node now has.
  bool try_compact_block(const RelayBlock& block, const std::optional<RelayBlock>& parent);
  /// Distinguishes an invalid block from a valid one that invalidateblock has marked.
  std::optional<std::string> find_consensus_failure(Bytes data);
  /// Spares the node a repeated upload of the whole block.
  bool is_header_still_refused(PendingBlock& pending);
  /// Returns true.
  bool reject_block(const RelayBlock& block, const std::string& reason,
                    const std::string& refused_id = {});

  BridgeContext context_;
  RejectionTracker& rejections_;
  const PoolMirror& mirror_;
  NodePeer* peer_;
  /// The relay blocks that are correct copies of native blocks, as are all their ancestors.
  std::set<std::string> checked_ids_;
  /// The head was checked before it was reported. Its ancestors are added on demand.
  std::optional<RelayBlock> head_ancestor_;
  bool has_read_head_ = false;
  std::vector<RelayBlock> unread_deliveries_;
  std::map<std::string, PendingBlock> pending_blocks_;
  /// The IDs of the node's best block and the relay's tip.
  std::string chain_state_;
  std::uint64_t max_height_ = 0;
};

}  // namespace blockrelay
