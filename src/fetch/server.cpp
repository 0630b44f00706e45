#include "fetch/server.h"

#include "fetch/audit_request_id.h"

namespace blockrelay {
namespace {

/// The transport does not report that a queue has drained, so waiting requests poll it.
constexpr Duration kQueuePollInterval = 2ms;
/// Bounds the copying for one link in one call to about 0.1 ms, and allows 1 Gbit/s per link.
constexpr std::size_t kMaxBytesPerPoll = 256 << 10;
/// A request can be cancelled until its reply enters the transport's queue, so that queue covers
/// only a late poll.
constexpr Duration kMaxUnsentTime = 10ms;
/// Bounds the memory of a link's unacknowledged replies.
constexpr std::size_t kMaxQueuedBytes = 8 << 20;
/// The requests of a link whose data is loaded in advance, which hides the latency of the disk and
/// of hashing. The bytes limit those beyond the minimum, because a chunk can have 512 MiB.
constexpr std::size_t kMinReadAheadCount = 4;
constexpr std::size_t kMaxReadAheadCount = 32;
constexpr std::size_t kMaxReadAheadBytes = 2 << 20;
/// Trades one chunk's memory against reading it again for a slow client's next mask.
constexpr Duration kReadRetentionTime = 2s;
/// Precedes all other keys of RequestQueue::requests, whose replies can outlast an audit's timeout.
constexpr std::uint64_t kAuditRequestNumber = 0;

}  // namespace

void FetchServer::remove_peer(LinkId link_id) {
  queues_.erase(link_id);
  budget_.remove_peer(link_id);
}

void FetchServer::handle_request(TimePoint now, LinkId link_id, const FetchRequest& request) {
  RequestQueue& queue = queues_[link_id];
  check_range("outstanding_request_count", queue.requests.size() + 1, 1,
              kMaxOutstandingRequestCount);
  // One request with priority limits a link's loaded payloads to kMaxReadAheadCount + 1.
  const bool has_priority =
      request.request_id >= kFirstAuditRequestId && !queue.requests.contains(kAuditRequestNumber);
  const std::uint64_t number = has_priority ? kAuditRequestNumber : ++request_count_;
  queue.requests[number].request = request;
  queue.numbers_by_id.emplace(request.request_id, number);
  const bool is_prompt = request.kind != RequestKind::kPoolTransactions;
  if (is_prompt && !has_priority) queue.latest_prompt_number = number;
  if (queue.requests.size() == 1) {
    serve_queue(now, link_id, queue);
  } else if (is_prompt) {
    poll_time_ = std::min(poll_time_, now + kQueuePollInterval);
  }
}

void FetchServer::handle_cancellation(TimePoint now, LinkId link_id,
                                      const FetchCancellation& cancellation) {
  RequestQueue& queue = queues_[link_id];
  const auto entry = queue.numbers_by_id.lower_bound({cancellation.request_id, 0});
  if (entry == queue.numbers_by_id.end() || entry->first != cancellation.request_id) return;
  queue.requests.erase(entry->second);
  queue.numbers_by_id.erase(entry);
  if (!queue.requests.empty()) poll_time_ = std::min(poll_time_, now + kQueuePollInterval);
}

void FetchServer::handle_new_data() {
  if (std::ranges::any_of(queues_,
                          [](const auto& entry) { return !entry.second.requests.empty(); }))
    poll_time_ = kDistantPast;
}

bool FetchServer::awaits_match(const RequestQueue& queue, std::uint64_t number) const {
  const QueuedRequest& queued = queue.requests.at(number);
  return number > queue.latest_prompt_number && !queued.payload &&
         !source_.can_answer_pool_request(queued.request.block_id);
}

void FetchServer::handle_read_result(TimePoint now, const BlockSource::ReadKey& key,
                                     DiskRead result) {
  source_.handle_read_result(now, key, std::move(result));
  serve_all_queues(now);
}

void FetchServer::handle_timeout(TimePoint now) {
  if (now >= retention_end_time_) {
    retained_read_.reset();
    retention_end_time_ = kNoDeadline;
  }
  if (now >= poll_time_) serve_all_queues(now);
}

void FetchServer::serve_all_queues(TimePoint now) {
  poll_time_ = kNoDeadline;
  std::vector<std::pair<std::pair<std::uint64_t, std::uint64_t>, LinkId>> links;
  for (const auto& [link_id, queue] : queues_) {
    if (!queue.requests.empty()) links.emplace_back(budget_.get_service_order(link_id), link_id);
  }
  std::ranges::sort(links);
  for (const auto& [order, link_id] : links) serve_queue(now, link_id, queues_.at(link_id));
}

void FetchServer::serve_queue(TimePoint now, LinkId link_id, RequestQueue& queue) {
  const std::size_t budget_bytes = get_send_budget(link_id);
  for (std::size_t sent_bytes = 0; sent_bytes < budget_bytes && !queue.requests.empty();) {
    load_payloads(now, link_id, queue);
    const auto oldest = queue.requests.begin();
    auto& [request, disk_read, payload] = oldest->second;
    if (!payload) break;
    const Bytes part = payload->take_part();
    SharedBytes message = part.empty() ? serialize_fetch_message(FetchRefusal{request.request_id})
                                       : serialize_fetch_message(FetchReplyPart{
                                             request.request_id, part, payload->is_empty()});
    sent_bytes += message.bytes.size();
    budget_.refund_work(link_id, part.size());
    counters_.served_bytes += message.bytes.size();
    transport_.send_message(link_id, Channel::kBulk, std::move(message));
    if (disk_read) {
      retained_read_ = disk_read;
      retention_end_time_ = now + kReadRetentionTime;
    }
    if (payload->is_empty()) {
      queue.numbers_by_id.erase({request.request_id, oldest->first});
      queue.requests.erase(oldest);
    }
  }
  if (!queue.requests.empty() && !awaits_match(queue, queue.requests.begin()->first))
    poll_time_ = std::min(poll_time_, now + kQueuePollInterval);
}

void FetchServer::load_payloads(TimePoint now, LinkId link_id, RequestQueue& queue) {
  std::size_t loaded_count = 0, loaded_bytes = 0;
  for (auto& [number, queued] : queue.requests) {
    if (loaded_count >=
        (loaded_bytes < kMaxReadAheadBytes ? kMaxReadAheadCount : kMinReadAheadCount))
      break;
    if (awaits_match(queue, number)) break;
    if (!queued.payload) {
      queued.payload = source_.load_payload(now, link_id, queued.request, queued.disk_read);
    }
    // A budget has refused the request. Only chunks from disk gain from a longer read-ahead.
    if (!queued.payload && !queued.disk_read) break;
    ++loaded_count;
    loaded_bytes += queued.disk_read ? queued.disk_read->chunk_bytes : kMaxReadAheadBytes;
  }
}

std::size_t FetchServer::get_send_budget(LinkId link_id) const {
  const auto limit_bytes = std::max<std::size_t>(
      transport_.get_uplink_rate() * to_seconds(kMaxUnsentTime), kMinUnsentReplyBytes);
  const std::size_t unsent_bytes = transport_.get_unsent_bytes(link_id, Channel::kBulk);
  if (transport_.get_queued_bytes(link_id, Channel::kBulk) >= kMaxQueuedBytes) return 0;
  return std::min(kMaxBytesPerPoll, limit_bytes - std::min(limit_bytes, unsent_bytes));
}

}  // namespace blockrelay
