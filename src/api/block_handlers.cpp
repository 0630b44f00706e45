// /v1/blocks, /v1/pending-blocks and /v1/side-blocks.
#include <fmt/core.h>

#include "api/draft_seals.h"
#include "api/handlers.h"
#include "api/list_upload.h"
#include "base/parse_number.h"
#include "block/body_builder.h"
#include "runtime/relay.h"

namespace blockrelay {
namespace {

/// Limits a response to about 500 kB.
constexpr std::size_t kSideBlockPageSize = 256;
constexpr std::uint64_t kMaxWaitSeconds = 60;

JsonObject make_block_object(const SignedHeader& signed_header, bool is_delivered) {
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
          {"delivered", is_delivered}};
}

JsonObject make_block_object(const SignedHeader& signed_header, BlockState state) {
  return make_block_object(signed_header, state == BlockState::kDelivered);
}

JsonArray make_block_array(const std::vector<HeldBlock>& blocks) {
  JsonArray array;
  for (const HeldBlock& block : blocks) {
    array.emplace_back(make_block_object(block.signed_header, block.state));
  }
  return array;
}

std::uint64_t parse_page_cursor(ApiRequest& request) {
  return parse_unsigned("after", request.find_parameter("after").value_or("0"));
}

void send_block_page(ApiRequest& request, const SideBlockPage& page) {
  send_json(request.exchange,
            {{"blocks", make_block_array(page.blocks)},
             {"next_cursor",
              page.next_cursor ? JsonText(std::to_string(*page.next_cursor)) : JsonText()}});
}

/// What a publish request has begun, and must undo if it fails.
struct PublishProgress {
  std::unique_ptr<Publication> publication;
  std::optional<DraftId> sealed_draft_id;
};

BlockBody receive_published_body(ApiRequest& request, PublishProgress& progress,
                                 const std::optional<SignedHeader>& header) {
  Publication& publication = *progress.publication;
  const auto prefix_parameter = request.find_parameter("prefix_count");
  if (!request.query.contains("draft") && !prefix_parameter) {
    if (const auto list_bytes = request.exchange.get_content_length();
        list_bytes && !header && !has_handle_format(request))
      publication.preannounce_block(*list_bytes);
    return receive_block_body(request, publication.make_segment_handler(header));
  }
  const DraftId draft_id = parse_hex_array<32>("draft", request.get_parameter("draft"));
  const std::size_t prefix_count = parse_unsigned("prefix_count", prefix_parameter.value_or("0"));
  BlockBody remainder = receive_block_body(
      request,
      prefix_count == 0 ? publication.make_segment_handler(header, draft_id) : SegmentHandler());
  TransactionSequence draft = request.draft_seals.seal_draft(draft_id);
  progress.sealed_draft_id = draft_id;
  return concatenate_body(std::move(draft), std::move(remainder), prefix_count);
}

Block receive_unsigned_block(ApiRequest& request, PublishProgress& progress) {
  Header header{.parent_id = parse_hex_array<32>("parent", request.get_parameter("parent")),
                .extra = parse_hex("extra", request.find_parameter("extra").value_or(""))};
  check_range("extra_length", header.extra.size(), 0, kMaxExtraBytes);
  if (const auto key = request.find_parameter("producer_key");
      key && parse_hex_array<sizeof(PublicKey)>("producer_key", *key) !=
                 request.relay.find_producer_key()) {
    throw ConflictError(fmt::format("the node does not sign with producer_key={}", *key));
  }
  progress.publication = request.relay.prepare_publication(header.parent_id);
  BlockBody body = receive_published_body(request, progress, {});
  set_header_commitment(header, body);
  return {request.relay.complete_header(header), std::move(body)};
}

Block receive_signed_block(ApiRequest& request, PublishProgress& progress) {
  if (request.query.contains("parent") || request.query.contains("extra") ||
      request.query.contains("producer_key")) {
    throw InputError(
        "the parameters parent, extra and producer_key cannot be combined with header and "
        "signature");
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
  progress.publication = request.relay.prepare_publication(signed_header.header.parent_id);
  BlockBody body = receive_published_body(request, progress, signed_header);
  return {std::move(signed_header), std::move(body)};
}

/// Logs the warning, and returns it for the response.
JsonObject report_foreign_stream_key(Relay& relay, const SignedHeader& block) {
  const std::string message = fmt::format(
      "stream_key={} is not this node's, so peers get the block by the slower fetch instead of the "
      "stream; to stream new blocks, sign headers that name stream_key={}",
      to_hex(block.header.stream_key), to_hex(relay.get_stream_key()));
  relay.get_logger().write_limited_log(LogSeverity::kWarning, "block is not streamed",
                                       {{"block_id", to_hex(block.block_id)}, {"reason", message}});
  return {{"kind", "foreign_stream_key"}, {"message", message}};
}

}  // namespace

HeldBlock wait_for_requested_block(ApiRequest& request) {
  const BlockId block_id = parse_hex_array<32>("block_id", request.path_parameter);
  const std::uint64_t wait_s =
      parse_unsigned("wait_s", request.find_parameter("wait_s").value_or("0"));
  if (check_range("wait_s", wait_s, 0, kMaxWaitSeconds) > 0) request.exchange.begin_wait();
  HeldBlock block = request.relay.wait_for_block(
      block_id, std::chrono::seconds(wait_s), [&] { return request.exchange.is_disconnected(); });
  request.exchange.end_wait();
  return block;
}

void handle_publish_block(ApiRequest& request) {
  const TimePoint start_time = std::chrono::steady_clock::now();
  const bool is_signed = request.query.contains("header") || request.query.contains("signature");
  PublishProgress progress;
  std::shared_ptr<Block> block;
  PublishResult result;
  try {
    block = std::make_shared<Block>(is_signed ? receive_signed_block(request, progress)
                                              : receive_unsigned_block(request, progress));
    block->publish_time = start_time;
    result = request.relay.publish_block(block);
  } catch (const InputError&) {
    // A 4xx status changes nothing. After any other failure, peers may have the block.
    if (progress.sealed_draft_id) request.draft_seals.remove_seal(*progress.sealed_draft_id);
    throw;
  }
  JsonObject object = make_block_object(*block, result.state);
  if (is_signed && result.is_new && !request.relay.has_stream_key(block->header.stream_key)) {
    object["warnings"] = JsonArray{report_foreign_stream_key(request.relay, *block)};
  }
  send_json(request.exchange, object, result.is_new ? 201 : 200);
}

void handle_get_block(ApiRequest& request) {
  const HeldBlock block = wait_for_requested_block(request);
  send_json(request.exchange, make_block_object(block.signed_header, block.state));
}

void handle_list_blocks(ApiRequest& request) {
  if (request.query.contains("height") && request.query.size() > 1)
    throw InputError("the parameter height cannot be combined with extra or after");
  if (const auto extra = request.find_parameter("extra")) {
    return send_block_page(
        request, request.relay.list_blocks_by_extra(
                     parse_hex("extra", *extra), parse_page_cursor(request), kSideBlockPageSize));
  }
  const std::uint64_t height = parse_unsigned("height", request.get_parameter("height"));
  const BlockList list = request.relay.list_blocks(height);
  JsonArray pending_ids;
  for (const BlockId& block_id : list.pending_ids) pending_ids.emplace_back(to_hex(block_id));
  send_json(request.exchange,
            {{"blocks", make_block_array(list.blocks)}, {"pending_ids", pending_ids}});
}

void handle_list_pending_blocks(ApiRequest& request) {
  const std::uint64_t height = parse_unsigned("height", request.get_parameter("height"));
  JsonArray blocks;
  for (const SignedHeader& header : request.relay.list_pending_headers(height))
    blocks.emplace_back(make_block_object(header, /*is_delivered=*/false));
  send_json(request.exchange, {{"blocks", blocks}});
}

void handle_list_side_blocks(ApiRequest& request) {
  send_block_page(request,
                  request.relay.list_side_blocks(parse_page_cursor(request), kSideBlockPageSize));
}

}  // namespace blockrelay
