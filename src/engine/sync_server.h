// Tells peers which blocks this node holds.
#pragma once

#include "engine/block_reader.h"
#include "engine/held_log.h"
#include "transport/transport.h"

namespace blockrelay {

/// Sends the held log to each subscriber as far as its credit allows, and answers header requests.
/// Nothing is sent into a full queue, so a peer that does not read costs bounded memory. Handlers
/// throw InputError if the peer violates the protocol.
class SyncServer {
 public:
  SyncServer(const StoredState& state, const BlockIndex& index, BlockReader& reader,
             Transport& transport)
      : log_(state), index_(index), reader_(reader), transport_(transport) {}

  void add_peer(LinkId link_id);
  void remove_peer(LinkId link_id) { peers_.erase(link_id); }

  void handle_message(TimePoint now, LinkId link_id, const SubscribeLogMessage& message);
  void handle_message(TimePoint now, LinkId link_id, const LogCreditMessage& message);
  void handle_message(TimePoint now, LinkId link_id, const GetHeadersMessage& message);

  /// Call in the order of the durable kHeld events.
  void announce_block(const BlockReference& block);
  void prune_blocks(std::uint64_t below_height) { log_.prune_blocks(below_height); }
  /// Tells the subscribers if sync_depth has changed.
  void set_sync_depth(std::size_t sync_depth);
  /// Sends what full queues have delayed.
  void send_pending_replies();

 private:
  struct Peer {
    /// Distinguishes this link from later ones with its LinkId.
    std::uint64_t connection_id = 0;
    std::optional<SubscribeLogMessage> subscription;
    /// A new subscription or sync_depth causes a message even if it has no entries.
    bool is_message_due = false;
    std::size_t credit = 0;
    std::optional<GetHeadersMessage> header_request;
    bool is_reading_headers = false;
  };

  void send_replies(LinkId link_id, Peer& peer);
  void send_entries(LinkId link_id, Peer& peer);
  void read_headers(LinkId link_id, Peer& peer);

  HeldLog log_;
  const BlockIndex& index_;
  BlockReader& reader_;
  Transport& transport_;
  std::map<LinkId, Peer> peers_;
  std::uint64_t connection_count_ = 0;
  std::size_t sync_depth_ = 0;
};

}  // namespace blockrelay
