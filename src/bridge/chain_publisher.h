// Publishes the blocks of the node's best chain that the relay lacks.
#pragma once

#include "bridge/block_submitter.h"
#include "bridge/peer_wait.h"

namespace blockrelay {

class ChainPublisher {
 public:
  /// submitter must outlive this object.
  ChainPublisher(BridgeContext context, BlockSubmitter& submitter)
      : context_(context), submitter_(submitter) {}

  /// Gives the relay time to fetch the blocks whose rejection or prune was undone.
  void postpone_publication();
  /// Returns true if the relay had the whole chain. status is older than parent.
  bool publish_chain(const RelayStatus& status, const CommonBlock& parent,
                     const std::string& best_id, std::uint64_t best_height);

 private:
  PeerWait::Sample sample_peers(std::uint64_t common_height, std::uint64_t best_height) const;
  /// Returns the height up to which the blocks are due.
  std::uint64_t find_due_height(std::uint64_t parent_height, const std::string& best_id,
                                std::uint64_t best_height);
  /// Returns true if native_id has a new copy, which the next update may choose as the head.
  bool record_new_copies(std::uint64_t height, const std::string& native_id);
  void publish_blocks(CommonBlock parent, std::uint64_t last_height);

  BridgeContext context_;
  BlockSubmitter& submitter_;
  std::string pool_epoch_;
  std::optional<PeerWait> peer_wait_;
  std::string best_id_;
  /// The time at which each height, and with it every lower one, is due for publication.
  std::map<std::uint64_t, TimePoint> due_times_;
  TimePoint refetch_deadline_ = kDistantPast;
  /// The copies that ended the latest interrupted batch.
  std::set<std::string> known_copy_ids_;
};

}  // namespace blockrelay
