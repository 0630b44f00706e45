// Publishes a block that the node announces, while the node still validates it.
#pragma once

#include "bridge/bridge_options.h"

namespace blockrelay {

/// Calls no RPC method, because those wait for the validation. The ChainPublisher publishes
/// whatever this class omits, with the same relay ID. Thread safety: any thread.
class EarlyPublisher {
 public:
  /// The arguments must outlive this object.
  EarlyPublisher(const BridgeOptions& options, const Logger& logger, const RelayClient& relay)
      : options_(options), logger_(logger), relay_(relay) {}

  /// Only a child of parent is published.
  void set_parent(std::optional<CommonBlock> parent);
  // As in NodePeer::Listener.
  bool is_block_needed(const NativeBlock& block) const;
  void publish_block(const NativeBlock& block, TimePoint start_time);

 private:
  std::optional<CommonBlock> find_parent(const NativeBlock& block) const;

  const BridgeOptions& options_;
  const Logger& logger_;
  const RelayClient& relay_;
  mutable std::mutex mutex_;
  std::optional<CommonBlock> parent_;
};

}  // namespace blockrelay
