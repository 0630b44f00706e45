// The answering side of the fetch protocol.
#pragma once

#include <set>

#include "fetch/block_source.h"

namespace blockrelay {

/// Answers each link's audit first, and its other requests in order. A request waits unanswered
/// while the link's transport queue is full, so a peer that reads slowly occupies bounded memory,
/// and can still cancel it. A request for pool transactions also waits for the pool's match, until
/// a request of another kind follows it. Rationale: the reply then leaves a round trip sooner than
/// after an announcement, and no block that never arrives can block the link.
class FetchServer {
 public:
  /// context must outlive this object.
  explicit FetchServer(FetchContext& context)
      : transport_(context.transport), counters_(context.counters), source_(context, budget_) {}

  void add_peer(TimePoint now, LinkId link_id, std::uint64_t network_group) {
    budget_.add_peer(now, link_id, network_group);
  }
  void remove_peer(LinkId link_id);
  /// Throws InputError beyond kMaxOutstandingRequestCount.
  void handle_request(TimePoint now, LinkId link_id, const FetchRequest& request);
  void handle_cancellation(TimePoint now, LinkId link_id, const FetchCancellation& cancellation);
  /// An assembly or the cache has changed, so waiting requests may have an answer.
  void handle_new_data();
  void handle_read_result(TimePoint now, const BlockSource::ReadKey& key, DiskRead result);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return std::min(poll_time_, retention_end_time_); }

 private:
  struct QueuedRequest {
    FetchRequest request;
    std::shared_ptr<DiskRead> disk_read;
    std::optional<ReplyPayload> payload;
  };
  struct RequestQueue {
    /// Keyed by a number that follows the order of arrival, except for one audit.
    std::map<std::uint64_t, QueuedRequest> requests;
    /// Pairs each request_id with that number, so that a cancellation takes logarithmic time.
    std::set<std::pair<std::uint64_t, std::uint64_t>> numbers_by_id;
    /// Of the latest request that cannot wait for a match. No earlier one does.
    std::uint64_t latest_prompt_number = 0;
  };

  bool awaits_match(const RequestQueue& queue, std::uint64_t number) const;

  void serve_all_queues(TimePoint now);
  void serve_queue(TimePoint now, LinkId link_id, RequestQueue& queue);
  void load_payloads(TimePoint now, LinkId link_id, RequestQueue& queue);
  std::size_t get_send_budget(LinkId link_id) const;

  Transport& transport_;
  FetchCounters& counters_;
  ServiceBudget budget_;
  BlockSource source_;
  std::uint64_t request_count_ = 0;
  std::map<LinkId, RequestQueue> queues_;
  TimePoint poll_time_ = kNoDeadline;
  /// A large chunk is requested in several masks, which must not each read it again.
  std::shared_ptr<DiskRead> retained_read_;
  TimePoint retention_end_time_ = kNoDeadline;
};

}  // namespace blockrelay
