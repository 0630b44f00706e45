// A publish request from before its upload until its end.
#pragma once

#include <optional>

#include "draft/draft_object.h"

namespace blockrelay {

class NodeRuntime;

/// Lets the node stream the start of a large block while the rest is still being read. Destruction
/// abandons the segments, unless Relay::publish_block has published their list.
class Publication {
 public:
  /// First frees the cached block that a child of parent_id replaces, so that the upload reuses its
  /// memory. runtime must outlive this object.
  Publication(NodeRuntime& runtime, const BlockId& parent_id);
  Publication(const Publication&) = delete;
  ~Publication();

  /// Call before reading a list that is the whole block, if the node signs that block. Rationale:
  /// the ledger's own header must not leave the node in a request that may yet be refused.
  void preannounce_block(std::size_t list_bytes);
  /// header is empty if the node signs the block itself. draft_id is set if the block is that draft
  /// followed by the list. The transactions that the result receives become public, even if the
  /// request then fails.
  SegmentHandler make_segment_handler(const std::optional<SignedHeader>& header,
                                      const std::optional<DraftId>& draft_id = {}) {
    return std::bind_front(&Publication::send_segment, this,
                           SequenceRequest{parent_id_, header, draft_id});
  }

 private:
  void send_segment(const SequenceRequest& request, ListSegment segment);

  NodeRuntime& runtime_;
  const BlockId parent_id_;
  std::optional<Hash> sequence_id_;
};

}  // namespace blockrelay
