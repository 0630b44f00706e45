// The messages of BIP 152. The parse functions throw InputError.
#pragma once

#include <functional>

#include "bridge/native_block.h"

namespace blockrelay {

/// Returns a cmpctblock that includes the transactions without a handle, which the node's pool
/// probably lacks.
Bytes build_compact_block(const NativeBlock& block, std::uint64_t nonce);
/// Returns the blocktxn that answers request, a getblocktxn for block.
Bytes build_block_transactions(const NativeBlock& block, ByteSpan request);

/// A block that the node has announced. Its missing transactions are null.
class AnnouncedBlock {
 public:
  using PoolVisitor = std::function<void(const std::function<void(const TransactionPtr&)>&)>;

  explicit AnnouncedBlock(ByteSpan compact_block);

  /// A collision of short IDs can give a wrong transaction, so check the result's commitments.
  void match_pool(const PoolVisitor& visit_pool);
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
