// Builds a block's body from pool handles. docs/api.md has the formats.
#pragma once

#include "block/list_segment.h"
#include "pool/transaction_pool.h"

namespace blockrelay {

/// The pool has no transaction with these handles (HTTP 409).
class UnknownHandleError : public ConflictError {
 public:
  /// unknown_handles is sorted, distinct and not empty.
  explicit UnknownHandleError(std::vector<PoolHandle> unknown_handles);

  std::vector<PoolHandle> handles;
};

/// The arguments of TransactionPool::add_transactions.
struct PoolEntries {
  std::vector<ByteSpan> transactions;
  std::vector<PoolHandle> handles;
};

/// Parses entries of `u64 handle || u32 length || bytes`, which the result references. Throws
/// InputError.
PoolEntries parse_pool_entries(ByteSpan entries);

// These two copy the bytes and IDs from the pool on several cores, and hash no pool transaction.
// They throw InputError if the result exceeds a limit of a block.

/// Each zero in handles stands for the next of transactions. Throws UnknownHandleError,
/// before any call of handle_segment.
BlockBody resolve_handle_list(const TransactionPool& pool, std::span<const PoolHandle> handles,
                              const BlockBody& transactions, SegmentHandler handle_segment = {});
/// Calls get_transaction with the index of each handle that is zero or unknown. The bytes that it
/// returns must stay valid until this function returns.
BlockBody resolve_handles(const TransactionPool& pool, std::span<const PoolHandle> handles,
                          const std::function<ByteSpan(std::size_t index)>& get_transaction);

}  // namespace blockrelay
