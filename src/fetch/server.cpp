#include "fetch/server.h"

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
/// The requests of a link whose data is loaded in advance, which hides the disk's latency.
constexpr std::size_t kReadAheadCount = 4;
constexpr Duration kReadRetentionTime = 2s;

}  // namespace

FetchServer::FetchServer(FetchHost& host, Transport& transport, const AssemblyMap& assemblies,
                         FetchCounters& counters)
    : transport_(transport),
      counters_(counters),
      source_(host, assemblies, [this](TimePoint now) { serve_all_queues(now); }) {}

void FetchServer::handle_request(TimePoint now, LinkId link_id, const FetchRequest& request) {
  RequestQueue& queue = queues_[link_id];
  check_range("outstanding_request_count", queue.size() + 1, 1, kMaxOutstandingRequestCount);
  queue.push_back({request});
  if (queue.size() == 1) serve_queue(now, link_id, queue);
}

void FetchServer::handle_cancellation(LinkId link_id, const FetchCancellation& cancellation) {
  queues_[link_id].remove_if([&](const QueuedRequest& queued) {
    return queued.request.request_id == cancellation.request_id;
  });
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
  for (auto& [link_id, queue] : queues_) {
    if (!queue.empty()) serve_queue(now, link_id, queue);
  }
}

void FetchServer::serve_queue(TimePoint now, LinkId link_id, RequestQueue& queue) {
  const std::size_t budget_bytes = get_send_budget(link_id);
  for (std::size_t sent_bytes = 0; sent_bytes < budget_bytes && !queue.empty();) {
    load_payloads(queue);
    auto& [request, disk_read, payload] = queue.front();
    if (!payload) break;
    const Bytes part = payload->take_part();
    SharedBytes message = part.empty() ? serialize_fetch_message(FetchRefusal{request.request_id})
                                       : serialize_fetch_message(FetchReplyPart{
                                             request.request_id, part, payload->is_empty()});
    sent_bytes += message.bytes.size();
    counters_.served_bytes += message.bytes.size();
    transport_.send_message(link_id, Channel::kBulk, std::move(message));
    if (disk_read) {
      retained_read_ = disk_read;
      retention_end_time_ = now + kReadRetentionTime;
    }
    if (payload->is_empty()) queue.pop_front();
  }
  if (!queue.empty()) poll_time_ = std::min(poll_time_, now + kQueuePollInterval);
}

void FetchServer::load_payloads(RequestQueue& queue) {
  std::size_t loaded_count = 0;
  for (QueuedRequest& queued : queue) {
    if (loaded_count++ == kReadAheadCount) break;
    if (!queued.payload) queued.payload = source_.load_payload(queued.request, queued.disk_read);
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
