// Tells peers which headers this node has, and which blocks it holds.
#pragma once

#include "index/header_tree.h"
#include "sync/peer_work_queue.h"
#include "sync/sync_messages.h"
#include "transport/transport.h"

namespace blockrelay {

/// Sends both logs to each subscriber as far as its credit allows, and answers header requests.
/// - Nothing is sent into a full queue, so a peer that does not read costs bounded memory.
/// - Reads of the store are charged to the peer's network group, and the answers to repeated
///   subscriptions are spaced, so a peer that does read gets bounded bandwidth.
/// - While the disk fails, the header log continues with the headers that await their commit.
///   Rationale: the peers behind this node would otherwise deny those blocks.
/// Handlers throw InputError if the peer violates the protocol.
class SyncServer {
 public:
  SyncServer(const BlockIndex& index, const HeaderTree& tree, PeerWorkQueue& work_queue,
             Transport& transport)
      : index_(index), tree_(tree), work_queue_(work_queue), transport_(transport) {}

  void add_peer(LinkId link_id) { peers_[link_id].header_log.is_header_log = true; }
  void remove_peer(LinkId link_id) { peers_.erase(link_id); }

  /// Returns false for a message that is not a request.
  bool handle_message(TimePoint now, LinkId link_id, const SyncMessage& message);
  /// Tells the subscribers of each log if its sync_depth has changed.
  void set_depths(TimePoint now, std::size_t held_depth, std::size_t header_depth);
  void set_disk_failure(bool has_disk_failure) { has_disk_failure_ = has_disk_failure; }
  /// Sends the new entries of the logs, a new tip, and the replies that a limit has delayed.
  void send_pending_replies(TimePoint now);

 private:
  struct Subscriber {
    bool is_header_log = false;
    std::optional<SubscribeHeaderLogMessage> subscription;
    /// The subscription has had no answer yet.
    bool is_subscription_new = false;
    TokenBucket subscription_bucket;
    /// A new subscription or sync_depth causes a message even if it has no entries.
    bool is_message_due = false;
    BlockReference sent_tip;
    /// The lowest key of HeaderTree::get_due_ids that has not been sent.
    std::uint64_t next_due_index = 0;
    std::size_t credit = 0;
    bool is_reading = false;

    void start_subscription(const SubscribeHeaderLogMessage& message);
    void add_credit(const LogCreditMessage& message);
  };

  template <typename Message>
  struct Request {
    std::optional<Message> message;
    bool is_unanswered = false;

    void start_request(const Message& new_message);
  };

  struct Peer {
    Subscriber held_log;
    Subscriber header_log;
    Request<GetHeadersMessage> held_request;
    Request<GetTreeHeadersMessage> tree_request;
  };

  const HeldLog& get_log(const Subscriber& subscriber) const;
  bool is_tip_due(const Subscriber& subscriber) const;
  bool has_unsaved_entries(const Subscriber& subscriber) const;
  bool has_entries(TimePoint now, const Subscriber& subscriber) const;
  void send_replies(TimePoint now, LinkId link_id, Peer& peer);
  void read_entries(TimePoint now, LinkId link_id, Subscriber& subscriber);
  void send_entries(LinkId link_id, Subscriber& subscriber, LogPage page);
  void read_held_headers(TimePoint now, LinkId link_id, Request<GetHeadersMessage>& request);
  void read_tree_headers(TimePoint now, LinkId link_id, Request<GetTreeHeadersMessage>& request);

  const BlockIndex& index_;
  const HeaderTree& tree_;
  PeerWorkQueue& work_queue_;
  Transport& transport_;
  std::map<LinkId, Peer> peers_;
  std::size_t held_depth_ = 0;
  std::size_t header_depth_ = 0;
  bool has_disk_failure_ = false;
};

}  // namespace blockrelay
