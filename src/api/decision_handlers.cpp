// The ledger's decisions: /v1/head, /v1/blocks/ID/reject and /v1/prune.
#include "api/handlers.h"
#include "api/json_reader.h"
#include "runtime/relay.h"

namespace blockrelay {
namespace {

void send_rejection(ApiRequest& request, const BlockId& block_id, bool is_rejected,
                    const BlockReference& tip) {
  send_json(request.exchange, {{"block_id", to_hex(block_id)},
                               {"rejected", is_rejected},
                               {"tip_id", to_hex(tip.block_id)},
                               {"tip_height", tip.height}});
}

void send_prune_height(ApiRequest& request, const ChainState& state) {
  send_json(request.exchange, {{"prune_height", state.prune_height}});
}

JsonObject make_chain_object(const ChainState& state) {
  JsonObject object;
  const auto add_block = [&](const std::string& name, const std::optional<BlockReference>& block) {
    object[name + "_id"] = block ? JsonText(to_hex(block->block_id)) : JsonText();
    object[name + "_height"] = block ? block->height : 0;
  };
  add_block("tip", state.tip);
  add_block("head", state.head);
  add_block("finalized", state.finalized);
  return object;
}

}  // namespace

JsonObject make_chain_object(const EngineStatus& status) {
  return make_chain_object(ChainState{status.tip, status.head, status.finalized});
}

void handle_set_head(ApiRequest& request) {
  JsonMembers body = read_json_object(request.exchange, {"head_id", {"finalized_id"}});
  const auto parse_id = [&](const char* key) {
    return parse_hex_array<32>(key, get_json_string(key, body[key]));
  };
  std::optional<BlockId> finalized_id;
  if (!body["finalized_id"].is_null()) finalized_id = parse_id("finalized_id");
  ChainState state;
  request.relay.set_head(parse_id("head_id"), finalized_id, &state);
  send_json(request.exchange, make_chain_object(state));
}

void handle_reject_block(ApiRequest& request) {
  const BlockId block_id = parse_hex_array<32>("block_id", request.path_parameter);
  ChainState state;
  request.relay.reject_block(block_id, &state);
  send_rejection(request, block_id, /*is_rejected=*/true, state.tip);
}

void handle_undo_rejection(ApiRequest& request) {
  const BlockId block_id = parse_hex_array<32>("block_id", request.path_parameter);
  ChainState state;
  request.relay.undo_rejection(block_id, &state);
  send_rejection(request, block_id, /*is_rejected=*/false, state.tip);
}

void handle_prune_blocks(ApiRequest& request) {
  ChainState state;
  request.relay.prune_blocks(
      get_json_unsigned("below_height", read_json_member(request.exchange, "below_height")),
      &state);
  send_prune_height(request, state);
}

void handle_undo_prune(ApiRequest& request) {
  ChainState state;
  request.relay.undo_prune(
      get_json_unsigned("from_height", read_json_member(request.exchange, "from_height")), &state);
  send_prune_height(request, state);
}

}  // namespace blockrelay
