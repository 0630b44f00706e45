#include "engine/sync_server.h"

namespace blockrelay {

void SyncServer::add_peer(LinkId link_id) { peers_[link_id].connection_id = ++connection_count_; }

void SyncServer::handle_message(TimePoint, LinkId link_id, const SubscribeLogMessage& message) {
  Peer& peer = peers_.at(link_id);
  peer.subscription = message;
  peer.is_message_due = true;
  peer.credit = kMaxLogCredit;
  send_replies(link_id, peer);
}

void SyncServer::handle_message(TimePoint, LinkId link_id, const LogCreditMessage& message) {
  Peer& peer = peers_.at(link_id);
  peer.credit = check_range("log_credit", peer.credit + message.entry_count, 0, kMaxLogCredit);
  send_replies(link_id, peer);
}

void SyncServer::handle_message(TimePoint, LinkId link_id, const GetHeadersMessage& message) {
  Peer& peer = peers_.at(link_id);
  if (peer.header_request || peer.is_reading_headers) {
    throw InputError("GetHeaders precedes the reply to the previous GetHeaders");
  }
  peer.header_request = message;
  send_replies(link_id, peer);
}

void SyncServer::set_sync_depth(std::size_t sync_depth) {
  if (sync_depth == sync_depth_) return;
  sync_depth_ = sync_depth;
  for (auto& [link_id, peer] : peers_) peer.is_message_due = peer.subscription.has_value();
  send_pending_replies();
}

void SyncServer::send_pending_replies() {
  for (auto& [link_id, peer] : peers_) send_replies(link_id, peer);
}

void SyncServer::send_replies(LinkId link_id, Peer& peer) {
  const bool is_behind = peer.subscription && peer.credit > 0 &&
                         peer.subscription->cursor != index_.get_held_log().get_end();
  const bool has_entries = (peer.is_message_due || is_behind) && !peer.is_reading_log;
  if (!has_entries && !peer.header_request) return;
  if (transport_.get_queued_bytes(link_id, Channel::kControl) >= kMaxQueuedSyncBytes) return;
  if (has_entries) read_entries(link_id, peer);
  if (peer.header_request) read_headers(link_id, peer);
}

SyncServer::Peer* SyncServer::find_peer(LinkId link_id, std::uint64_t connection_id) {
  const auto entry = peers_.find(link_id);
  if (entry == peers_.end() || entry->second.connection_id != connection_id) return nullptr;
  return &entry->second;
}

void SyncServer::read_entries(LinkId link_id, Peer& peer) {
  const LogCursor cursor = peer.subscription->cursor;
  if (auto page =
          index_.get_held_log().read_entries(cursor, peer.credit, index_.get_prune_height())) {
    return send_entries(link_id, peer, std::move(*page));
  }
  peer.is_reading_log = true;
  auto handle_page = [this, link_id, cursor, connection_id = peer.connection_id](
                         TimePoint, std::optional<LogPage> page) {
    Peer* subscriber = find_peer(link_id, connection_id);
    if (subscriber == nullptr) return;
    subscriber->is_reading_log = false;
    if (!page) return;  // send_pending_replies repeats the read.
    // A new subscription may have moved the cursor. Credit has not decreased.
    if (subscriber->subscription->cursor == cursor) {
      send_entries(link_id, *subscriber, std::move(*page));
    }
    send_replies(link_id, *subscriber);
  };
  reader_.read_log(cursor, peer.credit, std::move(handle_page));
}

void SyncServer::send_entries(LinkId link_id, Peer& peer, LogPage page) {
  peer.subscription->cursor = page.cursor;
  peer.is_message_due = false;
  peer.credit -= page.entries.size();
  LogEntriesMessage message{.subscription_id = peer.subscription->subscription_id,
                            .cursor = page.cursor,
                            .is_log_end = page.cursor == index_.get_held_log().get_end(),
                            .entries = std::move(page.entries),
                            .sync_depth = sync_depth_};
  transport_.send_message(link_id, Channel::kControl, serialize_sync_message(std::move(message)));
}

void SyncServer::read_headers(LinkId link_id, Peer& peer) {
  peer.is_reading_headers = true;
  auto send_reply = [this, link_id, connection_id = peer.connection_id](TimePoint,
                                                                        HeadersMessage reply) {
    Peer* requester = find_peer(link_id, connection_id);
    if (requester == nullptr) return;
    requester->is_reading_headers = false;
    transport_.send_message(link_id, Channel::kControl, serialize_sync_message(std::move(reply)));
  };
  reader_.read_headers(std::move(peer.header_request->block_ids), std::move(send_reply));
  peer.header_request.reset();
}

}  // namespace blockrelay
