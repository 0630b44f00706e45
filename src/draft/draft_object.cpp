#include "draft/draft_object.h"

#include "block/body_builder.h"
#include "propagation/propagation.h"

namespace blockrelay {
namespace {

constexpr std::string_view kDraftAuthorizationDomain = "blockrelay/draft/v1";
constexpr std::string_view kDraftObjectDomain = "blockrelay/draft-object/v1";
/// Leaves room for the other fields of an object's extra.
constexpr std::size_t kMaxAuthorizingExtraBytes = 320;

Bytes serialize_authorized_fields(const Hash& chain_id, std::uint64_t height,
                                  const PublicKey& stream_key) {
  Bytes message;
  WireWriter writer(message);
  writer.write_bytes(chain_id);
  writer.write_integer(height);
  writer.write_bytes(stream_key);
  return message;
}

/// Returns a header with only the fields of DraftAuthorization::header_fields. Throws InputError.
Header parse_header_fields(ByteSpan header_fields) {
  WireReader reader(header_fields);
  Header header;
  header.parent_id = reader.read_array<sizeof(BlockId)>("parent_id");
  header.transaction_count = reader.read_integer<std::uint32_t>("transaction_count");
  header.transaction_bytes = reader.read_integer<std::uint64_t>("transaction_bytes");
  header.transaction_root = reader.read_array<sizeof(Hash)>("transaction_root");
  header.extra.assign(reader.get_remainder().begin(), reader.get_remainder().end());
  check_range("extra_length", header.extra.size(), 0, kMaxAuthorizingExtraBytes);
  return header;
}

}  // namespace

std::optional<DraftAuthorization> make_header_authorization(const SignedHeader& signed_header) {
  const Header& header = signed_header.header;
  if (header.extra.size() > kMaxAuthorizingExtraBytes) return std::nullopt;
  DraftAuthorization authorization{header.producer_key, signed_header.signature};
  WireWriter writer(authorization.header_fields);
  writer.write_bytes(header.parent_id);
  writer.write_integer(header.transaction_count);
  writer.write_integer(header.transaction_bytes);
  writer.write_bytes(header.transaction_root);
  writer.write_bytes(header.extra);
  return authorization;
}

DraftAuthorization authorize_draft(const SigningKey& producer_key, const Hash& chain_id,
                                   std::uint64_t height, const PublicKey& stream_key) {
  return {producer_key.get_public_key(),
          producer_key.sign_message(kDraftAuthorizationDomain,
                                    serialize_authorized_fields(chain_id, height, stream_key))};
}

DraftId DraftOrigin::compute_draft_id() const {
  return compute_sha256(
      {authorization.producer_key, serialize_authorized_fields(nonce, height, stream_key)});
}

bool verify_turn_notice(const Hash& chain_id, const TurnNotice& notice) {
  return DraftOrigin{notice.height, {notice.producer_key, notice.signature}, notice.stream_key}
      .verify_authorization(chain_id);
}

bool DraftOrigin::verify_authorization(const Hash& chain_id) const {
  if (!authorization.header_fields.empty()) {
    Header header = parse_header_fields(authorization.header_fields);
    header.chain_id = chain_id;
    header.height = height;
    header.producer_key = authorization.producer_key;
    header.stream_key = stream_key;
    const BlockId block_id = compute_sha256({serialize_header(header)});
    return verify_header_signature({std::move(header), block_id, authorization.signature});
  }
  return verify_signature(authorization.producer_key, kDraftAuthorizationDomain,
                          serialize_authorized_fields(chain_id, height, stream_key),
                          authorization.signature);
}

bool is_draft_object(const Header& header) {
  return header.chain_id == kDraftPartChainId || header.chain_id == kDraftDeltaChainId ||
         header.chain_id == kSegmentChainId;
}

SignedHeader sign_draft_object(Header header, const DraftObject& object, const SigningKey& key) {
  const DraftOrigin& origin = object.origin;
  header.chain_id = object.block_id  ? kDraftDeltaChainId
                    : object.segment ? kSegmentChainId
                                     : kDraftPartChainId;
  header.height = origin.height;
  header.parent_id = origin.nonce;
  header.producer_key = origin.authorization.producer_key;
  header.stream_key = origin.stream_key;
  WireWriter writer(header.extra);
  writer.write_bytes(origin.authorization.signature);
  if (object.block_id) {
    writer.write_bytes(*object.block_id);
  } else {
    writer.write_varint(object.first_index - object.drafted_count);
  }
  if (object.segment) {
    writer.write_varint(object.segment->list_bytes);
    writer.write_varint(object.segment->list_offset);
    writer.write_varint(object.drafted_count);
  }
  writer.write_bytes(origin.authorization.header_fields);
  const BlockId object_id = compute_sha256({serialize_header(header)});
  return {std::move(header), object_id, key.sign_message(kDraftObjectDomain, object_id)};
}

BlockPtr make_draft_object(BlockBody body, const DraftObject& object, const SigningKey& key) {
  Header header;
  set_header_commitment(header, body);
  return std::make_shared<Block>(
      Block{sign_draft_object(std::move(header), object, key), std::move(body)});
}

DraftObject parse_draft_object(const Header& header) {
  WireReader reader(header.extra);
  const auto signature = reader.read_array<sizeof(Signature)>("authorization");
  DraftObject object{
      {header.height, {header.producer_key, signature}, header.stream_key, header.parent_id}};
  if (header.chain_id == kDraftDeltaChainId) {
    object.block_id = reader.read_array<sizeof(BlockId)>("block_id");
  } else {
    // A peer of wire version 2 would ban the relay of a part beyond its limit.
    const std::size_t max_count =
        is_segment(header) ? kMaxTransactionCount : kMaxVersion2TransactionCount;
    check_range("transaction_count", header.transaction_count, 0, max_count);
    object.first_index = reader.read_varint("first_index", max_count - header.transaction_count);
  }
  if (header.chain_id == kSegmentChainId) {
    check_range("transaction_count", header.transaction_count, 1, kMaxTransactionCount);
    const std::size_t list_bytes = reader.read_varint("list_bytes", kMaxListBytes);
    check_range("segment_bytes", header.get_list_bytes(), 0, list_bytes);
    object.segment = {reader.read_varint("list_offset", list_bytes - header.get_list_bytes()),
                      list_bytes};
    object.drafted_count = reader.read_varint(
        "drafted_count", kMaxTransactionCount - header.transaction_count - object.first_index);
    object.first_index += object.drafted_count;
  }
  if (const ByteSpan header_fields = reader.get_remainder(); !header_fields.empty()) {
    parse_header_fields(header_fields);
    object.origin.authorization.header_fields.assign(header_fields.begin(), header_fields.end());
  }
  return object;
}

bool verify_draft_object(const SignedHeader& header, const Hash& chain_id) {
  return verify_signature(header.header.stream_key, kDraftObjectDomain, header.block_id,
                          header.signature) &&
         parse_draft_object(header.header).origin.verify_authorization(chain_id);
}

}  // namespace blockrelay
