// /v1/blocks and /v1/prune.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "api/handlers.h"
#include "base/parse_number.h"
#include "block/body_builder.h"
#include "runtime/relay.h"

namespace blockrelay {
namespace {

/// Small enough that the received bytes are still in the cache when they are parsed.
constexpr std::size_t kPublishReadBytes = 512 << 10;
/// Bounds the memory of a block read. Damage beyond the first part truncates the response.
constexpr std::size_t kStoredPartBytes = 64 << 20;

Json make_block_object(const SignedHeader& signed_header, BlockState state) {
  const Header& header = signed_header.header;
  return {{"block_id", to_hex(signed_header.block_id)},
          {"version", 1},
          {"chain_id", to_hex(header.chain_id)},
          {"height", header.height},
          {"parent_id", to_hex(header.parent_id)},
          {"transaction_count", header.transaction_count},
          {"transaction_bytes", header.transaction_bytes},
          {"transaction_root", to_hex(header.transaction_root)},
          {"producer_key", to_hex(header.producer_key)},
          {"stream_key", to_hex(header.stream_key)},
          {"extra_length", header.extra.size()},
          {"extra", to_hex(header.extra)},
          {"header", to_hex(serialize_header(header))},
          {"signature", to_hex(signed_header.signature)},
          {"delivered", state == BlockState::kDelivered}};
}

BlockBody receive_block_body(HttpExchange& exchange) {
  BlockBodyBuilder builder(exchange.accept_body(kMaxListBytes));
  while (true) {
    const MutableByteSpan output = builder.get_writable_bytes();
    const std::size_t byte_count =
        exchange.read_body(output.first(std::min(output.size(), kPublishReadBytes)));
    if (byte_count == 0) return builder.finish();
    builder.commit_bytes(byte_count);
  }
}

Block receive_unsigned_block(ApiRequest& request) {
  Header header{.parent_id = parse_hex_array<32>("parent", request.get_parameter("parent")),
                .extra = parse_hex("extra", request.find_parameter("extra").value_or(""))};
  check_range("extra_length", header.extra.size(), 0, kMaxExtraBytes);
  BlockBody body = receive_block_body(request.exchange);
  set_header_commitment(header, body);
  return {request.relay.complete_header(header), std::move(body)};
}

Block receive_signed_block(ApiRequest& request) {
  if (request.query.contains("parent") || request.query.contains("extra")) {
    throw InputError(
        "the parameters parent and extra cannot be combined with header and signature");
  }
  const Bytes header_bytes = parse_hex("header", request.get_parameter("header"));
  const auto signature =
      parse_hex_array<sizeof(Signature)>("signature", request.get_parameter("signature"));
  SignedHeader signed_header;
  try {
    signed_header = parse_signed_header(header_bytes, signature);
  } catch (const InputError& error) {
    throw InputError(
        fmt::format("header of {} bytes is malformed: {}", header_bytes.size(), error.what()));
  }
  BlockBody body = receive_block_body(request.exchange);
  check_body_matches_header(body, signed_header.header);
  return {std::move(signed_header), std::move(body)};
}

}  // namespace

void handle_publish_block(ApiRequest& request) {
  const bool is_signed = request.query.contains("header") || request.query.contains("signature");
  const BlockPtr block = std::make_shared<Block>(is_signed ? receive_signed_block(request)
                                                           : receive_unsigned_block(request));
  const bool is_new = request.relay.publish_block(block);
  const BlockState state = request.relay.get_block(block->block_id).state;
  send_json(request.exchange, make_block_object(*block, state), is_new ? 201 : 200);
}

void handle_get_block(ApiRequest& request) {
  const HeldBlock block =
      request.relay.get_block(parse_hex_array<32>("block_id", request.path_parameter));
  send_json(request.exchange, make_block_object(block.signed_header, block.state));
}

void handle_get_block_transactions(ApiRequest& request) {
  constexpr std::string_view kContentType = "application/octet-stream";
  const BlockId block_id = parse_hex_array<32>("block_id", request.path_parameter);
  const HeldBlock block = request.relay.get_block(block_id);
  if (block.recent_block) {
    return request.exchange.send_response(200, kContentType, block.recent_block->body.get_list());
  }
  const std::size_t list_bytes = block.signed_header.header.get_list_bytes();
  for (std::size_t offset = 0; offset == 0 || offset < list_bytes; offset += kStoredPartBytes) {
    const SharedBytes part =
        request.relay.read_transaction_list(block_id, offset, kStoredPartBytes);
    if (offset == 0) request.exchange.begin_response(kContentType, list_bytes);
    request.exchange.write_body(part.bytes);
  }
}

void handle_list_blocks(ApiRequest& request) {
  const std::uint64_t height = parse_unsigned("height", request.get_parameter("height"));
  Json blocks = Json::array();
  for (const HeldBlock& block : request.relay.list_blocks(height)) {
    blocks.push_back(make_block_object(block.signed_header, block.state));
  }
  send_json(request.exchange, {{"blocks", std::move(blocks)}});
}

void handle_prune_blocks(ApiRequest& request) {
  request.relay.prune_blocks(
      get_json_unsigned("below_height", read_json_member(request.exchange, "below_height")));
  send_json(request.exchange, {{"prune_height", request.relay.get_status().prune_height}});
}

}  // namespace blockrelay
