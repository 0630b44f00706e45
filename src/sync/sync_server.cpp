#include "sync/sync_server.h"

#include <utility>

#include "index/block_reader.h"
#include "propagation/propagation.h"

namespace blockrelay {
namespace {

/// A correct peer subscribes again when its producer set changes. A shorter interval serves a rapid
/// series of such changes sooner, and gives a faulty peer up to 20 kB more often.
constexpr Duration kSubscriptionInterval = 1s;
constexpr int kSubscriptionBurstCount = 3;

}  // namespace

void SyncServer::handle_message(TimePoint now, LinkId link_id, const SubscribeLogMessage& message) {
  Peer& peer = peers_.at(link_id);
  peer.subscription = message;
  peer.is_subscription_new = peer.is_message_due = true;
  peer.sent_tip = {};
  peer.credit = kMaxLogCredit;
  send_replies(now, link_id, peer);
}

void SyncServer::handle_message(TimePoint now, LinkId link_id, const LogCreditMessage& message) {
  Peer& peer = peers_.at(link_id);
  peer.credit = check_range("log_credit", peer.credit + message.entry_count, 0, kMaxLogCredit);
  send_replies(now, link_id, peer);
}

void SyncServer::handle_message(TimePoint now, LinkId link_id, const GetHeadersMessage& message) {
  Peer& peer = peers_.at(link_id);
  if (peer.header_request || peer.is_reading_headers) {
    throw InputError("GetHeaders precedes the reply to the previous GetHeaders");
  }
  peer.header_request = message;
  send_replies(now, link_id, peer);
}

void SyncServer::set_readiness(TimePoint now, std::size_t sync_depth,
                               const std::map<LinkId, CatchUpStatus>& statuses) {
  const bool has_depth_changed = std::exchange(sync_depth_, sync_depth) != sync_depth;
  for (auto& [link_id, peer] : peers_) {
    const auto entry = statuses.find(link_id);
    const auto status = entry == statuses.end() ? std::nullopt : std::optional(entry->second);
    if (!has_depth_changed && status == peer.status) continue;
    peer.status = status;
    peer.is_message_due = true;
    send_replies(now, link_id, peer);
  }
}

void SyncServer::send_pending_replies(TimePoint now) {
  for (auto& [link_id, peer] : peers_) send_replies(now, link_id, peer);
}

// The root is not announced, because a wrong checkpoint says nothing about the chain.
bool SyncServer::is_tip_due(const Peer& peer) const {
  return peer.sent_tip != index_.get_tip() &&
         (index_.get_tip() != index_.get_root() || peer.sent_tip != BlockReference());
}

void SyncServer::send_replies(TimePoint now, LinkId link_id, Peer& peer) {
  bool has_entries =
      peer.subscription && !peer.is_reading_log &&
      (!peer.is_subscription_new ||
       peer.subscription_bucket.get_debt(now) <= kSubscriptionBurstCount * kSubscriptionInterval);
  if (has_entries && !peer.is_message_due) {
    const bool is_at_end = peer.subscription->cursor == index_.get_held_log().get_end();
    has_entries = is_at_end ? is_tip_due(peer) : peer.credit > 0;
  }
  if (!has_entries && !peer.header_request) return;
  if (transport_.get_queued_bytes(link_id, Channel::kControl) >= kMaxQueuedSyncBytes) return;
  if (has_entries) read_entries(now, link_id, peer);
  if (peer.header_request) read_headers(now, link_id, peer);
}

void SyncServer::read_entries(TimePoint now, LinkId link_id, Peer& peer) {
  if (std::exchange(peer.is_subscription_new, false)) {
    peer.subscription_bucket.take_tokens(now, kSubscriptionInterval);
  }
  const HeldLog& log = index_.get_held_log();
  const LogCursor cursor = peer.subscription->cursor;
  if (auto page = log.read_entries(cursor, peer.credit, index_.get_prune_height())) {
    return send_entries(link_id, peer, std::move(*page));
  }
  peer.is_reading_log = true;
  const auto page = std::make_shared<LogPage>();
  const auto run = [page, cursor, end = log.get_end(), credit = peer.credit](BlockStore& store) {
    *page = store.read_log(cursor, end, credit);
  };
  const auto complete = [this, &peer, link_id, page](TimePoint time, const StoreResult& result) {
    peer.is_reading_log = false;
    if (!result.is_success()) return;  // send_pending_replies repeats the read.
    if (!peer.is_subscription_new) send_entries(link_id, peer, std::move(*page));
    send_replies(time, link_id, peer);
  };
  // A read may also pass a page of pruned entries.
  const std::size_t row_count = index_.get_prune_height() > 0 ? kMaxLogCredit : peer.credit + 1;
  work_queue_.submit_operation(now, link_id, row_count * kIndexRowCost, {run, complete});
}

void SyncServer::send_entries(LinkId link_id, Peer& peer, LogPage page) {
  if (std::exchange(peer.sent_status, peer.status) != peer.status && peer.status) {
    transport_.send_message(link_id, Channel::kControl,
                            serialize_sync_message(encode_catch_up_status(*peer.status)));
  }
  peer.subscription->cursor = page.cursor;
  peer.is_message_due = false;
  peer.credit -= page.entries.size();
  LogEntriesMessage message{.subscription_id = peer.subscription->subscription_id,
                            .cursor = page.cursor,
                            .is_log_end = page.cursor == index_.get_held_log().get_end(),
                            .entries = std::move(page.entries),
                            .sync_depth = sync_depth_};
  if (is_tip_due(peer)) message.tip = peer.sent_tip = index_.get_tip();
  transport_.send_message(link_id, Channel::kControl, serialize_sync_message(std::move(message)));
}

void SyncServer::read_headers(TimePoint now, LinkId link_id, Peer& peer) {
  peer.is_reading_headers = true;
  // Each ID is paired with whether the block is known to be stored. A damaged block is in neither
  // list of the reply, so that the peer asks again instead of fetching it in vain.
  std::vector<std::pair<BlockId, bool>> blocks;
  for (const BlockId& block_id : peer.header_request->block_ids) {
    if (!index_.is_damaged(block_id)) blocks.emplace_back(block_id, index_.is_held(block_id));
  }
  peer.header_request.reset();
  const auto reply = std::make_shared<HeadersMessage>();
  const WireVersion wire_version = transport_.get_link_statistics(link_id).wire_version;
  const auto run = [blocks, reply, wire_version](BlockStore& store) {
    for (const auto& [block_id, is_stored] : blocks) {
      try {
        std::optional<SignedHeader> header;
        if (is_stored || find_stored_height(store, block_id)) header = store.read_header(block_id);
        if (header && is_header_supported(header->header, wire_version)) {
          reply->headers.push_back(std::move(*header));
        } else {
          reply->absent_ids.push_back(block_id);
        }
      } catch (const StorageError&) {
        // One unreadable header must not withhold the others.
      }
    }
  };
  const auto complete = [this, &peer, link_id, reply](TimePoint, const StoreResult&) {
    peer.is_reading_headers = false;
    transport_.send_message(link_id, Channel::kControl, serialize_sync_message(std::move(*reply)));
  };
  work_queue_.submit_operation(now, link_id, (blocks.size() + 1) * kHeaderReadCost,
                               {run, complete});
}

}  // namespace blockrelay
