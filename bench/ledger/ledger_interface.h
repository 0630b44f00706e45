// The calls that move a block between a ledger and its relay, in C++ and over HTTP.
#pragma once

#include "runtime/relay.h"

namespace blockrelay {

struct ReceivedList {
  UninitializedVector<PoolHandle> handles;
  /// The transactions whose handles are zero.
  Bytes missing_list;
};

class LedgerInterface {
 public:
  virtual ~LedgerInterface() = default;

  virtual void append_to_draft(const DraftId& draft_id, std::size_t first_index,
                               std::span<const PoolHandle> handles) = 0;
  /// The block extends the tip.
  virtual void publish_block(const std::optional<DraftId>& draft_id,
                             std::span<const PoolHandle> handles) = 0;
  virtual ReceivedList read_draft(const DraftId& draft_id, std::size_t first_index) = 0;
  virtual ReceivedList read_block(const BlockId& block_id) = 0;
};

// relay must outlive the result.
std::unique_ptr<LedgerInterface> create_library_interface(Relay& relay);
/// Also starts the relay's API.
std::unique_ptr<LedgerInterface> create_http_interface(Relay& relay);

}  // namespace blockrelay
