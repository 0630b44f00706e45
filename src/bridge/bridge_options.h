// docs/bridge.md describes the options.
#pragma once

#include "bridge/node_peer.h"

namespace blockrelay {

struct BridgeOptions {
  RpcOptions rpc;
  std::optional<PeerOptions> peer;
  ApiLocation relay;
  /// The native height of the parent of the relay's height 1.
  std::uint64_t base_height = 0;
  /// If false, a relay chain with another base height prevents the publication of a first block.
  bool has_explicit_base_height = false;
  bool is_publishing = false;
  /// A block is this node's own if its coinbase transaction contains these bytes.
  Bytes coinbase_tag;
  std::optional<std::uint64_t> prune_depth;
};

/// What the parts of the chain thread share. The references outlive them.
struct BridgeContext {
  const BridgeOptions& options;
  const Logger& logger;
  const RelayClient& relay;
  RpcClient& node;
};

/// A block on the node's best chain that the relay counts as delivered.
struct CommonBlock {
  std::string block_id;
  std::uint64_t height = 0;
  std::string native_id;
};

}  // namespace blockrelay
