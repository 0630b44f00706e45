#include "draft/draft_object.h"

#include "block/body_builder.h"
#include "propagation/propagation.h"

namespace blockrelay {
namespace {

constexpr std::string_view kDraftAuthorizationDomain = "blockrelay/draft/v1";
constexpr std::string_view kDraftObjectDomain = "blockrelay/draft-object/v1";
/// Like kDraftPartChainId, the hash of no known chain name.
constexpr Hash kDraftDeltaChainId{2};

Bytes serialize_authorized_fields(const Hash& chain_id, std::uint64_t height,
                                  const PublicKey& stream_key) {
  Bytes message;
  WireWriter writer(message);
  writer.write_bytes(chain_id);
  writer.write_integer(height);
  writer.write_bytes(stream_key);
  return message;
}

}  // namespace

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

bool DraftOrigin::verify_authorization(const Hash& chain_id) const {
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
    writer.write_varint(object.first_index);
  }
  if (object.segment) {
    writer.write_varint(object.segment->list_bytes);
    writer.write_varint(object.segment->list_offset);
  }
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
    object.first_index =
        reader.read_varint("first_index", kMaxTransactionCount - header.transaction_count);
  }
  if (header.chain_id == kSegmentChainId) {
    check_range("transaction_count", header.transaction_count, 1, kMaxTransactionCount);
    const std::size_t list_bytes = reader.read_varint("list_bytes", kMaxListBytes);
    check_range("segment_bytes", header.get_list_bytes(), 0, list_bytes);
    object.segment = {reader.read_varint("list_offset", list_bytes - header.get_list_bytes()),
                      list_bytes};
  }
  reader.expect_end();
  return object;
}

bool verify_draft_object(const SignedHeader& header, const Hash& chain_id) {
  return verify_signature(header.header.stream_key, kDraftObjectDomain, header.block_id,
                          header.signature) &&
         parse_draft_object(header.header).origin.verify_authorization(chain_id);
}

}  // namespace blockrelay
