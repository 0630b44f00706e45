// The headers of the objects that drafts stream: parts and deltas. Each has the form of a block, so
// the Propagation and the BlockAssembly handle it as one. docs/protocol-drafts.md has the formats.
#pragma once

#include <optional>

#include "block/list_segment.h"
#include "propagation/propagation.h"

namespace blockrelay {

using DraftId = Hash;

/// A larger limit lets more producers draft large blocks at once, and gives faulty ones more
/// memory. Half of it fits the largest draft.
constexpr std::uint64_t kDefaultMaxDraftBytes = std::uint64_t{1'280} << 20;

/// The draft does not exist, or has expired (HTTP 404).
class UnknownDraftError : public InputError {
 public:
  using InputError::InputError;
};

/// Lets a stream key draft for a producer at one height.
struct DraftAuthorization {
  PublicKey producer_key{};
  Signature signature{};
  /// If not empty, signature is that of a block header with this height and stream key, and these
  /// are its other fields.
  Bytes header_fields{};
};

/// Returns nothing if the header's extra is too long for the objects to contain it.
std::optional<DraftAuthorization> make_header_authorization(const SignedHeader& signed_header);

DraftAuthorization authorize_draft(const SigningKey& producer_key, const Hash& chain_id,
                                   std::uint64_t height, const PublicKey& stream_key);

/// The fields that all objects of one draft share.
struct DraftOrigin {
  std::uint64_t height = 0;
  DraftAuthorization authorization;
  PublicKey stream_key{};
  Hash nonce{};

  DraftId compute_draft_id() const;
  [[nodiscard]] bool verify_authorization(const Hash& chain_id) const;
};

[[nodiscard]] bool verify_turn_notice(const Hash& chain_id, const TurnNotice& notice);

struct DraftObject {
  DraftOrigin origin;
  /// The position of a part in its draft. A part without transactions abandons the draft.
  std::size_t first_index = 0;
  /// Set for a delta: the block that it completes.
  std::optional<BlockId> block_id;
  /// Set for a part that is a segment of a block whose publication has begun.
  std::optional<SegmentPosition> segment;
  /// For a segment: the transactions of the draft that precede the segments' list.
  std::size_t drafted_count = 0;
};

/// What a publish request says about its block before its list.
struct SequenceRequest {
  BlockId parent_id{};
  /// Set if the ledger has signed the block.
  std::optional<SignedHeader> header;
  /// Set if the block is this draft followed by the list.
  std::optional<DraftId> draft_id;
};

bool is_draft_object(const Header& header);
/// header has the commitment of the object's transactions. key is origin.stream_key.
SignedHeader sign_draft_object(Header header, const DraftObject& object, const SigningKey& key);
BlockPtr make_draft_object(BlockBody body, const DraftObject& object, const SigningKey& key);
/// Throws InputError.
DraftObject parse_draft_object(const Header& header);
/// Checks the stream key's signature and the producer's authorization.
[[nodiscard]] bool verify_draft_object(const SignedHeader& header, const Hash& chain_id);

}  // namespace blockrelay
