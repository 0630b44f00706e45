// Signs and checks the blocks that this node's ledger publishes or imports.
#pragma once

#include "engine/engine.h"
#include "index/block_reader.h"
#include "sync/header_validator.h"

namespace blockrelay {

class Publisher {
 public:
  Publisher(const EngineConfig& config, const BlockIndex& index, const HeaderValidator& validator,
            BlockReader& reader);

  /// As in Engine.
  SignedHeader complete_header(Header header, const IndexLookups& lookups) const;
  /// Returns kNew, kLost or kStored, or throws as Engine::publish_block does. A block that the node
  /// has held needs only a valid signature, so that a repeated request succeeds after the producer
  /// set or the finalized height has changed.
  Presence check_header(const SignedHeader& header, const IndexLookups& lookups) const;
  /// Throws as Engine::create_draft does. Leaves the nonce empty.
  DraftOrigin make_draft_origin(std::uint64_t height,
                                const std::optional<DraftAuthorization>& authorization) const;
  /// The same for the segments of a block that the ledger has signed. Throws InputError unless
  /// header authorizes a key of this node at height.
  DraftOrigin make_header_origin(const SignedHeader& header, std::uint64_t height) const;
  /// Returns a header that is no block's, or nothing unless this node may sign a block at height.
  std::optional<SignedHeader> make_preannounced_header(std::uint64_t height,
                                                       std::size_t list_bytes) const;
  /// Returns null if this node lacks the key.
  const SigningKey* find_stream_key(const PublicKey& public_key) const;

  /// A crash can interrupt the stream of a saved block. If this node published latest_block_id, the
  /// first call of handle_absent_block for it reads it and passes it to stream_block.
  void load_latest_block(const BlockId& latest_block_id);
  /// Returns the block about which to query the peers, for a short time after the start.
  std::optional<BlockReference> poll_latest_block(TimePoint now);
  void handle_absent_block(const BlockId& block_id, BlockReader::Callback<BlockPtr> stream_block);

 private:
  std::uint64_t get_child_height(const BlockId& parent_id, const IndexLookups& lookups) const;

  std::optional<SigningKey> producer_key_;
  std::optional<SigningKey> stream_key_;
  const BlockIndex& index_;
  const HeaderValidator& validator_;
  BlockReader& reader_;
  std::optional<SignedHeader> latest_header_;
  TimePoint query_deadline_;
};

}  // namespace blockrelay
