#include "block/header.h"

#include <algorithm>

namespace blockrelay {
namespace {

constexpr std::uint32_t kHeaderVersion = 1;
constexpr std::string_view kHeaderSignatureDomain = "blockrelay/header/v1";

/// Reads everything but the signature.
SignedHeader read_header_and_id(WireReader& reader) {
  const ByteSpan input = reader.get_remainder();
  SignedHeader result;
  Header& header = result.header;
  check_range("version", reader.read_integer<std::uint32_t>("version"), kHeaderVersion,
              kHeaderVersion);
  header.chain_id = reader.read_array<32>("chain_id");
  // No chain reaches the upper limit. It lets heights be incremented and stored as signed integers.
  header.height =
      check_range("height", reader.read_integer<std::uint64_t>("height"), 1, INT64_MAX - 1);
  header.parent_id = reader.read_array<32>("parent_id");
  header.transaction_count = reader.read_integer<std::uint32_t>("transaction_count");
  check_range("transaction_count", header.transaction_count, 0, kMaxTransactionCount);
  header.transaction_bytes = reader.read_integer<std::uint64_t>("transaction_bytes");
  check_range("transaction_bytes", header.transaction_bytes, header.transaction_count,
              std::min(kMaxBlockBytes, header.transaction_count * kMaxTransactionBytes));
  header.transaction_root = reader.read_array<32>("transaction_root");
  header.producer_key = reader.read_array<32>("producer_key");
  header.stream_key = reader.read_array<32>("stream_key");
  const auto extra_length = reader.read_integer<std::uint16_t>("extra_length");
  const ByteSpan extra =
      reader.read_bytes("extra", check_range("extra_length", extra_length, 0, kMaxExtraBytes));
  header.extra.assign(extra.begin(), extra.end());
  result.block_id = compute_sha256({input.first(input.size() - reader.get_remainder().size())});
  return result;
}

}  // namespace

Hash compute_chain_id(std::string_view chain_name) {
  return compute_sha256({to_byte_span(chain_name)});
}

Bytes serialize_header(const Header& header) {
  Bytes bytes;
  WireWriter writer(bytes);
  writer.write_integer(kHeaderVersion);
  writer.write_bytes(header.chain_id);
  writer.write_integer(header.height);
  writer.write_bytes(header.parent_id);
  writer.write_integer(header.transaction_count);
  writer.write_integer(header.transaction_bytes);
  writer.write_bytes(header.transaction_root);
  writer.write_bytes(header.producer_key);
  writer.write_bytes(header.stream_key);
  writer.write_integer(static_cast<std::uint16_t>(header.extra.size()));
  writer.write_bytes(header.extra);
  return bytes;
}

SignedHeader sign_header(Header header, const SigningKey& producer_key) {
  const BlockId block_id = compute_sha256({serialize_header(header)});
  return {std::move(header), block_id, producer_key.sign_message(kHeaderSignatureDomain, block_id)};
}

bool verify_header_signature(const SignedHeader& signed_header) {
  return verify_signature(signed_header.header.producer_key, kHeaderSignatureDomain,
                          signed_header.block_id, signed_header.signature);
}

void write_signed_header(WireWriter& writer, const SignedHeader& signed_header) {
  writer.write_bytes(serialize_header(signed_header.header));
  writer.write_bytes(signed_header.signature);
}

SignedHeader read_signed_header(WireReader& reader) {
  SignedHeader signed_header = read_header_and_id(reader);
  signed_header.signature = reader.read_array<64>("signature");
  return signed_header;
}

SignedHeader parse_signed_header(ByteSpan header_bytes, const Signature& signature) {
  WireReader reader(header_bytes);
  SignedHeader signed_header = read_header_and_id(reader);
  check_range("header trailing_bytes", reader.get_remainder().size(), 0, 0);
  signed_header.signature = signature;
  return signed_header;
}

}  // namespace blockrelay
