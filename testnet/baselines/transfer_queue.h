// The order in which a baseline node uses its uplink.
#pragma once

#include <list>

#include "testnet/baselines/baseline_messages.h"

namespace blockrelay::testnet {

struct Transfer {
  LinkId link_id = 0;
  BlockId block_id{};
  PayloadKind kind = PayloadKind::kFullBlock;
  /// The kPart messages that have not been passed to the transport.
  SharedBytes remainder;
  bool has_started = false;
};

/// Serves transfers first come, first served, because a peer can forward only a complete block.
/// Missing transactions precede every transfer that has not started. A later transfer uses the
/// uplink whenever the congestion windows block the earlier ones.
class TransferQueue {
 public:
  explicit TransferQueue(Transport& transport) : transport_(transport) {}

  void add_transfer(Transfer transfer);
  /// Without block_id, cancels all transfers of the link.
  void cancel_transfers(LinkId link_id, const std::optional<BlockId>& block_id = {});
  /// Call whenever the transport can send a packet.
  void refill_transport(LinkSet writable_links);

 private:
  void send_next_part(Transfer& transfer);

  Transport& transport_;
  std::list<Transfer> transfers_;
};

}  // namespace blockrelay::testnet
