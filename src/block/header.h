// The block header, its limits and its signature.
#pragma once

#include "base/wire.h"
#include "crypto/sha256.h"
#include "crypto/signature.h"

namespace blockrelay {

using BlockId = Hash;

constexpr std::size_t kMaxTransactionCount = 4'194'304;
constexpr std::size_t kMaxTransactionBytes = 4 << 20;
constexpr std::size_t kMaxBlockBytes = 1 << 30;
constexpr std::size_t kMaxExtraBytes = 512;
/// Each transaction of a transaction list follows its length.
constexpr std::size_t kLengthPrefixBytes = 4;
constexpr std::size_t kMaxListBytes = kMaxBlockBytes + kLengthPrefixBytes * kMaxTransactionCount;
/// The limits of wire version 2, whose nodes ban the sender of a header beyond them.
constexpr std::size_t kMaxVersion2TransactionCount = 2'097'152;
constexpr std::size_t kMaxVersion2BlockBytes = 512 << 20;

struct Header {
  Hash chain_id{};
  std::uint64_t height = 0;
  BlockId parent_id{};
  std::uint32_t transaction_count = 0;
  std::uint64_t transaction_bytes = 0;
  Hash transaction_root{};
  PublicKey producer_key{};
  PublicKey stream_key{};
  Bytes extra;

  /// Returns the size of the block's transaction list.
  std::size_t get_list_bytes() const {
    return transaction_bytes + kLengthPrefixBytes * transaction_count;
  }
  bool operator==(const Header&) const = default;
};

struct SignedHeader {
  Header header;
  BlockId block_id{};
  Signature signature{};
};

Hash compute_chain_id(std::string_view chain_name);
Bytes serialize_header(const Header& header);
SignedHeader sign_header(Header header, const SigningKey& producer_key);
[[nodiscard]] bool verify_header_signature(const SignedHeader& signed_header);

/// The serialized form is the header followed by its signature.
void write_signed_header(WireWriter& writer, const SignedHeader& signed_header);
/// Computes block_id, and throws InputError if the version or a limit is violated. Does not check
/// the chain, the producer or the signature.
SignedHeader read_signed_header(WireReader& reader);
/// Like read_signed_header, for a header that is exactly header_bytes.
SignedHeader parse_signed_header(ByteSpan header_bytes, const Signature& signature);

}  // namespace blockrelay
