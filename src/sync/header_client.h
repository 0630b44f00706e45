// Obtains every header that the peers have, whether or not they hold its block.
#pragma once

#include "index/header_tree.h"
#include "sync/log_client.h"

namespace blockrelay {

/// Reads the header logs. At a log's end, it requests the missing ancestors of the tree's
/// unconnected headers. A saved cursor passes only headers that are saved or refused.
class HeaderClient final : public LogClient {
 public:
  HeaderClient(const BlockIndex& index, HeaderTree& tree, PeerWorkQueue& work_queue,
               Transport& transport, CursorTable cursors)
      : LogClient(HeaderSource::kHeaderLog, work_queue, transport, std::move(cursors)),
        index_(index),
        tree_(tree) {}

  void handle_headers(TimePoint now, LinkId link_id, const TreeHeadersMessage& message);
  /// Ignores a peer that has no header log.
  void handle_header_verdict(LinkId link_id, const BlockId& block_id);
  /// Continues each log. Call after HeaderTree::update_headers.
  void send_requests(TimePoint now, const std::set<BlockReference>& missing_parents);

 private:
  Stage check_entry(TimePoint now, LinkId link_id, const BlockId& block_id, Entry& entry) override;
  void request_ancestors(TimePoint now, Peer& peer,
                         const std::set<BlockReference>& missing_parents);

  const BlockIndex& index_;
  HeaderTree& tree_;
};

}  // namespace blockrelay
