// Copies the node's memory pool into the relay, and keeps it for compact blocks.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <mutex>

#include "bridge/compact_block.h"
#include "bridge/relay_client.h"
#include "bridge/rpc_client.h"

namespace blockrelay {

/// Thread safety: one thread calls update_pool, and any thread the other functions.
class PoolMirror {
 public:
  /// relay must outlive this object.
  explicit PoolMirror(const RelayClient& relay);

  void update_pool(RpcClient& node);
  void match_block(AnnouncedBlock& block) const;
  /// Reads the relay block by handles. Returns nothing if its entries are not those that a bridge
  /// publishes for a block without an extension. Does not check the commitments.
  std::optional<NativeBlock> read_block(const std::string& block_id) const;

 private:
  void add_transactions(RpcClient& node, std::span<const std::string> native_ids);
  void send_transactions(std::span<const TransactionPtr> transactions) const;
  /// Throws InputError for another encoding.
  std::optional<NativeBlock> resolve_handle_list(ByteSpan handle_list) const;

  const RelayClient& relay_;
  /// That of the relay's pool which has all of transactions_, or empty.
  std::string pool_epoch_;
  /// A random start repeats no handle of an earlier process.
  PoolHandle next_handle_;
  /// By native ID. Zero for a transaction that no block can contain in this form.
  boost::unordered_flat_map<std::string, PoolHandle> handles_;
  /// Guards the changes of transactions_.
  mutable std::mutex mutex_;
  NativePool transactions_;
};

}  // namespace blockrelay
