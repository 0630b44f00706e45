// The outstanding requests to one peer.
#pragma once

#include <list>
#include <map>

#include "fetch/block_download.h"
#include "fetch/rate_estimator.h"

namespace blockrelay {

struct OutstandingRequest {
  FetchRequest request;
  /// The download in which this request holds a claim. Null if others may request the same data.
  BlockDownload* claimed_download = nullptr;
  std::size_t estimated_bytes = 0;
  std::size_t max_payload_bytes = 0;
  /// The number of slower requests that this one replaces.
  unsigned replacement_count = 0;
  TimePoint send_time;
  /// The received parts. After the last one, empty means that the peer supplied nothing.
  Bytes payload;

  void release_claim();
  bool is_probe() const { return max_payload_bytes == 0; }
};

/// Sends requests, reassembles their replies, and detects a lack of progress. A stalled peer's
/// requests hold no claims, so nothing waits for it, but its replies are still accepted. No timeout
/// cancels a request. Rationale: a peer that is slower than that timeout would never complete one.
class RequestPipeline {
 public:
  using RequestList = std::list<OutstandingRequest>;

  /// transport must outlive this object.
  RequestPipeline(Transport& transport, LinkId link_id, SourceId source_id)
      : transport_(transport), link_id_(link_id), source_id_(source_id) {}

  LinkId get_link_id() const { return link_id_; }
  SourceId get_source_id() const { return source_id_; }
  /// The caller may change only the claims.
  RequestList& get_requests() { return requests_; }
  bool is_stalled() const { return is_stalled_; }
  /// Returns true while the requests wait at the peer for its match. They are all for one block,
  /// and count neither for a timeout nor for the rate.
  bool is_waiting() const { return is_waiting_ && !requests_.empty(); }
  std::size_t get_outstanding_bytes() const { return outstanding_bytes_; }
  Duration get_min_rtt() const;
  bool has_window_space() const;
  std::size_t get_target_reply_bytes() const;
  /// Returns the time that reply_bytes take at this peer's rate.
  Duration get_transfer_time(std::size_t reply_bytes) const;
  /// Returns when the last outstanding reply is expected to be complete, at least now.
  TimePoint estimate_finish_time(TimePoint now) const;
  /// Returns the time for which a due reply may show no progress.
  Duration get_progress_timeout() const;

  /// Assigns the request_id and send_time.
  void send_request(TimePoint now, OutstandingRequest request, bool is_waiting = false);
  /// These two do nothing unless the requests are waiting, and are for block_id if that is given.
  void end_waiting(TimePoint now, const BlockId& block_id);
  void cancel_waiting_requests(const std::optional<BlockId>& block_id = {});
  /// Returns the requests that part ends, in order, with their claims released. Replies are
  /// ordered, so all but the last were skipped by the peer. A refusal is a last part without
  /// payload.
  RequestList add_reply_part(TimePoint now, const FetchReplyPart& part);
  /// Returns null unless the request is outstanding.
  const FetchRequest* find_request(std::uint64_t request_id) const;
  /// A stalled peer's oldest request only loses its claim, because its reply ends the stall.
  void cancel_requests(const std::function<bool(const OutstandingRequest&)>& is_obsolete);
  void cancel_last_request();
  void release_claims();
  /// Returns true if the peer has just become stalled.
  bool check_progress(TimePoint now);

  /// A peer below this rate, in bytes per second, becomes stalled.
  void set_min_rate(double min_rate) { min_rate_ = min_rate; }
  /// Returns 0 unless a reply has completed recently.
  double get_recent_rate(TimePoint now) const;

 private:
  Duration get_base_rtt() const { return std::min(base_rtt_, get_min_rtt()); }
  double get_rate() const;
  std::size_t get_window_bytes() const;
  /// Returns the outstanding bytes that have arrived, but that the transport has not delivered.
  std::size_t get_undelivered_bytes() const;
  void sample_rate(TimePoint now, std::size_t delivered_bytes);
  void record_progress(TimePoint now, std::size_t byte_count);
  void cancel_request(RequestList::iterator request);
  /// Sends a request that every server refuses. Replies are ordered, so that refusal ends the
  /// requests that the peer has dropped, and none that it is still answering.
  void send_probe(TimePoint now);

  Transport& transport_;
  LinkId link_id_;
  SourceId source_id_;
  RequestList requests_;
  /// Keeps the cost of a reply to an unknown request independent of the length of requests_.
  std::map<std::uint64_t, const FetchRequest*> requests_by_id_;
  std::uint64_t next_request_id_ = 0;
  std::size_t outstanding_bytes_ = 0;
  /// Replies to cancelled requests may still precede others. This many bytes count as progress.
  std::size_t cancelled_bytes_ = 0;
  /// The lowest RTT of this transfer. The link's min_rtt is that of the last seconds, so it
  /// includes a queue that the replies keep filled, and a window that followed it would lengthen
  /// that queue.
  Duration base_rtt_ = Duration::max();
  TimePoint last_request_time_ = kDistantPast;
  RateEstimator rate_estimator_;
  TimePoint sample_time_;
  std::size_t sampled_out_of_order_bytes_ = 0;
  double min_rate_ = 0;
  TimePoint progress_deadline_;
  std::optional<TimePoint> last_reply_time_;
  bool is_stalled_ = false;
  bool is_waiting_ = false;
};

}  // namespace blockrelay
