// Valid values that several targets share.
#pragma once

#include "block/block.h"

namespace blockrelay {

/// An ID, a public key or a key seed.
inline const std::string kSeedHex(64, 'A');

/// Has two chunks of short transactions, and the signature of kFaultyKeyIndex.
const BlockPtr& get_seed_block();

// Each returns every message type of its protocol, about the seed block, in an order that a new
// link accepts.
std::vector<Bytes> make_stream_seeds();
std::vector<Bytes> make_sync_seeds();
std::vector<Bytes> make_fetch_seeds();
std::vector<Bytes> make_peer_seeds();

/// Checked, sorted and plain manifests of the seed block.
std::vector<Bytes> make_manifest_seeds();
/// Returns the seed block as a part, as two segments and their seal, all with valid signatures.
std::vector<BlockPtr> make_draft_object_seeds();

/// Returns the reply to a request for a whole chunk of the seed block.
Bytes make_chunk_payload(std::size_t chunk_index);

}  // namespace blockrelay
