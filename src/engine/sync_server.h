// Tells peers which blocks this node holds.
#pragma once

#include "engine/block_reader.h"
#include "transport/transport.h"

namespace blockrelay {

/// Sends the held log to each subscriber as far as its credit allows, and answers header requests.
/// Nothing is sent into a full queue, so a peer that does not read costs bounded memory. Handlers
/// throw InputError if the peer violates the protocol.
class SyncServer {
 public:
  SyncServer(const BlockIndex& index, BlockReader& reader, Transport& transport)
      : index_(index), reader_(reader), transport_(transport) {}

  void add_peer(LinkId link_id);
  void remove_peer(LinkId link_id) { peers_.erase(link_id); }

  void handle_message(TimePoint now, LinkId link_id, const SubscribeLogMessage& message);
  void handle_message(TimePoint now, LinkId link_id, const LogCreditMessage& message);
  void handle_message(TimePoint now, LinkId link_id, const GetHeadersMessage& message);

  /// Tells the subscribers if sync_depth has changed.
  void set_sync_depth(std::size_t sync_depth);
  /// Sends the new entries of the held log, and what full queues have delayed.
  void send_pending_replies();

 private:
  struct Peer {
    /// Distinguishes this link from later ones with its LinkId.
    std::uint64_t connection_id = 0;
    std::optional<SubscribeLogMessage> subscription;
    /// A new subscription or sync_depth causes a message even if it has no entries.
    bool is_message_due = false;
    std::size_t credit = 0;
    bool is_reading_log = false;
    std::optional<GetHeadersMessage> header_request;
    bool is_reading_headers = false;
  };

  void send_replies(LinkId link_id, Peer& peer);
  /// Returns null if the link has been removed since it had connection_id.
  Peer* find_peer(LinkId link_id, std::uint64_t connection_id);
  void read_entries(LinkId link_id, Peer& peer);
  void send_entries(LinkId link_id, Peer& peer, LogPage page);
  void read_headers(LinkId link_id, Peer& peer);

  const BlockIndex& index_;
  BlockReader& reader_;
  Transport& transport_;
  std::map<LinkId, Peer> peers_;
  std::uint64_t connection_count_ = 0;
  std::size_t sync_depth_ = 0;
};

}  // namespace blockrelay
