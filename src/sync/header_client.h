// Obtains every header that the peers have, whether or not they hold its block.
#pragma once

#include <deque>

#include "base/action_queue.h"
#include "index/header_tree.h"
#include "sync/cursor_table.h"
#include "sync/header_offer.h"
#include "sync/peer_work_queue.h"
#include "sync/query_schedule.h"
#include "sync/readiness.h"
#include "transport/transport.h"

namespace blockrelay {

/// Reads each peer's header log, requests the headers that the tree lacks, and offers them. At the
/// log's end, it requests the missing ancestors of the tree's unconnected headers.
/// - A peer has one lookup or request at a time, and none while the store is behind with its
///   headers. A lying peer therefore delays only its own log.
/// - A saved cursor passes only headers that are saved or refused. If the peer omits a header or
///   the tree evicts one, the log is read again from that cursor after kRequeryInterval.
/// Handlers throw InputError if the peer violates the protocol.
class HeaderClient : public ActionQueue<HeaderOffer, FinishedLookup> {
 public:
  HeaderClient(const BlockIndex& index, HeaderTree& tree, PeerWorkQueue& work_queue,
               Transport& transport, CursorTable cursors)
      : index_(index),
        tree_(tree),
        work_queue_(work_queue),
        transport_(transport),
        cursors_(std::move(cursors)) {}

  /// Only for a peer that has a header log. The other functions ignore any other peer.
  void add_peer(LinkId link_id, const NodeId& node_id);
  void remove_peer(LinkId link_id) { peers_.erase(link_id); }
  // As in SyncClient.
  void set_policy_digest(const Hash& policy_digest);
  void relabel_cursors(const Hash& policy_digest) { cursors_.relabel_cursors(policy_digest); }

  void handle_message(TimePoint now, LinkId link_id, const HeaderLogEntriesMessage& message);
  void handle_message(TimePoint now, LinkId link_id, const TreeHeadersMessage& message);
  /// The checks of one of the peer's offers have ended.
  void handle_header_verdict(LinkId link_id);
  /// Continues each log. Call after HeaderTree::update_headers.
  void send_requests(TimePoint now, const std::set<BlockReference>& missing_parents);

  std::optional<LogProgress> find_progress(LinkId link_id) const;
  std::optional<Bytes> poll_cursor_record() { return cursors_.poll_record(); }

 private:
  struct Peer {
    NodeId node_id{};
    std::uint64_t subscription_id = 0;
    std::size_t credit = 0;
    LogCursor read_cursor;
    bool is_at_log_end = false;
    std::size_t page_count = 0;
    std::size_t sync_depth = 0;
    /// The entries that the store may have, and those that it lacks.
    std::vector<BlockId> listed_ids;
    std::deque<BlockId> missing_ids;
    bool is_lookup_running = false;
    std::optional<GetTreeHeadersMessage> request;
    bool is_request_from_log = false;
    std::size_t unchecked_header_count = 0;
    /// Set if a header after the saved cursor was skipped.
    TimePoint reread_time = kNoDeadline;
    QuerySchedule ancestor_queries;

    bool is_busy() const { return is_lookup_running || request || unchecked_header_count > 0; }
    bool is_read() const {
      return is_at_log_end && !is_busy() && listed_ids.empty() && missing_ids.empty();
    }
    void schedule_reread(TimePoint now) {
      reread_time = std::min(reread_time, now + kRequeryInterval);
    }
  };

  void subscribe_to_log(LinkId link_id, Peer& peer);
  /// Returns true if memory shows that the tree has the header.
  bool add_known_header(TimePoint now, LinkId link_id, const BlockId& block_id);
  void request_listed_headers(TimePoint now, LinkId link_id, Peer& peer);
  void start_lookup(TimePoint now, LinkId link_id, Peer& peer);
  void request_ancestors(TimePoint now, LinkId link_id, Peer& peer,
                         const std::set<BlockReference>& missing_parents);
  void send_message(LinkId link_id, const SyncMessage& message);

  const BlockIndex& index_;
  HeaderTree& tree_;
  PeerWorkQueue& work_queue_;
  Transport& transport_;
  CursorTable cursors_;
  std::map<LinkId, Peer> peers_;
};

}  // namespace blockrelay
