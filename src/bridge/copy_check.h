// Checks that a serialized block has the contents that its header commits to.
//
// submitblock does not examine the transactions of a block that the node already has. A comparison
// of bytes is no substitute: the node may have pruned the block, -rpcserialversion omits parts of
// it, and submitblock ignores trailing bytes and restores a missing coinbase witness.
#pragma once

#include "bridge/native_block.h"
#include "bridge/rpc_client.h"

namespace blockrelay {

/// Returns true if block matches its commitments, and neither it nor the node's block has an
/// extension block. header is the node's getblockheader.
bool is_plain_copy(const NativeBlock& block, const nlohmann::json& header);
/// Returns why a node that lacks the block would refuse data, if it would. node has received the
/// block, and can decode data. Throws ChainBlockedError if the node's fields do not suffice.
std::optional<std::string> find_copy_defect(RpcClient& node, ByteSpan data);
/// Throws ChainBlockedError instead of returning a block that other bridges would reject.
NativeBlock read_complete_block(RpcClient& node, const std::string& native_id);

}  // namespace blockrelay
