// /v1/blocks and /v1/prune. The store is briefly ahead of the engine, so a block's state is that of
// the engine's IndexView: a block that is reported as delivered can always be a parent.
#include <fmt/core.h>

#include <nlohmann/json.hpp>

#include "api/handlers.h"
#include "block/body_builder.h"
#include "node/node.h"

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

HttpError make_pruned_error(const BlockId& block_id) {
  return {410, "block_pruned", fmt::format("block_id={} is pruned", to_hex(block_id))};
}

struct HeldBlock {
  SignedHeader signed_header;
  BlockState state{};
  /// Null unless the block is still in memory.
  BlockPtr recent_block;
};

/// Throws HttpError unless the block is held.
HeldBlock get_held_block(Node& node, const BlockId& block_id) {
  IndexView view;
  BlockPtr recent_block;
  bool is_catching_up = false;
  node.call_engine([&](Engine& engine, TimePoint now) {
    view = engine.get_block_index().get_view();
    recent_block = engine.find_recent_block(block_id);
    is_catching_up = engine.get_status(now).is_catching_up;
  });
  const std::optional<IndexedBlock> indexed_block = node.get_store().find_block(block_id);
  const auto state = indexed_block ? view.get_state(*indexed_block) : std::nullopt;
  if (!state) {
    const std::string message = fmt::format("block_id={} is not held", to_hex(block_id));
    if (is_catching_up) throw HttpError(503, "catching_up", message + "; the node is catching up");
    throw HttpError(404, "block_not_found", message);
  }
  if (!indexed_block->signed_header) throw make_pruned_error(block_id);
  return {*indexed_block->signed_header, *state, recent_block};
}

SharedBytes read_stored_part(Node& node, const BlockId& block_id, std::size_t offset) {
  try {
    return node.get_store().read_transaction_list(block_id, offset, kStoredPartBytes);
  } catch (const DamagedBlockError& error) {
    // Throws if the cause is a concurrent prune.
    const BlockReference block = get_block_reference(get_held_block(node, block_id).signed_header);
    node.call_engine(
        [&](Engine& engine, TimePoint now) { engine.report_damaged_block(now, block); });
    throw HttpError(503, "block_damaged",
                    fmt::format("{}; the node is fetching the block again", error.what()));
  }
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
  SignedHeader signed_header;
  call_with_lookups(request.node.get_store(), [&](const IndexLookups& lookups) {
    request.node.call_engine([&](Engine& engine, TimePoint) {
      signed_header = engine.complete_header(header, lookups);
    });
  });
  return {std::move(signed_header), std::move(body)};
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
  const bool is_new = request.node.publish_block(block);
  const BlockState state = get_held_block(request.node, block->block_id).state;
  send_json(request.exchange, make_block_object(*block, state), is_new ? 201 : 200);
}

void handle_get_block(ApiRequest& request) {
  const HeldBlock block =
      get_held_block(request.node, parse_hex_array<32>("block_id", request.path_parameter));
  send_json(request.exchange, make_block_object(block.signed_header, block.state));
}

void handle_get_block_transactions(ApiRequest& request) {
  constexpr std::string_view kContentType = "application/octet-stream";
  const BlockId block_id = parse_hex_array<32>("block_id", request.path_parameter);
  const HeldBlock block = get_held_block(request.node, block_id);
  if (block.recent_block) {
    return request.exchange.send_response(200, kContentType, block.recent_block->body.get_list());
  }
  const std::size_t list_bytes = block.signed_header.header.get_list_bytes();
  for (std::size_t offset = 0; offset == 0 || offset < list_bytes; offset += kStoredPartBytes) {
    const SharedBytes part = read_stored_part(request.node, block_id, offset);
    if (offset == 0) request.exchange.begin_response(kContentType, list_bytes);
    request.exchange.write_body(part.bytes);
  }
}

void handle_list_blocks(ApiRequest& request) {
  const std::uint64_t height = parse_unsigned("height", request.get_parameter("height"));
  IndexView view;
  request.node.call_engine(
      [&](Engine& engine, TimePoint) { view = engine.get_block_index().get_view(); });
  Json blocks = Json::array();
  for (const IndexedBlock& block : request.node.get_store().find_blocks_at_height(height)) {
    if (const auto state = view.get_state(block)) {
      blocks.push_back(make_block_object(*block.signed_header, *state));
    }
  }
  send_json(request.exchange, {{"blocks", std::move(blocks)}});
}

void handle_prune_blocks(ApiRequest& request) {
  request.node.prune_blocks(
      get_json_unsigned("below_height", read_json_member(request.exchange, "below_height")));
  send_json(request.exchange, {{"prune_height", request.node.get_status().prune_height}});
}

}  // namespace blockrelay
