// Tells peers which blocks this node holds.
#pragma once

#include "sync/catch_up_status.h"
#include "sync/peer_work_queue.h"
#include "sync/sync_messages.h"
#include "transport/transport.h"

namespace blockrelay {

/// Sends the held log to each subscriber as far as its credit allows, and answers header requests.
/// - Nothing is sent into a full queue, so a peer that does not read costs bounded memory.
/// - Reads of the store are charged to the peer's network group, and the answers to repeated
///   subscriptions are spaced, so a peer that does read gets bounded bandwidth.
/// Handlers throw InputError if the peer violates the protocol.
class SyncServer {
 public:
  SyncServer(const BlockIndex& index, PeerWorkQueue& work_queue, Transport& transport)
      : index_(index), work_queue_(work_queue), transport_(transport) {}

  void add_peer(LinkId link_id) { peers_.try_emplace(link_id); }
  void remove_peer(LinkId link_id) { peers_.erase(link_id); }

  void handle_message(TimePoint now, LinkId link_id, const SubscribeLogMessage& message);
  void handle_message(TimePoint now, LinkId link_id, const LogCreditMessage& message);
  void handle_message(TimePoint now, LinkId link_id, const GetHeadersMessage& message);

  /// Tells the subscribers if sync_depth or their entry in statuses has changed.
  void set_readiness(TimePoint now, std::size_t sync_depth,
                     const std::map<LinkId, CatchUpStatus>& statuses);
  /// Sends the new entries of the held log, a new tip, and the replies that a limit has delayed.
  void send_pending_replies(TimePoint now);

 private:
  struct Peer {
    std::optional<SubscribeLogMessage> subscription;
    /// The subscription has had no answer yet.
    bool is_subscription_new = false;
    TokenBucket subscription_bucket;
    /// A new subscription, sync_depth or status causes a message even if it has no entries.
    bool is_message_due = false;
    BlockReference sent_tip;
    std::optional<CatchUpStatus> status;
    std::optional<CatchUpStatus> sent_status;
    std::size_t credit = 0;
    bool is_reading_log = false;
    std::optional<GetHeadersMessage> header_request;
    bool is_reading_headers = false;
  };

  bool is_tip_due(const Peer& peer) const;
  void send_replies(TimePoint now, LinkId link_id, Peer& peer);
  void read_entries(TimePoint now, LinkId link_id, Peer& peer);
  void send_entries(LinkId link_id, Peer& peer, LogPage page);
  void read_headers(TimePoint now, LinkId link_id, Peer& peer);

  const BlockIndex& index_;
  PeerWorkQueue& work_queue_;
  Transport& transport_;
  std::map<LinkId, Peer> peers_;
  std::size_t sync_depth_ = 0;
};

}  // namespace blockrelay
