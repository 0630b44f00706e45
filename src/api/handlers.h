// One function for each endpoint; docs/api.md describes them. Each sends a response or throws.
#pragma once

#include "api/api_request.h"

namespace blockrelay {

void handle_add_transactions(ApiRequest& request);
void handle_remove_transactions(ApiRequest& request);

struct HeldBlock;
/// Returns the block that the path names, after up to wait_s.
HeldBlock wait_for_requested_block(ApiRequest& request);
void handle_publish_block(ApiRequest& request);
void handle_get_block(ApiRequest& request);
void handle_get_block_transactions(ApiRequest& request);
void handle_list_blocks(ApiRequest& request);
void handle_list_pending_blocks(ApiRequest& request);
void handle_list_side_blocks(ApiRequest& request);

struct EngineStatus;
/// Returns the IDs and heights of the tip, the head and the finalized block.
JsonObject make_chain_object(const EngineStatus& status);
void handle_set_head(ApiRequest& request);
void handle_reject_block(ApiRequest& request);
void handle_undo_rejection(ApiRequest& request);
void handle_prune_blocks(ApiRequest& request);
void handle_undo_prune(ApiRequest& request);

void handle_create_draft(ApiRequest& request);
void handle_append_to_draft(ApiRequest& request);
void handle_get_draft_transactions(ApiRequest& request);
void handle_delete_draft(ApiRequest& request);

void handle_stream_events(ApiRequest& request);
void handle_stream_hints(ApiRequest& request);

void handle_list_peers(ApiRequest& request);
void handle_add_peer(ApiRequest& request);
void handle_remove_peer(ApiRequest& request);
void handle_get_producers(ApiRequest& request);
void handle_set_producers(ApiRequest& request);
void handle_change_producers(ApiRequest& request);

void handle_get_status(ApiRequest& request);
void handle_get_diagnostics(ApiRequest& request);
void handle_get_liveness(ApiRequest& request);
void handle_get_readiness(ApiRequest& request);
void handle_get_metrics(ApiRequest& request);

}  // namespace blockrelay
