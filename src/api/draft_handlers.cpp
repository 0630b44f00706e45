// /v1/drafts.
#include "api/draft_seals.h"
#include "api/handlers.h"
#include "api/list_upload.h"
#include "base/parse_number.h"
#include "runtime/relay.h"

namespace blockrelay {

void handle_create_draft(ApiRequest& request) {
  const std::uint64_t height = parse_unsigned("height", request.get_parameter("height"));
  std::optional<DraftAuthorization> authorization;
  if (request.query.contains("producer_key") || request.query.contains("signature")) {
    authorization = {
        parse_hex_array<sizeof(PublicKey)>("producer_key", request.get_parameter("producer_key")),
        parse_hex_array<sizeof(Signature)>("signature", request.get_parameter("signature"))};
  }
  const DraftId draft_id = request.relay.create_draft(height, authorization);
  send_json(request.exchange, {{"draft_id", to_hex(draft_id)}}, 201);
}

void handle_append_to_draft(ApiRequest& request) {
  const DraftId draft_id = parse_hex_array<32>("draft_id", request.path_parameter);
  const std::size_t first_index =
      parse_unsigned("first_index", request.get_parameter("first_index"));
  const std::size_t transaction_count =
      request.draft_seals.append_to_draft(draft_id, first_index, receive_block_body(request));
  send_json(request.exchange, {{"transaction_count", transaction_count}});
}

void handle_delete_draft(ApiRequest& request) {
  const DraftId draft_id = parse_hex_array<32>("draft_id", request.path_parameter);
  request.relay.delete_draft(draft_id);
  send_json(request.exchange, {{"draft_id", to_hex(draft_id)}});
}

}  // namespace blockrelay
