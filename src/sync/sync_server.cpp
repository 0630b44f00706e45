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
/// The heights whose index entries the search for a subscription's start reads in kIndexRowCost.
constexpr std::uint64_t kScannedHeightsPerRow = 200;

}  // namespace

void SyncServer::Subscriber::start_subscription(const SubscribeHeaderLogMessage& message) {
  subscription = message;
  is_subscription_new = is_message_due = true;
  sent_tip = {};
  next_due_index = 0;
  credit = kMaxLogCredit;
}

void SyncServer::Subscriber::add_credit(const LogCreditMessage& message) {
  credit = check_range("log_credit", credit + message.entry_count, 0, kMaxLogCredit);
}

template <typename Message>
void SyncServer::Request<Message>::start_request(const Message& new_message) {
  if (std::exchange(is_unanswered, true))
    throw InputError("a header request precedes the reply to the previous one");
  message = new_message;
}

bool SyncServer::handle_message(TimePoint now, LinkId link_id, const SyncMessage& message) {
  Peer& peer = peers_.at(link_id);
  if (const auto* subscription = std::get_if<SubscribeLogMessage>(&message)) {
    peer.held_log.start_subscription({*subscription});
  } else if (const auto* header_subscription = std::get_if<SubscribeHeaderLogMessage>(&message)) {
    peer.header_log.start_subscription(*header_subscription);
  } else if (const auto* credit = std::get_if<LogCreditMessage>(&message)) {
    peer.held_log.add_credit(*credit);
  } else if (const auto* header_credit = std::get_if<HeaderLogCreditMessage>(&message)) {
    peer.header_log.add_credit(*header_credit);
  } else if (const auto* held_request = std::get_if<GetHeadersMessage>(&message)) {
    peer.held_request.start_request(*held_request);
  } else if (const auto* tree_request = std::get_if<GetTreeHeadersMessage>(&message)) {
    peer.tree_request.start_request(*tree_request);
  } else {
    return false;
  }
  send_replies(now, link_id, peer);
  return true;
}

void SyncServer::set_depths(TimePoint now, std::size_t held_depth, std::size_t header_depth) {
  const bool is_held_depth_new = std::exchange(held_depth_, held_depth) != held_depth;
  const bool is_header_depth_new = std::exchange(header_depth_, header_depth) != header_depth;
  if (!is_held_depth_new && !is_header_depth_new) return;
  for (auto& [link_id, peer] : peers_) {
    peer.held_log.is_message_due |= is_held_depth_new;
    peer.header_log.is_message_due |= is_header_depth_new;
  }
  send_pending_replies(now);
}

void SyncServer::send_pending_replies(TimePoint now) {
  for (auto& [link_id, peer] : peers_) send_replies(now, link_id, peer);
}

const HeldLog& SyncServer::get_log(const Subscriber& subscriber) const {
  return subscriber.is_header_log ? tree_.get_log() : index_.get_held_log();
}

// The checkpoint is not announced, because a wrong checkpoint says nothing about the chain.
bool SyncServer::is_tip_due(const Subscriber& subscriber) const {
  return !subscriber.is_header_log && subscriber.sent_tip != index_.get_tip() &&
         (index_.get_tip() != index_.get_checkpoint() || subscriber.sent_tip != BlockReference());
}

bool SyncServer::has_unsaved_entries(const Subscriber& subscriber) const {
  return subscriber.is_header_log && has_disk_failure_ &&
         tree_.get_due_ids().lower_bound(subscriber.next_due_index) != tree_.get_due_ids().end();
}

bool SyncServer::has_entries(TimePoint now, const Subscriber& subscriber) const {
  if (!subscriber.subscription || subscriber.is_reading) return false;
  if (subscriber.is_subscription_new) {
    return subscriber.subscription_bucket.get_debt(now) <=
           kSubscriptionBurstCount * kSubscriptionInterval;
  }
  const bool is_at_end = subscriber.subscription->cursor == get_log(subscriber).get_end() &&
                         !has_unsaved_entries(subscriber);
  return subscriber.is_message_due || (is_at_end ? is_tip_due(subscriber) : subscriber.credit > 0);
}

void SyncServer::send_replies(TimePoint now, LinkId link_id, Peer& peer) {
  const auto has_room = [&] {
    return transport_.get_queued_bytes(link_id, Channel::kControl) < kMaxQueuedSyncBytes;
  };
  for (Subscriber* subscriber : {&peer.held_log, &peer.header_log}) {
    if (has_entries(now, *subscriber) && has_room()) read_entries(now, link_id, *subscriber);
  }
  if (peer.held_request.message && has_room()) read_held_headers(now, link_id, peer.held_request);
  if (peer.tree_request.message && has_room()) read_tree_headers(now, link_id, peer.tree_request);
}

