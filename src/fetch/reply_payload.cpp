#include "fetch/reply_payload.h"

#include <algorithm>

#include "compact/short_id.h"

namespace blockrelay {
namespace {

/// The varint size of kMaxTransactionBytes.
constexpr std::size_t kMaxEncodedLengthBytes = 4;

}  // namespace

ReplyPayload::ReplyPayload(Bytes bytes) : own_bytes_(std::move(bytes)) {
  if (!own_bytes_.empty()) remaining_pieces_.emplace_back(own_bytes_);
}

ReplyPayload::ReplyPayload(const ChunkContents& contents, const ChunkMask& mask)
    : owner_(contents.owner) {
  own_bytes_.reserve(kMaxEncodedLengthBytes * mask.count());  // The pieces forbid reallocation.
  WireWriter writer(own_bytes_);
  std::size_t piece_offset = 0;
  visit_set_bits(mask, [&](std::size_t index) {
    if (index >= contents.transactions.size()) return;
    const ByteSpan transaction = contents.transactions[index];
    writer.write_varint(transaction.size());
    remaining_pieces_.push_back(ByteSpan(own_bytes_).subspan(piece_offset));
    if (!transaction.empty()) remaining_pieces_.push_back(transaction);
    piece_offset = own_bytes_.size();
  });
  std::ranges::reverse(remaining_pieces_);
}

Bytes ReplyPayload::take_part() {
  Bytes part;
  part.reserve(kReplyPartBytes);
  while (!is_empty() && part.size() < kReplyPartBytes) {
    ByteSpan& piece = remaining_pieces_.back();
    const std::size_t byte_count = std::min(piece.size(), kReplyPartBytes - part.size());
    WireWriter(part).write_bytes(piece.first(byte_count));
    piece = piece.subspan(byte_count);
    if (piece.empty()) remaining_pieces_.pop_back();
  }
  return part;
}

ReplyPayload build_chunk_payload(const FetchRequest& request, const ChunkContents& chunk) {
  if (request.kind == RequestKind::kPoolTransactions) return {chunk, request.mask};
  if (!chunk.is_verified) return {};
  if (request.kind == RequestKind::kTransactions) return {chunk, request.mask};
  return ReplyPayload(
      pack_short_ids(compute_short_ids({request.block_id}, chunk.ids), kMaxShortIdBits));
}

ChunkContents parse_transaction_payload(const FetchRequest& request, Bytes payload) {
  // The assembly retains the payload until the block is complete.
  if (payload.capacity() > payload.size() * 3 / 2) payload.shrink_to_fit();
  const SharedBytes shared_payload = share_bytes(std::move(payload));
  ChunkContents contents{.owner = shared_payload.owner,
                         .is_verified = request.kind == RequestKind::kTransactions};
  contents.transactions.reserve(kChunkTransactionCount);
  WireReader reader(shared_payload.bytes);
  visit_set_bits(request.mask, [&](std::size_t index) {
    const std::size_t length =
        check_range("transaction_length", reader.read_varint("transaction_length"),
                    contents.is_verified ? 1 : 0, kMaxTransactionBytes);
    contents.transactions.resize(index);
    contents.transactions.push_back(reader.read_bytes("transaction", length));
  });
  reader.expect_end();
  return contents;
}

std::size_t get_max_payload_bytes(const Header& header, const FetchRequest& request) {
  if (request.kind == RequestKind::kChunkRoots) {
    return sizeof(Hash) * get_chunk_count(header.transaction_count);
  }
  if (request.kind == RequestKind::kShortIds) {
    return get_packed_short_id_bytes(kChunkTransactionCount, kMaxShortIdBits);
  }
  const std::size_t count = request.mask.count();
  return std::min(header.transaction_bytes, count * kMaxTransactionBytes) +
         count * kMaxEncodedLengthBytes;
}

}  // namespace blockrelay
