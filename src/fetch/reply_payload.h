// The payload of a reply, which travels as a sequence of FetchReplyPart messages.
#pragma once

#include "fetch/messages.h"

namespace blockrelay {

/// Produces a payload part by part, so that a large chunk is never copied at once.
class ReplyPayload {
 public:
  /// An empty payload, which is sent as a FetchRefusal.
  ReplyPayload() = default;
  explicit ReplyPayload(Bytes bytes);
  /// Encodes the transactions of contents that mask selects.
  ReplyPayload(const ChunkContents& contents, const ChunkMask& mask);
  ReplyPayload(ReplyPayload&&) = default;
  ReplyPayload& operator=(ReplyPayload&&) = default;

  bool is_empty() const { return remaining_pieces_.empty(); }
  std::size_t get_copied_bytes() const { return own_bytes_.size(); }
  /// Removes and returns the next kReplyPartBytes, or the remainder.
  Bytes take_part();

 private:
  std::shared_ptr<const void> owner_;
  Bytes own_bytes_;
  /// In reverse order. Each is non-empty, and references own_bytes_ or the memory of owner_.
  std::vector<ByteSpan> remaining_pieces_;
};

/// Answers a request for a chunk's data. Except for kPoolTransactions, the result is empty unless
/// chunk is verified.
ReplyPayload build_chunk_payload(const FetchRequest& request, const ChunkContents& chunk);

/// Parses the reply to a kTransactions or kPoolTransactions request. Throws InputError.
ChunkContents parse_transaction_payload(const FetchRequest& request, Bytes payload);

/// Returns the size that no reply for a valid block exceeds.
std::size_t get_max_payload_bytes(const Header& header, const FetchRequest& request);

}  // namespace blockrelay