void SyncServer::read_entries(TimePoint now, LinkId link_id, Subscriber& subscriber) {
  const bool is_new = std::exchange(subscriber.is_subscription_new, false);
  if (is_new) subscriber.subscription_bucket.take_tokens(now, kSubscriptionInterval);
  const HeldLog& log = get_log(subscriber);
  const LogCursor cursor = subscriber.subscription->cursor;
  const bool is_header_log = subscriber.is_header_log;
  const std::uint64_t min_height =
      is_header_log ? subscriber.subscription->min_height : index_.get_prune_height();
  if (auto page = log.read_entries(cursor, subscriber.credit, min_height)) {
    return send_entries(link_id, subscriber, std::move(*page));
  }
  subscriber.is_reading = true;
  const auto page = std::make_shared<LogPage>();
  const auto run = [=, end = log.get_end(), credit = subscriber.credit](BlockStore& store) {
    *page = is_header_log ? store.read_header_log(cursor, end, credit, min_height)
                          : store.read_log(cursor, end, credit);
  };
  const auto complete = [this, &subscriber, link_id, page](TimePoint time,
                                                           const StoreResult& result) {
    subscriber.is_reading = false;
    if (!result.is_success()) return;  // send_pending_replies repeats the read.
    if (!subscriber.is_subscription_new) send_entries(link_id, subscriber, std::move(*page));
    send_replies(time, link_id, peers_.at(link_id));
  };
  // A read may also pass a page of lower entries.
  std::size_t row_count = min_height > 1 ? kMaxLogCredit : subscriber.credit + 1;
  if (const std::uint64_t count = log.get_end().entry_count; is_header_log && is_new)
    row_count += (count - std::min(count, min_height)) / kScannedHeightsPerRow;
  work_queue_.submit_operation(now, link_id, row_count * kIndexRowCost, {run, complete});
}

void SyncServer::send_entries(LinkId link_id, Subscriber& subscriber, LogPage page) {
  subscriber.subscription->cursor = page.cursor;
  subscriber.is_message_due = false;
  const bool is_at_end = page.cursor == get_log(subscriber).get_end();
  while (is_at_end && page.entries.size() < subscriber.credit && has_unsaved_entries(subscriber)) {
    const auto& [index, block_id] = *tree_.get_due_ids().lower_bound(subscriber.next_due_index);
    subscriber.next_due_index = index + 1;
    if (tree_.get_connection(block_id) == Connection::kConnected)
      page.entries.push_back(get_block_reference(tree_.find_node(block_id)->header));
  }
  subscriber.credit -= page.entries.size();
  LogEntriesMessage message{.subscription_id = subscriber.subscription->subscription_id,
                            .cursor = page.cursor,
                            .is_log_end = is_at_end && !has_unsaved_entries(subscriber),
                            .entries = std::move(page.entries),
                            .sync_depth = subscriber.is_header_log ? header_depth_ : held_depth_};
  if (is_tip_due(subscriber)) message.tip = subscriber.sent_tip = index_.get_tip();
  transport_.send_message(link_id, Channel::kControl,
                          subscriber.is_header_log
                              ? serialize_sync_message(HeaderLogEntriesMessage{std::move(message)})
                              : serialize_sync_message(std::move(message)));
}

void SyncServer::read_tree_headers(TimePoint now, LinkId link_id,
                                   Request<GetTreeHeadersMessage>& request) {
  const auto reply = std::make_shared<TreeHeadersMessage>();
  // The paths that continue in the store: each one's next ID and remaining length.
  std::vector<std::pair<BlockId, std::size_t>> paths;
  for (BlockId block_id : request.message->block_ids) {
    std::size_t length = request.message->path_length;
    for (const HeaderTree::Node* node = nullptr; length > 0 && (node = tree_.find_node(block_id));
         --length) {
      block_id = reply->headers.emplace_back(node->header).header.parent_id;
    }
    if (length > 0) paths.emplace_back(block_id, length);
  }
  const std::size_t header_count = request.message->block_ids.size() * request.message->path_length;
  request.message.reset();
  const auto run = [paths, reply](BlockStore& store) {
    for (auto [block_id, length] : paths) {
      for (; length > 0; --length) {
        std::optional<SignedHeader> header = store.find_header(block_id);
        if (!header) break;
        block_id = reply->headers.emplace_back(std::move(*header)).header.parent_id;
      }
    }
  };
  // The peer asks again for the headers that a failed read has omitted.
  const auto complete = [this, &request, link_id, reply](TimePoint, const StoreResult&) {
    request.is_unanswered = false;
    transport_.send_message(link_id, Channel::kControl, serialize_sync_message(std::move(*reply)));
  };
  work_queue_.submit_operation(now, link_id, (header_count + 1) * kIndexRowCost, {run, complete});
}

void SyncServer::read_held_headers(TimePoint now, LinkId link_id,
                                   Request<GetHeadersMessage>& request) {
  // Each ID is paired with whether the block is known to be stored. A damaged block is in neither
  // list of the reply, so that the peer asks again instead of fetching it in vain.
  std::vector<std::pair<BlockId, bool>> blocks;
  for (const BlockId& block_id : request.message->block_ids) {
    if (!index_.is_damaged(block_id)) blocks.emplace_back(block_id, index_.is_held(block_id));
  }
  request.message.reset();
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
  const auto complete = [this, &request, link_id, reply](TimePoint, const StoreResult&) {
    request.is_unanswered = false;
    transport_.send_message(link_id, Channel::kControl, serialize_sync_message(std::move(*reply)));
  };
  work_queue_.submit_operation(now, link_id, (blocks.size() + 1) * kHeaderReadCost,
                               {run, complete});
}

}  // namespace blockrelay
