// The answering side of the fetch protocol.
#pragma once

#include <list>

#include "fetch/block_source.h"

namespace blockrelay {

/// Answers each link's requests in order. A request waits unanswered while the link's transport
/// queue is full, so a peer that reads slowly occupies bounded memory, and can still cancel it.
class FetchServer {
 public:
  /// The arguments must outlive this object.
  FetchServer(FetchHost& host, Transport& transport, const AssemblyMap& assemblies,
              FetchCounters& counters);

  void remove_peer(LinkId link_id) { queues_.erase(link_id); }
  /// Throws InputError beyond kMaxOutstandingRequestCount.
  void handle_request(TimePoint now, LinkId link_id, const FetchRequest& request);
  void handle_cancellation(LinkId link_id, const FetchCancellation& cancellation);
  void handle_timeout(TimePoint now);
  TimePoint get_next_deadline() const { return std::min(poll_time_, retention_end_time_); }

 private:
  struct QueuedRequest {
    FetchRequest request;
    std::shared_ptr<DiskRead> disk_read;
    std::optional<ReplyPayload> payload;
  };
  using RequestQueue = std::list<QueuedRequest>;

  void serve_all_queues(TimePoint now);
  void serve_queue(TimePoint now, LinkId link_id, RequestQueue& queue);
  void load_payloads(RequestQueue& queue);
  std::size_t get_send_budget(LinkId link_id) const;

  Transport& transport_;
  FetchCounters& counters_;
  BlockSource source_;
  std::map<LinkId, RequestQueue> queues_;
  TimePoint poll_time_ = kNoDeadline;
  /// A large chunk is requested in several masks, which must not each read it again.
  std::shared_ptr<DiskRead> retained_read_;
  TimePoint retention_end_time_ = kNoDeadline;
};

}  // namespace blockrelay
