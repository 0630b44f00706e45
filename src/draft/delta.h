// A block expressed by its difference from drafts. The delta's transactions are the block's
// remainder, which no draft contains, then the packed runs, and last the descriptor.
#pragma once

#include <map>

#include "draft/composition.h"
#include "draft/draft_object.h"
#include "index/early_write.h"

namespace blockrelay {

/// Per node that drafts, and therefore per delta.
constexpr std::size_t kMaxDraftCount = 8;

/// The first transaction_count transactions of a draft, which are a whole number of parts.
struct DraftPrefix {
  DraftId draft_id{};
  std::size_t transaction_count = 0;
};

/// The runs index the concatenation of the prefixes and the remainder.
struct DeltaDescriptor {
  SignedHeader header;
  std::vector<DraftPrefix> prefixes;
  std::size_t remainder_count = 0;
  /// A run of one transaction has one word, and a longer one has two.
  std::size_t run_word_count = 0;
};

/// The parts that other nodes may not have received yet.
struct PartTraffic {
  /// PartUse::pending_bytes for the bodies of which it is not 0.
  std::map<const BlockBody*, std::size_t> pending_bytes;
  /// The other producers whose parts share the links.
  std::size_t other_producer_count = 0;
};

/// Returns false if drafts that supply drafted_bytes leave so much of a list that its own stream,
/// or its segments, are faster than a delta.
bool is_delta_useful(std::size_t drafted_bytes, std::size_t list_bytes, bool can_stream_segments);
/// Returns true if drafts has one of 64 evenly spaced runs of body. It takes one pass over the IDs,
/// so an unrelated draft delays a block far less than encode_delta would.
bool has_sampled_run(const TransactionSequence& drafts, const BlockBody& body,
                     std::size_t run_length);
/// drafts is the concatenation of prefixes. The delta refers only to the parts that select_parts
/// chooses. Returns nothing unless is_delta_useful holds for them.
std::optional<BlockBody> encode_delta(const BlockPtr& block,
                                      const std::vector<DraftPrefix>& prefixes,
                                      const TransactionSequence& drafts,
                                      const PartTraffic& traffic = {},
                                      bool can_stream_segments = false);
/// Returns the delta of a block that equals one draft.
BlockBody encode_seal(const SignedHeader& header, const DraftId& draft_id);

// These throw InputError if the delta is malformed.
DeltaDescriptor parse_delta_descriptor(const BlockBody& delta);
/// drafts is the concatenation of the descriptor's prefixes. Also throws InputError unless the
/// result matches its header's commitment and signature.
BlockPtr decode_delta(const BodyPtr& delta, TransactionSequence drafts);
/// Returns where the list of the delta's first draft occurs in body, the result of decode_delta.
std::vector<ListExtent> list_draft_extents(const BlockBody& delta,
                                           const TransactionSequence& drafts,
                                           const BlockBody& body);

}  // namespace blockrelay
