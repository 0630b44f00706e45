// The request bodies that have transactions or handles.
#pragma once

#include "api/api_request.h"
#include "block/list_segment.h"

namespace blockrelay {

/// Returns true for format=handles. Throws InputError for an unknown format.
bool has_handle_format(const ApiRequest& request);
/// Throws HttpError 409 if the request has another pool_epoch than the pool. Call it after reading
/// the body, because a client that is still uploading may lose the response.
void check_pool_epoch(const ApiRequest& request);

/// Reads a transaction list, and hashes it meanwhile; or reads and resolves a handle list.
BlockBody receive_block_body(ApiRequest& request, const SegmentHandler& handle_segment = {});

}  // namespace blockrelay
