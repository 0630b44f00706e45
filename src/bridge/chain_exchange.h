// Keeps the node's and the relay's chains in step. It stores nothing: each update starts from their
// current state.
#pragma once

#include "bridge/chain_pruner.h"
#include "bridge/chain_publisher.h"
#include "bridge/early_publisher.h"
#include "bridge/gap_filler.h"
#include "bridge/head_reporter.h"

namespace blockrelay {

/// Thread safety: one thread calls exchange_blocks, and any thread the other functions.
class ChainExchange {
 public:
  /// peer may be null. The arguments must outlive this object.
  ChainExchange(BridgeContext context, const PoolMirror& mirror, NodePeer* peer,
                EarlyPublisher& early_publisher)
      : context_(context),
        peer_(peer),
        early_publisher_(early_publisher),
        submitter_(context, rejections_, mirror, peer) {}

  /// Uses only the block's ID, parent and height.
  void notify_delivery(RelayBlock block);
  void notify_best_block();
  /// Waits briefly for a notification, and then does what is due.
  void exchange_blocks();

 private:
  void wait_for_notifications();
  /// Returns false if another update is needed even if neither chain changes.
  bool update_chain(const RelayStatus& status, const std::string& best_id);
  bool has_extension_blocks();

  BridgeContext context_;
  NodePeer* peer_;
  EarlyPublisher& early_publisher_;
  RejectionTracker rejections_{context_};
  BlockSubmitter submitter_;
  HeadReporter head_reporter_{context_, submitter_};
  ChainPruner pruner_{context_};
  GapFiller gap_filler_{context_, pruner_};
  ChainPublisher publisher_{context_, submitter_};
  ConditionLog log_;
  /// The state of both chains at the last update that left nothing to do.
  std::optional<std::pair<RelayStatus, std::string>> settled_state_;
  TimePoint rescan_time_ = kDistantPast;

  std::mutex mutex_;
  std::condition_variable notified_;
  bool is_notified_ = true;
  std::vector<RelayBlock> deliveries_;
};

}  // namespace blockrelay
