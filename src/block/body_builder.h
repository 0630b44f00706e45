// Construction and verification of a BlockBody.
#pragma once

#include "block/list_segment.h"

namespace blockrelay {

/// Parses and hashes a transaction list while it arrives. The caller alternates between writing to
/// the start of get_writable_bytes() and calling commit_bytes, then calls finish once. Meanwhile,
/// other threads hash the complete transactions of a large list.
/// After an exception, only destruction is valid. Thread safety: one caller at a time.
class BlockBodyBuilder {
 public:
  /// max_list_bytes is the list's size if known. The buffer grows with the committed bytes.
  /// Throws InputError if max_list_bytes exceeds kMaxListBytes. handle_segment receives each
  /// segment as soon as it is hashed, but those of a list of unknown size only in finish.
  explicit BlockBodyBuilder(std::size_t max_list_bytes = kMaxListBytes,
                            SegmentHandler handle_segment = {});
  BlockBodyBuilder(BlockBodyBuilder&&) noexcept;
  BlockBodyBuilder& operator=(BlockBodyBuilder&&) noexcept;
  ~BlockBodyBuilder();

  /// Returns the unused part of the buffer, which is empty only after max_list_bytes. Every byte
  /// written to it must be committed.
  MutableByteSpan get_writable_bytes();
  /// Throws InputError as soon as the list is malformed or exceeds a limit.
  void commit_bytes(std::size_t byte_count);
  /// Waits for the hashing. Throws InputError if the list ends inside a transaction.
  BlockBody finish();

 private:
  struct State;
  std::unique_ptr<State> state_;
};

/// Copies, parses and hashes list, on several cores if it is large. Throws InputError.
BlockBody build_block_body(ByteSpan list);
/// The same without a copy, for a list that occupies the first list_bytes of buffer.
BlockBody build_block_body(PageBuffer buffer, std::size_t list_bytes);

/// Sets the header's transaction_count, transaction_bytes and transaction_root.
void set_header_commitment(Header& header, const BlockBody& body);
/// Throws an InputError that names the first of those three fields that contradicts body.
/// Trusts body.chunk_roots, which must be computed from, or verified against, the body's bytes.
void check_body_matches_header(const BlockBody& body, const Header& header);

}  // namespace blockrelay
