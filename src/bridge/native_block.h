// Bitcoin's block format. The parse functions throw InputError.
//
// A relay block's first entry has everything but the transactions: the header, the transaction
// count, and any bytes after the last transaction. The other entries are the transactions.
#pragma once

#include <optional>

#include "base/prefetch.h"
#include "base/wire.h"
#include "crypto/sha256.h"
#include "pool/pool_handle.h"

namespace blockrelay {

constexpr std::size_t kNativeHeaderBytes = 80;
/// Litecoin: one byte, which is 0 inside a block, precedes the lock time.
constexpr std::uint8_t kExtensionFlag = 8;

Hash compute_double_sha256(std::initializer_list<ByteSpan> parts);
/// These return a hash as hex, in the byte order of the RPC interface.
std::string format_native_hash(ByteSpan hash);
std::string compute_native_id(ByteSpan header);
std::string get_native_parent_id(ByteSpan header);
Hash parse_native_hash(std::string_view text);

std::uint64_t read_compact_size(WireReader& reader, std::string_view field_name);
void write_compact_size(WireWriter& writer, std::uint64_t value);

struct NativeTransaction {
  Bytes bytes;
  Hash id{};
  /// Equals id for a transaction without a witness.
  Hash witness_id{};
  /// Zero unless the transaction belongs to the PoolMirror.
  PoolHandle handle = 0;
  bool has_witness = false;
  bool has_extension = false;
};

using TransactionPtr = std::shared_ptr<const NativeTransaction>;

/// Calls visit_index for each index below count, and loads the transactions of later indexes
/// meanwhile, including their reference counts. get_address may return null.
void visit_with_prefetch(std::size_t count, const auto& get_address, const auto& visit_index) {
  constexpr std::size_t kPrefetchDistance = 16, kControlBlockBytes = 16;
  for (std::size_t index = 0; index < count; ++index) {
    const NativeTransaction* later = get_address(std::min(index + kPrefetchDistance, count - 1));
    prefetch_line(later, -kControlBlockBytes);
    prefetch_bytes(later, sizeof(NativeTransaction));
    visit_index(index);
  }
}

/// The same for each element of transactions.
void visit_with_prefetch(std::span<const TransactionPtr> transactions,
                         const auto& visit_transaction) {
  visit_with_prefetch(
      transactions.size(), [&](std::size_t index) { return transactions[index].get(); },
      [&](std::size_t index) { visit_transaction(*transactions[index]); });
}

TransactionPtr read_native_transaction(WireReader& reader, PoolHandle handle = 0);
/// bytes has exactly one transaction.
TransactionPtr parse_native_transaction(ByteSpan bytes, PoolHandle handle = 0);

struct NativeBlock {
  Bytes header;
  std::vector<TransactionPtr> transactions;
  /// The bytes after the last transaction, such as Litecoin's extension block.
  Bytes extension;

  Bytes serialize_block() const;
  Bytes build_first_entry() const;
  Bytes build_transaction_list() const;
  Bytes build_handle_list() const;
  bool has_coinbase_tag(ByteSpan tag) const;
  /// Returns why the transactions contradict the Merkle root or the witness commitment, if they do.
  /// A coinbase may lack its witness, which submitblock restores.
  std::optional<std::string> find_commitment_defect() const;
  /// Returns the size of the coinbase witness that submitblock would add.
  std::size_t get_omitted_witness_bytes() const;
};

NativeBlock parse_native_block(ByteSpan data);
/// Reverses build_transaction_list. Accepts any entries; only the node decides on the result.
Bytes join_entries(std::span<const ByteSpan> entries);

}  // namespace blockrelay
