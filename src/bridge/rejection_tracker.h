// Rejects relay blocks, and undoes the rejection of a copy of a block that the node has accepted.
//
// The relay hides a rejected block's header until a peer has supplied the block again. A bridge
// that is killed in that interval cannot restore the rejection, so only an identified copy's is
// undone.
#pragma once

#include <map>
#include <set>

#include "bridge/bridge_options.h"

namespace blockrelay {

/// Rejections can be undone down to this many heights below the head.
constexpr std::uint64_t kReplayedHeightCount = 100;

constexpr std::uint64_t get_replay_height(std::uint64_t head_height) {
  return head_height - std::min(head_height, kReplayedHeightCount);
}

class RejectionTracker {
 public:
  explicit RejectionTracker(BridgeContext context) : context_(context) {}

  /// The relay lists no rejected blocks, so only events name them.
  void add_delivery(const RelayBlock& block);
  void remove_deliveries(std::uint64_t below_height);
  /// refused_id is the native ID that the node has refused, or empty for a wrong copy.
  void reject_block(const RelayBlock& block, const std::string& reason,
                    const std::string& refused_id);
  /// Returns true if it undid the rejection of a copy of the best chain's block at height.
  bool undo_rejections(std::uint64_t height);

 private:
  struct Delivery {
    std::string parent_id;
    /// Set if this process has rejected the block.
    std::optional<std::string> refused_id;
    /// The latest native ID for which another rejection was kept.
    std::string compared_id;
  };

  /// Returns the IDs under which any producer's bridge would publish native_id.
  std::set<std::string> compute_copy_ids(std::uint64_t height, const std::string& parent_id,
                                         const std::string& native_id) const;

  BridgeContext context_;
  /// By height and block ID.
  std::map<std::uint64_t, std::map<std::string, Delivery>> deliveries_;
};

}  // namespace blockrelay
