#include "fetch/request_pipeline.h"

namespace blockrelay {
namespace {

/// The window keeps the path busy for one round trip, and lets its rate grow. Congestion control
/// belongs to the transport.
constexpr double kWindowRoundTripCount = 2;
/// The window's round trip can rise only after this time without a request.
constexpr Duration kBaseRttLifetime = 5s;
/// Covers the server's disk, both event loops and the client's timer.
constexpr Duration kWindowMargin = 40ms;
/// Until a peer is measured, it is assumed to give this node this share of an uplink like its own.
constexpr double kInitialUplinkShare = 0.4;
constexpr Duration kMinRateAveragingTime = 100ms;
/// Bounds the bytes that count as arrived behind a lost fragment: two retransmissions may fail.
constexpr std::size_t kMaxUndeliveredWindowCount = 2;
/// A download ends with its slowest peer's last reply, so slow peers get small requests.
constexpr Duration kTargetReplyTime = 40ms;
constexpr std::size_t kMinTargetReplyBytes = 8 << 10;
constexpr std::size_t kMaxTargetReplyBytes = 256 << 10;
/// A peer cannot extend its timeouts without limit by delaying acknowledgements.
constexpr Duration kMaxAssumedRtt = 1s;
/// Added to the round trips of a request and of one retransmission; covers disk and queueing.
constexpr Duration kProgressMargin = 150ms;
/// A stalled peer is probed after this silence. Trades 40 B per probe against the time to retry a
/// peer that has dropped a request.
constexpr Duration kProbeInterval = 2s;
/// An older measurement does not show that the peer could supply the current blocks faster.
constexpr Duration kRateLifetime = 3s;

/// Returns false for a refusal, and for a reply that exceeds its limit or the free memory.
bool append_reply_part(OutstandingRequest& request, const FetchReplyPart& part) {
  Bytes& payload = request.payload;
  if (part.payload.empty() || payload.size() + part.payload.size() > request.max_payload_bytes) {
    return false;
  }
  try {
    if (!part.is_last)
      payload.reserve(std::min(request.estimated_bytes, kMaxTargetReplyBytes) * 5 / 4);
    WireWriter(payload).write_bytes(part.payload);
  } catch (const std::bad_alloc&) {
    return false;
  }
  return true;
}

}  // namespace

void OutstandingRequest::release_claim() {
  if (claimed_download) std::exchange(claimed_download, nullptr)->release_request(request);
}

Duration RequestPipeline::get_min_rtt() const {
  return std::min(transport_.get_link_statistics(link_id_).min_rtt, kMaxAssumedRtt);
}

bool RequestPipeline::has_window_space() const {
  // A second request, however large, prevents an idle round trip between replies. The last
  // two entries of the server's queue are reserved for a probe and for the PeerAuditor.
  return requests_.size() < 2 ||
         (requests_.size() + 2 < kMaxOutstandingRequestCount &&
          outstanding_bytes_ - get_undelivered_bytes() < get_window_bytes());
}

std::size_t RequestPipeline::get_target_reply_bytes() const {
  return std::clamp<double>(get_rate() * to_seconds(kTargetReplyTime), kMinTargetReplyBytes,
                            kMaxTargetReplyBytes);
}

Duration RequestPipeline::get_transfer_time(std::size_t reply_bytes) const {
  return from_seconds(reply_bytes / get_rate());
}

TimePoint RequestPipeline::estimate_finish_time(TimePoint now) const {
  if (requests_.empty()) return now;
  const Duration min_rtt = get_min_rtt();
  std::size_t arrived_bytes = requests_.front().payload.size() + get_undelivered_bytes();
  TimePoint finish_time = now;
  if (const BlockDownload* download = requests_.back().claimed_download; is_waiting_ && download)
    finish_time += download->get_match_lateness(now);
  for (const OutstandingRequest& request : requests_) {
    const std::size_t covered_bytes = std::min(arrived_bytes, request.estimated_bytes);
    arrived_bytes -= covered_bytes;
    finish_time = std::max(finish_time, request.send_time + min_rtt) +
                  get_transfer_time(request.estimated_bytes - covered_bytes);
  }
  return finish_time;
}

void RequestPipeline::send_request(TimePoint now, OutstandingRequest request, bool is_waiting) {
  is_waiting_ = is_waiting;
  if (requests_.empty()) progress_deadline_ = now + get_progress_timeout();
  if (now >= last_request_time_ + kBaseRttLifetime) base_rtt_ = Duration::max();
  base_rtt_ = std::min(base_rtt_, get_min_rtt());
  last_request_time_ = now;
  if (next_request_id_ == 0) rate_estimator_.assume_rate(get_rate());
  request.request.request_id = next_request_id_++;
  request.send_time = now;
  outstanding_bytes_ += request.estimated_bytes;
  transport_.send_message(link_id_, Channel::kControl, serialize_fetch_message(request.request));
  const FetchRequest& sent = requests_.emplace_back(std::move(request)).request;
  requests_by_id_[sent.request_id] = &sent;
}

void RequestPipeline::end_waiting(TimePoint now, const BlockId& block_id) {
  if (!is_waiting() || requests_.front().request.block_id != block_id) return;
  is_waiting_ = false;
  for (OutstandingRequest& request : requests_)
    request.send_time = std::max(request.send_time, now - get_min_rtt());
  sample_time_ = now;
  progress_deadline_ = now + get_progress_timeout();
}

void RequestPipeline::cancel_waiting_requests(const std::optional<BlockId>& block_id) {
  if (is_waiting() && (!block_id || requests_.front().request.block_id == block_id))
    cancel_requests([](const OutstandingRequest&) { return true; });
}

RequestPipeline::RequestList RequestPipeline::add_reply_part(TimePoint now,
                                                             const FetchReplyPart& part) {
  RequestList ended;
  if (!find_request(part.request_id)) {
    const std::size_t byte_count = std::min(part.payload.size(), cancelled_bytes_);
    cancelled_bytes_ -= byte_count;
    record_progress(now, byte_count);
    return ended;
  }
  end_waiting(now, requests_.front().request.block_id);
  const auto end_oldest_request = [&] {
    outstanding_bytes_ -= requests_.front().estimated_bytes;
    requests_.front().release_claim();
    requests_by_id_.erase(requests_.front().request.request_id);
    ended.splice(ended.end(), requests_, requests_.begin());
  };
  while (requests_.front().request.request_id != part.request_id) {
    requests_.front().payload.clear();
    end_oldest_request();
  }

  OutstandingRequest& request = requests_.front();
  record_progress(now, part.payload.size());
  if (!append_reply_part(request, part)) {
    request.payload.clear();
    end_oldest_request();
    return ended;
  }
  if (part.is_last) {
    last_reply_time_ = now;
    is_stalled_ = false;
    end_oldest_request();
  }
  return ended;
}

const FetchRequest* RequestPipeline::find_request(std::uint64_t request_id) const {
  const auto entry = requests_by_id_.find(request_id);
  return entry == requests_by_id_.end() ? nullptr : entry->second;
}

void RequestPipeline::cancel_last_request() {
  BLOCKRELAY_CHECK(!requests_.empty());
  cancel_request(std::prev(requests_.end()));
}

void RequestPipeline::cancel_requests(
    const std::function<bool(const OutstandingRequest&)>& is_obsolete) {
  for (auto next = requests_.begin(); next != requests_.end();) {
    const auto request = next++;
    if (!is_obsolete(*request)) continue;
    request->release_claim();
    if (!is_stalled_ || request != requests_.begin()) cancel_request(request);
  }
}

void RequestPipeline::release_claims() {
  for (OutstandingRequest& request : requests_) request.release_claim();
}

bool RequestPipeline::check_progress(TimePoint now) {
  if (requests_.empty() || is_waiting_) return false;
  sample_rate(now, 0);
  const TimePoint deadline =
      std::max(progress_deadline_, requests_.front().send_time + get_progress_timeout());
  if (is_stalled_ && now >= deadline + kProbeInterval) send_probe(now);
  if (is_stalled_ || now < deadline) return false;
  is_stalled_ = true;
  release_claims();
  return true;
}

double RequestPipeline::get_recent_rate(TimePoint now) const {
  return last_reply_time_ && now - *last_reply_time_ < kRateLifetime ? get_rate() : 0;
}

double RequestPipeline::get_rate() const {
  return next_request_id_ == 0 ? kInitialUplinkShare * transport_.get_uplink_rate()
                               : rate_estimator_.get_rate();
}

std::size_t RequestPipeline::get_window_bytes() const {
  return get_rate() *
         (kWindowRoundTripCount * to_seconds(get_base_rtt()) + to_seconds(kWindowMargin));
}

std::size_t RequestPipeline::get_undelivered_bytes() const {
  return std::min({transport_.get_link_statistics(link_id_).out_of_order_bulk_bytes,
                   outstanding_bytes_, kMaxUndeliveredWindowCount * get_window_bytes()});
}

/// Counts bytes when they arrive. Their delivery is in bursts, each of which follows a loss.
void RequestPipeline::sample_rate(TimePoint now, std::size_t delivered_bytes) {
  const std::size_t out_of_order_bytes =
      transport_.get_link_statistics(link_id_).out_of_order_bulk_bytes;
  const double arrived_bytes = static_cast<double>(delivered_bytes + out_of_order_bytes) -
                               std::exchange(sampled_out_of_order_bytes_, out_of_order_bytes);
  const TimePoint previous_time = std::exchange(sample_time_, now);
  if (requests_.empty() || is_waiting_) return;
  const TimePoint due_time = requests_.front().send_time + get_base_rtt();
  if (now < due_time) return;
  rate_estimator_.add_sample(arrived_bytes, now - std::max(previous_time, due_time),
                             std::max(get_min_rtt(), kMinRateAveragingTime));
}

Duration RequestPipeline::get_progress_timeout() const {
  const Duration rtt = transport_.get_link_statistics(link_id_).smoothed_rtt;
  return 5 * std::min(rtt, kMaxAssumedRtt) / 2 + kProgressMargin;
}

/// Each byte extends the deadline by its duration at min_rate_, so a slow sender exhausts it.
void RequestPipeline::record_progress(TimePoint now, std::size_t byte_count) {
  if (byte_count == 0) return;
  sample_rate(now, byte_count);
  const TimePoint latest_deadline = now + get_progress_timeout();
  const Duration extension =
      from_seconds(byte_count / std::max(min_rate_, RateEstimator::kMinRate));
  progress_deadline_ =
      is_stalled_ ? latest_deadline
                  : std::min(latest_deadline, std::max(now, progress_deadline_) + extension);
}

void RequestPipeline::cancel_request(RequestList::iterator request) {
  outstanding_bytes_ -= request->estimated_bytes;
  request->release_claim();
  cancelled_bytes_ = std::min(cancelled_bytes_, get_window_bytes()) + request->estimated_bytes;
  transport_.send_message(link_id_, Channel::kControl,
                          serialize_fetch_message(FetchCancellation{request->request.request_id}));
  requests_by_id_.erase(request->request.request_id);
  requests_.erase(request);
}

void RequestPipeline::send_probe(TimePoint now) {
  if (requests_.back().is_probe()) return;
  send_request(now, {.request = {.kind = RequestKind::kTransactions}});
}

}  // namespace blockrelay
