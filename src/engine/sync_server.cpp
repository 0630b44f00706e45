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

void SyncServer::announce_block(const BlockReference& block) {
  log_.append_block(block);
  send_pending_replies();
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
  const bool has_entries = peer.is_message_due || (peer.subscription && peer.credit > 0 &&
                                                   peer.subscription->cursor != log_.get_end());
  if (!has_entries && !peer.header_request) return;
  if (transport_.get_queued_bytes(link_id, Channel::kControl) >= kMaxQueuedSyncBytes) return;
  if (has_entries) send_entries(link_id, peer);
  if (peer.header_request) read_headers(link_id, peer);
}

void SyncServer::send_entries(LinkId link_id, Peer& peer) {
  LogEntriesMessage page = log_.read_entries(peer.subscription->cursor, peer.credit);
  page.subscription_id = peer.subscription->subscription_id;
  page.sync_depth = sync_depth_;
  peer.subscription->cursor = page.cursor;
  peer.is_message_due = false;
  peer.credit -= page.entries.size();
  transport_.send_message(link_id, Channel::kControl, serialize_sync_message(std::move(page)));
}

void SyncServer::read_headers(LinkId link_id, Peer& peer) {
  std::vector<BlockId> held_ids, absent_ids;
  for (const BlockId& block_id : peer.header_request->block_ids) {
    (index_.is_held(block_id) ? held_ids : absent_ids).push_back(block_id);
  }
  peer.header_request.reset();
  peer.is_reading_headers = true;
  auto send_reply = [this, link_id, absent_ids, connection_id = peer.connection_id](
                        TimePoint, std::vector<SignedHeader> headers) {
    const auto entry = peers_.find(link_id);
    if (entry == peers_.end() || entry->second.connection_id != connection_id) return;
    entry->second.is_reading_headers = false;
    transport_.send_message(link_id, Channel::kControl,
                            serialize_sync_message(HeadersMessage{std::move(headers), absent_ids}));
  };
  reader_.read_headers(std::move(held_ids), std::move(send_reply));
}

}  // namespace blockrelay
