// The messages of BIP 152. The parse functions throw InputError.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "bridge/native_block.h"

namespace blockrelay {

using NativePool = boost::unordered_flat_map<PoolHandle, TransactionPtr>;

/// Returns the transaction of each handle, or null if pool lacks it.
std::vector<TransactionPtr> find_native_transactions(const NativePool& pool,
                                                     std::span<const PoolHandle> handles);
/// Returns a cmpctblock that includes the transactions without a handle, which the node's pool
/// probably lacks.
Bytes build_compact_block(const NativeBlock& block, std::uint64_t nonce);
/// Returns the blocktxn that answers request, a getblocktxn for block.
Bytes build_block_transactions(const NativeBlock& block, ByteSpan request);

/// A block that the node has announced. Its missing transactions are null.
class AnnouncedBlock {
 public:
  explicit AnnouncedBlock(ByteSpan compact_block);

  /// A collision of short IDs can give a wrong transaction, so check the result's commitments.
  void match_pool(const NativePool& pool);
  /// Returns the getblocktxn for the missing transactions, or nothing if there are none.
  std::optional<Bytes> build_request() const;
  /// Returns false if response, a blocktxn, is for another block.
  bool add_transactions(ByteSpan response);

  const NativeBlock& get_block() const { return block_; }

 private:
  NativeBlock block_;
  Hash key_{};
  Bytes short_ids_;
};

}  // namespace blockrelay
