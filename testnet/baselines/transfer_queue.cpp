#include "testnet/baselines/transfer_queue.h"

#include <algorithm>
#include <utility>

namespace blockrelay::testnet {

void TransferQueue::add_transfer(Transfer transfer) {
  auto position = transfers_.end();
  if (transfer.kind == PayloadKind::kTransactions) {
    // A link's parts must not interleave, so no transfer overtakes one that has started.
    const auto must_precede = [](const Transfer& other) {
      return other.has_started || other.kind == PayloadKind::kTransactions;
    };
    position = std::find_if(transfers_.rbegin(), transfers_.rend(), must_precede).base();
  }
  transfers_.insert(position, std::move(transfer));
}

void TransferQueue::cancel_transfers(LinkId link_id, const std::optional<BlockId>& block_id) {
  transfers_.remove_if([&](const Transfer& transfer) {
    return transfer.link_id == link_id && (!block_id || transfer.block_id == block_id);
  });
}

void TransferQueue::refill_transport(LinkSet writable_links) {
  const auto transfer = std::ranges::find_if(
      transfers_, [&](const Transfer& candidate) { return writable_links[candidate.link_id]; });
  if (transfer == transfers_.end() ||
      transport_.get_unsent_bytes(transfer->link_id, Channel::kBulk) > 0) {
    return;
  }
  send_next_part(*transfer);
  if (transfer->remainder.bytes.empty()) transfers_.erase(transfer);
}

void TransferQueue::send_next_part(Transfer& transfer) {
  ByteSpan& remainder = transfer.remainder.bytes;
  if (!std::exchange(transfer.has_started, true)) {
    Bytes message =
        start_payload_message(BaselineMessage::kTransfer, transfer.block_id, transfer.kind);
    WireWriter(message).write_varint(get_unframed_bytes(remainder.size()));
    transport_.send_message(transfer.link_id, Channel::kBulk, share_bytes(std::move(message)));
  }
  if (remainder.empty()) return;
  const ByteSpan part = remainder.first(std::min(kPartMessageBytes, remainder.size()));
  transport_.send_message(transfer.link_id, Channel::kBulk, {transfer.remainder.owner, part});
  remainder = remainder.subspan(part.size());
}

}  // namespace blockrelay::testnet
